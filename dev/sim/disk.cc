#include "sim/disk.h"

#include <filesystem>

#include "common/base/check.h"
#include "common/io/aligned_buffer.h"

namespace lockstep::sim {
namespace {

Bytes normal(View path) {
  Bytes text = std::filesystem::path(path).lexically_normal();
  if (text.size() > 1 && text.back() == '/') text.pop_back();
  return text == "." ? "" : text;
}

Bytes parent_of(const Bytes& path) { return std::filesystem::path(path).parent_path(); }

Status missing(View path) { return absl::NotFoundError(fmt::format("{}: No such file or directory", path)); }

void carry_out(const DiskImage::Renaming& renaming, DiskImage::Names& names) {
  const auto old = names.find(renaming.from);
  if (old != names.end() && old->second == renaming.file) names.erase(old);
  if (!renaming.to.empty()) names[renaming.to] = renaming.file;
}

}  // namespace

class Disk::File final : public io::File {
 public:
  File(Disk& disk, uint64_t number, View path, size_t alignment)
      : disk_(disk), number_(number), path_(path), alignment_(alignment) {
    disk_.open_.insert(number_);
  }
  ~File() override {
    if (disk_.syncs_fail_) contents().strand_unsynced();
    if (!disk_.image_.names.contains(normal(path_))) disk_.loop_.note_wait("the closing of " + path_);
    disk_.open_.erase(disk_.open_.find(number_));
    const auto saved = disk_.image_.saved_names.find(path_);
    if (saved == disk_.image_.saved_names.end() || saved->second != number_) disk_.forget_unreachable();
  }

  Result<size_t> read(uint64_t offset, std::span<char> into) override {
    spend(disk_.timing_.read);
    return read_now(offset, into);
  }

  Status write(uint64_t offset, View bytes) override {
    check_aligned(offset, bytes);
    RETURN_IF_ERROR(make_room(offset + bytes.size()));
    spend(disk_.timing_.write);
    const Status status = disk_.luck(path_);
    if (!status.ok()) bytes = bytes.substr(0, disk_.loop_.timeline().rng().below(bytes.size() + 1));
    contents().write(offset, bytes);
    mend(offset, offset + bytes.size());
    disk_.note_change();
    return status;
  }

  Status sync() override {
    if (sync_failure_.ok()) sync_failure_ = try_to_sync();
    if (!sync_failure_.ok()) contents().strand_unsynced();
    return sync_failure_;
  }

  Status resize(uint64_t size) override {
    disk_.loop_.note_wait(path_);
    RETURN_IF_ERROR(make_room(size));
    contents().resize(size);
    mend(size, UINT64_MAX);
    disk_.note_change();
    return absl::OkStatus();
  }

  uint64_t size() override { return contents().size(); }
  size_t alignment() const override { return alignment_; }

 private:
  friend Reader;

  FileContents& contents() { return disk_.image_.files[number_]; }
  void spend(const Delay& delay) {
    disk_.loop_.note_wait(path_);
    disk_.loop_.spend(disk_.loop_.timeline().draw(delay));
  }

  Status try_to_sync() {
    if (disk_.syncs_fail_) return absl::InternalError(fmt::format("cannot sync {}: Input/output error", path_));
    spend(disk_.timing_.sync);
    RETURN_IF_ERROR(disk_.luck(path_));
    contents().sync();
    disk_.note_change();
    return absl::OkStatus();
  }

  using Sectors = decltype(Disk::bad_sectors_)::iterator;
  std::pair<Sectors, Sectors> bad_sectors(uint64_t from, uint64_t to) {
    return {disk_.bad_sectors_.lower_bound({number_, from}), disk_.bad_sectors_.lower_bound({number_, to})};
  }
  void mend(uint64_t from, uint64_t to) {
    const auto [first, end] = bad_sectors(from, to);
    disk_.bad_sectors_.erase(first, end);
  }

  void check_aligned(uint64_t offset, View bytes) const {
    if ((offset | bytes.size() | reinterpret_cast<uintptr_t>(bytes.data())) % alignment_ != 0) {
      DIE(fmt::format("direct access to {} is not aligned", path_));
    }
  }

  Result<size_t> read_now(uint64_t offset, std::span<char> into) {
    check_aligned(offset, {into.data(), into.size()});
    const auto [first_bad, end_bad] = bad_sectors(offset, offset + into.size());
    if (disk_.reads_fail_ || first_bad != end_bad)
      return absl::InternalError(fmt::format("cannot read {}: Input/output error", path_));
    RETURN_IF_ERROR(disk_.luck(path_, true));
    return contents().read(offset, into);
  }

  Status make_room(uint64_t new_size) {
    if (new_size <= size() || disk_.capacity_bytes_ == UINT64_MAX) return {};
    if (disk_.used_bytes() + (new_size - size()) <= disk_.capacity_bytes_) return {};
    return absl::ResourceExhaustedError(fmt::format("cannot write {}: No space left on device", path_));
  }

