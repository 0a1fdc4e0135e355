#include "common/base/check.h"
#include "node/resp/reply_parser.h"

using namespace lockstep;

namespace {

std::vector<Bytes> replies_in(View input, size_t piece_bytes) {
  resp::ReplyParser parser;
  std::vector<Bytes> replies;
  for (size_t at = 0; at < input.size(); at += piece_bytes) {
    if (!parser.feed(input.substr(at, piece_bytes), [&](View reply) { replies.push_back(resp::describe(reply)); }))
      break;
  }
  return replies;
}

}  // namespace

// The same replies must be found however the input is cut.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  const View input(reinterpret_cast<const char*>(data) + 1, size - 1);
  CHECK(replies_in(input, input.size()) == replies_in(input, 1 + data[0] % 16));
  return 0;
}
