#include "node/storage/cache/load_table.h"

#include "common/base/check.h"
#include "common/base/planted.h"

namespace lockstep::cache {
namespace {

constexpr size_t kBytesPerLoad = 256;  // besides its placeholder: the cache's, the store's and a hold's notes of it

size_t bytes_of(const Load& load) { return kBytesPerLoad + load.item->allocation(); }

}  // namespace

LoadTable::LoadTable(io::Env& env, store::Store& store, const Overflow& overflow, Pins& pins,
                     Callback<bool(Load&)> forget)
    : store_(store),
      overflow_(overflow),
      pins_(pins),
      reads_before_drain_(env.chaos.planted("read-before-drain")),
      queue_(env.loop, store, std::move(forget)) {}

LoadTable::~LoadTable() {
  for (auto& [key, load] : loads_) Item::destroy(load.item);
}

Load& LoadTable::begin(Item* placeholder) {
  Load& load = loads_[placeholder->key()];
  load.item = placeholder;
  bytes_ += bytes_of(load);
  queue_.add(load);
  return load;
}

LoadTable::Map::node_type LoadTable::take(const store::Key& key, std::optional<View> value) {
  auto node = loads_.extract(key);
  CHECK(!node.empty());
  shrink_if_sparse(loads_);
  queue_.on_read(node.mapped(), value.value_or(View()).size());
  presence_.note(value.has_value());
  return node;
}

void LoadTable::end(const Load& load) {
  bytes_ -= bytes_of(load);
  if (load.is_pinned) pins_.remove(load.item->hash);
}

void LoadTable::cancel(Load& load) {
  end(load);
  loads_.erase(load.item->key());
}

bool LoadTable::repeats_stale_read(const store::Key& key) {
  if (strikes(reads_before_drain_)) return false;
  if (overflow_.is_stale(key)) {
    awaiting_drain_.push_back(loads_.at(key).item->key());
    return true;
  }
  if (overtaken_.empty() || overtaken_.erase(loads_.at(key).item) == 0) return false;
  store_.read(loads_.at(key).item->key());
  return true;
}

void LoadTable::before_drain_ends() {
  for (const auto& [key, load] : loads_) {
    if (load.issued && overflow_.is_stale(key)) overtaken_.insert(load.item);
  }
}

void LoadTable::after_drain() {
  for (const store::Key& key : std::exchange(awaiting_drain_, {})) repeats_stale_read(key);
}

}  // namespace lockstep::cache
