// The thread that a connection lives on, as the connection sees it: the loop (Clients), or a ClientThread. It decides
// which of its connections runs next, counts for them, and is their way to the rest of the node.
#pragma once

#include "node/machine/operation.h"
#include "node/server/commands/hot_keys.h"
#include "node/server/connection/coming_reads.h"
#include "node/server/connection/connection.h"
#include "node/server/connection/rerun_budget.h"
#include "node/server/counters.h"

namespace lockstep::server {

class ServingThread {
 public:
  using Read = machine::Backend::Read;
  using Waiter = machine::Backend::Waiter;

  ServingThread(const ServingThread&) = delete;
  virtual ~ServingThread() = default;

  io::Loop& loop;
  const size_t number;
  bool is_loop() const { return number == 0; }

  // As in machine::Backend. On a client thread any read may end as kLong, and then has to be run on the loop.
  virtual Read read(const machine::Request& request, resp::Reply& reply, Waiter& waiter, machine::Outcome& outcome) = 0;
  machine::ColdReads* cold_reads() const { return cold_reads_.get(); }
  virtual size_t confirm(machine::ReadStamps stamps, bool timely) = 0;
  virtual std::optional<machine::Refusal> read_refusal() = 0;
  virtual uint64_t request_barrier() = 0;
  uint64_t barrier_passed() const { return barrier_passed_; }
  virtual bool is_strict_by_default() const = 0;  // by the cluster's setting
  // These two only rise. A client thread's may be a little behind.
  virtual uint32_t behaviour() const = 0;
  virtual int64_t databases() const = 0;
  // Changes at a restore or a rebuild, after which versions may be used again, and when the log recovers. Never 0.
  virtual int64_t history() const = 0;
  bool defaults_to_strict(const Session& session) const { return !session.chose_consistency && is_strict_by_default(); }

  virtual std::optional<machine::Refusal> write_refusal() = 0;
  virtual bool gives_way(size_t write_bytes) = 0;
  virtual bool log_is_crowded() = 0;
  virtual size_t requests_in_flight() const = 0;  // on the node
  virtual View hindrance() const = 0;
  virtual size_t spool_room() const = 0;  // that a write's reply can count on
  virtual void submit(Connection& connection, const machine::Request& request, uint64_t request_number) = 0;

  Duration haste{0};  // by which deadlines come sooner, since the loop would else notice them too late

  // A client thread adds its counts to the loop's from time to time.
  Counters counters;
  Diagnostics::Batch applied_batch;
  Tally& own(Tally& tally) {  // this thread's part of one of the node's tallies
    return is_loop() ? tally : own_tallies_[&tally - node_tallies_.data()];
  }
  void count_error(View text, Tally* failed);  // null if the command never started
  void sample_keys(const commands::Command& command, resp::Args args, int database) {
    sampler_.note(command, args, database, [this](const HotKeys::Key& key) { count_key(key); });
  }

  // Scratch space, which only the connection that is running uses.
  resp::Arguments arguments;        // of its first request
  resp::Arguments other_arguments;  // of a read that is run early, or again
  Bytes discarded;
  Bytes early_reply;
  machine::Operation rerun;
  machine::Step rerun_step;
  Bytes& empty_early_reply() {
    if (early_reply.capacity() > kUnsentBytes) Bytes().swap(early_reply);
    early_reply.clear();
    return early_reply;
  }

  RerunBudget rerun_budget;
  ComingReads coming_reads;

  // Requests run for only so long in one turn, however many connections have some.
  bool turn_is_over() const { return turn_spent_ >= kTurnMax; }
  void spend(Duration length);
  void wake(Connection& connection);   // it advances later in this turn
  void hurry(Connection& connection);  // it waits for a turn, and is the first to have the next
  void enqueue(Connection& connection, Wait reason);
  void follow(Connection& connection) {
    if (!connection.TickHook::is_linked()) start_following(connection);
  }
  const ConnectionList<TickHook>& followed() const { return followed_; }

 protected:
  // A connection is in at most one of these, so the limit on connections bounds them.
  using Queue = ConnectionList<WaitHook>;

  ServingThread(io::Loop& own_loop, size_t own_number);

  // Only on a client thread.
  std::span<Tally> node_tallies_;
  std::vector<Tally> own_tallies_;
  std::shared_ptr<machine::ColdReads> cold_reads_;

  void pass_barrier(uint64_t barrier);
  void wake_all(Queue& queue);
  virtual void run_woken();
  void each_followed(Visitor<void(Connection&)> visit);  // which may end the following of that one

 private:
  // Each of apply's disk reads takes a few turns, and one write may need several in a row. With turns of 5 ms, apply
  // fell so far behind that writes were held back while cores were idle.
  static constexpr Duration kTurnMax = 500us;

  virtual void count_key(const HotKeys::Key& key) = 0;
  virtual void await(Connection& connection, Wait reason) = 0;  // something that only the loop can tell
  virtual void tick_often() = 0;
  virtual void on_work() {}

  void run_yielded();
  void start_following(Connection& connection);

  std::unique_ptr<io::Alarm> woken_alarm_;
  std::unique_ptr<io::Alarm> yielded_alarm_;
  Queue woken_;
  Queue deferred_;
  Queue yielded_;
  Queue awaiting_barrier_;
  ConnectionList<TickHook> followed_;
  uint64_t barrier_passed_ = 0;
  Duration turn_spent_{0};
  HotKeys::Sampler sampler_;
};

}  // namespace lockstep::server
