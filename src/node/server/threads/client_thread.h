// A thread that owns connections beside the loop. It takes their reads from socket to reply, and hands their writes to
// the loop. A connection that needs anything else goes back there.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <variant>

#include "node/server/serving_thread.h"
#include "node/server/threads/mailbox.h"

namespace lockstep::server {

class ClientThread final : public ServingThread {
 public:
  // Messages. A connection is named by its id if it may have gone meanwhile.
  struct Arrival {
    Connection* connection;
  };
  struct Notice {  // something is in its exchange
    uint64_t connection;
  };
  struct Barrier {  // is wanted, or has passed. Each thread numbers its own
    uint64_t number;
  };
  struct Counts {
    Counters counters;
    std::vector<std::pair<Tally*, Tally>> tallies;  // with the node's tally that each belongs to
    HotKeys::Reads sampled_keys;
  };
  using FromLoop = std::variant<Arrival, Notice, Barrier>;
  using ToLoop = std::variant<Notice, Barrier, std::unique_ptr<Counts>>;

  // It is made and destroyed while the thread is held.
  ClientThread(Clients& clients, io::Loop& own_loop, size_t own_number, Callback<void(ToLoop&)> on_loop);

  Mailbox<FromLoop> from_loop;
  Mailbox<ToLoop> to_loop;
  // In the exchanges of its connections. Short replies are not counted.
  alignas(64) Relaxed<size_t> request_bytes;
  Relaxed<size_t> reply_bytes;

  // On the thread, or while it is held.
  void give_back(Connection& connection);
  void let_go(Connection& connection);  // without a word to the loop. It may be on its way here, or have left
  void send_counts();
  void restart_sampling();  // since the node's tallies may be about to be reset

  Read read(const machine::Request& request, resp::Reply& reply, Waiter& waiter, machine::Outcome& outcome) override;
  size_t confirm(machine::ReadStamps stamps, bool timely) override;
  std::optional<machine::Refusal> read_refusal() override;
  uint64_t request_barrier() override;
  std::optional<machine::Refusal> write_refusal() override;
  bool gives_way(size_t /*write_bytes*/) override { return false; }  // `write_refusal` covers that
  bool log_is_crowded() override;
  size_t requests_in_flight() const override;
  View hindrance() const override { return {}; }
  size_t spool_room() const override;
  void submit(Connection& connection, const machine::Request& request, uint64_t request_number) override;

 private:
  bool is_strict_by_default() const override;
  uint32_t behaviour() const override;
  int64_t databases() const override;
  int64_t history() const override;
  void count_key(const HotKeys::Key& key) override { counts_->sampled_keys.add(key); }
  void await(Connection& /*connection*/, Wait /*reason*/) override {}  // it is about to go to the loop
  void tick_often() override;
  void on_work() override { tick_often(); }

  void on_message(FromLoop& message);
  void on_deadline_tick();

  Clients& clients_;
  absl::flat_hash_map<uint64_t, Connection*> connections_;
  std::unique_ptr<Counts> counts_ = std::make_unique<Counts>();
  Bytes operation_;
  Instant checked_at_;  // the lease, as is done after each read has arrived
  Instant tick_due_at_;
  uint64_t barriers_asked_ = 0;
  std::unique_ptr<io::Alarm> barrier_alarm_;
  std::unique_ptr<io::Alarm> tick_alarm_;
};

}  // namespace lockstep::server
