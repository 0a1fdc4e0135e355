// One client: a Pipeline on a socket. This class decides when to read on, when to run requests and when to close, by
// the connection's share of its thread and of the memory, and by how fast its client reads.
#pragma once

#include <boost/intrusive/list.hpp>

#include "common/io/network.h"
#include "node/server/buffers/buffer_account.h"
#include "node/server/connection/pipeline.h"
#include "node/server/threads/placement.h"

namespace lockstep::server {

template <int Number>
using Hook = boost::intrusive::list_base_hook<boost::intrusive::tag<std::integral_constant<int, Number>>,
                                              boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
using WaitHook = Hook<0>;    // in the queue for what it waits for
using TickHook = Hook<1>;    // has a deadline, or holds memory
using UploadHook = Hook<2>;  // may not read on for lack of memory

class Connection final : public WaitHook,
                         public TickHook,
                         public UploadHook,
                         public Pipeline,
                         private io::Socket::Handler,
                         private ReplyBuffer::Owner {
 public:
  Connection(Clients& clients, std::unique_ptr<io::Socket> socket);
  ~Connection() override { drop_first(); }  // its job may still use the connection

  const io::Socket& socket() const { return *socket_; }
  bool hung_up() const override { return hung_up_ || phase_ != Phase::kOpen; }
  bool is_hanging_up() const { return socket_->peer_has_finished(); }  // perhaps before the loop has heard of it
  // Its client has closed it after all replies had arrived. Had it left one unread, its system would have sent a reset.
  bool was_closed_cleanly() const { return was_owed_nothing_ && phase_ == Phase::kOpen; }
  bool is_leaving() const { return leaving_; }
  size_t held_bytes() const { return account_.bytes(); }

  // None of these destroys it at once.

  void push(View message);  // closes the connection instead, if it is too far behind
  void push(Broadcast& message);
  void push_invalidation(View message);  // it does not wait for requests that have yet to run
  void close() override;
  void leave();  // closes it too, but what it has received and not yet run is refused first

  // For Clients.

  void advance();  // may destroy it, or hand it to another thread
  void on_deadline_tick(Instant now, Duration period, bool serving);
  bool stalled(Instant now, Duration length = kStall) const { return account_.is_stalled(now, length); }
  // Replies to writes wait for its client, which has read some within that time.
  bool is_reading_after_write(Instant now, Duration time) const {
    return wrote() && replies_.unsent() > 0 && now - sent_at_ < time;
  }
  // For a node that stops.
  bool has_write_under_way() const { return in_flight() > 0 || has_answer(); }
  // Its client goes where it is told, and would then send again the writes whose replies it has not got.
  bool may_resend_when_moved() const { return is_routed(session().port) && wrote(); }
  bool has_delivered_replies();  // those that it had made when this was first asked
  // Just before it is destroyed. Null if no reply can be on its way to a client that might still send.
  std::unique_ptr<io::Socket> release_socket();
  void evict();  // closes it, whatever it is owed
  void shed();   // gives up its memory; may destroy it
  void spool_replies() {
    if (replies_.spool_all()) account();
  }

  // For ClientThreads.

  Placement placement;
  bool needs_loop() const;
  void note_need_of_loop();
  bool can_leave_loop() const;
  void leave_thread();
  void enter(ServingThread& thread);
  size_t take_replies();                    // from its exchange. Returns the bytes of those that are not short
  void sample_progress(int64_t ticks = 1);  // at each tick. One that comes late stands for several

 private:
  enum class Phase : uint8_t { kOpen, kClosing, kDead };

  void on_data_coming(View bytes) override;
  void on_data(View bytes) override;
  void on_drained() override { advance(); }
  void on_closed(const Status& cause) override;
  size_t appetite() const override;
  std::function<void()> spool_waker() override;
  bool can_spool() const override;
  void on_replies_lost() override;
  bool is_deaf() override { return paused_ && !may_read(); }
  bool has_unread_input() const override { return paused_ && socket_->unread() > 0; }
  size_t bytes_in_socket() const override { return socket_->unread(); }
  bool is_jammed() const override;
  void account() override;

  Duration age_of_input() const;
  void go_on();  // as `advance`, but the clock has just been read
  void run_requests();
  void end_advance();
  bool may_produce();
  void abandon_overdue_upload();
  bool may_read();
  bool finished() const;
  bool takes_push(size_t bytes, bool charged);
  ReplyBuffer::Push next_push() const { return {.is_late = defers_pushes(), .behind_write = wrote()}; }
  void append_push(char first, View rest);

  std::unique_ptr<io::Socket> socket_;
  ReplyBuffer replies_;
  BufferAccount account_;
  uint64_t sent_at_tick_ = 0;
  size_t undelivered_at_tick_ = 0;
  std::optional<uint64_t> last_reply_sent_by_;  // see `has_delivered_replies`
  Instant sent_at_;                             // the last tick on the loop at which more had been sent
  uint8_t still_ticks_ = 0;  // in a row, at which nothing more had been sent or something could not be
  uint8_t ticks_to_await_reset_ = 0;
  Phase phase_ = Phase::kOpen;
  bool is_idle_ = false;  // as of the last `account`. Whatever ends that from outside wakes the connection
  bool hung_up_ = false;
  bool was_owed_nothing_ = false;  // when its client hung up. Only noted if it has had a watch or a guard
  bool leaving_ = false;
  bool paused_ = false;      // its socket is not being read
  bool was_quick_ = false;   // its requests, when they last ran
  bool was_jammed_ = false;  // and its client has not read since
  bool cornered_ = false;    // its client does not read, no more replies may wait for it, and it cannot be closed
};

template <typename Link>
using ConnectionList =
    boost::intrusive::list<Connection, boost::intrusive::base_hook<Link>, boost::intrusive::constant_time_size<false>>;

}  // namespace lockstep::server
