// One copy of the data: a store, its cache, and the entries on their way in. It knows nothing of leases or sockets.
#pragma once

#include <boost/intrusive/list.hpp>

#include "common/base/planted.h"
#include "node/machine/apply/applier.h"
#include "node/machine/backend.h"
#include "node/machine/reads/long_reads.h"
#include "node/machine/reads/publisher.h"
#include "node/storage/cache/shared_snapshot.h"

namespace lockstep::machine {

class Machine final : private Applier::Listener {
 public:
  class Listener : public Applier::Listener, public Admission::Listener {
   public:
    virtual void on_damage(const Status& cause) = 0;  // the copy is unusable; destroy it, though not inside the call
    virtual void on_growth(size_t /*bytes*/) {}       // see cache::Cache::on_growth; it may only call `set_memory`
  };
  using SnapshotPtr = std::shared_ptr<const store::Snapshot>;

  // Resumes from the store's checkpoint. With no `long_reads` it has its own.
  static Result<std::unique_ptr<Machine>> open(io::Env& env, std::unique_ptr<store::Store> store, Listener& listener,
                                               std::shared_ptr<LongReads> long_reads = nullptr);
  ~Machine() override;
  void leave_long_reads();  // before its end, and after its last read

  void receive(feed::Entry entry, Outbox* outbox) { applier_->receive(std::move(entry), outbox); }
  void set_cluster(ClusterId cluster) { state_.cluster = cluster; }
  void set_audited_to(uint64_t hash) { state_.audited_to = hash; }
  void set_memory(size_t bytes, size_t leeway_bytes = 0);  // for the cache and the store; see Cache::set_budget
  void watch_allocations(bool (*allocated_much)()) { cache_.watch_allocations(allocated_much_ = allocated_much); }
  void write_if_due();

  // As on Backend. `clock` is the node's estimate of log time.
  Backend::Read read(const Request& request, UnixMs clock, resp::Reply& reply, Backend::Waiter& waiter,
                     Outcome& outcome);
  void publish() {
    if (!strikes(replies_first_)) publisher_.refresh();
  }
  std::shared_ptr<Snapshot> snapshot() { return lender_.take(); }
  // These two are for any thread. Thread 0 is the loop, which reads the latest state and needs no snapshot.
  struct Reader {
    size_t thread = 0;
    UnixMs clock = 0;
    int64_t clock_doubt_ms = 0;
    Snapshot* snapshot = nullptr;  // as Backend::Waiter::snapshot. Null: the latest that is published
    cache::ColdRecords* cold_records = nullptr;
  };
  bool read_on_thread(const Request& request, const Reader& reader, resp::Reply& reply, Outcome& outcome);
  bool read_on_thread(PlainRead& read, const Reader& reader, resp::Reply& reply);
  void expect_keys(int database, std::span<const uint64_t> hashes, size_t thread);
  void set_clock_doubt(int64_t ms) { clock_doubt_ms_ = ms; }  // see keyspace::Context
  // On any thread. Log time may have reached `latest_time`.
  size_t confirm(ReadStamps stamps, UnixMs latest_time, size_t thread);

  // Made at once between entries, else when this one ends. `done` may be null.
  void checkpoint(Callback<void(SnapshotPtr)> done);
  void checkpoint_soon() {
    checkpoint_wanted_ = true;
    write_if_due();
  }
  void end_checkpoints() { checkpoints_ended_ = true; }  // none begins from now on, so its end must be near
  Position checkpointed() const { return checkpointed_; }

  const Checkpoint& state() const { return state_; }
  uint64_t fingerprint() const { return runner_.fingerprint(); }
  keyspace::KeyCounts key_counts() const;
  Applier& applier() { return *applier_; }
  const Applier& applier() const { return *applier_; }
  Admission& admission() { return *admission_; }
  DryRun::Ground ground() { return {env_, cache_, runner_, state_}; }
  const cache::Cache& cache() const { return cache_; }
  store::Usage usage() const { return store_->usage(); }
  store::Store& store() { return *store_; }
  uint64_t long_reads_begun() const { return long_reads_->begun(); }
  LongReads& long_reads() { return *long_reads_; }
  uint64_t checkpoints() const { return checkpoints_; }

