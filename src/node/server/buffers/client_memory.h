// Who may hold how much of the clients' buffers, who waits for room, and who gives it up.
#pragma once

#include "common/io/loop.h"
#include "node/server/buffers/buffer_pool.h"
#include "node/server/connection/connection.h"

namespace lockstep::server {

class ClientMemory final : public BufferPool {
 public:
  ClientMemory(Clients& clients, io::Env& env);

  void charge(size_t from_bytes, size_t to_bytes) override;
  void note_growth();                  // the node is told once it adds up
  void await(Connection& connection);  // room for its reply
  void on_deadline_tick();
  // In memory and in the spool, that has not been promised to a request in the log. For any thread.
  size_t reply_room(size_t spool_room) const;

  // Requests that outgrow their allowance take turns: one is favoured until it has run, so that they cannot deadlock.
  bool may_upload(Connection& connection);
  bool favoured(const Connection& connection) const { return favoured_ == &connection; }  // for any thread
  void end_upload(Connection& connection) {
    if (favoured(connection) || connection.UploadHook::is_linked()) leave_uploads(connection);
  }

  // One transaction at a time may hold more than the buffers count (Transaction::pass_budget). This says whether one
  // does.
  const std::shared_ptr<std::atomic<bool>> oversize = std::make_shared<std::atomic<bool>>();

 private:
  void leave_uploads(Connection& connection);
  void share();
  std::vector<std::pair<size_t, uint64_t>> stalled_for(Duration length) const;
  bool will_be_calm();
  void shed_stalled();
  size_t unseen_bytes() const;
  void report();

  Clients& clients_;
  Relaxed<Connection*> favoured_;
  ConnectionList<WaitHook> waiting_;
  ConnectionList<UploadHook> uploads_;
  std::unique_ptr<io::Alarm> share_alarm_;
  std::unique_ptr<io::Alarm> report_alarm_;
  size_t largest_bytes_ = 0;  // that one connection has held of late
  Instant largest_at_;
  size_t reported_unseen_bytes_ = 0;
  size_t least_bytes_ = 0;  // that clients have held since the last report
};

}  // namespace lockstep::server
