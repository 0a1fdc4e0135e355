#include "tools/transfer/restore.h"

#include "common/base/hash.h"
#include "common/base/logging.h"
#include "node/machine/machine.h"
#include "node/machine/skip/skip_agreement.h"
#include "node/member/identity.h"
#include "tools/transfer/archive.h"
#include "tools/transfer/export.h"
#include "tools/transfer/hindsight.h"
#include "tools/transfer/key_search.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kBacklogBytesMax = 8 * kMiB;
constexpr Duration kStuckForRoom = 3s;

void check_range(const Archive& archive, const RestoreOptions& options) {
  if (int{options.position.has_value()} + int{options.time.has_value()} + int{options.before.has_value()} > 1) {
    fail("give only one of --position, --time and --before");
  }
  const machine::Checkpoint first = archive.snapshot();
  const Archive::End end = archive.end();
  const auto within = [](auto value, auto least, auto most) { return !value || (*value >= least && *value <= most); };
  if (!within(options.position, first.position, end.position) || !within(options.time, first.time, end.time) ||
      !within(options.before, machine::OperationId{first.position + 1},
              machine::OperationId{end.position, UINT32_MAX})) {
    fail("that is outside the backup, which has {}", archive.describe());
  }
}

void copy_file(Errand& errand, const Bytes& from, const Bytes& to) {
  const std::unique_ptr<io::File> source = must(errand.env().disk.open(from, io::Access::kBuffered));
  const std::unique_ptr<io::File> copy = must(errand.env().disk.create(to, io::Access::kBuffered));
  Bytes block(kMiB, '\0');
  for (uint64_t offset = 0; offset < source->size(); offset += block.size()) {
    must(copy->write(offset, View(block).substr(0, must(source->read(offset, block)))));
    errand.progress([&] { return "copying " + from; });
  }
  must(copy->sync());
}

void copy_snapshot(Errand& errand, const Archive& archive, const Bytes& directory) {
  io::Disk& disk = errand.env().disk;
  const Bytes from = archive.snapshot_directory();
  must(disk.make_directory(directory));
  for (const Bytes& name : must(disk.list(from))) {
    copy_file(errand, fmt::format("{}/{}", from, name), fmt::format("{}/{}", directory, name));
  }
  must(disk.sync_directory(directory));
  archive.check_snapshot(directory);
}

class Replay final : private machine::Machine::Listener {
 public:
  Replay(Errand& errand, const Archive& archive, const store::Options& store, Hindsight* hindsight,
         Guard* guard = nullptr)
      : errand_(errand),
        archive_(archive),
        hindsight_(hindsight),
        guard_(guard),
        memory_bytes_(store.memory_bytes),
        disk_bytes_max_(store.disk_bytes),
        machine_(must(machine::Machine::open(errand.env(), must(store::open(errand.env(), store)), *this))),
        roster_(machine_->state().roster),
        received_(machine_->state().position) {
    machine_->applier().follow(hindsight);
    fit_disk();
  }

  void run(const RestoreOptions& options) {
    if (!options.sought.empty()) {
      search_.emplace(options.sought, machine_->state().version);
      machine_->applier().record_into(search_->effects());
    }
    if (!done(options)) archive_.replay([&](feed::Entry entry) { return take(std::move(entry), options); });
    catch_up();
    if (search_) fmt::print("found {} such writes up to position {}\n", search_->found(), received_);
  }

  void save() {
    bool written = false;
    machine_->checkpoint([&](const auto& /*snapshot*/) { written = true; });
    await([&] { return written; });
  }