  Disk& disk_;
  const uint64_t number_;
  const Bytes path_;
  const size_t alignment_;
  Status sync_failure_;
};

class Disk::Reader final : public io::AsyncReader {
 public:
  Reader(Disk& disk, io::Loop& loop) : disk_(disk), loop_(loop), alarm_(loop.alarm([this] { deliver(); })) {}
  ~Reader() override {
    if (!reads_.empty()) disk_.loop_.note_wait("the end of a reader");
  }

  void read(io::File& file, uint64_t offset, size_t bytes, Done done) override {
    reads_.emplace(loop_.now() + disk_.loop_.timeline().draw(disk_.timing_.read),
                   Read{static_cast<File&>(file), offset, bytes, std::move(done)});
    set_alarm();
  }

 private:
  struct Read {
    File& file;
    uint64_t offset;
    size_t bytes;
    Done done;
  };

  void set_alarm() {
    if (!reads_.empty()) alarm_->after(reads_.begin()->first - loop_.now());
  }

  void deliver() {
    for (const Instant now = loop_.now(); !reads_.empty() && reads_.begin()->first <= now;) {
      Read read = std::move(reads_.extract(reads_.begin()).mapped());
      const io::AlignedBuffer buffer(read.bytes);
      const Result<size_t> size = read.file.read_now(read.offset, buffer.first(read.bytes));
      read.done(size.ok() ? Result<View>(View(buffer.data(), *size)) : size.status());
    }
    set_alarm();
  }

