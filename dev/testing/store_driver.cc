#include "testing/store_driver.h"

#include <set>

#include "common/base/check.h"
#include "common/base/codec.h"

namespace lockstep::testing {
namespace {

Bytes random_name(Rng& rng, size_t names) {
  const uint64_t number = rng.below(names);
  if (number == 0) return "";
  if (number % 500 == 1) return Bytes(20'000, 'n') + std::to_string(number);
  return number % 50 == 2 ? colliding_name(number) : fmt::format("key:{}", number);
}

Bytes random_value(Rng& rng) {
  const size_t size = rng.chance(0.01) ? rng.below(40'000) : rng.below(uint64_t{2} << rng.below(10));
  if (rng.chance(0.5)) return random_bytes(rng, size);
  const Bytes half = random_bytes(rng, size / 2);
  return half + half;
}

}  // namespace

RecordKey record_key(store::Space space, View name) { return {space, hash64(name), Bytes(name)}; }
store::Key key_of(const RecordKey& key) { return {std::get<0>(key), std::get<1>(key), std::get<2>(key)}; }

Result<Records> all_records(const store::Snapshot& snapshot) {
  Records records;
  RETURN_IF_ERROR(snapshot.scan(0, 0, [&](const store::Key& key, View value) {
    CHECK(key.hash == hash64(key.name));
    CHECK(records.empty() || key_of(records.rbegin()->first) < key);
    records.emplace_hint(records.end(), record_key(key.space, key.name), value);
    return true;
  }));
  return records;
}

void apply(const store::Batch& batch, Records& records) {
  for (size_t index = 0; index < batch.size(); ++index) {
    const auto [key, value] = batch.at(index);
    if (value) {
      records[record_key(key.space, key.name)] = *value;
    } else {
      records.erase(record_key(key.space, key.name));
    }
  }
  for (const store::Space space : batch.dropped) {
    std::erase_if(records, [&](const auto& record) { return std::get<0>(record.first) == space; });
  }
}

Bytes random_bytes(Rng& rng, size_t size) {
  Bytes bytes;
  while (bytes.size() < size) Encoder(bytes).fixed(rng());
  bytes.resize(size);
  return bytes;
}

// XXH3 multiplies the second word of such a name by its first word less the start of its secret, here zero.
Bytes colliding_name(uint64_t number, uint64_t seed) {
  Bytes name;
  Encoder(name)
      .fixed(load<uint64_t>(reinterpret_cast<const char*>(XXH3_kSecret)) + seed)
      .fixed(number)
      .raw("sixteen bytes...");
  return name;
}

store::OwnedBatch random_batch(Rng& rng, const std::vector<store::Space>& spaces, size_t names, size_t count) {
  store::OwnedBatch batch;
  std::set<RecordKey> taken;
  const double erase_chance = rng.chance(0.15) ? 0.9 : 0.15;
  for (size_t tries = 0; tries < count; ++tries) {
    const store::Space space = spaces[rng.below(spaces.size())];
    const auto [key, fresh] = taken.insert(record_key(space, random_name(rng, names)));
    if (!fresh) continue;
    if (rng.chance(erase_chance)) {
      batch.add({key_of(*key), std::nullopt});
    } else {
      batch.add({key_of(*key), random_value(rng)});
    }
  }
  return batch;
}

StoreDriver::StoreDriver(std::unique_ptr<store::Store> store, RunUntil run_until)
    : run_until_(std::move(run_until)), store_(std::move(store)) {
  store_->start(*this);
}

void StoreDriver::write(const store::Batch& batch) {
  bool done = false;
  store_->write(batch, [&] { done = true; });
  CHECK(!done);
  CHECK(run_until_([&] { return done; }));
}

Result<Records> StoreDriver::read(const std::vector<RecordKey>& keys) {
  RETURN_IF_ERROR(damage_);
  keys_ = keys;
  found_.clear();
  answers_ = 0;
  for (const RecordKey& key : keys_) store_->read(key_of(key));
  CHECK(answers_ == 0);
  CHECK(run_until_([&] { return answers_ == keys_.size() || !damage_.ok(); }));
  RETURN_IF_ERROR(damage_);
  return std::move(found_);
}

Result<store::Listing> StoreDriver::list(store::Space space, uint64_t from, size_t count) {
  auto listing = std::make_shared<std::optional<store::Listing>>();
  store_->list(space, from, count, [listing](store::Listing made) { *listing = std::move(made); });
  CHECK(run_until_([&] { return listing->has_value() || !damage_.ok(); }));
  if (!listing->has_value()) return damage_;
  return std::move(**listing);
}

void StoreDriver::on_read(const store::Key& key, std::optional<View> value) {
  ++answers_;
  if (value) found_[record_key(key.space, key.name)] = *value;
}

}  // namespace lockstep::testing