 private:
  // Returns whether to go on.
  bool take(feed::Entry entry, const RestoreOptions& options) {
    if (entry.time > options.time.value_or(INT64_MAX)) return false;
    for (const machine::OperationId& id : machine::SkipAgreement::confirmed_in(entry)) {
      if (options.skipped.contains(id) || id.position <= archive_.snapshot().position) continue;
      fail(
          "the nodes skipped operation {0}.{1}, and running it could lose or double later writes. Empty the directory, "
          "and give --skip {0}.{1} here too",
          id.position, id.index);
    }
    const bool is_dared = guard_ != nullptr && hindsight_->rehearsal()->dared.contains(entry.position);
    if (is_dared) {
      catch_up();
      guard_->set_at_risk(machine::OperationId{entry.position});
      guard_->set_timed(true);
    }
    std::set<machine::OperationId> left_out = options.skipped;
    for (const machine::OperationId& id : left_out) {
      if (id.position == entry.position) log_warning("skipping operation {}, as told", id);
    }
    machine::each_operation(entry, roster_,
                            [&](machine::OperationId operation_id, feed::Incarnation origin, View bytes) {
                              if (search_) search_->expect(operation_id, entry.time, origin, bytes);
                              if (options.before && operation_id >= *options.before) left_out.insert(operation_id);
                            });
    machine_->applier().skip(std::move(left_out));
    received_ = entry.position;
    machine_->receive(std::move(entry), nullptr);
    if (is_dared) {
      catch_up();
      guard_->set_timed(false);
    }
    if (machine_->applier().backlog_bytes() > kBacklogBytesMax) {
      await([&] { return machine_->applier().backlog_bytes() <= kBacklogBytesMax / 2; });
    }
    return !done(options);
  }

  void catch_up() {
    await([&] { return machine_->state().position == received_; });
  }

  bool done(const RestoreOptions& options) const {
    return received_ == options.position || (options.before && received_ == options.before->position);
  }

  void await(Visitor<bool()> reached) {
    errand_.progress([&] { return fmt::format("applying the log: at {}", format_time(machine_->state().time)); });
    errand_.wait([&] {
      must(damage_);
      if (hindsight_ != nullptr) hindsight_->check();
      if (search_) search_->print_applied(machine_->state().version);
      machine_->set_memory(memory_bytes_ / 4 * 3);
      fit_disk();
      return reached();
    });
  }

  // The store keeps to the smallest --disk that the cluster had at this point, unless the data needs more.
  void fit_disk() {
    const uint64_t capacity = std::min(machine_->state().catalog.capacity.stored_bytes, disk_bytes_max_ / 2);
    const uint64_t bytes = std::max(2 * capacity, machine_->cache().stored_bytes() / 17 * 32);
    const store::Usage usage = machine_->usage();
    if (std::exchange(written_bytes_, usage.bytes_written) != usage.bytes_written || !usage.short_of_disk) {
      moved_at_ = errand_.now();
    } else if (errand_.now() - moved_at_ > kStuckForRoom) {
      more_disk_bytes_ += (bytes + more_disk_bytes_) / 4;
      moved_at_ = errand_.now();
    }
    machine_->store().leave_room(disk_bytes_max_ - std::min(disk_bytes_max_, bytes + more_disk_bytes_));
  }

  void on_rest() override { errand_.wake(); }
  void on_damage(const Status& cause) override { damage_ = cause; }

  Errand& errand_;
  const Archive& archive_;
  Hindsight* hindsight_;
  Guard* guard_;
  uint64_t memory_bytes_;
  uint64_t disk_bytes_max_;
  uint64_t more_disk_bytes_ = 0;
  uint64_t written_bytes_ = 0;
  Instant moved_at_;  // the store was last seen to write, or to have room
  std::optional<KeySearch> search_;
  std::unique_ptr<machine::Machine> machine_;
  feed::Roster roster_;
  Position received_;
  Status damage_;
};

// The past now differs from the old cluster's, so no member of that one may ever mix with this.
Restored make_new_cluster(Errand& errand, const store::Options& options) {
  struct Rewrite final : store::Batch, store::Store::Reader {
    size_t size() const override { return 0; }
    store::Change at(size_t /*index*/) const override { return {}; }
    void on_read(const store::Key& /*key*/, std::optional<View> /*value*/) override {}
    void on_damage(const Status& cause) override { outcome = cause; }
    std::optional<Status> outcome;
  } rewrite;
  const std::unique_ptr<store::Store> store = must(store::open(errand.env(), options));
  auto state = must(machine::Checkpoint::decode(store->snapshot()->checkpoint()));
  // The checkpoint names the old cluster, and has a fingerprint of every write. So only the same data gets the same id.
  state.cluster = hash64(state.encode()) | 1;
  state.roster = {};
  rewrite.checkpoint = state.encode();
  store->start(rewrite);
  store->write(rewrite, [&] { rewrite.outcome = Status(); });
  errand.wait([&] { return rewrite.outcome.has_value(); });
  must(*rewrite.outcome);
  return {state.cluster, state.position, state.time};
}

// With --before, the data is not as of any position.
std::optional<Bytes> moment_of(const RestoreOptions& options) {
  return options.before ? std::optional(fmt::format("the moment before {}", *options.before)) : std::nullopt;
}

