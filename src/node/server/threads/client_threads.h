// The loop's side of the client threads. It starts them, hands them connections and takes those back.
// Unless a call says otherwise, it is for the loop.
#pragma once

#include <deque>

#include "common/io/env.h"
#include "node/server/threads/client_thread.h"
#include "node/server/threads/write_relay.h"

namespace lockstep::server {

class ClientThreads {
 public:
  // What the loop last knew. A thread goes by these only while all is well, and the loop decides everything else.
  struct alignas(64) Conditions {
    Relaxed<bool> takes_writes;
    Relaxed<bool> is_strict_by_default;
    Relaxed<uint32_t> behaviour;
    Relaxed<int64_t> databases;
    Relaxed<int64_t> history;
    Relaxed<size_t> log_room;  // for each thread, with what the loop has yet to take from it
    Relaxed<size_t> requests_in_flight;
    Relaxed<size_t> spool_room;
  };

  // While one of these lasts, every thread stands between two turns. The loop may then read all connections, and change
  // what the threads read. Their counts have been added to the loop's. It waits for the longest turn, so this is for
  // rare commands.
  class [[nodiscard]] Hold {
   public:
    explicit Hold(ClientThreads& threads);
    Hold(const Hold&) = delete;
    ~Hold();

   private:
    ClientThreads& threads_;
  };

  ClientThreads(Clients& clients, io::Chaos& chaos);
  ~ClientThreads();

  WriteRelay writes;
  io::Chaos& chaos() const { return chaos_; }

  const Conditions& conditions() const { return conditions_; }  // for any thread
  void publish_conditions();
  void take_log_room(size_t bytes) {  // until they are next published
    conditions_.log_room = conditions_.log_room - std::min<size_t>(conditions_.log_room, bytes);
  }
  size_t connections() const { return handed_over_; }
  size_t in_use() const { return runners_.empty() ? 0 : std::min(balancer_.threads_in_use(), threads_max_ - 1); }

  // On the connection's own thread, as the last step of its advance: moves it, if it should be elsewhere.
  void place(Connection& connection);
  // These bring connections to the loop at once, for which they hold their threads.
  void fetch(Connection& connection) {
    if (connection.placement.thread != nullptr) take_from_thread(connection);
  }
  void fetch_all();
  bool is_held() const { return holds_ > 0; }
  std::optional<Hold> hold_for(const commands::Command& command);  // if its Reach needs that. For any thread

  void take_back(Connection& connection);  // which its thread has given back
  void on_barrier(uint64_t number);

 private:
  struct Runner {
    std::unique_ptr<io::Thread> thread;
    std::unique_ptr<ClientThread> client_thread;
    std::deque<std::pair<uint64_t, uint64_t>> barriers;  // that it waits for: the node's number, and its own
  };

  ClientThread& started(size_t number);
  size_t destination_of(Connection& connection);
  void hand_over(Connection& connection, ClientThread& thread);
  void take_from_thread(Connection& connection);
  void on_message(Runner& runner, ClientThread::ToLoop& message);
  void collect_counts();
  void add_counts(const ClientThread::Counts& counts);
  void review_soon();
  void review();

  Clients& clients_;
  io::Chaos& chaos_;
  const size_t threads_max_;  // the loop counts
  Conditions conditions_;
  Balancer balancer_{std::max<size_t>(threads_max_, 2)};
  std::deque<Runner> runners_;  // thread 1 is the first
  size_t holds_ = 0;
  size_t handed_over_ = 0;  // connections
  std::unique_ptr<io::Alarm> review_alarm_;
  Instant reviewed_at_;
  std::array<Duration, io::kClientThreadsMax> idle_times_{};  // by then
};

}  // namespace lockstep::server
