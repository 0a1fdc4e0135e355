#include "transfer/restore.h"

#include "base/logging.h"
#include "machine/machine.h"
#include "node/identity.h"
#include "store/inspect.h"
#include "transfer/archive.h"
#include "transfer/export.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kBacklogBytesMax = 8 * kMiB;

// Those that count, numbered as the applier numbers them. It must be given every entry in order.
void each_operation(const feed::Entry& entry, feed::Roster& roster, Visitor<void(machine::Spot, View bytes)> visit) {
  roster.observe(entry);
  uint32_t index = 0;
  for (const feed::Proposal& proposal : entry.proposals) {
    if (!roster.accept(proposal)) continue;
    for (Decoder in(proposal.payload); !in.empty();) visit({entry.position, index++}, in.string());
  }
}

Archive open_whole(Errand& errand, const Bytes& directory) {
  Archive archive(errand.env().disk, directory);
  if (!archive.exists()) fail("{} is not a backup", directory);
  if (!archive.whole()) fail("the backup in {} was interrupted before it had its snapshot", directory);
  return archive;
}

void check_range(const Archive& archive, const RestoreOptions& options) {
  if (int{options.position.has_value()} + int{options.time.has_value()} + int{options.before.has_value()} > 1) {
    fail("give only one of --position, --time and --before");
  }
  const machine::Checkpoint first = archive.snapshot();
  const Archive::End end = archive.end();
  const auto within = [](auto value, auto least, auto most) { return !value || (*value >= least && *value <= most); };
  if (!within(options.position, first.position, end.position) || !within(options.time, first.time, end.time) ||
      !within(options.before, machine::Spot{first.position + 1}, machine::Spot{end.position, UINT32_MAX})) {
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

void check_snapshot(io::Disk& disk, const Archive& archive, View directory) {
  const store::Inspection found = must(store::inspect(disk, directory));
  Status damage =
      found.checkpoint == archive.contents().checkpoint ? Status() : failure("it is not the one that was made");
  for (const auto& run : found.runs) {
    for (const store::Inspection::TableFacts& table : run) damage.Update(table.damage);
  }
  if (!damage.ok()) fail("the snapshot in {} is damaged: {}", archive.snapshot_directory(), message_of(damage));
}

void copy_snapshot(Errand& errand, const Archive& archive, const Bytes& directory) {
  io::Disk& disk = errand.env().disk;
  const Bytes from = archive.snapshot_directory();
  must(disk.make_directory(directory));
  for (const Bytes& name : must(disk.list(from))) {
    copy_file(errand, fmt::format("{}/{}", from, name), fmt::format("{}/{}", directory, name));
  }
  must(disk.sync_directory(directory));
  check_snapshot(disk, archive, directory);
}

class Replay final : private machine::Machine::Listener {
 public:
  Replay(Errand& errand, const store::Options& store)
      : errand_(errand),
        memory_bytes_(store.memory_bytes),
        machine_(must(machine::Machine::open(errand.env(), must(store::open(errand.env(), store)), *this))),
        roster_(machine_->state().roster),
        received_(machine_->state().position) {}

  // Returns whether to go on.
  bool take(feed::Entry entry, const RestoreOptions& options) {
    if (entry.time > options.time.value_or(INT64_MAX)) return false;
    std::set<machine::Spot> left_out = options.skipped;
    each_operation(entry, roster_, [&](machine::Spot spot, View /*bytes*/) {
      if (options.before && spot >= *options.before) left_out.insert(spot);
    });
    machine_->applier().skip(std::move(left_out));
    received_ = entry.position;
    machine_->receive(std::move(entry), nullptr);
    if (machine_->applier().backlog_bytes() > kBacklogBytesMax) {
      await([&] { return machine_->applier().backlog_bytes() <= kBacklogBytesMax / 2; });
    }
    return !done(options);
  }

  bool done(const RestoreOptions& options) const {
    return received_ == options.position || (options.before && received_ == options.before->position);
  }

  void finish() {
    await([&] { return machine_->state().position == received_; });
    bool written = false;
    machine_->checkpoint([&](const auto& /*snapshot*/) { written = true; });
    await([&] { return written; });
  }

 private:
  void await(Visitor<bool()> reached) {
    errand_.progress([&] { return fmt::format("applying the log: at {}", format_time(machine_->state().time)); });
    errand_.wait([&] {
      must(damage_);
      machine_->set_memory(memory_bytes_ / 4 * 3);
      return reached();
    });
  }

  void on_rest() override { errand_.wake(); }
  void on_damage(const Status& cause) override { damage_ = cause; }

  Errand& errand_;
  uint64_t memory_bytes_;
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
  state.cluster = errand.env().loop.entropy() | 1;
  state.roster = {};
  rewrite.checkpoint = state.encode();
  store->start(rewrite);
  store->write(rewrite, [&] { rewrite.outcome = Status(); });
  errand.wait([&] { return rewrite.outcome.has_value(); });
  must(*rewrite.outcome);
  return {state.cluster, state.position, state.time};
}

}  // namespace

Result<Restored> Restored::read(io::Disk& disk, View directory) {
  const Result<Bytes> bytes = io::read_sealed(disk, directory, kFileName);
  if (!bytes.ok() && !absl::IsNotFound(bytes.status())) return bytes.status();
  const std::optional<Restored> restored = deserialize<Restored>(bytes.value_or(""));
  if (!restored) return failure("{} is not a directory that `lockstep restore` has finished", directory);
  return *restored;
}

void run_restore(Errand& errand, const RestoreOptions& options) {
  io::Disk& disk = errand.env().disk;
  const Archive archive = open_whole(errand, options.backup);
  check_range(archive, options);
  must(disk.make_directory(options.directory));
  if (!must(disk.list(options.directory)).empty()) fail("{} is not empty", options.directory);
  must(disk.lock_directory(options.directory));

  const store::Options store = store_in(options.directory + "/store", options.memory_bytes);
  copy_snapshot(errand, archive, store.directory);
  {
    Replay replay(errand, store);
    if (!replay.done(options))
      archive.replay([&](feed::Entry entry) { return replay.take(std::move(entry), options); });
    replay.finish();
  }
  const Restored restored = make_new_cluster(errand, store);
  must(node::Identity{.cluster = restored.cluster}.write(disk, options.directory));
  must(io::write_sealed(disk, options.directory, Restored::kFileName, serialize(restored)));
  fmt::print("restored position {} ({}) into {}\n", restored.position, format_time(restored.time), options.directory);
  if (!options.rdb_path.empty()) return write_rdb(errand, store.directory, options.rdb_path);
  fmt::print("Next, start empty log replicas, run `lockstep init --from {0}`, and start a node with --dir {0}.\n",
             options.directory);
}

void check_backup(Errand& errand, const Bytes& backup) {
  const Archive archive = open_whole(errand, backup);
  fmt::print("backup of cluster {:016x}\n{}\n", archive.contents().cluster, archive.describe());
  check_snapshot(errand.env().disk, archive, archive.snapshot_directory());
  archive.replay([&](const feed::Entry& entry) {
    errand.progress([&] { return "checking the log: at " + format_time(entry.time); });
    return true;
  });
}

void search_backup(Errand& errand, const Bytes& backup, View command) {
  constexpr size_t kShownArguments = 4;
  const Archive archive = open_whole(errand, backup);
  fmt::print("{} can restore {}\n", backup, archive.describe());
  if (command.empty()) return;
  const commands::Command* wanted = commands::find_command(command);
  if (wanted == nullptr) fail("there is no command {}", quoted(command));
  feed::Roster roster = archive.snapshot().roster;
  machine::Operation operation;
  archive.replay([&](const feed::Entry& entry) {
    each_operation(entry, roster, [&](machine::Spot spot, View bytes) {
      if (!operation.decode(bytes) || operation.kind != machine::Kind::kRequest) return;
      for (const machine::Step& step : operation.request.steps) {
        if (step.command != wanted) continue;
        Bytes line = fmt::format("{}.{}  {}  db {}  {}", spot.position, spot.index, format_time(entry.time),
                                 operation.request.database, wanted->name);
        for (const View argument : step.args.first(std::min(step.args.size(), kShownArguments)).subspan(1)) {
          line += " " + quoted(argument);
        }
        fmt::print("{}\n", line);
      }
    });
    errand.progress([&] { return "searching: at " + format_time(entry.time); });
    return true;
  });
}

}  // namespace lockstep::transfer
