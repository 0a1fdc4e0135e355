// The Store: sorted runs on io::Disk, with a few bits of index for each record. docs/formats/store.md has the files.
#include <utility>

#include "common/base/logging.h"
#include "node/storage/store/lister.h"
#include "node/storage/store/loans.h"
#include "node/storage/store/manifest.h"
#include "node/storage/store/merger.h"
#include "node/storage/store/offloaded_reads.h"
#include "node/storage/store/opening.h"
#include "node/storage/store/purge.h"
#include "node/storage/store/snapshot.h"
#include "node/storage/store/store.h"
#include "node/storage/store/syncer.h"

namespace lockstep::store {
namespace {

constexpr size_t kWriterMemoryBytes = 3 * kMiB;
constexpr size_t kScanAheadBytesMax = 4 * kMiB;
constexpr size_t kMemoryBytesPerFastScan = 64 * kMiB;
constexpr size_t kFastScansMin = 2;                // so that an audit slows no other
constexpr uint64_t kRemovedBytesMin = 256 * kKiB;  // at once. Each time costs a sync and a pause, however little goes
constexpr Duration kSlowWrite = 3s;

class RunStore final : public Store, PointReads::Owner, Merger::Owner {
 public:
  RunStore(io::Env& env, Options options, Loaded loaded)
      : env_(env),
        options_(std::move(options)),
        whole_disk_bytes_(options_.disk_bytes),
        spares_(env, options_.directory, std::max(options_.memory_bytes / 32, kRemovedBytesMin),
                [this] {
                  merger_.resume();
                  on_progress();
                }),
        factory_{env.disk,
                 options_.directory,
                 spares_,
                 loaded.next_table_number,
                 0,
                 !options_.snapshots_are_brief,
                 !options_.shares_files},
        reads_(env, *this, options_.memory_bytes, options_.read_delay),
        stack_(loaded.runs, loaded.history, loaded.lent, options_.files_max / 4),
        checkpoint_(std::make_shared<const Bytes>(std::move(loaded.checkpoint))),
        saved_(std::move(loaded.runs)),
        merger_(env, options_, stack_, factory_, *this),
        each_second_(env.loop.alarm([this] { on_second(); })),
        report_damage_(env.loop.alarm([this] { reader_->on_damage(Status(damage_)); })),
        lister_(env.loop, stack_, [this](const Status& cause) { on_damage(cause); }),
        syncer_(env.loop, saved_),
        writer_(env.loop.worker("store-write", io::Urgency::kSteady)) {
    each_second_->after(1s);
  }

  void start(Reader& reader) override {
    reader_ = &reader;
    if (!damage_.ok()) report_damage_->this_turn();
  }

  bool may_hold(const Key& key) override { return reads_.may_hold(key); }
  void read(const Key& key) override { reads_.read(key); }
  void hurry_reads() override { reads_.hurry(); }
  void submit_reads() override { reads_.submit(); }
  void set_has_clients(bool has_clients) override { reads_.set_has_clients(has_clients); }
  std::shared_ptr<const Runs> latest_runs() const override { return stack_.runs_from_any_thread(); }

  void list(Space space, uint64_t from, size_t count, Callback<void(Listing)> done) override {
    lister_.list({space, from}, count, std::move(done));
  }

  void write(const Batch& batch, Task done) override {
    CHECK(!write_);
    write_.emplace(Write{&batch, std::move(done), env_.loop.now()});
    // Sizing a batch is a pass over it. Unless the disk is nearly full, its bound, the memory, will do.
    if (merger_.disk_bytes() + options_.memory_bytes < options_.disk_bytes / 4 * 3) {
      offer_write(0);
      return;
    }
    auto bytes = std::make_shared<uint64_t>(0);
    writer_->run([&batch, bytes] { *bytes = plain_bytes(batch); }, [this, bytes] { offer_write(*bytes); });
  }

  uint64_t batch_bytes_max() const override { return options_.disk_bytes / 16; }

  void hurry(double lateness) override {
    if (write_ && lateness > write_->lateness) writer_->hurry(write_->lateness = lateness);
  }

  void leave_room(uint64_t bytes) override {
    if (std::exchange(options_.disk_bytes, whole_disk_bytes_ - bytes) > options_.disk_bytes) trim_spares();
  }

  void forget_before(Mark mark) override { stack_.forget_before(mark); }

  void purge(Position tag) override { purge_.begin(tag); }
  PurgeProgress purge_progress() const override { return purge_.progress(); }

  bool wants_checkpoint() const override {
    return stack_.has_spilled_drops() || stack_.spilled_bytes() > merger_.spilled_bytes_max();
  }

  std::shared_ptr<const Snapshot> snapshot() override {
    const RunSpan runs = stack_.checkpointed();
    auto snapshot = make_snapshot(env_.disk, {runs.begin(), runs.end()}, checkpoint_, scan_memory_, stack_.history());
    if (!options_.snapshots_are_brief) merger_.on_snapshot(snapshot);
    return snapshot;
  }

