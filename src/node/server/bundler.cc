#include "node/server/bundler.h"

#include "node/server/clients.h"
#include "node/server/plain_reads.h"

namespace lockstep::server {
namespace {

constexpr size_t kInputBytesMax = 4 * kKiB;

}  // namespace

Bundler::Bundle Bundler::gather(Session& session, const machine::Request& first, View input) {
  if (first.steps.size() != 1 || first.transaction || !is_plain_read(clients_, first.steps[0].command) ||
      !has_plain_reads(clients_, session)) {
    return {.steps = first.steps};
  }
  input = input.substr(0, kInputBytesMax);
  std::array<Tally*, machine::kBundleMax> tallies;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  steps_[0] = first.steps[0];
  size_t count = 1;
  size_t bytes = 0;
  for (; count < steps_.size(); ++count) {
    const auto [found, consumed] = resp::RequestParser().parse(input.substr(bytes), kRequestLimits, arguments_[count]);
    if (found != resp::RequestParser::Found::kRequest) break;
    const resp::Args args = arguments_[count].views;
    const commands::Command* command = commands::lookup(args);
    if (!is_plain_read(clients_, command) || leave_to_read(clients_, session, *command, args) == Leave::kNone) break;
    steps_[count] = {command, args};
    bytes += consumed;
    tallies[count] = &clients_.routes.of(*command).tally;
    ++tallies[count]->calls;
    clients_.hot_keys.note(*command, args, session.database);
    session.last_command = command;
  }
  session.commands += count - 1;
  clients_.counters.commands += count - 1;
  return {std::span(steps_).first(count), {tallies.begin() + 1, tallies.begin() + count}, bytes};
}

}  // namespace lockstep::server
