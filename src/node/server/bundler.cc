#include "node/server/bundler.h"

#include "node/server/clients.h"
#include "node/server/plain_reads.h"

namespace lockstep::server {
namespace {

constexpr size_t kInputBytesMax = 4 * kKiB;

}  // namespace

size_t Bundler::parse(const Session& session, const machine::Request& first, View input) {
  if (first.steps.size() != 1 || first.transaction || !is_plain_read(clients_, first.steps[0].command) ||
      !has_plain_reads(clients_, session)) {
    return 0;
  }
  input = input.substr(0, kInputBytesMax);
  steps_[0] = first.steps[0];
  for (parsed_ = 1; parsed_ < steps_.size(); ++parsed_) {
    const uint32_t start = ends_[parsed_ - 1];
    const auto [found, consumed] =
        resp::RequestParser().parse(input.substr(start), kRequestLimits, arguments_[parsed_]);
    if (found != resp::RequestParser::Found::kRequest) break;
    steps_[parsed_] = {commands::lookup(arguments_[parsed_].views), arguments_[parsed_].views};
    if (!is_plain_read(clients_, steps_[parsed_].command)) break;
    ends_[parsed_] = start + consumed;
  }
  return ends_[parsed_ - 1];
}

Bundler::Bundle Bundler::take(Session& session) {
  std::vector<Tally*> tallies;
  tallies.reserve(parsed_ - 1);
  for (const auto& [command, args] : std::span(steps_).subspan(1, parsed_ - 1)) {
    if (leave_to_read(clients_, session, *command, args) == Leave::kNone) break;
    ++tallies.emplace_back(&clients_.routes.of(*command).tally)->calls;
    clients_.hot_keys.note(*command, args, session.database);
    session.last_command = command;
  }
  const size_t joined = tallies.size();
  session.commands += joined;
  clients_.counters.commands += joined;
  return {std::span(steps_).first(1 + joined), std::move(tallies), ends_[joined]};
}

}  // namespace lockstep::server
