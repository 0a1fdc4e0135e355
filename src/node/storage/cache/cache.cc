// Records coming into the cache and going to the store. eviction.cc decides what leaves.
#include "node/storage/cache/cache.h"

#include "common/base/check.h"
#include "common/base/planted.h"

namespace lockstep::cache {
namespace {

constexpr size_t kDiscardsPerTurn = 256;
constexpr size_t kSpacesKept = 256;
constexpr int kCheckpointHalvings = 3;
constexpr size_t kBudgetBytesPerChange = 4 * kKiB;  // fewer changes than that are not worth another run in the store
constexpr size_t kHalvedChangesMin = 1024;
constexpr int kFoundPerAbsent = 16;
constexpr int kFoundToGuess = 64;
constexpr size_t kLargeBytes = 64 * kKiB;  // smaller records take the memory of those that they evict
constexpr size_t kBytesPerLoad = 256;      // besides its placeholder: the cache's, the store's and a hold's notes of it

size_t bytes_of(const Load& load) { return kBytesPerLoad + load.item->allocation(); }

}  // namespace

Cache::Cache(io::Env& env, store::Store& store, const SpaceSizes& sizes, Callback<void(const Status&)> on_damage)
    : store_(store),
      chaos_(env.chaos),
      on_damage_(std::move(on_damage)),
      late_reads_win_(env.chaos.planted("late-prefetch-wins")),
      discarder_(env.loop.alarm([this] { discard_some(); })),
      load_queue_(env.loop, store, [this](Load& load) { return forget(load); }),
      waker_(env.loop.alarm([this] { wake_holds(); })) {
  for (const auto& [id, size] : sizes) total_.add(space(id).size = size);
  set_budget(kMiB);
  store_.start(*this);
}

Cache::~Cache() {
  for (const auto& batch : batches_) std::ranges::for_each(batch->superseded, Item::destroy);
  std::ranges::for_each(discarded_, Item::destroy);
  for (auto& [key, load] : loads_) Item::destroy(load.item);
}

SpaceState* Cache::find_space(Space id) const {
  const auto found = spaces_.find(id);
  return found == spaces_.end() ? nullptr : found->second.get();
}

SpaceState& Cache::find_or_make_space(Space id) {
  if (SpaceState* found = find_space(id)) return *found;
  SpaceState& made = *(spaces_[id] = std::make_unique<SpaceState>());
  table_bytes_ += made.table.memory_bytes();
  return made;
}

// Its items stay in their queues, and are the first to go when their turns come.
void Cache::drop(Space id) {
  table_bytes_ -= space(id).table.memory_bytes();
  total_.subtract(space(id).size);
  spaces_.erase(id);
  recent_spaces_ = {};
  if (spaces_.capacity() > kSpacesKept + (8 * spaces_.size())) spaces_.rehash(0);
  dropped_.push_back(id);
}

SpaceSizes Cache::sizes() const {
  SpaceSizes sizes;
  for (const auto& [id, state] : spaces_) {
    if (state->size.records > 0) sizes[id] = state->size;
  }
  return sizes;
}

uint64_t Cache::cold_records() const {
  uint64_t records = 0;
  for (const auto& [id, state] : spaces_) records += state->size.records - state->cached_records;
  return records;
}

Item* Cache::find(const store::Key& key) const {
  const SpaceState* state = find_space(key.space);
  return state != nullptr ? state->table.find(key.hash, key.name) : nullptr;
}

const Item* Cache::peek(const store::Key& key) const {
  const Item* item = find(key);
  return item != nullptr && item->loading == 0 ? item : nullptr;
}

void Cache::visit_unchanged(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const {
  const SpaceState* state = find_space(space);
  if (state == nullptr) return;
  for (uint64_t end = 0;; from = end + 1) {
    end = std::min(state->table.part_end(from), last);
    state->table.visit(from, end, [&](const Item& item) {
      if (item.loading == 0 && !changed_.holds(&item) && !frozen(&item)) visit(item);
    });
    if (end == last) return;
  }
}

// Asking about one key waits for memory several times, while the store's reads look up theirs together. So it is not
// asked while nearly all are found. A wrong guess costs no disk read, only a second run of the transaction.
bool Cache::may_be_stored(const store::Key& key) {
  if (lately_found_ >= kFoundToGuess || store_.may_hold(key)) return true;
  note_found(false);
  return false;
}

void Cache::note_found(bool found) {
  lately_found_ = std::clamp(lately_found_ + (found ? 1 : -kFoundPerAbsent), 0, 2 * kFoundToGuess);
}

Item* Cache::admit(SpaceState& space, const store::Key& key, bool known_absent) {
  Item* item = heap_.make(key, 0);
  table_bytes_ -= space.table.memory_bytes();
  space.table.insert(item);
  table_bytes_ += space.table.memory_bytes();
  if (known_absent || !may_be_stored(key)) {
    enqueue(item);
    return item;
  }
  ++counters_.misses;
  ghosts_.prefetch(key.hash);
  item->loading = 1;
  Load& load = loads_[item->key()];
  load.item = item;
  load_bytes_ += bytes_of(load);
  load_queue_.add(load);
  pin(key.hash);  // so that whatever takes its place outlasts the read, and no second read of the record begins
  return item;
}

bool Cache::forget(Load& load) {
  Item* item = load.item;
  if (is_open(*item) || find(item->key()) != item) return false;
  end_load(load);
  loads_.erase(item->key());
  HashIndex& table = space(item->space).table;
  table_bytes_ -= table.memory_bytes();
  table.erase(item);
  table_bytes_ += table.memory_bytes();
  Item::destroy(item);
  return true;
}

void Cache::replace(SpaceState& space, Item* old, Item* item) {
  space.table.replace(old, item);
  if (old->loading != 0) {
    enqueue(item);
    return;
  }
  item->uses = old->uses;
  item->credit = old->credit;
  queues_[old->queue].replace(old, item);
  if (ChangeBatch* batch = frozen_in(old)) {
    batch->superseded.push_back(old);
    batch_bytes_ += old->allocation();
    return;
  }
  changed_.replace(old, item);
  Item::destroy(old);
}

void Cache::keep_for_snapshots(Item* old, bool known_absent) {
  if (!history_.is_seen(*old)) return;
  if (old->loading == 0) {
    old->shared = 1;
  } else {
    old = heap_.make(old->key(), 0);
    old->loading = known_absent ? 0 : 1;
  }
  history_.keep(old);
  history_.limit_to(history_bytes_max());
}

size_t Cache::install(const store::Key& key, std::optional<View> value) {
  const View contents = value.value_or(View());
  Item* item = heap_.make(key, contents.size());
  std::ranges::copy(contents, item->value_data());
  item->value_bytes = static_cast<uint32_t>(contents.size());
  item->present = value.has_value();
  Item* old = find(key);
  SpaceState& state = space(key.space);
  state.cached_records = state.cached_records + item->present - old->present;
  replace(state, old, item);
  return item->allocation();
}

void Cache::adopt(const store::Key& key, View value) {
  SpaceState* state = find_space(key.space);
  if (state == nullptr || state->is_all_cached() || find(key) != nullptr) return;
  admit(*state, key, true);
  install(key, value);
}

void Cache::erase(const store::Key& key) {
  if (Item* old = find(key)) {
    keep_for_snapshots(old, false);
  } else if (history_.in_use()) {
    Item* unknown = heap_.make(key, 0);
    unknown->loading = 1;
    keep_for_snapshots(unknown, false);
    Item::destroy(unknown);
  }
  find(key) == nullptr ? void(admit(space(key.space), key, true)) : void(install(key, std::nullopt));
  if (Item* item = find(key); !changed_.holds(item)) changed_.staying.add(item);
}

void Cache::on_read(const store::Key& key, std::optional<View> value) {
  if (value && value->size() > kLargeBytes) expect_growth(value->size());
  const auto node = loads_.extract(key);
  CHECK(!node.empty());
  const Load& load = node.mapped();
  load_queue_.on_read(load, value.value_or(View()).size());
  note_found(value.has_value());
  // A record that was written while the read was under way is newer than what the read found.
  const size_t bytes = find(key) == load.item ? install(key, value) : 0;
  if (strikes(late_reads_win_)) {
    if (late_read_) late_read_();
    late_read_ = [this, space = key.space, name = Bytes(key.name),
                  old = value ? std::optional(Bytes(*value)) : std::nullopt] {
      const store::Key again = store::Key::of(space, name);
      if (const Item* item = peek(again); item != nullptr && !is_open(*item)) install(again, old);
    };
  }
  for (const Load::Waiter& waiter : load.waiters) waiter.hold->arrived(load, bytes);
  end_load(load);
  Item::destroy(load.item);
  check_growth();
  shrink();
}

void Cache::end_load(const Load& load) {
  load_bytes_ -= bytes_of(load);
  unpin(load.item->hash);
}

void Cache::unpin(uint64_t hash) {
  const auto found = pins_.find(hash);
  if (--found->second == 0) pins_.erase(found);
}

void Cache::wake_later(Hold* hold) {
  woken_.push_back(hold);
  waker_->this_turn();
}

void Cache::wake_holds() {
  for (size_t index = 0; index < woken_.size(); ++index) {  // NOLINT(modernize-loop-convert): waking may add more
    Hold* hold = std::exchange(woken_[index], nullptr);
    if (hold == nullptr) continue;
    hold->queued_ = false;
    if (hold->missing_ == 0) hold->wake_();
  }
  woken_.clear();
}

bool Cache::wants_write() const {
  // Without spills every write is a checkpoint, which rewrites the hot records too, so it is put off longer.
  return unwritten_bytes_ > std::min(budget_bytes_ / 24, 64 * kMiB) || unsaved_bytes() > unsaved_bytes_max() / 2;
}

void Cache::write(std::optional<Bytes> checkpoint, Task done) {
  std::ranges::sort(dropped_);
  for (ChangeList* list : {&changed_.staying, &changed_.leaving}) {
    for (size_t index = dropped_.empty() ? 0 : list->items().size(); index-- > 0;) {
      const Item* item = list->items()[index];
      if (std::ranges::binary_search(dropped_, item->space)) list->remove(item);
    }
  }
  // Nothing here or in `done` touches an item: thousands of cache misses in a row would show in every client's latency.
  auto batch = std::make_unique<ChangeBatch>();
  batch->leaving = queues_[kLeaving].size() - written_;
  batch->leaving_bytes = unwritten_bytes_;
  for (const auto& earlier : batches_) {
    batch->leaving -= earlier->leaving;
    batch->leaving_bytes -= earlier->leaving_bytes;
  }
  std::swap(batch->changes.leaving, changed_.leaving);
  if (checkpoint) std::swap(batch->changes.staying, changed_.staying);
  // The records that changed last for the first time are the least likely to change again.
  const size_t staying_max = unsaved_bytes_max() / 16 * 7;
  if (const size_t size = changed_.staying.items().size(); changed_.total_bytes() > staying_max) {
    batch->changes.staying = changed_.staying.split(size / 2);
  }
  batch->dropped = std::exchange(dropped_, {});
  const bool idle = batches_.empty();
  const auto first = batches_.insert(batches_.end(), std::move(batch)) - batches_.begin();
  // A frozen record that changes is held twice until its batch is done. Those that were first to change after the last
  // checkpoint will be the first again, so they go ahead, as small spills.
  ChangeList& staying = batches_.back()->changes.staying;
  for (int halvings = 0; checkpoint && halvings < kCheckpointHalvings; ++halvings) {
    const size_t size = staying.items().size();
    if (size < std::max(budget_bytes_ / kBudgetBytesPerChange, kHalvedChangesMin) &&
        (size == 0 || !chaos_.sometimes("a small checkpoint is written in parts"))) {
      break;
    }
    (*batches_.insert(batches_.begin() + first + 1, std::make_unique<ChangeBatch>()))->changes.staying =
        staying.split(size / 2);
  }
  batches_.back()->checkpoint = std::move(checkpoint);
  batches_.back()->done = std::move(done);
  for (const auto& part : std::span(batches_).subspan(first)) {
    batch_bytes_ += part->changes.memory_bytes();
    frozen_bytes_ += part->changes.total_bytes();
  }
  if (idle) write_first_batch();
}

void Cache::write_first_batch() {
  store_.write(*batches_.front(), [this] {
    ChangeBatch& batch = *batches_.front();
    written_ += batch.leaving;
    unwritten_bytes_ -= batch.leaving_bytes;
    batch_bytes_ -= batch.changes.memory_bytes();
    frozen_bytes_ -= batch.changes.total_bytes();
    stuck_bytes_ = immovable_bytes_ = 0;
    discarded_.insert(discarded_.end(), batch.superseded.begin(), batch.superseded.end());
    discard_some();
    Task done = std::move(batch.done);
    batches_.erase(batches_.begin());
    // The store's snapshot is of this write only until the next one starts.
    const bool more = !batches_.empty();
    shrink();  // while few items are frozen, and so can be moved
    if (done) done();
    if (more) write_first_batch();
  });
}

void Cache::discard_some() {
  for (size_t left = std::min(discarded_.size(), kDiscardsPerTurn); left > 0; --left, discarded_.pop_back()) {
    batch_bytes_ -= discarded_.back()->allocation();
    Item::destroy(discarded_.back());
  }
  if (!discarded_.empty()) discarder_->next_turn();
}

}  // namespace lockstep::cache