void finish_directory(Errand& errand, const store::Options& store, const RestoreOptions& options) {
  io::Disk& disk = errand.env().disk;
  const Restored restored = make_new_cluster(errand, store);
  must(node::Identity{.cluster = restored.cluster}.write(disk, options.directory));
  must(disk.remove(fmt::format("{}/{}", store.directory, node::Identity::kRestoringFileName)));
  must(disk.sync_directory(store.directory));
  must(io::write_sealed(disk, options.directory, node::Identity::kRestoredFileName, serialize(restored)));
  fmt::print("restored {} ({}) into {}\n", moment_of(options).value_or(fmt::format("position {}", restored.position)),
             format_time(restored.time), options.directory);
  if (!options.rdb_path.empty()) return;
  fmt::print(
      "Next, start empty log replicas, run `lockstep init --from {0}`, start any other nodes, and then a node with "
      "--dir {0}.\n",
      options.directory);
}

}  // namespace

Result<Restored> Restored::read(io::Disk& disk, View directory) {
  const Result<Bytes> bytes = io::read_sealed(disk, directory, node::Identity::kRestoredFileName);
  if (!bytes.ok() && !absl::IsNotFound(bytes.status())) return bytes.status();
  const std::optional<Restored> restored = deserialize<Restored>(bytes.value_or(""));
  if (restored) return *restored;
  return failure(
      "{} is not a directory that `lockstep restore` has finished, or a node has used it since. If a cluster's log is "
      "lost, see `lockstep rebuild --help`",
      directory);
}

Status run_restore(Errand& errand, const RestoreOptions& options, Guard* guard) {
  io::Disk& disk = errand.env().disk;
  const Archive archive = Archive::open_whole(errand.env().disk, options.backup);
  check_range(archive, options);
  const Bytes rdb_path = options.rdb_path.empty() ? Bytes() : file_to_replace(options.rdb_path);
  std::optional<Hindsight> hindsight;
  if (!options.skipped.empty()) hindsight.emplace(errand, archive, options.skipped, guard != nullptr);
  std::optional<Scratch> scratch;
  if (options.directory.empty()) {
    scratch.emplace(errand, rdb_path.empty() ? options.scratch_directory + "/lockstep-restore" : rdb_path);
  } else {
    must(disk.make_directory(options.directory));
    if (std::ranges::any_of(must(disk.list(options.directory)), [](View name) { return name != "lost+found"; }))
      fail("{} is not empty", options.directory);
    must(disk.lock_directory(options.directory));
  }
  const Bytes directory = scratch ? scratch->directory() : options.directory;
  if (!options.sought.empty()) fmt::print("{} can restore {}\n", options.backup, archive.describe());

  const store::Options store = store_in(directory + "/store", options.memory_bytes);
  // Until the end, the store passes for a copy of the old cluster's, which it need not be.
  must(disk.make_directory(store.directory));
  must(io::write_sealed(disk, store.directory, node::Identity::kRestoringFileName, {}));
  if (hindsight && hindsight->rehearsal()) {
    copy_snapshot(errand, archive, store.directory);
    hindsight->begin_rehearsal(disk, directory);
    RestoreOptions as_it_was = options;
    as_it_was.sought.clear();
    as_it_was.skipped = hindsight->rehearsal()->skipped;
    as_it_was.position = std::min(hindsight->rehearsal()->to, options.position.value_or(UINT64_MAX));
    Replay(errand, archive, store, &*hindsight, guard).run(as_it_was);
    if (guard != nullptr) guard->set_at_risk(std::nullopt);
    hindsight->end_rehearsal();
    must(store::destroy(errand.env(), store));
  }
  copy_snapshot(errand, archive, store.directory);
  {
    Replay replay(errand, archive, store, hindsight ? &*hindsight : nullptr);
    replay.run(options);
    if (!scratch || !rdb_path.empty()) replay.save();
    if (hindsight) hindsight->check();
  }
  if (!scratch) finish_directory(errand, store, options);
  if (!rdb_path.empty())
    write_rdb(errand, scratch ? *scratch : scratch.emplace(errand, rdb_path), store.directory, rdb_path,
              options.matched, moment_of(options));
  return hindsight ? hindsight->verdict() : Status();
}

}  // namespace lockstep::transfer
