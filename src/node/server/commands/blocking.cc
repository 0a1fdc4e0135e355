// The commands that keep their connection for long: blocking pops and reads.
#include "common/base/hash.h"
#include "node/commands/arguments.h"
#include "node/machine/once/once.h"
#include "node/resp/reply_parser.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kOvertimeStep = 20ms;
constexpr Duration kOutageNoticedWithin = 2500ms;

keyspace::EventClass kind_of(const commands::Command& command) {
  if (command.name.starts_with('x')) return keyspace::kStream;
  return command.name.starts_with("bz") ? keyspace::kSortedSet : keyspace::kList;
}

// XREAD under ONCE goes through the log as a claim does, but competes with nobody. So it is a group of its own.
Bytes group_of(const Call& call) {
  if (call.once && call.command->name == "xread")
    return '\0' + Bytes(bytes_of(hash64(call.once->client, call.once->sequence)));
  const auto word = std::ranges::find_if(call.args, [](View arg) { return commands::is_word(arg, "group"); });
  if (call.command->name != "xreadgroup" || call.args.end() - word <= 1) return {};
  return word[1].empty() ? Bytes(1, '\0') : Bytes(word[1]);  // no name would stand for no group
}

// Overload is no such case: the node goes on, and says TRYAGAIN.
bool is_out_of_service(Clients& clients) {
  return clients.draining() || clients.read_refusal() ||
         clients.write_refusal().value_or(machine::Refusal::kTryAgain) != machine::Refusal::kTryAgain;
}

// Under ONCE, a try that finds nothing leaves the number unused. So a last try, which always uses it, comes before the
// reply to a timeout: or else a copy that is still in doubt could take an element when nobody waits for it any more.
// The last try is the command as a transaction, where it does not block. A resend may thus find either form remembered.
class BlockingJob final : public Job {
 public:
  explicit BlockingJob(Call& call)
      : connection_(call.connection),
        follows_write_(connection_.follows_write()),
        waiter_(call.clients.waiters, connection_, kind_of(*call.command), group_of(call), call.once) {}

  bool blocks() const override { return !timeout_reply_.empty(); }

  bool unblock(bool with_error) override {
    if (!blocks()) return false;
    if (with_error) timeout_reply_ = "-UNBLOCKED client unblocked via CLIENT UNBLOCK\r\n";
    timed_out_ = true;
    checks_log_ = false;
    connection_.wake();
    return true;
  }

  Flow resume(Call& call) {
    for (;;) {
      if (!trying_) {
        // After a stall, the push can be seen before the close that came first. A pop then would lose its element.
        const bool pops = takes(call) && (waiter_.has_go_ahead() || timed_out_);
        if (blocks() && (connection_.hung_up() || (pops && connection_.is_hanging_up()))) {
          return end_with_connection();
        }
        if (call.clients.draining() || (blocks() && call.clients.read_refusal())) return end_with_service();
        if (blocks()) {
          connection_.restart_clock();
          if (const auto error = call.session.denial(*call.command, call.args)) refuse(*error);
          if (const auto cause = connection_.read_refusal()) return connection_.refuse(*cause);
          if (checks_log_ && !connection_.strict_barrier_passed()) return connection_.wait(Wait::kBarrier);
          if (timed_out_ && !call.once) return finish(timeout_reply_);
          last_try_ = timed_out_;
          if (!last_try_ && !waiter_.has_go_ahead()) return connection_.wait(Wait::kSignal);
        }
        if (!takes(call)) take_go_ahead(call.session);
      }
      std::optional<Answer> answer = attempt(call);
      trying_ = !answer;
      if (!answer) return Flow::kLater;
      const machine::SnapshotPtr cached_state = std::move(cached_state_);
      if (is_refusal(answer->reply) && is_out_of_service(call.clients) && may_close()) return close();
      const bool reused =
          answer->failed() && View(answer->reply).substr(1).starts_with(machine::OnceLedger::kReusedError);
      if (reused && !std::exchange(tried_both_, true)) {
        last_try_ = !last_try_;
        trying_ = true;
        continue;
      }
      if (last_try_ && !answer->failed()) return finish_last_try(call, answer->reply);
      if (!answer->blocked) {
        finish(answer->reply);
        if (cached_state && cached_state != call.clients.backend.snapshot()) invalidate_reply(call);
        return Flow::kDone;
      }
      if (!blocks()) block(call, *std::move(answer));
      if (waiter_.lacks_room()) refuse("ERR this node's clients wait on too many keys; use fewer, or another node");
      call.clients.memory.note_growth();
    }
  }

 private:
  static bool takes(const Call& call) { return call.command->has(commands::kWrite) || call.once; }

  void take_go_ahead(const Session& session) {
    machine::SnapshotPtr state = waiter_.take_go_ahead();
    if (session.tracking) cached_state_ = state;
    connection_.ask_next_on(std::move(state));
  }

