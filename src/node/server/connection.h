// One client. Its requests are started strictly in order: the first one in the inbox either gets going or stays there,
// and is dispatched again when what it waits for has changed. connection.cc moves the bytes; pipeline.cc holds the
// rules on what may run when; reads.cc runs reads; answers.cc takes what comes back from the log.
#pragma once

#include <boost/intrusive/list.hpp>

#include "common/io/network.h"
#include "node/machine/backend.h"
#include "node/server/buffer_account.h"
#include "node/server/inbox.h"
#include "node/server/limits.h"
#include "node/server/preview.h"
#include "node/server/refusals.h"
#include "node/server/reply_buffer.h"
#include "node/server/reply_clock.h"
#include "node/server/reply_room.h"
#include "node/server/session.h"
#include "node/server/unanswered.h"

namespace lockstep::server {

class Clients;

constexpr View kNoMemory = "the node's client buffers are full";
constexpr View kSlowDisk = "the node's disk is slow to answer";

enum class Flow : uint8_t { kDone, kLater };

// What keeps a connection from going on.
enum class Wait : uint8_t {
  kInput,
  kNextTurn,  // others have used up this one, and it is known to be quick
  kTurn,      // it has had its share of this one, or may well take more
  kDrain,     // the client has to read first
  kPause,     // CLIENT PAUSE
  kReplies,   // to what it has in the log
  kDisk,
  kBarrier,
  kRoom,      // in the log
  kMemory,    // for a reply
  kProgress,  // of the applied position
  kSignal,    // its job will call `wake`
};

struct Answer;

// The state of a command that is dispatched more than once. It ends with the command.
class Job {
 public:
  virtual ~Job() = default;
  virtual size_t held_bytes() const { return 0; }
  virtual bool blocks() const { return false; }  // as CLIENT LIST and INFO count it
  virtual bool unblock(bool /*with_error*/) { return false; }
  virtual void on_answer(const Answer& /*answer*/) {}  // before any later operation is applied
};

struct Intent {
  bool writes = false;  // takes effect, so it can end in doubt
  bool strict = false;
  bool logged = false;  // needs a place in the log even if it does not write
  Duration patience = kWriteReplyMax;
  std::optional<uint32_t> receivers;  // replaces the integer that PUBLISH replies with
  bool tells_time = false;            // see InFlight
};

// What a command that goes on after a request learns of it.
struct Answer {
  Bytes reply;
  std::vector<uint32_t> step_ends;
  std::optional<commands::Blocked> blocked;
  keyspace::Version version = 0;
  UnixMs time = 0;

