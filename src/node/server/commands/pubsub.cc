#include "common/base/glob.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using Kind = TopicKind;

void confirm(Call& call, Kind kind, std::optional<View> topic) {
  const auto count = [&](Kind of) {
    return std::ssize(call.clients.pubsub_for(call.session).topics_of(call.session.id, of));
  };
  resp::Reply reply(call.inside != nullptr ? *call.inside : call.connection.stream(), call.session.protocol);
  reply.push(3);
  reply.bulk(call.command->name);
  topic ? reply.bulk(*topic) : reply.null();
  reply.integer(kind == Kind::kShardChannel ? count(kind) : count(Kind::kChannel) + count(Kind::kPattern));
}

template <Kind Which>
void subscribe(Call& call) {
  const resp::Args topics = call.args.subspan(1);
  Clients& clients = call.clients;
  const bool to_sentinel = call.session.port == Port::kSentinel;
  to_sentinel ? clients.sentinel_events.check_room(topics) : clients.census.check_room(topics);
  for (const View topic : topics) {
    clients.pubsub_for(call.session).subscribe(call.connection, Which, topic, clients.delivery.next_message());
    confirm(call, Which, topic);
  }
  if (to_sentinel) clients.sentinel_events.on_subscribed(call.connection);
}

template <void (*Run)(Call&)>
Flow run_timed(Call& call) {
  Diagnostics::Stopwatch stopwatch(call.clients.diagnostics, *call.session.tally, false);
  call.run(Run);
  stopwatch.stop(call, false);
  return Flow::kDone;
}

// Libraries subscribe again as they reconnect, once, and expect no refusal. So a node that cannot place a subscription
// in the log takes it all the same, and Delivery closes the connection if a message comes before it has been placed.
template <Kind Which>
Flow subscribe_unplaced(Call& call) {
  ++call.clients.counters.unplaced_subscriptions;
  call.session.subscribed_by = call.clients.backend.request_barrier();
  return run_timed<subscribe<Which>>(call);
}

// A node that lags, or replays the log after a restart, must not show a subscriber old messages. So the subscription
// takes effect at a place in the log, and the note by which other nodes count it follows that place at once. A pipeline
// waits only for a barrier, and not for the log once a command.
template <Kind Which>
class SubscribeJob final : public Job {
 public:
  explicit SubscribeJob(const Call& call)
      : connection_(call.connection),
        command_(call.command),
        words_(call.args.begin(), call.args.end()),
        words_bytes_(Transaction::weight_of(call.args)),
        logged_(!call.more_has_arrived() && !call.clients.write_refusal()) {}

  size_t held_bytes() const override { return words_bytes_ + confirmations_.size(); }

  void on_answer(const Answer& answer) override {
    advance_.reset();
    if (answer.failed()) return;
    const std::vector<View> args(words_.begin(), words_.end());
    Call call{connection_, connection_.clients(), connection_.session(), args, command_};
    call.inside = &confirmations_;
    try {
      // Its user's rights may have changed while it was in the log.
      if (!call.session.logged_in) refuse("NOAUTH Authentication required.");
      if (const auto error = call.session.denial(*command_, args)) refuse(*error);
      run_timed<subscribe<Which>>(call);
    } catch (const CommandError& error) {
      call.reply().error(error.text);
    }
  }

  Flow resume(Call& call) {
    const std::optional<Answer> answer = connection_.ask(call.request(), {.strict = true, .logged = logged_});
    if (!answer) {
      if (logged_ && connection_.awaits_answer()) announce(call);
      return Flow::kLater;
    }
    if (!answer->failed()) {
      connection_.stream().append(confirmations_);
      return Flow::kDone;
    }
    if (connection_.bars_writes()) connection_.leave();  // by a refusal that its client does not hear
    return subscribe_unplaced<Which>(call);
  }

 private:
  void announce(Call& call) {
    const std::set<View>& held = call.clients.pubsub.topics_of(call.session.id, Which);
    std::vector<Bytes> added;
    for (const View topic : call.args.subspan(1)) {
      if (!held.contains(topic)) added.emplace_back(topic);
    }
    advance_.emplace(call.clients.census, Which, std::move(added));
  }

  Connection& connection_;
  const commands::Command* command_;
  const std::vector<Bytes> words_;
  const size_t words_bytes_;
  const bool logged_;
  std::optional<Census::Advance> advance_;
  Bytes confirmations_;
};

template <Kind Which>
Flow announce_and_subscribe(Call& call) {
  if (call.session.port == Port::kSentinel) return run_timed<subscribe<Which>>(call);
  if (!call.connection.has_job()) {
    call.clients.census.check_room(call.args.subspan(1));
    if (call.connection.read_refusal()) return subscribe_unplaced<Which>(call);
  }
  return call.connection.job<SubscribeJob<Which>>(call).resume(call);
}

// The wait of a command that must see what other nodes have announced.
struct QueryJob final : Job {
  explicit QueryJob(bool through_log) : logged(through_log) {}

  const bool logged;  // a place in the log also follows the notes that are still on their way; a barrier does not
};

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
    const bool logged = call.connection.job<QueryJob>(through_log).logged;
    const std::optional<Answer> answer = call.connection.ask(call.request(), {.strict = true, .logged = logged});
    if (!answer) return Flow::kLater;
    return answer->failed() ? call.forward(*answer) : run_timed<Run>(call);
  };
  return handler;
}

template <Kind Which>
void unsubscribe(Call& call) {
  PubSub& pubsub = call.clients.pubsub_for(call.session);
  const auto leave = [&](View topic) {
    pubsub.unsubscribe(call.connection, Which, topic);
    confirm(call, Which, topic);
  };
  if (call.args.size() > 1) return void(std::ranges::for_each(call.args.subspan(1), leave));
  const std::set<View>& all = pubsub.topics_of(call.session.id, Which);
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
  if (call.once || !census.is_complete()) {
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
  return call.connection.waited() < kWriteWaitMax ? call.connection.wait(Wait::kSlice)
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

// Libraries in cluster mode add up the counts of all nodes in their map, and the master's are the whole cluster's.
bool counts_nothing(const Call& call) { return call.session.redirection && call.session.redirection->is_at_replica(); }

template <Kind Which>
void count_subscribers(Call& call) {
  resp::Reply reply = call.reply();
  reply.array(2 * (call.args.size() - 2));
  for (const View channel : call.args.subspan(2)) {
    reply.bulk(channel);
    reply.integer(counts_nothing(call) ? 0 : static_cast<int64_t>(call.clients.census.subscribers(Which, channel)));
  }
}

void count_patterns(Call& call) {
  int64_t patterns = 0;
  call.clients.census.each_topic(Kind::kPattern, [&](View) { ++patterns; });
  call.reply().integer(counts_nothing(call) ? 0 : patterns);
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
