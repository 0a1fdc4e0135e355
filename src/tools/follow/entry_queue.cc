#include "tools/follow/entry_queue.h"

#include "common/io/files.h"
#include "node/storage/catchup/entries.h"

namespace lockstep::follow {
namespace {

Bytes file_name(uint64_t number) { return fmt::format("entries-{}", number); }
size_t weight_of(const feed::Entry& entry) { return sizeof entry + entry.bytes; }

}  // namespace

Status EntryQueue::push(feed::Entry entry) {
  if (!has_overflow() && oldest_bytes_ < block_bytes_) {
    oldest_bytes_ += weight_of(oldest_.emplace_back(std::move(entry)));
    return {};
  }
  catchup::encode_entry(entry, newest_);
  if (newest_.size() < block_bytes_) return {};
  RETURN_IF_ERROR(io::write_sealed(disk_, directory_, file_name(files_written_), newest_));
  ++files_written_;
  newest_.clear();
  return {};
}

Result<feed::Entry> EntryQueue::pop() {
  if (oldest_.empty()) {
    const auto block = std::make_shared<Bytes>();
    if (files_read_ == files_written_) {
      block->swap(newest_);
    } else {
      const Bytes name = file_name(files_read_++);
      Result<Bytes> read = io::read_sealed(disk_, directory_, name);
      RETURN_IF_ERROR(read.status());
      RETURN_IF_ERROR(disk_.remove(directory_ + "/" + name));
      block->swap(*read);
    }
    for (feed::Entry& entry : catchup::decode_entries(block))
      oldest_bytes_ += weight_of(oldest_.emplace_back(std::move(entry)));
  }
  feed::Entry entry = std::move(oldest_.front());
  oldest_.pop_front();
  oldest_bytes_ -= weight_of(entry);
  return entry;
}

}  // namespace lockstep::follow