  bool failed() const { return reply.starts_with('-'); }
};

template <int Number>
using Hook = boost::intrusive::list_base_hook<boost::intrusive::tag<std::integral_constant<int, Number>>,
                                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
using WaitHook = Hook<0>;    // in the queue for what it waits for
using SweepHook = Hook<1>;   // has a deadline, or holds memory
using UploadHook = Hook<2>;  // may not read on for lack of memory

class Connection final : public WaitHook,
                         public SweepHook,
                         public UploadHook,
                         private io::Socket::Handler,
                         private ReplyBuffer::Owner {
 public:
  Connection(Clients& clients, std::unique_ptr<io::Socket> socket);
  ~Connection() override;

  Clients& clients() { return clients_; }
  Session& session() { return session_; }
  const Session& session() const { return session_; }
  const io::Socket& socket() const { return *socket_; }

  // For the command that is being dispatched.

  bool first_try() const { return first_try_; }
  size_t in_flight() const { return unanswered_.size(); }
  Bytes& out();                                // where its reply belongs
  Bytes& stream() { return replies_.next(); }  // the same, even if replies are turned off
  resp::Reply reply() { return {out(), session_.protocol}; }
  // Runs the request and sees to its reply.
  Flow execute(const machine::Request& request, const Intent& intent);
  // Runs the request and hands over its reply, which may be a refusal. Until then the command returns kLater, and asks
  // for the same again when it is next dispatched.
  std::optional<Answer> ask(const machine::Request& request, const Intent& intent);
  // What was asked for is still in the log.
  bool awaits_answer() const { return !unanswered_.empty() && unanswered_.last().asked; }
  // It was a write, and has been answered. So the command may have taken effect, and nothing may refuse it any more.
  bool has_written() const { return answer_ && asked_write_; }
  bool bars_writes() const { return refusals_.bars_writes(); }  // the next one closes it
  Flow turn_away();  // one that bars writes: closes it, or refuses if it is too soon for that
  bool bars_watch() { return bars_writes() && !read_refusal(); }  // its transaction could not run here
  bool follows_write() const { return refusals_.follows_write(); }
  bool has_job() const { return job_ != nullptr; }
  std::optional<machine::Refusal> read_refusal();  // why a read would be refused now
  Flow refuse(machine::Refusal cause, View text = {});
  // Nothing, once the caller is ready and all that was acknowledged before the request is applied here.
  std::optional<Flow> await_barrier_for_write(bool is_ready);
  Flow wait(Wait reason);
  Flow wait_in_time(Wait reason, View refusal_text);  // refuses instead, once its deadline has come
  Duration waited();
  void restart_clock() { clock_.restart(now()); }  // after a wait that the client asked for
  bool awaits_reader() const { return wait_ == Wait::kDrain; }
  bool hung_up() const { return hung_up_ || phase_ != Phase::kOpen; }
  bool is_stranger() const { return !was_let_in_ && !session_.logged_in; }  // so it can be owed no write's reply
  bool is_leaving() const { return leaving_; }
  bool write_may_follow() { return preview_.write_may_follow(); }
  bool is_hanging_up() const { return socket_->peer_has_finished(); }  // perhaps before the loop has heard of it
  bool can_be_held();                        // by CLIENT PAUSE. If not, it is to go on, and is refused
  bool doubted() const { return doubted_; }  // a write has ended as INDOUBT
  void end_doubt() { doubted_ = false; }
  template <typename T, typename... A>
  T& job(A&&... arguments) {
    if (!job_) job_ = std::make_unique<T>(std::forward<A>(arguments)...);
    return static_cast<T&>(*job_);
  }

  // For others. None of these destroys it at once.

  void wake();
  void push(View message);  // closes the connection instead, if it is too far behind
  void push(Broadcast& message);
  void push_invalidation(View message);  // it does not wait for requests that have yet to run
  void close();                          // once what is in flight has been answered
  void leave();                          // the same, but what it has received beyond that is refused first
  bool blocked() const { return wait_ == Wait::kPause || (job_ && job_->blocks()); }
  bool unblock(bool with_error) { return job_ && job_->unblock(with_error); }
  uint64_t received_bytes() const { return inbox_.received(); }
  size_t write_bytes() const {  // of the first request, with the transaction that it may end
    return request_bytes_ + (session_.in_multi() ? session_.transaction->weight() : 0);
  }
  size_t input_bytes() const { return inbox_.rest().size(); }
  size_t output_bytes() const { return replies_.bytes(); }
  size_t held_bytes() const { return account_.bytes(); }

  // For Clients.

  void advance();  // may destroy it
  void on_applied(InFlight& request, View reply, const machine::Outcome& outcome);
  void on_lost(InFlight& request);
  Instant renewed_expiry(const InFlight& request) const { return start_of(request) + kWriteWaitMax; }
  void release_room(InFlight& request) { unanswered_.promise(request, 0); }
  std::optional<uint64_t> promise_room(InFlight& request, size_t needed);
  void sweep(Instant now, Duration period, bool serving);
  bool stalled(Instant now, Duration length = kStall) const { return account_.is_stalled(now, length); }
  // Just before it is destroyed. Null if no reply can be on its way to a client that might still send.
  std::unique_ptr<io::Socket> release_socket();
  void shed();  // gives up its memory; may destroy it
  uint64_t barrier() const { return barrier_; }
  size_t needed_bytes() const { return needed_bytes_; }

 private:
  enum class Phase : uint8_t { kOpen, kClosing, kDead };

  void on_data(View bytes) override;
  size_t on_data_aside(View bytes, Bytes& replies, size_t thread) override;
  void on_drained() override { advance(); }
  void on_closed(const Status& cause) override;
  size_t appetite() const override;
  std::function<void()> spool_waker() override;
  void on_replies_lost() override;

  // connection.cc
  bool jammed() const;
  void note_if_settled();
  bool owes_write();
  void evict();
  Instant now();
  Instant clock_start();
  void note_headway(Instant now);
  bool takes_push(size_t bytes, bool charged);
  // A pinned read's reply may be older than a push that invalidates it, and may go out in parts.
  bool defers_pushes() const { return answer_ || waiter_.is_pinned(); }
  ReplyBuffer::Push next_push() const { return {.is_late = defers_pushes(), .behind_write = wrote_}; }
  void append_push(char first, View rest);
  void keep_input();
  void run_requests();
  bool is_pressed();
  bool may_produce();
  bool next_request();
  void reject_unparsed(resp::RequestParser::Found found);
  void finish_request();
  bool finished() const;
  void account();
  bool may_read();
  void abandon_upload();

  // reads.cc
  Flow read(const machine::Request& request, const Intent& intent);
  std::optional<Flow> run_read(const machine::Request& request);
  bool is_timely() const { return inbox_.offset() + request_bytes_ <= timely_until_; }
  Flow begin_again(machine::Backend::Read cause, const machine::Request& request);
  Flow continue_reply();
  void note_read(const machine::Request& request, const machine::Outcome& outcome, bool pinned);
  bool admit_reply(Bytes& out, size_t start);

  // pipeline.cc
  bool is_late();
  bool must_make_way();
  void set_shut_out(bool shut_out);
  bool holds_up_writes();
  Flow log_read(const machine::Request& request, const Intent& intent);
  Flow learn_time(const machine::Request& request);
  std::optional<Flow> hold_back(const Intent& intent);
  std::optional<size_t> room_for_reply(size_t needed);
  Flow submit(const machine::Request& request, const Intent& intent);
  void submit_tracked(machine::Request request, uint64_t ticket);
  bool strict_barrier_passed();
  Bytes refusal_reply(machine::Refusal cause, View text, bool watched = false);
  static Bytes error_reply(View text);

  // answers.cc
  bool holds_watched_exec();  // among those in flight
  Instant start_of(const InFlight& request) const { return clock_.renewed(request.arrival); }
  void end_overdue(Instant now);
  void fail_first(View error);
  void complete_first(View reply, const machine::Outcome& outcome);
  void follow_scripts(const machine::Outcome& outcome, const TrackedKeys* cached);
  void keep_answer(Bytes reply, const machine::Outcome& outcome);

  Clients& clients_;
  std::unique_ptr<io::Socket> socket_;
  Inbox inbox_;
  ReplyClock clock_;
  resp::RequestParser parser_;
  Phase phase_ = Phase::kOpen;
  Wait wait_ = Wait::kInput;
  bool first_try_ = true;
  bool hung_up_ = false;
  bool paused_ = false;
  bool serving_ = false;  // the backend has said so during this advance
  bool asking_ = false;   // the request is for `ask`
  bool asked_write_ = false;
  bool doubted_ = false;
  bool set_back_ = false;      // the first request has met an error that is no headway
  bool shut_out_ = false;      // see InFlightTable
  bool runs_alone_ = false;    // the first request is a read that has proved too long for the log
  bool wrote_ = false;         // or tried to, in a pipeline that may not be over, or not have left
  bool parts_failed_ = false;  // of that read
  uint8_t times_overtaken_ = 0;
  bool was_quick_ = false;   // its requests, when they last ran
  bool was_jammed_ = false;  // and its client has not read since
  bool leaving_ = false;
  bool cornered_ = false;       // its client does not read, no more replies may wait for it, and it cannot be closed
  bool was_let_in_ = false;     // it has been logged in, at some time
  bool mid_reply_ = false;      // a part of the first request's reply has been written
  uint32_t request_bytes_ = 0;  // the first one's length, once it is whole
  Unanswered unanswered_;
  ReplyBuffer replies_;
  BufferAccount account_;
  size_t needed_bytes_ = 0;
  std::unique_ptr<Job> job_;
  std::unique_ptr<Answer> answer_;
  machine::Backend::Waiter waiter_;
  Refusals refusals_;
  Session session_;

  uint64_t barrier_ = 0;
  uint64_t barrier_until_ = 0;     // an offset in the inbox
  uint64_t time_asked_until_ = 0;  // likewise
  uint64_t timely_until_ = 0;
  ReplyRoom reply_room_;
  Preview preview_{clients_, inbox_, request_bytes_};
  std::optional<Instant> now_;  // the clock is read once in an advance, if at all
};

template <typename Link>
using ConnectionList =
    boost::intrusive::list<Connection, boost::intrusive::base_hook<Link>, boost::intrusive::constant_time_size<false>>;

}  // namespace lockstep::server
