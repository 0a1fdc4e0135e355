// The requests of one connection, from their bytes to their replies. It never touches a socket: Connection feeds it,
// decides when it may run, and sends what it puts into the ReplyBuffer.
//
// Requests are started strictly in order. The first one in the inbox either gets going or stays there, and is
// dispatched again when what it waits for has changed. requests.cc takes them one by one, pipeline.cc holds the rules
// on what may run when, reads.cc runs a read that is first, early_reads.cc one that is not yet, reruns.cc answers one
// that lies between two writes, and answers.cc takes what comes back from the log. plain_reads.cc is a short cut for
// the commonest reads.
#pragma once

#include "node/server/buffers/reply_buffer.h"
#include "node/server/connection/freshness.h"
#include "node/server/connection/inbox.h"
#include "node/server/connection/pending_request.h"
#include "node/server/connection/preview.h"
#include "node/server/connection/reads_at_point.h"
#include "node/server/connection/refusals.h"
#include "node/server/connection/reply_clock.h"
#include "node/server/connection/reply_room.h"
#include "node/server/connection/unanswered.h"
#include "node/server/session.h"

namespace lockstep::server {

class Clients;
class ServingThread;
struct Route;

constexpr View kNoMemory = "the node's client buffers are full";
constexpr View kSlowDisk = "the node's disk is slow to answer";

enum class Flow : uint8_t { kDone, kLater };

// What keeps a connection from going on.
enum class Wait : uint8_t {
  kInput,
  kQuickSlice,  // a time slice, since others have used up this turn of the loop. It is known to need little
  kSlice,       // likewise, but it has just had one, or may well need all of it
  kDrain,       // the client has to read first
  kPause,       // CLIENT PAUSE
  kReplies,     // to what it has in the log
  kDisk,
  kBarrier,
  kRoom,         // in the log
  kMemory,       // for a reply
  kProgress,     // of the applied position
  kSignal,       // its job will call `wake`
  kLoop,         // it is on a client thread, and can go on only on the loop
  kLoopToBegin,  // the same, before its command has been counted
};

class Pipeline {
 public:
  Pipeline(const Pipeline&) = delete;
  Pipeline& operator=(const Pipeline&) = delete;
  virtual ~Pipeline() { set_shut_out(false); }

  Clients& clients() const { return clients_; }
  ServingThread& thread() const { return *thread_; }
  Session& session() { return session_; }
  const Session& session() const { return session_; }

  // For the command that is being dispatched.

  bool first_try() const { return first_.first_try; }
  size_t in_flight() const { return unanswered_.size(); }
  Bytes& out();                                // where its reply belongs
  Bytes& stream() { return replies_.next(); }  // the same, even if replies are turned off
  resp::Reply reply() { return {out(), session_.protocol}; }
  // Runs the request and sees to its reply.
  Flow execute(const machine::Request& request, const Intent& intent);
  // Runs the request and hands over its reply, which may be a refusal. Until then the command returns kLater, and asks
  // for the same again when it is next dispatched.
  std::optional<Answer> ask(const machine::Request& request, const Intent& intent);
  void ask_next_on(machine::SnapshotPtr state) { first_.waiter.snapshot = std::move(state); }  // if that read can
  // What was asked for is still in the log.
  bool awaits_answer() const { return !unanswered_.empty() && unanswered_.last().asked; }
  // It was a write, and has been answered. So the command may have taken effect, and nothing may refuse it any more.
  bool has_written() const { return first_.answer && first_.asked_write; }
  bool bars_writes() const { return refusals_.bars_writes(); }  // the next one closes it
  Flow refuse_barred();  // one that bars writes: closes it, or refuses if it is too soon for that
  bool bars_watch() { return bars_writes() && !read_refusal(); }  // its transaction could not run here
  void keep_order(bool is_ordered) { refusals_.keep_order(is_ordered); }
  bool follows_write() const { return refusals_.follows_write(inbox_.offset()); }
  bool is_writer() const;  // a connection that has written, in the sense of refusals.h
  bool has_ever_written() const { return refusals_.has_ever_written(); }
  bool has_job() const { return first_.job != nullptr; }
  std::optional<machine::Refusal> read_refusal();  // why a read would be refused now
  Flow refuse(machine::Refusal cause, View text = {});
  Flow refuse_with_tryagain(View text);  // even if it has written
  bool strict_barrier_passed();          // asks for one if need be
  Flow wait(Wait reason);
  bool require_loop(Wait reason = Wait::kLoop);       // returns whether it is there. If not, it waits to get there
  Flow wait_in_time(Wait reason, View refusal_text);  // refuses instead, once its deadline has come
  bool is_overdue() { return !first_.first_try && is_late(); }
  Duration waited();
  void restart_clock() { clock_.restart(now()); }  // after a wait that the client asked for
  bool awaits_reader() const { return wait_ == Wait::kDrain; }
  bool is_stranger() const { return !was_let_in_ && !session_.logged_in; }  // so it can be owed no write's reply
  bool write_may_follow() { return preview_.write_may_follow(); }
  bool can_be_held();                        // by CLIENT PAUSE. If not, it is to go on, and is refused
  bool doubted() const { return doubted_; }  // a write has ended as INDOUBT
  void end_doubt() { doubted_ = false; }
  template <typename T, typename... A>
  T& job(A&&... arguments) {
    if (!first_.job) first_.job = std::make_unique<T>(std::forward<A>(arguments)...);
    return static_cast<T&>(*first_.job);
  }

