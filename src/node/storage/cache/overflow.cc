#include "node/storage/cache/overflow.h"

namespace lockstep::cache {

Overflow::Overflow(io::Env& env, store::Store& store, Callback<void(const Status&)> on_damage)
    : loop_(env.loop), store_(store), ground_{env, Bytes(store.directory()), std::move(on_damage)} {}

std::unique_ptr<OverflowFile> Overflow::make_file() {
  if (!ground_.worker) ground_.worker = loop_.worker("overflow", io::Urgency::kPrompt);
  return std::make_unique<OverflowFile>(ground_);
}

void Overflow::add_file(std::unique_ptr<OverflowFile> file) {
  committed_.push_back({.file = std::move(file)});
  store_is_stale_ = true;
}

void Overflow::add_record(const store::Key& key, OverflowFile::Extent extent) {
  committed_.back().extents.push_back(extent);
  committed_.back().hashes.insert(key.hash);
}

void Overflow::drain_first(size_t batch_bytes, Task done) {
  batch_bytes_ = batch_bytes;
  drained_ = std::move(done);
  std::ranges::sort(committed_.front().extents, {}, &OverflowFile::Extent::offset);
  drain_on();
}

void Overflow::drain_on() {
  std::exchange(batch_, {});
  Committed& first = committed_.front();
  if (first.extents.empty()) return std::exchange(drained_, nullptr)();
  std::vector<OverflowFile::Extent> some;
  for (size_t bytes = 0; !first.extents.empty() && bytes < batch_bytes_; first.extents.pop_front())
    bytes += some.emplace_back(first.extents.front()).bytes;
  first.file->read(std::move(some), [this](store::OwnedBatch records) {
    batch_ = std::move(records);
    store_.write(batch_, [this] { drain_on(); });
    store_.hurry(1);  // reads may be waiting
  });
}

void Overflow::forget_first() {
  committed_.erase(committed_.begin());
  store_is_stale_ = !committed_.empty();
}

}  // namespace lockstep::cache