  Usage usage() const override {
    const uint64_t buffer_bytes = PointReads::kMemoryBytes + Merger::kMemoryBytes + kWriterMemoryBytes;
    const uint64_t room_end = usual_bytes_max(options_) - batch_bytes_max();
    const uint64_t index_end = index_bytes_max(options_);
    const uint64_t disk_room_bytes = room_end - std::min(room_end, stack_.disk_bytes());
    const uint64_t room_bytes = std::min<uint64_t>(
        disk_room_bytes, __uint128_t{room_end} * (index_end - std::min(index_end, stack_.memory_bytes())) / index_end);
    return {.memory_bytes = stack_.memory_bytes() + std::min(buffer_bytes, options_.memory_bytes / 8),
            .disk_bytes = merger_.disk_bytes(),
            .disk_reads = reads_.disk_reads(),
            .bytes_written = factory_.bytes_written,
            .bytes_removed = spares_.removed_bytes(),
            .room_bytes = room_bytes,
            .disk_room_bytes = disk_room_bytes,
            .short_of_disk = merger_.short_of_disk() && write_ && write_->waiting_bytes,
            .short_of_memory = merger_.short_of_memory() && stack_.leaving_memory_bytes() > options_.memory_bytes / 64,
            .is_making_room = room_bytes < room_end / 16 && !merger_.is_idle(),
            .overfull = merger_.live_bytes() > live_bytes_max(options_) || (write_ && write_->held)};
  }

  View directory() const override { return options_.directory; }

  void lend_tables() override {
    for (const auto& table : stack_.take_all()) options_.loans->add(*table);
  }

 private:
  struct Write {
    const Batch* batch;
    Task done;
    Instant issued;
    Instant admitted;
    std::optional<uint64_t> waiting_bytes;
    double lateness = 0;
    bool held = false;
  };

  std::shared_ptr<const Runs> runs_with(Space space) override { return stack_.runs_with(space); }
  void on_read(const Key& key, std::optional<View> value) override { reader_->on_read(key, value); }
  void on_failure(const Key& /*key*/, const Status& cause) override { on_damage(cause); }

  // From an alarm of its own, so that the reader may destroy the store.
  void on_damage(const Status& cause) {
    damage_ = cause;
    if (reader_ != nullptr) report_damage_->this_turn();
  }

  void on_merge_failure(const Status& cause) override { absl::IsDataLoss(cause) ? on_damage(cause) : halt(cause); }

  // A save costs three syncs, so merges wait for the next second unless much disk space depends on it.
  void on_checkpointed_runs_changed() override {
    unsaved_ = true;
    if (merger_.short_of_disk() || stack_.leaving_bytes() > merger_.live_bytes() / 32) save_merges();
  }

  void save_merges() {
    if (!unsaved_ || saves_under_way_ > 0) return;
    save([this] {
      if (unsaved_) on_checkpointed_runs_changed();
    });
  }

  void on_progress() override {
    retire_unused();
    if (write_ && write_->waiting_bytes) offer_write(*write_->waiting_bytes);
  }

  void on_second() {
    each_second_->after(1s);
    merger_.on_second();
    save_merges();
    on_progress();  // a snapshot says nothing when it ends
  }

  void offer_write(uint64_t bytes) {
    write_->waiting_bytes = bytes;
    if (!merger_.admits(bytes)) return trim_spares();
    write_->held = write_->batch->may_be_held && stack_.disk_bytes() + bytes + (bytes / 8) > options_.disk_bytes;
    if (write_->held) return;
    write_->waiting_bytes.reset();
    write_->admitted = env_.loop.now();
    auto tables = std::make_shared<Result<Tables>>();
    writer_->run(
        [this, tables, batch = write_->batch, older = stack_.runs(), table_bytes = merger_.table_bytes()] {
          *tables = write_batch(factory_, *batch, *older, table_bytes);
        },
        [this, tables] { tables->ok() ? on_tables_written(std::move(**tables)) : halt(tables->status()); });
    writer_->hurry(write_->lateness);
  }

  void on_tables_written(Tables tables) {
    const Batch& batch = *write_->batch;
    uint64_t stored_bytes = 0;
    uint64_t index_bytes = 0;
    for (const auto& table : tables) {
      stored_bytes += table->data_bytes();
      index_bytes += table->memory_bytes();
    }
    stack_.spill(std::move(tables), batch.dropped);
    const bool changed = !stack_.spilled().empty() || stack_.has_spilled_drops();
    if (batch.checkpoint) {
      stack_.checkpoint(options_.mark_of != nullptr ? options_.mark_of(*batch.checkpoint) : Mark());
      checkpoint_ = std::make_shared<const Bytes>(*batch.checkpoint);
    }
    if (changed) merger_.on_write(stored_bytes, index_bytes);
    merger_.on_write_ended();
    batch.checkpoint ? save([this] { end_write(); }) : end_write();
  }

  void end_write() {
    if (const Duration taken = env_.loop.now() - write_->issued; taken > kSlowWrite) {
      log_warning("writing to the store took {} ms, of which {} ms were a wait for merges or disk space", taken / 1ms,
                  (write_->admitted - write_->issued) / 1ms);
    }
    Task done = std::move(write_->done);
    write_.reset();
    done();
  }