  Disk& disk_;
  io::Loop& loop_;
  std::multimap<Instant, Read> reads_;  // by when they end
  std::unique_ptr<io::Alarm> alarm_;
};

std::unique_ptr<io::AsyncReader> Disk::reader(io::Loop& loop) { return std::make_unique<Reader>(*this, loop); }

std::unique_ptr<io::File> Disk::handle(uint64_t number, View path, io::Access access) {
  return std::make_unique<File>(*this, number, path, access == io::Access::kDirect ? kSectorBytes : 1);
}

Result<std::unique_ptr<io::File>> Disk::open(View path, io::Access access) {
  loop_.note_wait(path);
  RETURN_IF_ERROR(luck(path, true));
  const auto found = image_.names.find(normal(path));
  if (found == image_.names.end()) return missing(path);
  if (bad_inodes_.contains(found->second)) return absl::ErrnoToStatus(EIO, fmt::format("cannot open {}", path));
  if (access == io::Access::kDirect) image_.files[found->second].forget_stranded();
  return handle(found->second, path, access);
}

Result<std::unique_ptr<io::File>> Disk::create(View path, io::Access access) {
  loop_.note_wait(path);
  const Bytes name = normal(path);
  if (!image_.directories.contains(parent_of(name))) return missing(path);
  RETURN_IF_ERROR(luck(path));
  if (!image_.names.contains(name)) {
    image_.files[++files_made_] = {};
    change_name({.directory = parent_of(name), .to = name, .file = files_made_});
  }
  std::unique_ptr<io::File> file = handle(image_.names.at(name), path, access);
  RETURN_IF_ERROR(file->resize(0));
  return file;
}

Status Disk::rename(View from, View to) {
  loop_.note_wait(from);
  if (rename_delay_ > 0us) loop_.spend(rename_delay_);
  const auto found = image_.names.find(normal(from));
  const Bytes directory = parent_of(normal(to));
  if (found == image_.names.end()) return missing(from);
  if (!image_.directories.contains(directory)) return missing(to);
  RETURN_IF_ERROR(luck(from));
  change_name({directory, found->first, normal(to), found->second});
  return luck(from);
}

Status Disk::remove(View path) {
  loop_.note_wait(path);
  if (removals_fail_) return absl::ErrnoToStatus(EIO, fmt::format("cannot remove {}", path));
  RETURN_IF_ERROR(luck(path));
  const Bytes name = normal(path);
  if (const auto found = image_.names.find(name); found != image_.names.end()) {
    change_name({.directory = parent_of(name), .from = name, .file = found->second});
    return absl::OkStatus();
  }
  const Result<std::vector<Bytes>> inside = list(name);
  RETURN_IF_ERROR(inside.status());
  if (!inside->empty()) return absl::FailedPreconditionError(fmt::format("{}: Directory not empty", path));
  RETURN_IF_ERROR(sync_directory(name));
  image_.directories.erase(name);
  return absl::OkStatus();
}

Result<std::vector<Bytes>> Disk::list(View directory) {
  loop_.note_wait(directory);
  const Bytes name = normal(directory);
  if (!image_.directories.contains(name)) return missing(directory);
  RETURN_IF_ERROR(luck(directory, true));
  std::vector<Bytes> found;
  const auto consider = [&](const Bytes& path) {
    if (path != name && parent_of(path) == name) found.push_back(std::filesystem::path(path).filename());
  };
  for (const auto& [path, number] : image_.names) consider(path);
  for (const Bytes& path : image_.directories) consider(path);
  std::sort(found.begin(), found.end());
  return found;
}

Status Disk::make_directory(View path) {
  loop_.note_wait(path);
  for (Bytes name = normal(path); image_.directories.insert(name).second;) name = parent_of(name);
  return absl::OkStatus();
}

Status Disk::sync_directory(View path) {
  loop_.note_wait(path);
  const Bytes name = normal(path);
  if (!image_.directories.contains(name)) return missing(path);
  loop_.spend(loop_.timeline().draw(timing_.sync));
  RETURN_IF_ERROR(luck(path));
  for (const DiskImage::Renaming& renaming : image_.unsynced) {
    if (renaming.directory == name) carry_out(renaming, image_.saved_names);
  }
  std::erase_if(image_.unsynced, [&](const auto& renaming) { return renaming.directory == name; });
  forget_unreachable();
  note_change();
  return absl::OkStatus();
}

Status Disk::lock_directory(View path) { return list(path).status(); }

void Disk::overlap(size_t count, Visitor<void(size_t)> call) {
  constexpr size_t kAtOnce = 16;
  std::array<Duration, kAtOnce> lanes{};
  for (size_t index = 0; index < count; ++index) {
    const Duration before = loop_.spent();
    call(index);
    const Duration taken = loop_.spent() - before;
    *std::ranges::min_element(lanes) += taken;
    loop_.spend(-taken);
  }
  loop_.spend(std::ranges::max(lanes));
}

void Disk::flip_bit(View path, uint64_t offset, int bit) {
  image_.files.at(image_.names.at(normal(path))).flip_bit(offset, bit);
}

void Disk::spoil_sector(View path, uint64_t offset) { bad_sectors_.emplace(image_.names.at(normal(path)), offset); }

void Disk::spoil_inode(View path) { bad_inodes_.insert(image_.names.at(normal(path))); }

std::vector<Bytes> Disk::paths() const {
  std::vector<Bytes> all;
  all.reserve(image_.names.size());
  for (const auto& [path, number] : image_.names) all.push_back(path);
  return all;
}

uint64_t Disk::used_bytes() const {
  std::set<uint64_t> live(open_.begin(), open_.end());
  for (const auto& [path, number] : image_.names) live.insert(number);
  uint64_t bytes = 0;
  for (const auto& [number, contents] : image_.files) bytes += live.contains(number) ? contents.size() : 0;
  return bytes;
}

void Disk::restore(DiskImage image) {
  image_ = std::move(image);
  if (!image_.files.empty()) files_made_ = std::max(files_made_, image_.files.rbegin()->first);
}

void Disk::lose_power() {
  Rng& rng = loop_.timeline().rng();
  const double kept = std::array{0.0, 0.5, 1.0}.at(rng.below(3));
  for (const DiskImage::Renaming& renaming : std::exchange(image_.unsynced, {})) {
    if (rng.chance(kept)) carry_out(renaming, image_.saved_names);
  }
  image_.names = image_.saved_names;
  forget_unreachable();
  for (auto& [number, contents] : image_.files) contents.lose_power(rng);
}

void Disk::interrupt(Visitor<void()> doomed) {
  doomed_after_ = changes_;
  crash_image_ = image_;
  doomed();
  doomed_after_.reset();
  restore(std::exchange(crash_image_, {}));
}

void Disk::change_name(DiskImage::Renaming renaming) {
  carry_out(renaming, image_.names);
  image_.unsynced.push_back(std::move(renaming));
  note_change();
}

Status Disk::luck(View path, bool reads) {
  if (const auto fault = single_faults_.find(path); fault != single_faults_.end())
    return absl::ErrnoToStatus(single_faults_.extract(fault).mapped(), Bytes(path));
  const auto [chance, reads_too] = flakiness_;
  Rng& rng = loop_.timeline().rng();
  if (chance == 0 || (reads && !reads_too) || !rng.chance(chance)) return {};
  if (!reads && rng.chance(0.5)) return absl::ResourceExhaustedError(fmt::format("{}: No space left on device", path));
  return absl::InternalError(fmt::format("{}: Input/output error", path));
}

void Disk::note_change() {
  ++changes_;
  // A reservoir of one: every point between the doomed changes is equally likely to be kept.
  if (doomed_after_ && loop_.timeline().rng().below(changes_ - *doomed_after_ + 1) == 0) crash_image_ = image_;
}

void Disk::forget_unreachable() {
  std::set<uint64_t> reachable(open_.begin(), open_.end());
  for (const auto& [path, number] : image_.saved_names) reachable.insert(number);
  for (const DiskImage::Renaming& renaming : image_.unsynced) reachable.insert(renaming.file);
  std::erase_if(image_.files, [&](const auto& file) { return !reachable.contains(file.first); });
}

}  // namespace lockstep::sim
