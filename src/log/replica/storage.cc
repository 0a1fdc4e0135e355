#include "log/replica/storage.h"

#include <algorithm>

#include "common/base/logging.h"
#include "common/io/files.h"

namespace lockstep::log {
namespace {

constexpr size_t kFrameBytesEnough = 2 * kMiB;
constexpr size_t kLanes = 4;  // one more than the entries that the leader makes in the time of a commit
constexpr size_t kBufferBytes = 1 * kMiB;
constexpr size_t kOverlapBufferBytes = 256 * kKiB;  // of each lane but the first
constexpr size_t kZerosBytes = 256 * kKiB;          // a segment may be this short, if no more fits
constexpr size_t kReserveBytesMax = 256 * kKiB;     // for the base of 1,000 nodes
constexpr size_t kSegmentsPerOutline = 4;  // a start reads so many, and the outline of 20 GB is a hundredth of them
constexpr Duration kPrepareRetry = 1s;
constexpr Duration kRetry = 100ms;
constexpr Duration kUpkeepTakes = 7s;  // at most, on a slow disk: one job may sync several times
constexpr Duration kUpkeepPoll = 1s;
constexpr int kWriteTriesMax = 100;
constexpr int kReadTriesMax = 10;
constexpr Duration kRoomRememberedFor = 10min;  // others may have filled the disk, and only for a while

uint64_t segment_bytes_within(uint64_t room) { return std::max<uint64_t>(room / 8 / kZerosBytes, 1) * kZerosBytes; }

// Overwriting blocks that exist spares each fdatasync the file system's journal.
Status fill_with_zeros(io::File& file, size_t bytes, size_t step = kZerosBytes,
                       std::atomic<bool>* has_moved = nullptr) {
  if (file.size() > bytes) RETURN_IF_ERROR(file.resize(bytes));
  const Blocks zeros(step);
  for (size_t offset = file.size() / io::kBlockBytes * io::kBlockBytes; offset < bytes; offset += zeros.span().size()) {
    RETURN_IF_ERROR(file.write(offset, zeros.slice().bytes.substr(0, bytes - offset)));
    if (has_moved != nullptr) *has_moved = true;
  }
  return file.sync();
}

// For a file whose contents are not needed.
Result<std::unique_ptr<io::File>> open_or_create(io::Disk& disk, View path) {
  auto file = disk.open(path, io::Access::kDirect);
  if (io::is_spoilt(file.status())) {
    RETURN_IF_ERROR(disk.remove(path));
  } else if (!absl::IsNotFound(file.status())) {
    return file;
  }
  return disk.create(path, io::Access::kDirect);
}

Result<std::vector<std::shared_ptr<io::File>>> open_for_each_lane(io::Disk& disk, View path,
                                                                  std::shared_ptr<io::File> first) {
  std::vector files{std::move(first)};
  while (files.size() < kLanes) {
    auto file = disk.open(path, io::Access::kDirect);
    RETURN_IF_ERROR(file.status());
    files.push_back(*std::move(file));
  }
  return files;
}

Result<raft::Records> read_extent(io::File& file, ClusterId cluster, const Extents::Extent& extent, Position from) {
  auto rest = read_blocks(file, extent.place.offset, extent.bytes);
  if (!rest.ok()) return rest.status();
  raft::Records records;
  while (from < extent.end) {
    auto frame = parse_frame(*rest, cluster, extent.place.segment);
    if (!frame) return absl::DataLossError(fmt::format("segment {} is damaged", extent.place.segment));
    rest->bytes.remove_prefix(frame->bytes());
    for (raft::LogRecord& record : frame->records) {
      if (record.position() != from || from == extent.end) continue;
      records.push_back(std::move(record));
      ++from;
    }
  }
  return records;
}

}  // namespace

Storage::Storage(io::Env& env, Bytes directory, size_t segment_bytes, Callback<void(size_t)> on_synced)
    : env_(env),
      directory_(std::move(directory)),
      segment_bytes_(segment_bytes / io::kBlockBytes * io::kBlockBytes),
      on_synced_(std::move(on_synced)),
      upkeep_watch_(env.loop.alarm([this] { watch_upkeep(); })),
      retry_(env.loop.alarm([this] { retry_flights(); })),
      retry_failed_(env.loop.alarm([this] {
        for (Task& task : std::exchange(failed_, {})) task();
      })),
      reader_(env.loop.worker("log-read", io::Urgency::kPrompt)),
      keeper_(env.loop.worker("log-segments", io::Urgency::kPrompt)) {
  for (size_t i = 0; i < kLanes; ++i) {
    lanes_.push_back({.buffer = Blocks(std::min(i == 0 ? kBufferBytes : kOverlapBufferBytes, segment_bytes_)),
                      .worker = env.loop.worker("log-write", io::Urgency::kPrompt)});
  }
}

// One from before the log's start only takes room, so if it stays, the next trim tries again.
Status Storage::remove_segments(std::span<const uint64_t> numbers, uint64_t first_needed) {
  unremoved_.insert(unremoved_.end(), numbers.begin(), numbers.end());
  for (const uint64_t number : std::exchange(unremoved_, {})) {
    const Status removed = env_.disk.remove(segment_path(directory_, number));
    if (removed.ok() || absl::IsNotFound(removed)) continue;
    if (number >= first_needed) return removed;
    if (unremoved_.empty()) log_warning("a trimmed segment stays for now: {}", message_of(removed));
    unremoved_.push_back(number);
  }
  return env_.disk.sync_directory(directory_);
}

Result<std::optional<Storage::Stored>> Storage::open(Reading reading) {
  auto contents = scan(env_.disk, directory_, [](const raft::LogRecord&) {}, reading);
  if (!contents.ok()) return contents.status();
  const bool damaged = !contents->damage.empty();
  lost_ = damaged ? std::max(contents->saved.hard_state.lost, {contents->reached}) : std::nullopt;
  if (damaged) log_warning("{}: {}; the other replicas will repair it", directory_, contents->damage);
  if (contents->root.cluster == 0) return std::nullopt;
  // An older release wrote that base. If this fails, as on a full disk, the next trim does it.
  if (contents->root.has_lists() && !contents->root.requires_lists)
    write_root(env_.disk, directory_, contents->root).IgnoreError();
  RETURN_IF_ERROR(adopt(*contents));
  return Stored{contents->saved.hard_state, std::move(contents->log), contents->unread_through};
}

Status Storage::adopt(Contents& contents) {
  io::Disk& disk = env_.disk;
  cluster_ = contents.saved.cluster = contents.root.cluster;
  auto hard_state_file = open_or_create(disk, hard_state_path(directory_));
  if (!hard_state_file.ok()) return hard_state_file.status();
  hard_state_file_ = std::move(*hard_state_file);
  const bool damaged = !contents.damage.empty();
  contents.saved.hard_state.lost = std::max(contents.saved.hard_state.lost, lost_);
  hard_states_ = ++contents.saved.count;
  RETURN_IF_ERROR(write_hard_state(*hard_state_file_, contents.saved));
  if (contents.unread_through == 0) RETURN_IF_ERROR(Outline::discard(disk, directory_));  // it may reach past a cut

  if (contents.segments.empty()) contents.segments.push_back(contents.end.segment);
  for (const uint64_t number : contents.segments) {
    const Bytes path = segment_path(directory_, number);
    auto file = contents.end == contents.root.start ? open_or_create(disk, path) : disk.open(path, io::Access::kDirect);
    if (!file.ok()) return file.status();
    const uint64_t size = (*file)->size();
    if (!segments_.empty()) segments_.back().files.clear();
    segments_.push_back({number, {std::move(*file)}, size});
  }
  offset_ = contents.end.offset;
  last_checksum_ = contents.last_checksum;
  outline_ = std::move(contents.outline);
  segments_since_outline_ = contents.segments_read;
  Segment& last = segments_.back();
  if (damaged || contents.stragglers) RETURN_IF_ERROR(last.files[0]->resize(last.size = offset_));
  RETURN_IF_ERROR(last.files[0]->sync());  // the process before may have died between its write and its fsync
  Result<Files> files = open_for_each_lane(disk, segment_path(directory_, last.number), last.files[0]);
  RETURN_IF_ERROR(files.status());
  last.files = *std::move(files);
  highest_number_ = std::max(last.number, contents.unused.empty() ? 0 : contents.unused.back());
  if (!damaged && !contents.unused.empty()) {
    recyclable_ = {contents.unused.back()};
    contents.unused.pop_back();
  }
  RETURN_IF_ERROR(remove_segments(contents.unused, contents.root.start.segment));
  keep_reserve();
  prepare_spare();
  return {};
}

Result<Storage::Stored> Storage::format(ClusterId cluster, raft::Base base, bool is_new) {
  const auto names = env_.disk.list(directory_);
  if (!names.ok()) return names.status();
  Contents contents;
  for (const Bytes& name : *names) {
    if (const auto number = segment_number(name)) contents.unused.push_back(*number);
  }
  contents.end = {contents.unused.empty() ? 1 : contents.unused.back() + 1, 0};
  contents.root = {.cluster = cluster, .base = std::move(base), .start = contents.end};
  lost_ = is_new ? std::nullopt : std::optional(lost_.value_or(raft::kAnyStamp));
  // An unreadable base beside an unfinished ballot would pass for a disk that reads nothing.
  if (env_.disk.remove(root_path(directory_)).ok()) RETURN_IF_ERROR(env_.disk.sync_directory(directory_));
  const auto hard_state_file = env_.disk.create(hard_state_path(directory_), io::Access::kDirect);
  if (!hard_state_file.ok()) return hard_state_file.status();
  RETURN_IF_ERROR(fill_with_zeros(**hard_state_file, 2 * io::kBlockBytes));
  RETURN_IF_ERROR(adopt(contents));
  RETURN_IF_ERROR(write_root(env_.disk, directory_, contents.root));
  return Stored{contents.saved.hard_state, raft::Log(std::move(contents.root.base))};
}

void Storage::run(io::Worker& worker, Task job, Task done) {
  if (&worker != keeper_.get()) return worker.run(std::move(job), std::move(done));
  if (keepers_jobs_++ == 0) {
    fill_has_moved_ = false;
    upkeep_due_ = env_.loop.now() + kUpkeepTakes;
    upkeep_watch_->after(kUpkeepPoll);
  }
  worker.run(std::move(job), [this, done = std::move(done)]() mutable {
    upkeep_due_ = --keepers_jobs_ == 0 ? Instant::max() : env_.loop.now() + kUpkeepTakes;
    done();
  });
}

// Filling a segment may take any time, so long as it moves.
void Storage::watch_upkeep() {
  if (keepers_jobs_ == 0) return;
  if (fill_has_moved_.exchange(false)) upkeep_due_ = env_.loop.now() + kUpkeepTakes;
  upkeep_watch_->after(kUpkeepPoll);
}

void Storage::run_or_stop(io::Worker& worker, Job job, Task done) {
  auto outcome = std::make_shared<Status>();
  run(
      worker, [outcome, job = std::move(job)]() mutable { *outcome = job(); },
      [this, outcome, done = std::move(done)]() mutable { outcome->ok() ? done() : stop(*outcome); });
}

void Storage::run_when_room(io::Worker& worker, const std::shared_ptr<Job>& job, Task done, int tries) {
  auto outcome = std::make_shared<Status>();
  run(
      worker, [outcome, job] { *outcome = (*job)(); },
      [this, &worker, job, outcome, tries, done = std::move(done)]() mutable {
        if (outcome->ok()) return done();
        if (!absl::IsResourceExhausted(*outcome) || tries == kWriteTriesMax) return stop(*outcome);
        try_again([this, &worker, job, tries, done = std::move(done)]() mutable {
          run_when_room(worker, job, std::move(done), tries + 1);
        });
      });
}

void Storage::try_again(Task task) {
  if (failed_.empty()) retry_failed_->after(kRetry);
  failed_.push_back(std::move(task));
}

void Storage::stop(const Status& cause) {
  log_error("the log cannot be written, so this replica stops: {}", message_of(cause));
  env_.loop.stop(1);
}

void Storage::write(std::vector<raft::Write> writes) {
  std::ranges::move(writes, std::back_inserter(queue_));
  write_next();
}

void Storage::write_next() {
  if (writing_) return;
  while (!queue_.empty() && std::holds_alternative<raft::LogRecord>(queue_.front())) {
    if (!begin_frame()) return;
  }
  if (queue_.empty() || !flights_.empty()) return;
  writing_ = true;
  writing_since_ = env_.loop.now();
  const raft::Write write = std::move(queue_.front());
  queue_.pop_front();
  if (const auto* hard_state = std::get_if<raft::HardState>(&write)) {
    const SavedHardState saved{.cluster = cluster_, .count = ++hard_states_, .hard_state = *hard_state};
    run_when_room(*lanes_.front().worker,
                  std::make_shared<Job>([this, saved] { return write_hard_state(*hard_state_file_, saved); }),
                  [this] { finish_write(); });
  } else {
    outline_.clear();
    move_root(std::get<raft::Base>(write), {segments_.back().number, offset_}, [this] { finish_write(); });
  }
}

Frame Storage::next_frame() const {
  Frame frame{.cluster = cluster_, .previous = last_checksum_};
  const size_t bytes_enough = std::min(kFrameBytesEnough, segment_bytes() / 2);
  size_t bytes = 0;
  for (const raft::Write& write : queue_) {
    const auto* record = std::get_if<raft::LogRecord>(&write);
    if (record == nullptr || bytes >= bytes_enough) break;
    if (bytes > 0 && record->position() != frame.records.back().position() + 1) break;
    bytes += record->size();
    frame.records.push_back(*record);
  }
  return frame;
}

bool Storage::begin_frame() {
  if (trimmed_bytes_ > 0 && bytes() + trimmed_bytes_ + set_aside_bytes() + (kLanes * kFrameBytesEnough) > bytes_max_)
    return false;
  const bool overlaps = !flights_.empty();
  // A disk that is short of room has none to spare for the padding of more frames.
  if (overlaps && (flights_.size() == kLanes || !overlap_.allows() || room() != UINT64_MAX)) return false;
  Frame frame = next_frame();
  const bool fits = offset_ + frame.bytes() <= segments_.back().size && segments_.back().number >= first_new_segment_;
  if (overlaps && !(fits && frame.can_overlap())) return false;
  queue_.erase(queue_.begin(), queue_.begin() + std::ssize(frame.records));
  // Without a spare the segment grows, which is slower than overwriting but faster than waiting.
  if (spare_ && !fits) {
    segments_.back().files.clear();
    segments_.push_back(*std::exchange(spare_, std::nullopt));
    offset_ = 0;
    ++segments_since_outline_;
  }
  frame.segment = segments_.back().number;
  if (overlaps) frame.unsynced_bytes = static_cast<uint32_t>(offset_ - flights_.front()->offset);
  last_checksum_ = frame.checksum();
  const uint64_t offset = std::exchange(offset_, offset_ + frame.bytes());
  launch(flights_.emplace_back(std::make_shared<Flight>(std::move(frame), offset)));
  prepare_spare();
  return true;
}

void Storage::launch(const std::shared_ptr<Flight>& flight) {
  Lane& lane = *std::ranges::find(lanes_, false, &Lane::busy);
  lane.busy = true;
  flight->state = Flight::State::kWriting;
  const Instant began = env_.loop.now();
  writing_since_ = std::min(writing_since_, began);
  auto written = std::make_shared<Status>();
  // On a full disk, all that takes room goes through one worker. So no frame takes the reserve from a new base.
  const bool takes_scarce_room = room() != UINT64_MAX && flight->offset + flight->frame.bytes() > segments_.back().size;
  run_or_stop(
      takes_scarce_room ? *keeper_ : *lane.worker,
      [&lane, file = segments_.back().files[&lane - lanes_.data()], flight, written] {
        *written = write_frame(*file, flight->offset, flight->frame, lane.buffer);
        if (written->ok()) return file->sync();
        return absl::IsResourceExhausted(*written) ? Status() : *written;
      },
      [this, &lane, flight, written, began] {
        const Instant now = env_.loop.now();
        lane.busy = false;
        writing_since_ = std::ranges::any_of(lanes_, &Lane::busy) ? now : Instant::max();
        flight->state = written->ok() ? Flight::State::kSynced : Flight::State::kNoRoom;
        if (!written->ok()) return wait_for_room(*written);
        sync_times_.add(now - began);
        overlap_.on_synced(now - began, flight->frame.unsynced_bytes != 0);
        finish_flights();
      });
}

void Storage::finish_flights() {
  size_t count = 0;
  for (; !flights_.empty() && flights_.front()->state == Flight::State::kSynced; flights_.pop_front()) {
    const Flight& flight = *flights_.front();
    segments_.back().size = std::max(segments_.back().size, flight.offset + flight.frame.bytes());
    outline_.add(flight.frame, flight.offset);
    count += flight.frame.records.size();
  }
  if (count == 0) return;
  if (segments_since_outline_ >= kSegmentsPerOutline) save_outline();
  if (flights_.empty()) tries_without_room_ = 0;
  write_next();
  on_synced_(count);
}

// If this fails, the next start only takes longer.
void Storage::save_outline() {
  segments_since_outline_ = 0;
  run(
      *keeper_, [this, bytes = serialize(outline_)] { Outline::save(env_.disk, directory_, bytes).IgnoreError(); },
      [] {});
}

void Storage::wait_for_room(const Status& cause) {
  if (retry_->pending()) return;
  if (++tries_without_room_ > kWriteTriesMax) return stop(cause);
  note_full_disk();
  retry_->after(kRetry);
}

// What was written of a frame is a torn one, which the next try overwrites or leaves behind. A frame that is alone is
// made anew, since there may be a spare segment for it by now. Others must keep their places.
void Storage::retry_flights() {
  if (flights_.size() > 1) {
    for (const auto& flight : flights_) {
      if (flight->state == Flight::State::kNoRoom) launch(flight);
    }
    return;
  }
  const Flight& flight = *flights_.front();
  queue_.insert(queue_.begin(), flight.frame.records.begin(), flight.frame.records.end());
  offset_ = flight.offset;
  last_checksum_ = flight.frame.previous;
  flights_.clear();
  write_next();
}

void Storage::note_full_disk(uint64_t unused_bytes) {
  if (room() == UINT64_MAX)
    log_warning("the disk is full, so this replica keeps less than --retain. Lower that, or make room");
  room_ = unused_bytes + trimmed_bytes_ + recycled_bytes_ + (spare_ ? spare_->size : 0);
  for (const Segment& segment : segments_) room_ += segment.size;
  room_until_ = env_.loop.now() + kRoomRememberedFor;
}

uint64_t Storage::room() const { return env_.loop.now() < room_until_ ? room_ : UINT64_MAX; }

uint64_t Storage::room_after(Position trimmable) const {
  if (room() == UINT64_MAX) return UINT64_MAX;
  const Extents::Extent* extent = outline_.extents().find(trimmable + 1);
  return room_ - std::min(room_, extent != nullptr ? extent->place.offset : offset_);
}

size_t Storage::segment_bytes() const { return std::min<uint64_t>(segment_bytes_, segment_bytes_within(room())); }

uint64_t Storage::set_aside_bytes() const { return (2 * segment_bytes()) + kReserveBytesMax; }

void Storage::finish_write() {
  writing_ = false;
  writing_since_ = Instant::max();
  write_next();
  on_synced_(1);
}

void Storage::prepare_spare() {
  if (spare_ || preparing_ || recycling_ || env_.loop.now() < prepare_after_) return;
  preparing_ = true;
  const uint64_t number = ++highest_number_;
  const size_t bytes = segment_bytes();
  const Bytes recycled = recyclable_.empty() ? Bytes() : segment_path(directory_, recyclable_.back());
  if (!recyclable_.empty()) recyclable_.pop_back();
  auto files = std::make_shared<Result<Files>>();
  auto room = std::make_shared<size_t>(bytes);
  // A segment is freed only as a whole. So a new log on a small disk takes half of what fits, in several segments.
  const size_t shares = segments_.size() == 1 && segments_.front().size < bytes ? 2 : 1;
  const auto prepare = [&disk = env_.disk, directory = directory_, bytes, recycled, shares, room,
                        has_moved = &fill_has_moved_, path = segment_path(directory_, number)]() -> Result<Files> {
    if (!recycled.empty()) RETURN_IF_ERROR(disk.rename(recycled, path));
    auto made = recycled.empty() ? disk.create(path, io::Access::kDirect) : disk.open(path, io::Access::kDirect);
    if (!made.ok()) return made.status();
    Status filled = fill_with_zeros(**made, shares * bytes, kZerosBytes, has_moved);
    if (!filled.ok()) *room = std::min(bytes, (*made)->size() / shares / kZerosBytes * kZerosBytes);
    if (!filled.ok() && (*room == 0 || !absl::IsResourceExhausted(filled))) return filled;
    const size_t fitted = *room < bytes && shares > 1 ? segment_bytes_within(*room) : *room;
    if ((*made)->size() != fitted || !filled.ok()) RETURN_IF_ERROR(fill_with_zeros(**made, fitted));
    RETURN_IF_ERROR(disk.sync_directory(directory));
    return open_for_each_lane(disk, path, *std::move(made));
  };
  run(
      *keeper_, [files, prepare] { *files = prepare(); },
      [this, files, number, bytes, room, recycles = !recycled.empty()] {
        preparing_ = false;
        if (recycles) recycled_bytes_ = 0;
        if (files->ok()) {
          const uint64_t size = (*files)->front()->size();
          spare_ = {number, std::move(**files), size};
          if (*room < bytes) note_full_disk(*room - size);
          return;
        }
        log_warning("cannot prepare a log segment: {}", message_of(files->status()));
        if (absl::IsResourceExhausted(files->status())) note_full_disk();
        env_.disk.remove(segment_path(directory_, number)).IgnoreError();  // it may not have been made
        prepare_after_ = env_.loop.now() + kPrepareRetry;
      });
}

Status Storage::save_root(const Root& root) const {
  Status written = write_root(env_.disk, directory_, root);
  if (!absl::IsResourceExhausted(written) || !env_.disk.remove(reserve_path(directory_)).ok()) return written;
  RETURN_IF_ERROR(env_.disk.sync_directory(directory_));
  return write_root(env_.disk, directory_, root);
}

// It can be done without, until the disk is full.
void Storage::keep_reserve() const {
  const Bytes path = reserve_path(directory_);
  const size_t bytes = std::min(kReserveBytesMax, segment_bytes_);
  auto file = env_.disk.open(path, io::Access::kDirect);
  if (file.ok() && (*file)->size() >= bytes) return;
  if (!file.ok()) file = env_.disk.create(path, io::Access::kDirect);
  if (file.ok()) fill_with_zeros(**file, bytes, io::kBlockBytes).IgnoreError();  // as far as it fits
}

void Storage::try_to_read(Position from, Callback<void(Result<raft::Records>)> done, int tries) {
  const Extents::Extent* extent = outline_.extents().find(from);
  if (extent == nullptr) return reader_->run([] {}, [done = std::move(done)]() mutable { done(raft::Records()); });
  const uint64_t number = extent->place.segment;
  auto records = std::make_shared<Result<raft::Records>>();
  if (reads_++ == 0) reading_since_ = env_.loop.now();
  const Files& files = std::ranges::find(segments_, number, &Segment::number)->files;
  reader_->run(
      [this, records, file = files.empty() ? nullptr : files.front(), cluster = cluster_, extent = *extent,
       from]() mutable {
        if (!file) {
          auto opened = env_.disk.open(segment_path(directory_, extent.place.segment), io::Access::kDirect);
          if (!opened.ok()) return void(*records = opened.status());
          file = std::move(*opened);
        }
        *records = read_extent(*file, cluster, extent, from);
      },
      [this, records, number, from, tries, done = std::move(done)]() mutable {
        reading_since_ = --reads_ == 0 ? Instant::max() : env_.loop.now();
        const bool recycled_meanwhile = number < segments_.front().number;
        if (recycled_meanwhile && !records->ok()) return done(raft::Records());
        if (records->ok() || absl::IsDataLoss(records->status()) || tries == kReadTriesMax)
          return done(std::move(*records));
        try_again(
            [this, from, tries, done = std::move(done)]() mutable { try_to_read(from, std::move(done), tries + 1); });
      });
}

uint64_t Storage::bytes_from(Position position) const {
  const Extents::Extent* extent = outline_.extents().find(position);
  if (extent == nullptr && position != 0) return 0;
  uint64_t bytes = offset_;
  for (const Segment& segment : segments_) {
    const bool needed = extent == nullptr || segment.number >= extent->place.segment;
    if (needed && &segment != &segments_.back()) bytes += segment.size;
  }
  return bytes;
}

uint64_t Storage::entry_bytes_from(Position position) const {
  const Extents::Extent* extent = outline_.extents().find(position);
  return extent == nullptr ? 0 : bytes_from(position) - extent->place.offset;
}

std::optional<Position> Storage::next_trim() const {
  const Extents::Extent* kept = outline_.extents().first_after_segment(segments_.front().number);
  return kept == nullptr ? std::nullopt : std::optional(kept->first - 1);
}

void Storage::trim(const raft::Base& base) {
  const Place start = outline_.extents().find(base.stamp.position + 1)->place;
  outline_.drop_through(base.stamp.position);
  move_root(base, start, [] {});
}

bool Storage::begin_purge() {
  if (preparing_ || recycling_ || removing_old_) return false;
  first_new_segment_ = highest_number_ + 1;
  spare_.reset();
  recyclable_.clear();
  recycled_bytes_ = 0;
  remove_old_segments();  // first, since the new spare may need their room
  prepare_spare();
  return true;
}

bool Storage::remove_old_segments() {
  if (none_left_below_ == first_new_segment_) return true;
  if (std::exchange(removing_old_, true)) return false;
  auto are_gone = std::make_shared<bool>(false);
  run(
      *keeper_,
      [this, are_gone, first_new = first_new_segment_, first = segments_.front().number, last = segments_.back().number,
       roots = roots_begun_] {
        const Result<std::vector<Bytes>> names = env_.disk.list(directory_);
        if (!names.ok() || newest_root_written_ < roots) return;  // the root on disk may still need them
        bool all = true;
        for (const Bytes& name : *names) {
          const uint64_t number = segment_number(name).value_or(first_new);
          if (number >= first_new) continue;
          all &= (number < first || number > last) && env_.disk.remove(segment_path(directory_, number)).ok();
        }
        *are_gone = env_.disk.sync_directory(directory_).ok() && all;
      },
      [this, are_gone] {
        removing_old_ = false;
        if (*are_gone) none_left_below_ = first_new_segment_;
      });
  return false;
}

void Storage::move_root(const raft::Base& base, Place start, Task done) {
  std::vector<uint64_t> freed;
  uint64_t freed_bytes = 0;
  uint64_t last_bytes = 0;
  for (; segments_.front().number < start.segment; segments_.pop_front()) {
    freed.push_back(segments_.front().number);
    freed_bytes += last_bytes = segments_.front().size;
  }
  trimmed_bytes_ += freed_bytes;
  std::optional<uint64_t> kept;
  if (recyclable_.empty() && !freed.empty() && freed.back() >= first_new_segment_ && !std::exchange(recycling_, true)) {
    kept = freed.back();
    freed.pop_back();
  }
  run_when_room(*keeper_,
                std::make_shared<Job>([this, freed, count = ++roots_begun_,
                                       root = Root{.cluster = cluster_, .base = base, .start = start}] {
                  if (count > newest_root_written_) {  // or a later one has passed it while it waited for room
                    RETURN_IF_ERROR(save_root(root));
                    newest_root_written_ = count;
                  }
                  if (!freed.empty() || !unremoved_.empty())
                    RETURN_IF_ERROR(remove_segments(freed, root.start.segment));
                  keep_reserve();
                  return Status();
                }),
                // The old root needs that file until the new one is durable.
                [this, kept, freed_bytes, last_bytes, done = std::move(done)]() mutable {
                  trimmed_bytes_ -= freed_bytes;
                  if (kept) {
                    recycled_bytes_ = last_bytes;
                    recyclable_.push_back(*kept);
                    recycling_ = false;
                    prepare_after_ = {};
                    prepare_spare();
                  }
                  done();
                  write_next();
                });
}

}  // namespace lockstep::log
