#include "node/storage/store/intake.h"

#include "common/io/files.h"
#include "node/storage/store/loans.h"
#include "node/storage/store/opening.h"
#include "node/storage/store/sizing.h"

namespace lockstep::store {
namespace {

constexpr uint64_t kBytesPerSave = 256 * kMiB;  // what a crash can cost, besides the unfinished tables
constexpr uint64_t kBytesWorthSaving = 16 * kMiB;
constexpr Duration kLoanPoll = 100ms;
constexpr size_t kSyncsTogether = 16;
constexpr size_t kChunksPerJobMax = 4;

// With its blocks' headers, its part of an index, and the padding of a table or two.
uint64_t file_bytes_for(const Chunk& chunk) {
  return chunk.records.size() + std::min(chunk.records.size(), 128 * kKiB) + (2 * io::kBlockBytes);
}

Status sync_and_close(io::Disk& disk, std::vector<std::shared_ptr<io::File>> files) {
  for (size_t first = 0; first < files.size(); first += kSyncsTogether) {
    std::vector<Status> outcomes(std::min(files.size() - first, kSyncsTogether));
    disk.overlap(outcomes.size(), [&](size_t index) { outcomes[index] = files[first + index]->sync(); });
    for (const Status& outcome : outcomes) RETURN_IF_ERROR(outcome);
  }
  return {};
}

// Removes the tables that are neither in the manifest on disk nor lent, and returns the numbers of the others.
Result<std::set<uint64_t>> keep_needed(io::Disk& disk, const Options& options, const Manifest& manifest) {
  const OpenTables lent = open_lent(disk, options);
  RETURN_IF_ERROR(remove_strays(disk, options.directory, manifest, lent));
  std::set<uint64_t> numbers = manifest.table_numbers();
  for (const auto& [number, table] : lent) numbers.insert(number);
  return numbers;
}

}  // namespace

struct Intake::Transfer {
  Transfer(TableFactory& factory, const Coverage::Stretch& stretch, uint64_t table_bytes)
      : inflow(factory, stretch.range, stretch.since.values > 0 ? Depth::kNewer : Depth::kOldest, table_bytes),
        after(stretch.since.values) {}

