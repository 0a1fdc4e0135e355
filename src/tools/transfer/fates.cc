#include "tools/transfer/fates.h"

#include "tools/transfer/errand.h"

namespace lockstep::transfer {
namespace {

constexpr size_t kBufferBytes = 64 * kKiB;

}  // namespace

void Fates::open(io::Disk& disk, View directory) {
  const Bytes path = fmt::format("{}/fates", directory);
  file_ = must(disk.create(path, io::Access::kBuffered));
  must(disk.remove(path));
}

void Fates::add(const Record& record) {
  const Bytes bytes = serialize(record);
  Encoder(buffer_).fixed<uint32_t>(bytes.size()).raw(bytes);
  if (buffer_.size() < kBufferBytes) return;
  status_.Update(file_->write(offset_, buffer_));
  offset_ += std::exchange(buffer_, {}).size();
}

void Fates::end_adding() {
  add({.version = UINT64_MAX});
  status_.Update(file_->write(std::exchange(offset_, 0), std::exchange(buffer_, {})));
}

const Fates::Record* Fates::find(keyspace::Version version) {
  while (current_.version < version && status_.ok()) {
    const auto bytes = Decoder(take(sizeof(uint32_t))).fixed<uint32_t>();
    std::optional<Record> next = deserialize<Record>(take(bytes));
    if (!next) status_.Update(failure("the restore cannot read back what it has noted of the writes"));
    current_ = std::move(next).value_or(Record());
  }
  return current_.version == version ? &current_ : nullptr;
}

View Fates::take(size_t bytes) {
  if (buffer_.size() - taken_ < bytes) {
    buffer_.erase(0, std::exchange(taken_, 0));
    const size_t kept = buffer_.size();
    buffer_.resize(std::max(bytes, kBufferBytes));
    const Result<size_t> got = file_->read(offset_, std::span(buffer_).subspan(kept));
    status_.Update(got.status());
    offset_ += got.value_or(0);
    buffer_.resize(kept + got.value_or(0));
  }
  const View taken = View(buffer_).substr(taken_, bytes);
  taken_ += taken.size();
  return taken;
}

}  // namespace lockstep::transfer
