#include "node/resp/request_parser.h"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "testing/requests.h"

namespace lockstep::resp {
namespace {

// What the parser finds, which must not depend on how the input is cut.
Bytes found_in(View input, const RequestLimits& limits = {.arguments = 4, .bytes = 64}) {
  const Bytes whole = testing::requests_in(input, input.size(), limits);
  for (size_t piece = 1; piece < input.size(); ++piece)
    EXPECT_EQ(testing::requests_in(input, piece, limits), whole) << piece;
  return whole;
}

TEST(RequestParser, ReadsArraysAndSkipsEmptyOnes) {
  EXPECT_EQ(found_in("*2\r\n$3\r\nGET\r\n$4\r\na\r\nb\r\n*0\r\n*-1\r\n\r\n*1\r\n$0\r\n\r\n*1\r\n$1"), "[GET|a\r\nb][]");
}

TEST(RequestParser, ReadsInlineCommandsWithQuotes) {
  EXPECT_EQ(found_in("PING\n  SET k \"a \\x41\\n\\\"\" 'b\\'\\n' \"\"\r\n"), "[PING][SET|k|a A\n\"|b'\\n|]");
}

TEST(RequestParser, SkipsWhatIsOversizedAndGoesOn) {
  const auto echo = [](size_t size) {
    return fmt::format("*2\r\n$4\r\nECHO\r\n${}\r\n{}\r\n", size, Bytes(size, 'x'));
  };
  EXPECT_EQ(found_in(echo(45) + echo(44)), fmt::format("oversized[ECHO|{}]", Bytes(44, 'x')));
  EXPECT_EQ(found_in("*5\r\n$1\r\na\r\n$1\r\nb\r\n$1\r\nc\r\n$1\r\nd\r\n$1\r\ne\r\nPING\r\n"), "oversized[PING]");
}

TEST(RequestParser, NamesWhatIsMalformed) {
  const std::pair<Bytes, View> cases[] = {{"*x\r\n", "invalid multibulk length"},
                                          {"*3000000000\r\n", "invalid multibulk length"},
                                          {"*1\r\n$-1\r\n", "invalid bulk length"},
                                          {"*1\r\n$2000000000\r\n", "invalid bulk length"},
                                          {"*1\r\n$111111111111111", "invalid bulk length"},
                                          {"*1\r\n*1\r\n", "expected '$', got '*'"},
                                          {"*1\r\n$1\r\nabc", "an argument is longer than its stated length"},
                                          {"SET \"a\"b\n", "unbalanced quotes in request"},
                                          {"SET 'a\n", "unbalanced quotes in request"},
                                          {Bytes(65, 'x'), "too big inline request"}};
  for (const auto& [input, error] : cases) EXPECT_EQ(found_in(input), fmt::format("ERR Protocol error: {}", error));
}

TEST(RequestParser, DoesNotCopyAnArray) {
  const View input = "*1\r\n$4\r\nPING\r\n";
  Arguments arguments;
  EXPECT_EQ(RequestParser().parse(input, {1, 12}, arguments).consumed, input.size());
  EXPECT_EQ(arguments.views.at(0).data(), input.data() + 8);
}

}  // namespace
}  // namespace lockstep::resp
