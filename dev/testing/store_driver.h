// Makes a Store's calls look blocking, and makes up records, for tests of stores and of what copies them.
#pragma once

#include <functional>
#include <map>

#include "common/base/random.h"
#include "node/storage/store/owned_batch.h"

namespace lockstep::testing {

using RecordKey = std::tuple<store::Space, uint64_t, Bytes>;
using Records = std::map<RecordKey, Bytes>;

RecordKey record_key(store::Space space, View name);
store::Key key_of(const RecordKey& key);
Result<Records> all_records(const store::Snapshot& snapshot);
void apply(const store::Batch& batch, Records& records);

Bytes random_bytes(Rng& rng, size_t size);
Bytes colliding_name(uint64_t number, uint64_t seed = 0);  // distinct names with one hash under that seed

// Up to `count` changes to `names` names in each space. Some names share a hash, and values are of every form.
store::OwnedBatch random_batch(Rng& rng, const std::vector<store::Space>& spaces, size_t names, size_t count);

class StoreDriver final : public store::Store::Reader {
 public:
  using RunUntil = std::function<bool(Visitor<bool()>)>;

  StoreDriver(std::unique_ptr<store::Store> store, RunUntil run_until);

  store::Store& store() { return *store_; }
  const Status& damage() const { return damage_; }

  void reopen(Visitor<std::unique_ptr<store::Store>()> open) {  // once the old store is gone
    store_.reset();
    (store_ = open())->start(*this);
  }
  void write(const store::Batch& batch);
  Result<Records> read(const std::vector<RecordKey>& keys);  // all at once
  Result<store::Listing> list(store::Space space, uint64_t from, size_t count);

 private:
  void on_read(const store::Key& key, std::optional<View> value) override;
  void on_damage(const Status& cause) override { damage_ = cause; }

  RunUntil run_until_;
  std::vector<RecordKey> keys_;
  Records found_;
  size_t answers_ = 0;
  Status damage_;
  std::unique_ptr<store::Store> store_;
};

}  // namespace lockstep::testing