  // For others. None of these destroys it at once.

  void wake();
  virtual void close() = 0;  // once what is in flight has been answered
  virtual bool hung_up() const = 0;
  bool blocked() const { return wait_ == Wait::kPause || (first_.job && first_.job->blocks()); }
  bool unblock(bool with_error) { return first_.job && first_.job->unblock(with_error); }
  uint64_t received_bytes() const { return inbox_.received(); }
  uint64_t input_offset() const { return inbox_.offset(); }  // of the first request
  size_t write_bytes() const {  // of the first request, with the transaction that it may end
    return first_.bytes + (session_.in_multi() ? session_.transaction->weight() : 0);
  }
  size_t input_bytes() const { return inbox_.rest().size(); }
  size_t output_bytes() const { return replies_.bytes(); }

  // For Clients.

  // These take the number of an InFlight, which may have been given up since.
  bool has_reads_behind(uint64_t number) const { return last_with_reads_behind_ >= number; }  // for any thread
  void before_apply(uint64_t number, const Point& point = {});
  void on_applied(uint64_t number, View reply, const machine::Outcome& outcome, const Point& point = {});
  void on_lost(uint64_t number);
  bool awaits(uint64_t number) const { return unanswered_.find(number) != nullptr; }
  Instant renewed_expiry(uint64_t number) const;
  void release_room(uint64_t number);
  std::optional<uint64_t> promise_room(uint64_t number, size_t needed);

  void on_all_refused(machine::Refusal cause);  // none of what it has in flight has reached the log, or ever will
  uint64_t barrier() const { return freshness_.barrier(); }
  size_t needed_bytes() const { return first_.needed_bytes; }
  bool has_room_for(size_t reply_bytes, size_t written_bytes = 0) const;  // so much of it is among the output already

 protected:
  // Commands and other parts of the node know it as `connection`. Neither that nor `replies` is used yet.
  Pipeline(Clients& clients, Connection& connection, ReplyBuffer& replies);

  const Inbox& inbox() const { return inbox_; }
  Unanswered& unanswered() { return unanswered_; }
  const Unanswered& unanswered() const { return unanswered_; }
  Wait waits_for() const { return wait_; }
  Instant now() { return now_ ? *now_ : read_clock(); }  // the clock is read once for each request, if at all
  void set_now(std::optional<Instant> now) { now_ = now; }

  bool is_ordinary() const;  // nothing in its state ties it to the loop
  void forget_thread();
  void set_thread(ServingThread& thread) { thread_ = &thread; }

  void receive(View bytes, bool filled_buffer, Duration age);  // they are only borrowed, until `keep_input`
  void keep_input() {
    inbox_.keep(parser_.awaited_bytes());
    preview_.shrink();
  }
  void on_reading_resumed(bool input_was_left);
  bool is_skipping() const { return parser_.skipping(); }
  size_t bytes_to_skip() const { return parser_.bytes_to_skip(); }
  void abandon_upload();  // refuses the request that is still arriving

