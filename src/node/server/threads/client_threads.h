// The loop's side of the client threads. It starts them, hands them connections and takes those back, submits their
// writes, and passes on the replies. Unless a call says otherwise, it is for the loop.
#pragma once

#include <deque>

#include "common/io/env.h"
#include "node/machine/operation.h"
#include "node/server/threads/client_thread.h"
#include "node/server/tickets.h"

namespace lockstep::server {

class ClientThreads {
 public:
  // What the loop last knew. A thread goes by these only while all is well, and the loop decides everything else.
  struct alignas(64) Conditions {
    Relaxed<bool> takes_writes;
    Relaxed<bool> is_strict_by_default;
    Relaxed<uint32_t> behaviour;
    Relaxed<int64_t> databases;
    Relaxed<size_t> log_room;  // for each thread, with what the loop has yet to take from it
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

  const Conditions& conditions() const { return conditions_; }  // for any thread
  void publish_conditions();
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

  void submit_leftovers(Connection& connection) {
    if (connection.placement.has_leftovers) empty_exchanges(std::array{connection.session().id});
  }
  uint64_t drop_leftovers(Connection& connection);  // returns the number of the last, or 0
  // Returns false if the connection has to take it on the loop.
  bool pass_reply(Connection& connection, const Tickets::Holder& request, View reply, const machine::Outcome& outcome);
  void before_apply(Connection& connection, const Tickets::Holder& request);  // for one on a thread
  // Replies are gathered until this is called, so that one snapshot serves many.
  void send_gathered();
  void on_barrier(uint64_t number);

 private:
  struct Runner {
    std::unique_ptr<io::Thread> thread;
    std::unique_ptr<ClientThread> home;
    std::deque<std::pair<uint64_t, uint64_t>> barriers;  // that it waits for: the node's number, and its own
  };

  ClientThread& started(size_t number);
  size_t destination_of(Connection& connection);
  void hand_over(Connection& connection, ClientThread& thread);
  void take_from_thread(Connection& connection);
  void take_back(Connection& connection);
  void on_message(Runner& runner, ClientThread::ToLoop& message);
  void gather(Connection& connection, Exchange::Reply reply);
  void collect_counts();
  void add_counts(const ClientThread::Counts& counts);
  Exchange::ForLoop take_exchange(Connection& connection);
  bool turn_away_if_hopeless(Connection& connection);
  void empty_exchanges(std::span<const uint64_t> connections);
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
  machine::Operation operation_;
  std::vector<Connection*> with_gathered_;
  std::vector<uint64_t> noticed_;  // connections that have put something into their exchanges
  std::unique_ptr<io::Alarm> notice_alarm_;
  std::unique_ptr<io::Alarm> review_alarm_;
  Instant reviewed_at_;
  std::array<Duration, io::kClientThreadsMax> idle_times_{};  // by then
};

}  // namespace lockstep::server
