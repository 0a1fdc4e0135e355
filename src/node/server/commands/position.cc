// The commands about how far this node, and the others, have come in the log.
#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

void position(Call& call) { call.reply().integer(static_cast<int64_t>(call.clients.backend.shown())); }

// The position is carried to other nodes as proof of this node's writes, so it must not be from before them.
Flow position_if_current(Call& call) {
  if (!call.clients.backend.has_served()) {
    return call.connection.refuse(call.connection.read_refusal().value_or(machine::Refusal::kLoading));
  }
  position(call);
  return Flow::kDone;
}

Flow await(Call& call) {
  const Position wanted = commands::to_count(call.args[2]);
  if (call.clients.backend.applied() < wanted) {
    return call.connection.is_overdue()
               ? call.connection.refuse_with_tryagain("this node has not applied that position yet")
               : call.connection.wait(Wait::kProgress);
  }
  call.reply().ok();
  return Flow::kDone;
}

// The backend may answer after the client has gone, so it is given a weak pointer.
struct DigestJob final : Job {
  struct State {
    Connection& connection;
    std::optional<Result<machine::Backend::Digest>> digest;
  };
  std::shared_ptr<State> state;
};

Flow digest(Call& call) {
  commands::Options options(call.args, 2);
  std::optional<Position> at;
  if (options.take("at", 1)) at = commands::to_count(options.next());
  if (options.more()) refuse(commands::kSyntaxError);
  auto& state = call.connection.job<DigestJob>().state;
  if (!state) {
    state = std::make_shared<DigestJob::State>(DigestJob::State{call.connection});
    call.clients.backend.digest(at, state, [weak = std::weak_ptr(state)](Result<machine::Backend::Digest> result) {
      if (const auto alive = weak.lock()) {
        alive->digest = std::move(result);
        alive->connection.wake();
      }
    });
  }
  // One that has only finished sending looks the same as one that has left, so it still gets the usual time.
  if (!state->digest && call.connection.hung_up()) {
    return call.connection.wait_in_time(Wait::kProgress, "a long digest needs a connection that stays open");
  }
  if (!state->digest) return call.connection.wait(Wait::kSignal);
  call.connection.restart_clock();
  const Result<machine::Backend::Digest>& result = *state->digest;
  if (!result.ok()) {
    if (const auto cause = call.connection.read_refusal()) return call.connection.refuse(*cause);
    if (absl::IsResourceExhausted(result.status())) {
      return call.connection.refuse(machine::Refusal::kTryAgain, message_of(result.status()));
    }
    refuse(fmt::format("ERR {}", message_of(result.status())));
  }
  resp::Reply reply = call.reply();
  reply.array(2);
  reply.integer(static_cast<int64_t>(result->position));
  reply.bulk(result->hex);
  return Flow::kDone;
}

// An acknowledged write is on the disks of a majority of log replicas: the leader stands for Redis's local file, and
// the rest for its replicas. No more is ever known, so there is nothing to wait for but a write that is in doubt.
void count_disks(Call& call) {
  commands::to_integer_in(call.args[1], 0, 1);
  commands::to_count(call.args[2]);
  commands::to_timeout_from_ms(call.args[3], call.clients.loop.wall_ms());
  const int64_t copies = call.connection.doubted() ? 0 : 1;  // a transaction cannot wait for a write in doubt
  resp::Reply reply = call.reply();
  reply.array(2);
  reply.integer(copies);
  reply.integer(copies * static_cast<int64_t>(call.clients.options.log_replicas / 2));
}

Flow wait_for_disks(Call& call) {
  if (call.connection.doubted()) {
    const std::optional<Answer> settled = call.connection.ask(call.request(), {.logged = true});
    if (!settled) return Flow::kLater;
    if (settled->failed()) return call.forward(*settled);
    call.connection.end_doubt();
  }
  count_disks(call);
  return Flow::kDone;
}

}  // namespace

std::vector<Handler> position_handlers() {
  Handler tell_position("lockstep|position", position, kShowsCluster);
  tell_position.stepwise = position_if_current;
  Handler tell_disks("waitaof", count_disks);
  tell_disks.stepwise = wait_for_disks;
  return {tell_position, {"lockstep|await", await}, {"lockstep|digest", digest, kShowsCluster}, tell_disks};
}

}  // namespace lockstep::server
