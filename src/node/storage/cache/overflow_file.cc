#include "node/storage/cache/overflow_file.h"

#include <fmt/format.h>

#include "common/base/codec.h"
#include "node/storage/store/aligned_buffer.h"
#include "node/storage/store/opening.h"

namespace lockstep::cache {
namespace {

using Extent = OverflowFile::Extent;

constexpr size_t kTransferBytes = 512 * kKiB;
constexpr size_t kUnwrittenBytesMax = 2 * kMiB;

// The name and the value follow it. The checksum is of all the rest of the record.
struct Header {
  uint64_t checksum;
  store::Space space;
  uint32_t name_bytes;
};

uint64_t checksum_of(View record) { return hash64(record.substr(sizeof(Header::checksum))); }

Status write_blocks(io::File& file, uint64_t offset, View bytes) {
  const io::AlignedBuffer buffer(std::min(bytes.size(), 2 * kTransferBytes));
  for (size_t done = 0; done < bytes.size(); done += buffer.size()) {
    RETURN_IF_ERROR(file.write(offset + done, {buffer.data(), bytes.copy(buffer.data(), buffer.size(), done)}));
  }
  return {};
}

// Takes one read for all of them.
Status read_neighbours(io::File& file, std::span<const Extent> extents, store::OwnedBatch& records) {
  const uint64_t start = store::align_down(extents.front().offset, io::kBlockBytes);
  const uint64_t end = store::align_up(extents.back().offset + extents.back().bytes, io::kBlockBytes);
  const io::AlignedBuffer buffer(end - start);
  const Result<size_t> bytes = file.read(start, buffer.first(buffer.size()));
  RETURN_IF_ERROR(bytes.status());
  for (const Extent& extent : extents) {
    const View record(buffer.data() + (extent.offset - start), extent.bytes);
    if (*bytes != buffer.size() || load<Header>(record.data()).checksum != checksum_of(record))
      return absl::DataLossError("the changes of a large write were damaged on the disk");
    const auto header = load<Header>(record.data());
    const View rest = record.substr(sizeof header);
    records.add({store::Key::of(header.space, rest.substr(0, header.name_bytes)), rest.substr(header.name_bytes)});
  }
  return {};
}

Status read_records(io::File& file, std::span<const Extent> extents, store::OwnedBatch& records) {
  size_t bytes = 0;
  for (const Extent& extent : extents) bytes += extent.bytes;
  records.reserve(bytes);
  while (!extents.empty()) {
    size_t count = 1;
    while (count < extents.size() && extents[count].offset < extents[0].offset + kTransferBytes) ++count;
    RETURN_IF_ERROR(read_neighbours(file, extents.first(count), records));
    extents = extents.subspan(count);
  }
  return {};
}

}  // namespace

Extent Extent::of(uint64_t offset, View name, size_t value_bytes) {
  return {offset, sizeof(Header) + name.size() + value_bytes};
}

OverflowFile::OverflowFile(Ground& ground)
    : ground_(ground), path_(fmt::format("{}/overflow-{}", ground.directory, ++ground.files_made)) {}

OverflowFile::~OverflowFile() {
  ground_.bytes -= flushed_bytes_;
  ground_.worker->run(
      [&disk = ground_.env.disk, path = path_, file = std::move(file_)] {
        file->reset();
        disk.remove(path).IgnoreError();
      },
      [] {});
}

uint64_t OverflowFile::append(const store::Key& key, View value) {
  const size_t start = buffer_.size();
  const uint64_t offset = flushed_bytes_ + start;
  buffer_.append(bytes_of(Header{0, key.space, static_cast<uint32_t>(key.name.size())})).append(key.name).append(value);
  buffer_.replace(start, sizeof(Header::checksum), bytes_of(checksum_of(View(buffer_).substr(start))));
  if (buffer_.size() >= kTransferBytes) flush();
  return offset;
}

void OverflowFile::flush() {
  const size_t bytes = store::align_up(buffer_.size(), io::kBlockBytes);
  buffer_.resize(bytes);
  ground_.bytes += bytes;
  ground_.bytes_written += bytes;
  const uint64_t offset = std::exchange(flushed_bytes_, flushed_bytes_ + bytes);
  run(
      [&disk = ground_.env.disk, path = path_, file = file_, offset, blocks = std::exchange(buffer_, {})]() -> Status {
        if (!*file) {
          Result<std::unique_ptr<io::File>> made = disk.create(path, io::Access::kDirect);
          RETURN_IF_ERROR(made.status());
          *file = *std::move(made);
        }
        return write_blocks(**file, offset, blocks);
      },
      [&ground = ground_](const Status& status) {
        if (status.ok()) return;
        ground.on_damage = [](const Status& /*of the reads behind this*/) {};
        store::halt_for(ground.env.loop, status);
      });
}

bool OverflowFile::is_behind() const { return flushed_bytes_ - awaited_bytes_ > kUnwrittenBytesMax; }

void OverflowFile::after_writes(Task done) {
  awaited_bytes_ = flushed_bytes_;
  ground_.worker->run([] {}, std::move(done));
}

void OverflowFile::read(std::vector<Extent> ascending, Callback<void(store::OwnedBatch)> done) {
  if (ascending.back().offset >= flushed_bytes_) flush();
  auto records = std::make_shared<store::OwnedBatch>();
  run(
      [file = file_, extents = std::move(ascending), records] {
        return *file ? read_records(**file, extents, *records)
                     : absl::DataLossError("the changes of a large write could not be put on the disk");
      },
      [&ground = ground_, records, done = std::move(done)](const Status& status) mutable {
        status.ok() ? done(std::move(*records)) : ground.on_damage(status);
      });
}

void OverflowFile::run(Callback<Status()> job, Callback<void(const Status&)> done) {
  auto status = std::make_shared<Status>();
  ground_.worker->run([status, job = std::move(job)]() mutable { *status = job(); },
                      [status, done = std::move(done)]() mutable { done(*status); });
}

}  // namespace lockstep::cache
