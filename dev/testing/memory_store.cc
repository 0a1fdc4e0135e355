#include "testing/memory_store.h"

#include <limits>
#include <utility>

#include "common/base/check.h"

namespace lockstep::testing {
namespace {

using Records = MemoryImage::Records;
using store::Key;
using store::Space;

std::tuple<Space, uint64_t, View> tuple_of(const Key& key) { return {key.space, key.hash, key.name}; }

SharedBytes find(const Records& records, const Key& key) {
  const auto found = records.find(tuple_of(key));
  return found == records.end() ? nullptr : found->second;
}

class MemorySnapshot final : public store::Snapshot {
 public:
  explicit MemorySnapshot(MemoryImage image) : image_(std::move(image)) {}

  View checkpoint() const override { return image_.checkpoint; }

  Result<std::optional<Bytes>> get(const Key& key) const override {
    const SharedBytes value = find(*image_.records, key);
    return value ? std::optional(*value) : std::nullopt;
  }

  Status scan(Space space, uint64_t hash, Visitor<bool(const Key&, View)> visit) const override {
    for (auto at = image_.records->lower_bound(tuple_of({space, hash, {}})); at != image_.records->end(); ++at) {
      if (!visit({std::get<0>(at->first), std::get<1>(at->first), std::get<2>(at->first)}, *at->second)) break;
    }
    return absl::OkStatus();
  }

 private:
  MemoryImage image_;
};

}  // namespace

MemoryStore::MemoryStore(io::Loop& loop, Options options, std::shared_ptr<MemoryImage> image)
    : loop_(loop),
      options_(options),
      image_(std::move(image)),
      records_(*image_->records),
      read_alarm_(loop.alarm([this] { answer_due(); })),
      write_alarm_(loop.alarm([this] { finish_write(); })) {}

bool MemoryStore::may_hold(const Key& key) { return key.hash % 16 == 0 || records_.contains(tuple_of(key)); }

void MemoryStore::read(const Key& key) {
  CHECK(key.hash == hash64(key.name));
  ++usage_.disk_reads;
  answer_later([this, key, value = find(records_, key)] {
    reader_->on_read(key, value ? std::optional<View>(*value) : std::nullopt);
  });
}

void MemoryStore::list(Space space, uint64_t from, size_t count, Callback<void(store::Listing)> done) {
  store::Listing listing{.last = std::numeric_limits<uint64_t>::max()};
  for (auto at = records_.lower_bound(tuple_of({space, from, {}})); at != records_.end(); ++at) {
    const auto& [its_space, hash, name] = at->first;
    if (its_space != space) break;
    if (!listing.items.empty() && listing.items.size() >= count && listing.items.back().hash != hash) {
      listing.last = listing.items.back().hash;
      break;
    }
    listing.items.push_back({hash, name, at->second->substr(0, store::Listing::kHeadBytes)});
  }
  ++usage_.disk_reads;
  answer_later([done = std::move(done), listing = std::move(listing)]() mutable { done(std::move(listing)); });
}

void MemoryStore::write(const store::Batch& batch, Task done) {
  CHECK(batch_ == nullptr);
  batch_ = &batch;
  write_done_ = std::move(done);
  write_alarm_->after(options_.write_delay);
}

std::shared_ptr<const store::Snapshot> MemoryStore::snapshot() {
  CHECK(spills_.empty());
  return std::make_shared<MemorySnapshot>(*image_);
}

void MemoryStore::answer_later(Task give) {
  answers_.push_back({loop_.now() + options_.read_delay, std::move(give)});
  if (!read_alarm_->pending()) read_alarm_->after(options_.read_delay);
}

// One answer a call, and nothing touched after it, because the answer may destroy the store.
void MemoryStore::answer_due() {
  Task give = std::move(answers_.front().give);
  answers_.pop_front();
  if (!answers_.empty()) read_alarm_->after(std::max(answers_.front().due - loop_.now(), Duration(0)));
  give();
}

void MemoryStore::Spill::apply_to(Records& records) const {
  for (const auto& [key, value] : changes) {
    if (value) {
      records.insert_or_assign(key, value);
    } else {
      records.erase(key);
    }
  }
  for (const Space space : dropped) {
    auto at = records.lower_bound(tuple_of({space, 0, {}}));
    while (at != records.end() && std::get<0>(at->first) == space) at = records.erase(at);
  }
}

void MemoryStore::finish_write() {
  const store::Batch& batch = *std::exchange(batch_, nullptr);
  Spill& spill = spills_.emplace_back(Spill{.dropped = batch.dropped});
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto [key, value] = batch.at(index);
    CHECK(key.hash == hash64(key.name));
    spill.changes.emplace_back(tuple_of(key), value ? std::make_shared<const Bytes>(*value) : nullptr);
    usage_.bytes_written += key.name.size() + value.value_or("").size();
  }
  spill.apply_to(records_);

  if (batch.checkpoint) {
    if (image_->records.use_count() > 1) image_->records = std::make_shared<Records>(*image_->records);
    for (const Spill& each : spills_) each.apply_to(*image_->records);
    spills_.clear();
    image_->checkpoint = *batch.checkpoint;
  }
  std::exchange(write_done_, nullptr)();
}

}  // namespace lockstep::testing