  // It was read in the past, so the invalidation of its keys may have left before it.
  static void invalidate_reply(Call& call) {
    std::vector<View> keys;
    commands::for_each_key(*call.command, call.args, [&](size_t index) { keys.push_back(call.args[index]); });
    if (call.session.tracking) call.clients.tracker.invalidate_for(call.session.id, keys);
  }

  std::optional<Answer> attempt(Call& call) {
    const std::vector<View> retry(retry_.begin(), retry_.end());
    const machine::Step step{call.command, retry.empty() ? call.args : retry};
    machine::Request request = call.request({&step, 1});
    Intent intent = call.intent(takes(call));
    const Bytes note = intent.writes && !last_try_ ? waiter_.note() : Bytes();
    request.transaction = last_try_;
    request.note = note;
    request.has_waited = blocks();
    if (blocks()) intent.patience = kReplyMax;  // giving up on a pop that then lands would lose its element
    return connection_.ask(request, intent);
  }

  void block(Call& call, Answer answer) {
    std::vector<Bytes>& retry = answer.blocked->retry;
    if (!call.once) {
      retry_ = std::move(retry);
    } else if (!retry.empty() && std::ranges::count(call.args.last(answer.blocked->keys.size()), "$") > 0) {
      refuse("ERR ONCE cannot wrap a wait from $, which would mean another entry each time; give an ID");
    }
    resp::Reply(timeout_reply_, call.session.protocol).null_array();
    if (!takes(call)) waiter_.listen(call.session.database, answer.blocked->keys);
    if (answer.blocked->timeout == Duration::zero()) return;
    alarm_ = call.clients.loop.alarm([this, is_pop = takes(call)] { on_timeout(is_pop); });
    alarm_->after(std::min(answer.blocked->timeout, kForever));
  }

  // Each waiter's claim takes a round of the log. One that Redis would have served at the push waits for its turn.
  //
  // A worker that polls sends its next pop at once. In an outage that has yet to be noticed, that would end in doubt,
  // and the worker with it. So a pop waits for a sign of the log, and can still be closed meanwhile.
  void on_timeout(bool is_pop) {
    if (!timed_out_ && waiter_.stays_in_line(overtime_)) {
      overtime_ += kOvertimeStep;
      return alarm_->after(kOvertimeStep);
    }
    const bool checks_log = is_pop && !timed_out_ && overtime_ < kOutageNoticedWithin;
    unblock(false);
    checks_log_ = checks_log;
    if (checks_log) alarm_->after(kOutageNoticedWithin);
  }

  Flow finish_last_try(Call& call, View replies) {
    resp::Token token;
    resp::next_token(replies, token);
    View rest = replies;
    resp::next_token(rest, token);
    if (token.type != resp::Type::kNull) return finish(replies);
    if (blocks()) return finish(timeout_reply_);
    call.reply().null_array();
    return Flow::kDone;
  }

  // Job workers connect again after a close, as they have to with Redis, but die of an error. No attempt of theirs is
  // in the log now, so none can take an element later.
  Flow end_with_service() {
    if (may_close()) return close();
    const bool stops = connection_.clients().draining();
    return connection_.refuse(machine::Refusal::kTryAgain,
                              stops ? "this node is stopping" : "this node does not serve");
  }

  // After a close, a library would send the writes ahead of it again, or go on to EXEC where nothing is watched. But
  // the strict and cluster ports guard that EXEC, and no watch outlasts a node that stops.
  bool may_close() const {
    const Session& session = connection_.session();
    const bool keeps_watch = session.is_watching() && !is_routed(session.port) && !connection_.clients().draining();
    return (blocks() || !follows_write_) && !keeps_watch;
  }

  Flow close() {
    connection_.close();
    return Flow::kDone;
  }

  // A library ends a wait by finishing sending, and would pass any reply on to its application.
  Flow end_with_connection() {
    if (!connection_.is_leaving() && !connection_.write_may_follow()) return close();
    connection_.leave();
    return finish("-NOTRUN the connection is closing\r\n");
  }

  Flow finish(View reply) {
    connection_.out().append(reply);
    if (blocks()) connection_.restart_clock();
    return Flow::kDone;
  }

  Connection& connection_;
  const bool follows_write_;
  Waiters::Local waiter_;
  std::unique_ptr<io::Alarm> alarm_;
  Bytes timeout_reply_;  // empty until the first try has found nothing
  std::vector<Bytes> retry_;
  machine::SnapshotPtr cached_state_;  // that a tracking client's try runs on
  Duration overtime_{};
  bool trying_ = false;
  bool timed_out_ = false;
  bool checks_log_ = false;
  bool last_try_ = false;
  bool tried_both_ = false;
};

}  // namespace

Flow run_blocking(Call& call) {
  const auto is_block = [](View arg) { return commands::is_word(arg, "block"); };
  if (kind_of(*call.command) == keyspace::kStream && std::ranges::none_of(call.args, is_block)) return call.pass_on();
  if (call.connection.in_flight() > 0) return call.connection.wait(Wait::kReplies);
  return call.connection.job<BlockingJob>(call).resume(call);
}

}  // namespace lockstep::server