  void end_wait(bool can_read_on);
  // Of those between writes, before anything else. Returns whether more requests may be started. `is_cornered`: no more
  // replies may wait for the client.
  bool run_due_reads(bool is_cornered);
  bool has_due_read() const {
    return !unanswered_.empty() && !unanswered_.first().is_logged && !unanswered_.first().is_settled;
  }
  void look_ahead();                      // once it has to wait
  bool window_takes(size_t bytes) const;  // more of what is held behind requests in the log
  bool run_next();                        // returns whether the one behind it may follow
  void recheck_lease() {
    serving_ = false;
    wall_.reset();
  }
  // All input has been answered, and nothing is left that a plain read would have to heed.
  bool is_idle() const;
  // For input that finds it so, and is too short to have filled a buffer.
  enum class Lone : uint8_t {
    kAnswered,  // it was one plain read, and the pipeline is idle still
    kReceived,  // it was one, and has been run as by `receive` and `run_next`
    kOther,     // nothing has changed
  };
  Lone run_lone_read(View bytes);
  void refuse_received() { cover_received(machine::Refusal::kTryAgain); }
  void charge(Duration work);  // to its thread's turn, and to its account with the Balancer
  void drop_first() { first_.clear(); }

  void excuse(Duration length) { clock_.excuse(length, now()); }
  void end_overdue(Instant now);     // of those in flight
  bool has_waited(Duration length);  // or would have, before the loop looks again
  bool is_pressed();

  size_t request_held_bytes() const;
  bool has_answer() const { return first_.answer != nullptr; }
  // A long read's reply may be older than a push that invalidates it, and may go out in parts.
  bool defers_pushes() const { return first_.answer || first_.waiter.is_long(); }
  bool keeps_others_waiting() const {
    return first_.mid_reply && first_.waiter.hold && first_.waiter.hold->keeps_others_waiting();
  }
  bool wrote() const { return wrote_; }
  bool owes_write();
  void note_if_settled();
  void note_replies_unsent();

 private:
  // What it has to know of its client.
  virtual bool is_deaf() = 0;                 // the node cannot read on, so it would not learn that its client has gone
  virtual bool has_unread_input() const = 0;  // which the node has left in the socket
  virtual size_t bytes_in_socket() const = 0;
  virtual bool is_jammed() const = 0;  // each side waits for the other to read
  virtual void account() = 0;          // for the memory that it holds

  // requests.cc
  void take_input(View bytes, bool filled_buffer, Duration age);
  Instant read_clock();
  Instant clock_start();
  void note_headway(Instant now);
  resp::RequestParser::Result parse_first(const commands::Command*& command);
  resp::RequestParser::Result restore_first(const commands::Command*& command);
  bool answer_oversized();                                 // false if it has to wait
  Flow refuse_skipped(machine::Refusal cause, View text);  // the request that the parser skips
  void finish_request();

  // plain_reads.cc
  Route* plain_route(const machine::Step& step);
  void count_call(const machine::Step& step, Route& route);
  machine::PlainRead plain_read(const machine::Step& step) const;
  machine::Backend::Read run_plain(machine::PlainRead& read, Tally& tally, Bytes& bytes,
                                   machine::Backend::Waiter& waiter);
  std::optional<Flow> run_if_plain(const machine::Step& step);
  Flow end_plain_run(machine::Backend::Read result, const machine::PlainRead& read, Bytes& bytes, size_t start);
  Flow end_plain_try(Flow flow, const machine::Step& step);

  // reads.cc
  Flow read(const machine::Request& request, const Intent& intent);
  Flow run_read(const machine::Request& request);
  Flow await_hold();
  Flow on_unfinished_read(machine::Backend::Read result, const machine::Request& request, Bytes& bytes, size_t start);
  void end_reply(Bytes& bytes, size_t start);
  void end_read(const machine::Request& request, const machine::Outcome& outcome, Bytes& bytes, size_t start,
                bool was_long);
  uint64_t end_of_first() const { return inbox_.offset() + first_.bytes; }
  bool is_timely() const { return freshness_.is_timely(end_of_first()); }
  Flow begin_again(machine::Backend::Read cause, const machine::Request& request);
  Flow continue_reply();
  bool client_keeps_up();
  void note_read(const machine::Request& request, const machine::Outcome& outcome, bool is_long);
  bool admit_reply(Bytes& out, size_t start);