  Inflow inflow;
  Position after;
  Mark mark;
  Callback<void(const Status&)> on_written;
  io::Worker* writer = nullptr;
  std::deque<Chunk> waiting;
  uint64_t unfinished_bytes = 0;  // on disk and in no piece, at most
  bool writing = false;
  bool has_last = false;
  bool abandoned = false;
};

Result<Intake::Found> Intake::find(io::Disk& disk, const Options& options) {
  Result<Manifest> manifest = load_or_create_manifest(disk, options.directory);
  RETURN_IF_ERROR(manifest.status());
  const Result<std::set<uint64_t>> numbers = keep_needed(disk, options, *manifest);
  RETURN_IF_ERROR(numbers.status());
  Found found{*std::move(manifest)};
  for (const uint64_t number : *numbers) {
    const auto file = open_table_file(disk, table_path(options.directory, number));
    RETURN_IF_ERROR(file.status());
    found.file_bytes[number] = (*file)->size();
  }
  return found;
}

Intake::Intake(io::Env& env, Options options, Found found, OldCheckpoint old, Owner& owner)
    : env_(env),
      options_(std::move(options)),
      keeps_old_checkpoint_(old.must_stay && is_whole(found.manifest.checkpoint)),
      owner_(owner),
      no_spares_(env, options_.directory, 0, [] {}),
      factory_{env.disk, options_.directory, no_spares_, 1, 0, false},
      saved_(std::move(found.manifest)),
      manifest_(saved_),
      file_bytes_(std::move(found.file_bytes)),
      next_(env.loop.alarm([this] { advance(); })),
      saver_(env.loop.worker("intake-save", io::Urgency::kPrompt)) {
  for (const auto& [number, bytes] : file_bytes_) {
    disk_bytes_ += bytes;
    factory_.next_number = number + 1;
  }
  for (const Manifest::RunEntry& run : manifest_.runs) {
    for (const TableId& id : run.tables) in_force_.add(id, file_bytes_.at(id.number));
  }
  const bool is_wrong = old.is_wrong && !manifest_.coverage;
  manifest_.make_unfinished();
  if (is_wrong || old.is_in_the_way || !newest().is_known()) start_over();
}

Intake::~Intake() = default;

void Intake::start_over() {
  manifest_ = {};
  manifest_.make_unfinished();
  layers_.clear();
  newest_found_ = {};
  in_force_ = {};
  unsaved_bytes_ = 0;
  has_differences_ = false;
  started_over_ = true;
}

uint64_t Intake::unfinished_bytes() const {
  uint64_t bytes = 0;
  for (const Transfer& transfer : transfers_) bytes += transfer.unfinished_bytes;
  return bytes;
}

Usage Intake::usage() const {
  return {.disk_bytes = disk_bytes_ + unfinished_bytes(),
          .bytes_written = factory_.bytes_written,
          .short_of_disk = waits_for_loans_,
          .overfull = overfull_};
}

Intake::Transfer& Intake::begin(const Coverage::Stretch& stretch, const Stock& source,
                                Callback<void(const Status&)> on_written) {
  if (free_writers_.empty())
    free_writers_.push_back(writers_.emplace_back(env_.loop.worker("intake", io::Urgency::kPrompt)).get());
  has_differences_ = has_differences_ || stretch.since.needs_erasures();
  Transfer& transfer = transfers_.emplace_back(factory_, stretch, table_bytes_for(options_, source.total_bytes()));
  transfer.mark = source.history.mark;
  transfer.on_written = std::move(on_written);
  transfer.writer = free_writers_.back();
  free_writers_.pop_back();
  return transfer;
}

void Intake::add(Transfer& transfer, Chunk chunk) {
  transfer.has_last = chunk.last;
  transfer.waiting.push_back(std::move(chunk));
  if (!next_->pending()) next_->this_turn();
}

void Intake::abandon(Transfer& transfer) {
  transfer.abandoned = true;
  next_->this_turn();
}

void Intake::advance() {
  for (Transfer& transfer : transfers_) {
    if (stopped_) return;
    if (transfer.writing) continue;
    if (transfer.abandoned) {
      discard(transfer);
    } else if (!transfer.waiting.empty()) {
      write(transfer);
    }
  }
  if (saving_ || stopped_ || keeps_old_checkpoint_ || unsaved_bytes_ == 0) return;
  if (unsaved_bytes_ >= kBytesPerSave || env_.chaos.sometimes("a small copy saves its progress"))
    save(with_layers(), [this] { advance(); });
}

bool Intake::fits(uint64_t bytes) const {
  bytes += unfinished_bytes();
  if (disk_bytes_ + bytes > usual_bytes_max(options_)) return false;
  if (has_no_garbage()) return in_force_.file_bytes + bytes <= live_bytes_max(options_);
  return in_force_.index_bytes <= index_bytes_max(options_) && in_force_.tables <= options_.files_max / 4 * 3;
}

// Only what is no longer in force can go: an old checkpoint that is being replaced whole, and tables that are lent.
void Intake::seek_room(uint64_t bytes) {
  if (saving_) return;
  const uint64_t limit_bytes = has_no_garbage() ? live_bytes_max(options_) : usual_bytes_max(options_);
  const bool would_help =
      disk_bytes_ > in_force_.file_bytes && in_force_.file_bytes + unfinished_bytes() + bytes <= limit_bytes;
  if (!would_help || (started_over_ && keeps_old_checkpoint_)) {
    stopped_ = overfull_ = true;
    return owner_.on_no_room();
  }
  if (started_over_) return save(with_layers(), [this] { advance(); });
  waits_for_loans_ = true;
  remove_unused([this] { next_->after(kLoanPoll); });
}

void Intake::write(Transfer& transfer) {
  std::vector<Chunk> chunks;
  for (; !transfer.waiting.empty() && chunks.size() < kChunksPerJobMax; transfer.waiting.pop_front()) {
    const uint64_t bytes = file_bytes_for(transfer.waiting.front());
    if (!fits(bytes)) break;
    transfer.unfinished_bytes += bytes;
    chunks.push_back(std::move(transfer.waiting.front()));
  }
  if (chunks.empty()) {
    // A job that is under way has been given more room than it will use.
    if (std::ranges::none_of(transfers_, &Transfer::writing)) seek_room(file_bytes_for(transfer.waiting.front()));
    return;
  }
  waits_for_loans_ = false;
  transfer.writing = true;
  const size_t count = chunks.size();
  auto status = std::make_shared<Status>();
  transfer.writer->run(
      [&inflow = transfer.inflow, chunks = std::move(chunks), status] {
        for (auto chunk = chunks.begin(); chunk != chunks.end() && status->ok(); ++chunk) *status = inflow.add(*chunk);
      },
      [this, &transfer, count, status] { on_written(transfer, count, *status); });
}

void Intake::on_written(Transfer& transfer, size_t chunks, const Status& status) {
  if (!status.ok() && !absl::IsInvalidArgument(status)) return fail(status);
  transfer.writing = false;
  transfer.unfinished_bytes = transfer.inflow.unfinished_bytes();
  for (Inflow::Piece& piece : transfer.inflow.take_pieces()) place(std::move(piece), transfer);
  for (; chunks > 0 && !transfer.abandoned; --chunks) transfer.on_written(status);
  next_->this_turn();
  if (!transfer.abandoned && transfer.has_last && transfer.waiting.empty()) remove(transfer);
}

// In the lowest of the new runs that lies above all that they have of its range.
void Intake::place(Inflow::Piece piece, const Transfer& transfer) {
  manifest_.coverage->set(piece.range, Since::of(transfer.mark));
  manifest_.history.mark.raise_to(transfer.mark);
  if (transfer.after == 0) manifest_.history.horizon.raise_to(transfer.mark);
  if (!piece.table) return;

  unsynced_.push_back(std::move(piece.file));
  file_bytes_[piece.table->number] = piece.file_bytes;
  disk_bytes_ += piece.file_bytes;
  unsaved_bytes_ += piece.file_bytes;
  in_force_.add(*piece.table, piece.file_bytes);
  manifest_.spaces.insert(piece.spaces.begin(), piece.spaces.end());

  const auto overlaps = [&](const auto& other) { return other.second.range.overlaps(piece.range); };
  size_t height = layers_.size();
  while (height > 0 && std::ranges::none_of(layers_[height - 1].pieces, overlaps)) --height;
  const Interval interval{transfer.after, transfer.mark.position};
  if (height == layers_.size()) layers_.push_back({interval});
  layers_[height].interval.widen(interval);
  layers_[height].pieces.emplace(piece.range.from, std::move(piece));
}

void Intake::discard(Transfer& transfer) {
  transfer.writing = true;
  transfer.writer->run([&inflow = transfer.inflow] { inflow.discard_unfinished(); },
                       [this, &transfer] { remove(transfer); });
}

void Intake::remove(Transfer& transfer) {
  free_writers_.push_back(transfer.writer);
  transfers_.remove_if([&](const Transfer& each) { return &each == &transfer; });
  next_->this_turn();
  if (!stopped_) owner_.on_coverage();
}

Manifest Intake::with_layers() const {
  Manifest manifest = manifest_;
  for (const Layer& layer : layers_) {
    Manifest::RunEntry run{.interval = layer.interval};
    for (const auto& [from, piece] : layer.pieces) run.tables.push_back(*piece.table);
    manifest.runs.insert(manifest.runs.begin(), std::move(run));
  }
  return manifest;
}

void Intake::suspend(Task done) {
  stopped_ = true;
  const uint64_t worth_bytes = saved_.coverage || saved_.runs.empty() ? 1 : kBytesWorthSaving;
  if (keeps_old_checkpoint_ || unsaved_bytes_ < worth_bytes) return done();
  save(with_layers(), std::move(done));
}

void Intake::finish(Bytes checkpoint, const Stock& source, Task done) {
  for (const Coverage::Stretch& stretch : coverage().within({})) CHECK(stretch.since == Since::of(source.history.mark));
  stopped_ = true;
  Manifest manifest = with_layers();
  manifest.checkpoint = std::move(checkpoint);
  manifest.coverage.reset();
  // Dropping a space leaves no erasures. The source simply has nothing of it any more. That is also so of a space
  // whose erasures it has merged away, and then those that this store has go too.
  manifest.history.horizon.raise_to(source.history.horizon);
  std::erase_if(manifest.spaces, [&](Space space) {
    if (source.space_bytes.contains(space)) return false;
    for (Manifest::RunEntry& run : manifest.runs) run.dropped.push_back(space);
    return true;
  });
  save(std::move(manifest), std::move(done));
}

void Intake::save(Manifest manifest, Task done) {
  if (saving_) {
    after_save_ = [this, manifest, done = std::move(done)]() mutable { save(std::move(manifest), std::move(done)); };
    return;
  }
  saved_ = std::move(manifest);
  unsaved_bytes_ = 0;
  const bool frees_tables = std::exchange(started_over_, false) && !stopped_;
  run_on_saver(
      [this, unsynced = std::exchange(unsynced_, {})]() mutable {
        RETURN_IF_ERROR(sync_and_close(env_.disk, std::move(unsynced)));
        return save_manifest(env_.disk, options_.directory, saved_);
      },
      [this, frees_tables, done = std::move(done)]() mutable {
        frees_tables ? remove_unused(std::move(done)) : done();
      });
}

void Intake::remove_unused(Task done) {
  std::set<uint64_t> needed = with_layers().table_numbers();
  needed.merge(saved_.table_numbers());
  auto unused = std::make_shared<std::vector<uint64_t>>();
  for (const auto& [number, bytes] : file_bytes_) {
    if (!needed.contains(number)) unused->push_back(number);
  }
  run_on_saver(
      [this, unused] {
        const OpenTables lent = open_lent(env_.disk, options_);
        std::erase_if(*unused, [&](uint64_t number) { return lent.contains(number); });
        std::vector<Bytes> names;
        for (const uint64_t number : *unused) names.push_back(table_name(number));
        return io::remove_files(env_.disk, options_.directory, names);
      },
      [this, unused, done = std::move(done)]() mutable {
        for (const uint64_t number : *unused) disk_bytes_ -= file_bytes_.extract(number).mapped();
        done();
      });
}

void Intake::run_on_saver(Callback<Status()> job, Task done) {
  saving_ = true;
  auto status = std::make_shared<Status>();
  saver_->run([status, job = std::move(job)]() mutable { *status = job(); },
              [this, status, done = std::move(done)]() mutable {
                if (!status->ok()) return fail(*status);
                saving_ = false;
                after_save_ ? std::exchange(after_save_, nullptr)() : done();
              });
}

void Intake::fail(const Status& cause) {
  stopped_ = true;
  halt_for(env_.loop, cause);
}

}  // namespace lockstep::store
