#include "common/base/glob.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using Kind = TopicKind;

void confirm(Call& call, Kind kind, std::optional<View> topic) {
  const auto count = [&](Kind of) { return std::ssize(call.clients.pubsub.topics_of(call.session.id, of)); };
  resp::Reply reply(call.inside != nullptr ? *call.inside : call.connection.stream(), call.session.protocol);
  reply.push(3);
  reply.bulk(call.command->name);
  topic ? reply.bulk(*topic) : reply.null();
  reply.integer(kind == Kind::kShardChannel ? count(kind) : count(Kind::kChannel) + count(Kind::kPattern));
}

// The wait of a command that must see, or be seen by, what other nodes have announced.
struct CensusJob final : Job {
  explicit CensusJob(bool through_log) : logged(through_log) {}

  const bool logged;  // a place in the log also follows the notes that are still on their way; a barrier does not
  std::optional<Census::Advance> advance;
};

template <void (*Run)(Call&)>
Flow run_when_current(Call& call, const CensusJob& job) {
  const std::optional<Answer> answer = call.connection.ask(call.request(), {.strict = true, .logged = job.logged});
  if (!answer) return Flow::kLater;
  if (answer->failed()) return call.forward(*answer);
  Diagnostics::Stopwatch stopwatch(call.clients.diagnostics, *call.session.tally, false);
  call.run(Run);
  stopwatch.stop(call, false);
  return Flow::kDone;
}

template <Kind Which>
void subscribe(Call& call) {
  const resp::Args topics = call.args.subspan(1);
  call.clients.census.check_room(topics);
  for (const View topic : topics) {
    call.clients.pubsub.subscribe(call.connection, Which, topic, call.clients.delivery.next_message());
    confirm(call, Which, topic);
  }
}

// The other nodes count the subscriber before it is told that it is one. And a node that lags, or replays the log after
// a restart, must not show it old messages. A pipeline does not wait for the log once a command.
template <Kind Which>
Flow announce_and_subscribe(Call& call) {
  if (call.connection.has_job()) return run_when_current<subscribe<Which>>(call, call.connection.job<CensusJob>(false));
  const resp::Args topics = call.args.subspan(1);
  call.clients.census.check_room(topics);
  auto& job = call.connection.job<CensusJob>(!call.more_has_arrived() && !call.clients.write_refusal());
  if (job.logged) {
    const std::set<View>& held = call.clients.pubsub.topics_of(call.session.id, Which);
    std::vector<Bytes> added;
    for (const View topic : topics) {
      if (!held.contains(topic)) added.emplace_back(topic);
    }
    job.advance.emplace(call.clients.census, Which, std::move(added));
  }
  return run_when_current<subscribe<Which>>(call, job);
}

template <Kind Which>
Handler subscription(View name) {
  Handler handler(name, subscribe<Which>, kSubscribed);
  handler.stepwise = announce_and_subscribe<Which>;
  return handler;
}

template <void (*Run)(Call&)>
Handler query(View name) {
  Handler handler(name, Run);
  handler.stepwise = [](Call& call) {
    if (!call.connection.has_job() && call.clients.census.is_recovering() && !call.connection.read_refusal())
      return call.connection.wait_in_time(Wait::kProgress, "this node has yet to learn of the others' subscribers");
    const bool through_log = !call.clients.write_refusal() && call.connection.waited() < kWriteWaitMax / 2;
    return run_when_current<Run>(call, call.connection.job<CensusJob>(through_log));
  };
  return handler;
}

template <Kind Which>
void unsubscribe(Call& call) {
  const auto leave = [&](View topic) {
    call.clients.pubsub.unsubscribe(call.connection, Which, topic);
    confirm(call, Which, topic);
  };
  if (call.args.size() > 1) return void(std::ranges::for_each(call.args.subspan(1), leave));
  const std::set<View>& all = call.clients.pubsub.topics_of(call.session.id, Which);
  if (all.empty()) return confirm(call, Which, std::nullopt);
  std::ranges::for_each(std::vector<Bytes>(all.begin(), all.end()), leave);
}

// Of a PUBLISH whose count takes more than one turn.
struct CountJob final : Job {
  static constexpr int kTurnsMax = 64;  // about half a second

  explicit CountJob(Census::Count begun) : count(std::move(begun)) {}

  Census::Count count;
  int turns = 0;
};

Flow publish(Call& call) {
  const Census& census = call.clients.census;
  const machine::Step step{call.command, call.args};
  // The log's count is kept with the reply, and comes along with a copy of a peer's data.
  if ((call.once || !census.is_complete()) && call.clients.backend.behaviour() >= 3) {
    machine::Request request = call.request({&step, 1});
    request.counts_receivers = true;
    call.clients.census.announce_changes();
    return call.connection.execute(request, call.intent(true));
  }
  uint64_t steps = 0;
  Census::Count first;
  if (!call.connection.has_job() && first.run(census, step, steps)) return call.pass_on(first.receivers());
  auto& job = call.connection.job<CountJob>(std::move(first));
  if (job.count.run(census, step, steps)) return call.pass_on(job.count.receivers());
  if (++job.turns == CountJob::kTurnsMax)
    refuse("ERR matching this channel against the subscribers' patterns takes too long, so nothing was published");
  return call.connection.waited() < kWriteWaitMax ? call.connection.wait(Wait::kTurn)
                                                  : call.connection.refuse(machine::Refusal::kTryAgain);
}

template <Kind Which>
void list_channels(Call& call) {
  if (call.args.size() > 3) refuse(commands::wrong_arity(call.command->name));
  std::vector<View> found;
  uint64_t steps = kMatchStepsMax;
  call.clients.census.each_topic(Which, [&](View channel) {
    const std::optional<bool> matches = call.args.size() == 2 ? true : glob_match_within(call.args[2], channel, steps);
    if (!matches) refuse("ERR that pattern takes too long to match");
    if (*matches) found.push_back(channel);
  });
  resp::Reply reply = call.reply();
  reply.array(found.size());
  for (const View channel : found) reply.bulk(channel);
}

template <Kind Which>
void count_subscribers(Call& call) {
  resp::Reply reply = call.reply();
  reply.array(2 * (call.args.size() - 2));
  for (const View channel : call.args.subspan(2)) {
    reply.bulk(channel);
    reply.integer(static_cast<int64_t>(call.clients.census.subscribers(Which, channel)));
  }
}

void count_patterns(Call& call) {
  int64_t patterns = 0;
  call.clients.census.each_topic(Kind::kPattern, [&](View) { ++patterns; });
  call.reply().integer(patterns);
}

}  // namespace

std::vector<Handler> pubsub_handlers() {
  return {subscription<Kind::kChannel>("subscribe"),
          subscription<Kind::kPattern>("psubscribe"),
          subscription<Kind::kShardChannel>("ssubscribe"),
          {"unsubscribe", unsubscribe<Kind::kChannel>, kSubscribed},
          {"punsubscribe", unsubscribe<Kind::kPattern>, kSubscribed},
          {"sunsubscribe", unsubscribe<Kind::kShardChannel>, kSubscribed},
          {"publish", publish, kEager | kTakesOnce},
          {"spublish", publish, kEager | kTakesOnce},
          query<list_channels<Kind::kChannel>>("pubsub|channels"),
          query<list_channels<Kind::kShardChannel>>("pubsub|shardchannels"),
          query<count_subscribers<Kind::kChannel>>("pubsub|numsub"),
          query<count_subscribers<Kind::kShardChannel>>("pubsub|shardnumsub"),
          query<count_patterns>("pubsub|numpat")};
}

}  // namespace lockstep::server
