#pragma once

#include "node/storage/store/store.h"

namespace lockstep::store {

// A batch that keeps copies of its changes.
class OwnedBatch final : public Batch {
 public:
  void add(const Change& change) {
    const Key& key = change.key;
    entries_.push_back({key.hash, bytes_.size(), key.space, static_cast<uint32_t>(key.name.size()),
                        change.value ? std::optional<uint32_t>(change.value->size()) : std::nullopt});
    bytes_.append(key.name).append(change.value.value_or(View()));
  }

  size_t size() const override { return entries_.size(); }
  Change at(size_t index) const override {
    const Entry& entry = entries_[index];
    const char* name = bytes_.data() + entry.offset;
    Change change{{entry.space, entry.hash, {name, entry.name_bytes}}};
    if (entry.value_bytes) change.value.emplace(name + entry.name_bytes, *entry.value_bytes);
    return change;
  }

  void reserve(size_t bytes) { bytes_.reserve(bytes); }
  size_t memory_bytes() const { return bytes_.size() + (entries_.size() * sizeof(Entry)); }

 private:
  struct Entry {
    uint64_t hash;
    size_t offset;
    Space space;
    uint32_t name_bytes;
    std::optional<uint32_t> value_bytes;
  };

  std::vector<Entry> entries_;
  Bytes bytes_;
};

}  // namespace lockstep::store