  // early_reads.cc
  size_t window_bytes() const;
  void warm(std::span<const uint64_t> hashes);
  void warm_next_keys();
  EarlyRead& begin_early_read(std::unique_ptr<EarlyRead>& early_read);
  bool end_early_read(EarlyRead& early_read, machine::Backend::Read result, uint64_t units);
  void run_early_read(machine::Request request);
  void run_early_read(const machine::Step& step, Tally& tally, std::unique_ptr<EarlyRead>& early_read);
  bool has_short_early_read(const machine::Request& request) const;
  bool use_early_read(const machine::Request& request);
  Flow read_behind_writes(const machine::Request& request, const Intent& intent);
  bool let_pass(const machine::Request& request, bool is_timely, bool is_strict);

  // reruns.cc
  Started& start_of_reads_before(InFlight& request);
  void settle_reads_from(Started* start, Point point, keyspace::Version version);
  bool settle_at(const Point& point, EarlyRead& read, ReadsAtPoint& reads);
  void answer(EarlyRead& read, View reply, const commands::ScriptTrace* trace, bool is_late);
  Flow make_point();
  Flow rerun(EarlyRead& read, bool is_cornered);
  Flow rerun_afresh(EarlyRead& read, machine::Backend::Read cause, bool was_long);

  // pipeline.cc
  bool is_late();
  bool can_move();
  bool must_make_way();
  void set_shut_out(bool shut_out);
  Flow learn_time(const machine::Request& request);
  std::optional<Flow> hold_back(const Intent& intent);
  std::optional<size_t> room_for_reply(size_t needed);
  std::optional<uint64_t> promise_room(InFlight& request, size_t needed);
  Flow submit(const machine::Request& request, const Intent& intent);
  void submit_tracked(machine::Request request, InFlight& submitted);
  std::optional<machine::Refusal> covering() const {  // the first request, which is then refused with an earlier one
    return refusals_.covering(inbox_.offset() + std::max<uint32_t>(first_.bytes, 1));
  }
  void cover_received(machine::Refusal cause);
  Flow refuse_first(machine::Refusal cause, View text, bool forbids_resend);
  Bytes refusal_reply(machine::Refusal cause, View text, bool forbids_resend);
  static Bytes error_reply(View text);

  // answers.cc
  Instant start_of(const Started& request) const { return clock_.renewed(request.arrival); }
  void complete(InFlight& request, View reply, const machine::Outcome& outcome, const Point& point);
  void note_applied(const InFlight& request, const machine::Outcome& outcome);
  void refuse_from(InFlight& request, machine::Refusal cause, View text);
  void give_up_logged_before(uint64_t number);
  void give_up_first_read();
  void give_up(Started& start, const Started* end);
  void fail(Started& request, View error);
  void settle(Started& request, View reply, const machine::Outcome* outcome = nullptr);
  void send_first(View reply, const machine::Outcome* outcome);
  void send_settled();
  void go_on_after_replies();
  void follow_scripts(const commands::ScriptTrace& trace, const TrackedKeys* cached);
  void keep_answer(Bytes reply, const machine::Outcome& outcome);

  Clients& clients_;
  ServingThread* thread_;
  Connection& connection_;
  ReplyBuffer& replies_;
  Arena arena_;
  std::optional<Instant> now_;
  std::optional<UnixMs> wall_;  // for plain reads, since `recheck_lease`
  Inbox inbox_;
  resp::RequestParser parser_;
  PendingRequest first_;
  Unanswered unanswered_;
  Wait wait_ = Wait::kInput;
  bool serving_ = false;         // the backend has said so, since `recheck_lease`
  uint8_t untimed_reads_ = 0;    // plain ones, since the clock was read
  const bool keeps_old_clocks_;  // a planted bug
  bool doubted_ = false;
  bool made_headway_ = false;  // which the clock has yet to be told
  bool shut_out_ = false;      // see InFlightTable
  bool wrote_ = false;         // or tried to, in a pipeline that may not be over, or not have left
  bool was_let_in_ = false;    // it has been logged in, at some time
  ReplyClock clock_;
  Refusals refusals_;
  Session session_;
  Freshness freshness_;
  uint64_t refused_behind_read_ = 0;          // the place of the last passed read that holds back a refusal
  Relaxed<uint64_t> last_with_reads_behind_;  // the number of an InFlight
  ReplyRoom reply_room_;
  Preview preview_{inbox_, first_.bytes};
};

}  // namespace lockstep::server