 private:
  // The server owns these, and may keep one for longer than the machine lasts.
  struct ColdRead final : ReadHold,
                          boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    bool waiting() const override { return parked || (hold && hold->waiting()); }

    std::optional<cache::Hold> hold;
    bool parked = false;  // it waits for a sweep
    Backend::Wake wake = nullptr;
    void* owner = nullptr;
  };

  struct alignas(64) ClientThread {
    explicit ClientThread(cache::Cache& cache) : records(cache), runner(cache, cache::Txn::Kind::kShared) {}

    cache::SharedSnapshot records;
    Runner runner;
    PlainRunner plain_runner{runner};
  };
  struct alignas(64) SharedCounts {  // a thread's keyspace::KeyCounts, for the loop to read
    void add(const keyspace::KeyCounts& counts) {
      hits.store(hits.load(std::memory_order_relaxed) + counts.hits, std::memory_order_relaxed);
      misses.store(misses.load(std::memory_order_relaxed) + counts.misses, std::memory_order_relaxed);
    }

    std::atomic<uint64_t> hits = 0;
    std::atomic<uint64_t> misses = 0;
  };

  using ColdReads = boost::intrusive::list<ColdRead, boost::intrusive::constant_time_size<false>>;

  Machine(io::Env& env, std::unique_ptr<store::Store> store, Checkpoint state, Listener& listener,
          std::shared_ptr<LongReads> long_reads);

  Observer* observer() override { return listener_.observer(); }
  bool takes_entry() override { return listener_.takes_entry(); }
  void on_own(uint64_t ticket, View reply, const Outcome& outcome) override {
    listener_.on_own(ticket, reply, outcome);
  }
  void on_signal(Kind kind, feed::Incarnation origin, View detail) override;
  void before_operation() override;
  void on_changed() override;
  void on_entry_applied() override;
  bool may_commit(Instant began_at) override { return listener_.may_commit(began_at); }
  void on_rest() override;

  // Null: the latest state.
  Runner::Run how_to_read(const Snapshot* snapshot) const;
  Runner& runner_for(Snapshot* snapshot);
  // `run` takes the thread's own parts, which are set to read a snapshot, and that snapshot. It says if it is done.
  template <typename Run>
  bool run_on_thread(const Reader& reader, Run run);

  Backend::Read run_read(const Request& request, UnixMs clock, resp::Reply& reply, Backend::Waiter& waiter,
                         Outcome& outcome);
  Backend::Read collect(resp::Reply& reply, Backend::Waiter& waiter, Outcome& outcome);
  ColdRead& cold_read(Backend::Waiter& waiter);
  Backend::Read await_sweep(Backend::Waiter& waiter);
  static void release(ColdReads& reads);
  bool could_keep_checkpoint() const;
  void write_checkpoint();

  io::Env& env_;
  Listener& listener_;
  Checkpoint state_;
  std::unique_ptr<store::Store> store_;
  cache::Cache cache_;
  Runner runner_;
  PlainRunner plain_runner_{runner_};
  SnapshotLender lender_{cache_, state_, [this] { long_reads_->on_revoked(); }};
  std::optional<Runner> snapshot_runner_;                                            // for short reads of those
  std::array<std::unique_ptr<ClientThread>, io::kClientThreadsMax> client_threads_;  // each makes its own
  std::array<SharedCounts, io::kClientThreadsMax> shared_counts_;
  Publisher publisher_{cache_, state_, env_.chaos};
  const bool replies_first_ = env_.chaos.planted("reply-before-publication");
  std::optional<Admission> admission_;
  std::shared_ptr<LongReads> long_reads_;
  std::optional<Applier> applier_;
  bool (*allocated_much_)() = nullptr;
  int64_t clock_doubt_ms_ = 0;
  Rng rng_;
  ColdReads cold_reads_;
  ColdReads awaiting_sweep_;
  bool swept_ = false;
  const bool early_reads_always_stand_ = env_.chaos.planted("early-read-always-stands");

  std::vector<Callback<void(SnapshotPtr)>> checkpoint_waiters_;
  bool checkpoint_wanted_ = false;
  bool checkpoints_ended_ = false;
  Position checkpointed_;
  keyspace::Version checkpoint_version_;  // of the last one begun
  Duration checkpoint_busy_{0};           // likewise
  uint64_t checkpoints_ = 0;
};

}  // namespace lockstep::machine
