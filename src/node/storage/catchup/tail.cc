#include "node/storage/catchup/tail.h"

#include "common/base/hash.h"
#include "common/io/files.h"
#include "node/storage/catchup/entries.h"
#include "node/storage/store/aligned_buffer.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kFileBytes = kMiB;
constexpr int kWritesMax = 8;

// It need not outlast the process, so it is not synced. Its checksum and length stay in memory.
Status write_file(io::Disk& disk, View path, View bytes) {
  const store::AlignedBuffer buffer(store::align_up(bytes.size(), io::kBlockBytes));
  std::fill(std::ranges::copy(bytes, buffer.data()).out, buffer.data() + buffer.size(), '\0');
  const auto file = disk.create(path, io::Access::kDirect);
  return file.ok() ? (*file)->write(0, {buffer.data(), buffer.size()}) : file.status();
}

Result<Bytes> read_file(io::Disk& disk, View path, size_t length, uint64_t checksum) {
  const store::AlignedBuffer buffer(store::align_up(length, io::kBlockBytes));
  const auto file = disk.open(path, io::Access::kDirect);
  RETURN_IF_ERROR(file.status());
  const Result<size_t> size = (*file)->read(0, buffer.first(buffer.size()));
  RETURN_IF_ERROR(size.status());
  const View bytes(buffer.data(), std::min(*size, length));
  if (hash64(bytes) == checksum) return Bytes(bytes);
  return absl::DataLossError(fmt::format("{} is damaged: its checksum does not match", path));
}

}  // namespace

Tail::Tail(io::Disk& disk, io::Worker& worker, Bytes directory, uint64_t disk_bytes_max, Task on_change)
    : disk_(disk),
      worker_(worker),
      directory_(std::move(directory)),
      disk_bytes_max_(disk_bytes_max),
      on_change_(std::move(on_change)) {
  run(
      [directory = directory_](io::Disk& on) {
        clear(on, directory);
        return on.make_directory(directory);
      },
      [] {});
}

Tail::~Tail() {
  *ended_ = true;
  worker_.run([&disk = disk_, directory = directory_] { clear(disk, directory); }, nullptr);
}

void Tail::run(Callback<Status(io::Disk&)> job, Task done) {
  auto status = std::make_shared<Status>();
  worker_.run(
      [&disk = disk_, ended = ended_, status, job = std::move(job)]() mutable {
        if (!*ended) *status = job(disk);
      },
      [this, ended = ended_, status, done = std::move(done)]() mutable {
        if (*ended) return;
        status_.Update(*status);
        done();
        on_change_();
      });
}

void Tail::clear(io::Disk& disk, View directory) {
  // What stays will be overwritten, or cleared next time.
  io::remove_files(disk, directory, disk.list(directory).value_or(std::vector<Bytes>())).IgnoreError();
}

bool Tail::full() const { return writes_ >= kWritesMax || (room_bytes() == 0 && newest_bytes_ >= kFileBytes); }

void Tail::set_limit(uint64_t disk_bytes_max) {
  disk_bytes_max_ = disk_bytes_max;
  write_if_due();
}

void Tail::append(feed::Entry entry) {
  newest_bytes_ += entry.bytes + sizeof entry;
  newest_.push_back(std::move(entry));
  write_if_due();
}

void Tail::write_if_due() {
  if (newest_bytes_ < kFileBytes || room_bytes() == 0) return;
  const auto file = files_.emplace_back(
      std::make_shared<File>(fmt::format("{}/{}", directory_, files_made_++), std::exchange(newest_bytes_, 0)));
  file->last = newest_.back().position;
  file_bytes_ += file->bytes;
  ++writes_;
  run(
      [file, entries = std::exchange(newest_, {})](io::Disk& disk) {
        Bytes bytes;
        for (const feed::Entry& entry : entries) encode_entry(entry, bytes);
        file->length = bytes.size();
        file->checksum = hash64(bytes);
        return write_file(disk, file->path, bytes);
      },
      [this] { --writes_; });
}

std::vector<feed::Entry> Tail::take() {
  if (files_.empty()) {
    newest_bytes_ = 0;
    return std::exchange(newest_, {});
  }
  std::vector<feed::Entry> taken = std::exchange(oldest_, {});
  if (!taken.empty()) {
    file_bytes_ -= files_.front()->bytes;
    files_.pop_front();
    write_if_due();
  }
  if (!reading_ && !files_.empty()) read_oldest();
  return taken;
}

void Tail::skip_through(Position position) {
  if (reading_ || !oldest_.empty()) return;
  for (; !files_.empty() && files_.front()->last <= position; files_.pop_front()) {
    worker_.run([&disk = disk_, path = files_.front()->path] { disk.remove(path).IgnoreError(); }, nullptr);
    file_bytes_ -= files_.front()->bytes;
  }
}

void Tail::read_oldest() {
  reading_ = true;
  auto contents = std::make_shared<Result<Bytes>>();
  run(
      [contents, file = files_.front()](io::Disk& disk) {
        *contents = read_file(disk, file->path, file->length, file->checksum);
        disk.remove(file->path).IgnoreError();
        return contents->status();
      },
      [this, contents] {
        reading_ = false;
        if (status_.ok()) oldest_ = decode_entries(std::make_shared<const Bytes>(std::move(**contents)));
      });
}

}  // namespace lockstep::catchup
