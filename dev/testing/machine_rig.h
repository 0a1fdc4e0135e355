// A state machine on simulated time, over a store in memory, and a log for it that is written by hand.
#pragma once

#include "node/machine/machine.h"
#include "sim/world.h"
#include "testing/memory_store.h"

namespace lockstep::testing {

using Words = std::vector<Bytes>;

Words split(const Bytes& text);  // at spaces

// Owns what a request refers to. An unknown command is left out.
class Parsed {
 public:
  explicit Parsed(std::vector<Words> commands, bool transaction = false);
  Parsed(const Parsed&) = delete;
  Parsed& operator=(const Parsed&) = delete;

  machine::Request request;

 private:
  std::vector<Words> commands_;
  std::deque<std::vector<View>> args_;
  std::vector<machine::Step> steps_;
};

// It has one member, whose incarnation is 1.
class WrittenLog {
 public:
  explicit WrittenLog(uint64_t disk_bytes = 10 * kGiB);

  // Each adds one entry, a millisecond after the last.
  void propose(Bytes payload);
  void write(const std::vector<Words>& commands);
  void upgrade();  // to the newest behaviour version
  void repeat_last();

  std::vector<feed::Entry> entries;
  UnixMs now = 1'700'000'000'000;

 private:
  feed::Entry& add(Bytes storage);
  uint64_t sequence_ = 0;
};

// Lets a machine's admission propose, once `admits_to` is set.
class AdmittingListener : public machine::Machine::Listener {
 public:
  machine::Outbox* outbox() override { return admits_to; }
  feed::Incarnation incarnation() const override { return admits_to != nullptr ? 1 : 0; }
  bool waits_for_slower_nodes(bool /*in_crowd*/) const override { return others_lag; }
  Instant renewed_expiry(uint64_t /*ticket*/) override { return renewed_until; }
  std::optional<uint64_t> promise_room(uint64_t /*ticket*/, uint64_t needed) override {
    return usual_room > 0 ? std::max(usual_room, needed) : 0;
  }

  machine::Outbox* admits_to = nullptr;
  uint64_t usual_room = 0;                 // for the reply of a request from a queue. 0: any
  Instant renewed_until = Instant::min();  // for all requests
  bool others_lag = false;
};

class MachineRig final : private AdmittingListener, private feed::LogClient {
 public:
  struct Options {
    size_t memory_bytes = kGiB;
    Duration read_delay = 5ms;
    bool on_disk = false;  // the real store, in place of the one in memory
  };

  using AdmittingListener::others_lag;
  using AdmittingListener::renewed_until;
  using AdmittingListener::usual_room;

  MachineRig(sim::World& world, Options options);
  ~MachineRig() override;

  void restart();            // from the last checkpoint; the outbox must be empty
  void restart_as_sender();  // and from then on it takes all operations for its own, with their versions as tickets
  machine::Machine::SnapshotPtr checkpoint();
  void go_cold();
  void submit(const machine::Request& request, uint64_t ticket) {  // through admission, as a node does
    admits_to = &outbox;
    machine->admission().submit(request, ticket, outbox);
  }

  void receive(const WrittenLog& log, Position last = UINT64_MAX);   // the entries that it has not had yet
  Duration play(const WrittenLog& log, Position last = UINT64_MAX);  // and applies them; returns how long that took
  Bytes read(const Bytes& text);
  Bytes digest();

  sim::World& world;
  const Bytes host;
  io::Env& env;
  Options options;
  std::shared_ptr<MemoryImage> image = std::make_shared<MemoryImage>();

  // What is added here comes out of `on_proposal` after a turn, and is answered once the log has it in the same order.
  machine::Outbox outbox{env.loop, *this, 1};
  Callback<void(Bytes payload)> on_proposal;
  Callback<void(uint64_t ticket, View reply)> on_reply;
  Callback<void(const machine::Outcome&)> on_outcome;  // just before that
  Callback<void()> on_entry;                           // has been applied
  machine::Observer* observed_by = nullptr;
  uint64_t sweeps = 0;
  UnixMs swept_at = 0;

  std::unique_ptr<machine::Machine> machine;

 private:
  machine::Observer* observer() override { return observed_by; }
  void on_damage(const Status& cause) override;
  void on_own(uint64_t ticket, View reply, const machine::Outcome& outcome) override;
  void on_signal(machine::Kind kind, feed::Incarnation origin, View detail) override;
  void on_entry_applied() override;

  void read_from(Position /*next*/) override {}
  void pause_entries(bool /*paused*/) override {}
  Intake intake() const override { return Intake::kOpen; }
  uint64_t propose(Bytes payload) override;
  void settle(uint64_t /*sequence*/) override {}
  uint64_t request_barrier() override { return 0; }
  bool may_serve_with(Position /*checkpoint*/) const override { return true; }
  void report(const feed::Report& /*report*/) override {}
  void find_donors(Callback<void(std::vector<Bytes>)> /*done*/) override {}

  void pretend_to_send(const feed::Entry& entry);

  std::optional<keyspace::Version> pretended_;  // up to this
  Position received_ = 0;
  uint64_t proposed_ = 0;
};

}  // namespace lockstep::testing