  void save(Task done) {
    ++saves_under_way_;
    unsaved_ = false;
    auto runs = std::make_shared<Runs>(stack_.checkpointed().begin(), stack_.checkpointed().end());
    syncer_.sync(*runs, [this, runs, checkpoint = checkpoint_, history = stack_.history(),
                         done = std::move(done)](const Status& status) mutable {
      status.ok() ? write_manifest(runs, checkpoint, history, std::move(done)) : halt(status);
    });
  }

  void write_manifest(const std::shared_ptr<Runs>& runs, const SharedBytes& checkpoint, const History& history,
                      Task done) {
    auto status = std::make_shared<Status>();
    writer_->run(
        [this, runs, status, checkpoint, history] {
          *status = save_manifest(env_.disk, options_.directory, Manifest::of(*runs, *checkpoint, history));
        },
        [this, runs, status, done = std::move(done)]() mutable {
          if (!status->ok()) halt(*status);
          if (halted_) return;
          saved_ = std::move(*runs);
          --saves_under_way_;
          retire_unused();
          done();
        });
  }

  void retire_unused() {
    if (halted_) return;
    for (const auto& table : stack_.take_unused()) spares_.keep({table->path(), table->file_bytes()});
    trim_spares();
  }

  void trim_spares() { spares_.trim(merger_.spare_bytes_max(), merger_.short_of_disk()); }

  // No table may be removed from now on.
  void halt(const Status& cause) {
    halted_ = true;
    halt_for(env_.loop, cause);
  }

  io::Env& env_;
  Options options_;  // with the part of the disk that it may use now
  const uint64_t whole_disk_bytes_;
  const ScanMemory scan_memory_{std::min(options_.memory_bytes / 32, kScanAheadBytesMax),
                                std::max(options_.memory_bytes / kMemoryBytesPerFastScan, kFastScansMin)};
  Spares spares_;
  TableFactory factory_;
  OffloadedReads reads_;
  RunStack stack_;
  SharedBytes checkpoint_;
  Runs saved_;  // those in the manifest on disk, whose tables must stay
  Merger merger_;
  Purge purge_{env_, factory_, merger_};

  Reader* reader_ = nullptr;
  std::optional<Write> write_;
  size_t saves_under_way_ = 0;
  bool unsaved_ = false;  // merges have changed the checkpoint's runs
  bool halted_ = false;
  Status damage_;

  std::unique_ptr<io::Alarm> each_second_;
  std::unique_ptr<io::Alarm> report_damage_;
  Lister lister_;
  Syncer syncer_;
  std::unique_ptr<io::Worker> writer_;
};

}  // namespace

void halt_for(io::Loop& loop, const Status& cause) {
  log_error("stopping, because the store cannot write to its disk: {}", message_of(cause));
  loop.stop(1);
}

Result<Loaded> load(io::Disk& disk, const Options& options) {
  Result<Manifest> manifest = load_or_create_manifest(disk, options.directory);
  RETURN_IF_ERROR(manifest.status());
  OpenTables lent = open_lent(disk, options);
  Result<Runs> runs = open_runs(disk, options.directory, *manifest, lent);
  RETURN_IF_ERROR(runs.status());
  // A catch-up leaves tables of which nothing is in force, since it does not read what they hold.
  if (Manifest in_force = Manifest::of(*runs, manifest->checkpoint, manifest->history);
      !manifest->coverage && in_force.table_numbers() != manifest->table_numbers()) {
    RETURN_IF_ERROR(save_manifest(disk, options.directory, in_force));
    manifest = std::move(in_force);
  }
  RETURN_IF_ERROR(remove_strays(disk, options.directory, *manifest, lent));

  uint64_t last_number = lent.empty() ? 0 : lent.rbegin()->first;
  for (const Manifest::RunEntry& run : manifest->runs) {
    for (const TableId& id : run.tables) {
      last_number = std::max(last_number, id.number);
      lent.erase(id.number);
    }
  }
  Loaded loaded{std::move(*runs), std::move(manifest->checkpoint), manifest->history, last_number + 1};
  for (auto& [number, table] : lent) loaded.lent.push_back(std::move(table));
  return loaded;
}

std::unique_ptr<Store> open(io::Env& env, const Options& options, Loaded loaded) {
  return std::make_unique<RunStore>(env, options, std::move(loaded));
}

Result<std::unique_ptr<Store>> open(io::Env& env, const Options& options) {
  Result<Loaded> loaded = load(env.disk, options);
  RETURN_IF_ERROR(loaded.status());
  return open(env, options, *std::move(loaded));
}

Status destroy(io::Env& env, const Options& options) {
  RETURN_IF_ERROR(env.disk.make_directory(options.directory));
  RETURN_IF_ERROR(save_manifest(env.disk, options.directory, {}));
  return remove_strays(env.disk, options.directory, {});
}

}  // namespace lockstep::store
