#include "node/commands/stream_text.h"

#include <absl/strings/ascii.h>
#include <fmt/compile.h>

#include <charconv>

namespace lockstep::commands {
namespace {

using streams::Id;

constexpr View kInvalidId = "ERR Invalid stream ID specified as stream command argument";
constexpr size_t kIdCharactersMax = 41;

std::optional<uint64_t> parse_part(View text) {
  text = from_absl(absl::StripLeadingAsciiWhitespace(to_absl(text)));
  if (text.starts_with('+')) text.remove_prefix(1);
  uint64_t value = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc{} || stop != end) return std::nullopt;
  return value;
}

Id checked(std::optional<Id> id, View error = kInvalidId) {
  if (!id) refuse(error);
  return *id;
}

bool is_exclusive(View argument) { return argument.size() > 1 && argument.front() == '('; }

}  // namespace

std::optional<Id> parse_id(View text, uint64_t default_sequence) {
  const size_t dash = text.find('-');
  const std::optional<uint64_t> ms = parse_part(text.substr(0, dash));
  const std::optional<uint64_t> sequence = dash == View::npos ? default_sequence : parse_part(text.substr(dash + 1));
  if (!ms || !sequence) return std::nullopt;
  return Id{*ms, *sequence};
}

Id to_id(View argument) { return checked(parse_id(argument)); }

Id to_bound(View argument, uint64_t default_sequence) {
  if (argument == "-") return streams::kLeastId;
  if (argument == "+") return streams::kGreatestId;
  return checked(parse_id(argument, default_sequence));
}

Id to_first_id(View argument) {
  if (!is_exclusive(argument)) return to_bound(argument, 0);
  return checked(to_id(argument.substr(1)).next(), "ERR invalid start ID for the interval");
}

streams::Interval to_interval(View first, View last) {
  const Id from = to_first_id(first);
  if (!is_exclusive(last)) return {from, to_bound(last, UINT64_MAX)};
  return {from,
          checked(checked(parse_id(last.substr(1), UINT64_MAX)).previous(), "ERR invalid end ID for the interval")};
}

void reply_id(resp::Reply& reply, Id id) {
  std::array<char, kIdCharactersMax> text{};
  reply.bulk({text.data(), fmt::format_to(text.data(), FMT_COMPILE("{}-{}"), id.ms, id.sequence)});
}

void reply_entry(resp::Reply& reply, const streams::Entry& entry) {
  reply.array(2);
  reply_id(reply, entry.id);
  reply.array(entry.strings());
  entry.each_string([&](View string) { reply.bulk(string); });
}

void reply_entries(resp::Reply& reply, const streams::Stream& stream, streams::Range located,
                   streams::Direction direction) {
  reply.array(located.count);
  stream.each(located, direction, [&](const streams::Entry& entry) { reply_entry(reply, entry); });
}

streams::Progress require_group(const Call& call, const streams::Group& group) {
  const std::optional<streams::Progress> progress = group.progress();
  if (!progress) refuse(fmt::format("NOGROUP No such key '{}' or consumer group '{}'", call.args[1], call.args[2]));
  return *progress;
}

void refuse_subcommand(Args args) {
  refuse(fmt::format("ERR unknown subcommand or wrong number of arguments for '{}'. Try {} HELP.", args[1],
                     absl::AsciiStrToUpper(to_absl(args[0]))));
}

}  // namespace lockstep::commands
