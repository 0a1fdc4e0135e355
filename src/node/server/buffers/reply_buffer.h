// All that one connection has yet to send, in the order in which it must leave. It knows nothing of commands.
//
// Bytes go straight to the socket's buffer while they are few. Those in the *queue* behind it can be spooled with no
// copy, compressed or shared with other connections, so much output goes there. A reply that is ready before an earlier
// one has come back from the log is held back with that request. A *push* is a message that no request has asked for; a
// *late* one waits for the reply that is being made, which may be older. A *draft* gathers the parts of a long reply,
// so that none leaves before the last has come.
#pragma once

#include "node/server/buffers/buffer_pool.h"
#include "node/server/buffers/push_queue.h"
#include "node/server/connection/unanswered.h"

namespace lockstep::server {

class ReplyBuffer {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual std::function<void()> spool_waker() = 0;  // for when the disk is done. It may outlive the connection
    virtual bool can_spool() const { return true; }
    virtual void on_replies_lost() = 0;  // the spool cannot read them back
  };

  ReplyBuffer(Owner& owner, io::Socket& socket, BufferPool& pool, Unanswered& unanswered)
      : owner_(owner), socket_(socket), pool_(pool), unanswered_(unanswered) {}

  size_t unsent() const { return socket_.unsent() + (queue_ ? queue_->bytes() : 0); }  // that are ready to leave
  size_t bytes() const { return socket_.unsent() + bytes_behind_socket(); }            // and those that are not
  size_t stowed_bytes() const { return queue_ ? queue_->stowed_bytes() : 0; }          // spooled or compressed
  size_t held_bytes() const;        // what it is charged with, besides its draft
  size_t unsent_bytes_max() const;  // that should be made ahead of the client

  // Replies.

  Bytes& next() { return unanswered_.empty() ? outgoing() : unanswered_.last().held_back; }  // append one here
  void recount();                                                                            // after that
  // Gives the reply to what has been the first request in flight, and what was held back behind it. Returns whether
  // they should be spooled.
  bool complete(Started& request, View reply);
  // Moves the end of `bytes` to the queue, if that is the socket's buffer.
  void queue_reply(Bytes& bytes, size_t start);

  bool has_draft() const { return draft_ != nullptr; }
  size_t draft_bytes() const { return draft_ ? draft_->held_bytes() : 0; }  // in memory
  Bytes& draft() { return draft_->tail(); }
  void begin_draft(Bytes& bytes, size_t start);  // with the end of those, which it takes
  bool find_room_for_draft();                    // in memory, or else in the spool
  void send_draft();
  void drop_draft() { draft_.reset(); }

  // Pushes.

  struct Push {
    bool is_late = false;
    bool behind_write = false;  // so the bytes ahead of it must stay able to go to the spool
  };
  bool settle();  // returns whether all has been answered and sent
  // Counts one more, unless the client is too far behind. `charged`: its memory has been counted already.
  bool admit_push(size_t bytes, bool charged);
  void add_push(char first, View rest, Push push);
  bool should_share(size_t bytes, Push push) const;
  void add_shared(char first, Broadcast& message, Push push);
  bool drop_shared();  // that have not begun to leave. Returns whether there were any
  void release_late_pushes();
  // An invalidation does not wait for requests that have yet to run, only for the operation that has caused it.
  void add_invalidation(View message) { invalidations_.append(message); }
  void release_invalidations() {
    if (!invalidations_.empty()) send_invalidations();
  }

  // Sending.

  void flush();
  bool can_wait() const;  // for the end of the turn, since it is short and memory is plentiful
  bool is_queued() const { return queue_ != nullptr; }
  void start_queue();
  bool queue_has_room() const { return !queue_ || queue_->tail().size() <= Budget::kSmallBytes; }
  void sample();  // at each tick
  // The client has taken nothing since before the last tick.
  bool is_unread() const { return was_unread_ && socket_.sent() == sent_at_tick_; }

  // When memory is short.

  bool spool() { return queue_ && spool(*queue_); }  // returns whether it moved any
  bool may_spool() const;                            // without taking the room that is kept for the replies to writes
  bool spool_all();  // for a client that does not read: also short pieces, and what lies in the socket's buffer
  bool spool_keeps_up() const;
  bool awaits_spool() const { return queue_ && queue_->awaits_disk() && socket_.unsent() == 0; }
  // For a client that reads nothing until it has sent all: compresses its refusals, and returns whether more fit.
  bool pack_refusals();
  void end_packing() { held_before_packing_ = SIZE_MAX; }

 private:
  size_t bytes_behind_socket() const;
  Bytes& outgoing() { return queue_ ? queue_->tail() : socket_.output(); }
  bool spool(PushQueue& queue) { return owner_.can_spool() && queue.move_to(pool_.spool(), owner_.spool_waker()); }
  void send_invalidations();
  bool may_need_spool(Push push) const { return push.behind_write && !queue_has_room(); }

  Owner& owner_;
  io::Socket& socket_;
  BufferPool& pool_;
  Unanswered& unanswered_;
  std::unique_ptr<PushQueue> queue_;
  std::unique_ptr<PushQueue> draft_;
  Bytes invalidations_;
  Bytes late_pushes_;
  std::unique_ptr<PushQueue> late_shared_;  // these follow those
  size_t pushed_bytes_ = 0;                 // since it was last settled
  size_t held_before_packing_ = SIZE_MAX;   // by the queue
  uint64_t sent_at_tick_ = 0;
  bool was_unread_ = false;
};

inline size_t ReplyBuffer::bytes_behind_socket() const {
  return (queue_ ? queue_->bytes() : 0) + unanswered_.held_back_bytes() + late_pushes_.size() + invalidations_.size() +
         (late_shared_ ? late_shared_->bytes() : 0);
}

}  // namespace lockstep::server
