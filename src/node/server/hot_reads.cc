#include "node/server/hot_reads.h"

#include "common/base/hash.h"
#include "node/server/clients.h"
#include "node/server/plain_reads.h"

namespace lockstep::server {

size_t HotReads::answer(Session& session, View input, Bytes& replies, size_t thread) {
  if (!has_plain_reads(clients_, session)) return 0;
  if (!threads_[thread]) threads_[thread] = std::make_unique<Thread>();
  Thread& own = *threads_[thread];

  std::array<uint64_t, kTogether> hashes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t count = 0;
  for (View rest = input; count < kTogether && !rest.empty() && parse(rest, own.parsed[count]); ++count) {
    rest.remove_prefix(own.parsed[count].bytes);
  }
  if (count == 0) return 0;
  if (count > 1) {
    for (size_t index = 0; index < count; ++index) hashes[index] = hash64(own.parsed[index].arguments.views[1]);
    clients_.backend.expect_keys(session.database, std::span(hashes).first(count), thread);
  }

  const Instant now = clients_.loop.now();  // after the requests arrived, as the lease requires
  size_t taken = 0;
  for (const Parsed& parsed : std::span(own.parsed).first(count)) {
    if ((session.rules != nullptr && session.rules->forbidden(*parsed.command, parsed.arguments.views)) ||
        !run(session, parsed, now, replies, thread)) {
      break;
    }
    taken += parsed.bytes;
    ++own.commands;
    ++session.commands;
    session.last_command = parsed.command;
    session.last_active = clients_.coarse_now();
    if (replies.size() > Budget::kSmallBytes) break;
  }
  own.input_bytes += taken;
  return taken;
}

bool HotReads::parse(View input, Parsed& parsed) const {
  const auto [found, consumed] = resp::RequestParser().parse(input, kRequestLimits, parsed.arguments);
  if (found != resp::RequestParser::Found::kRequest) return false;
  parsed.command = commands::lookup(parsed.arguments.views);
  parsed.bytes = consumed;
  return is_plain_read(clients_, parsed.command);
}

bool HotReads::run(const Session& session, const Parsed& parsed, Instant now, Bytes& replies, size_t number) {
  Thread& own = *threads_[number];
  Tally& tally = own.tallies[parsed.command];
  const uint32_t weight = tally.sample_weight();
  const Instant started = weight > 0 ? clients_.loop.now() : now;

  const machine::Step step{parsed.command, parsed.arguments.views};
  const machine::Request request{
      .steps = {&step, 1}, .database = session.database, .privilege = session.privilege, .protocol = session.protocol};
  const size_t start = replies.size();
  resp::Reply reply(replies, session.protocol);
  if (!clients_.backend.read_aside(request, now, reply, number) || replies[start] == '-') {
    replies.resize(start);
    return false;
  }
  ++tally.calls;
  if (weight > 0) tally.add_time(clients_.loop.now() - started, weight);
  own.sampler.note(*step.command, step.args, session.database, [&](uint64_t key) { own.sampled_keys.push_back(key); });
  return true;
}

void HotReads::collect() {
  for (const std::unique_ptr<Thread>& thread : threads_) {
    if (!thread || thread->commands == 0) continue;
    clients_.counters.commands += std::exchange(thread->commands, 0);
    clients_.counters.input_bytes += std::exchange(thread->input_bytes, 0);
    for (auto& [command, tally] : thread->tallies) clients_.routes.of(*command).tally += std::exchange(tally, {});
    for (const uint64_t key : std::exchange(thread->sampled_keys, {})) clients_.hot_keys.count(key);
  }
}

}  // namespace lockstep::server
