// Records coming into the cache and going to the store. eviction.cc decides what leaves.
#include "node/storage/cache/cache.h"

#include "common/base/check.h"
#include "common/base/planted.h"

namespace lockstep::cache {
namespace {

constexpr size_t kDiscardsPerTurn = 256;
constexpr size_t kSpacesKept = 256;
constexpr size_t kCheckpointPartsMax = 5;
constexpr size_t kPartBytesMin = 512 * kKiB;  // fewer are not worth another run in the store
constexpr size_t kLargeBytes = 64 * kKiB;     // smaller records take the memory of those that they evict
constexpr size_t kBytesPerLoad = 256;  // besides its placeholder: the cache's, the store's and a hold's notes of it
constexpr double kLatenessHeldBackMax = 0.625;
constexpr Duration kHeldBackMax = 3s;
constexpr Duration kHeldBackPollPeriod = 1ms;
constexpr size_t kErasedUnreadKept = 1024;
constexpr size_t kRescuedAtOnce = 64;

uint64_t next_store_writes() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

// A table that one burst has blown up would miss the processor's cache at every use.
void trim(auto& table) {
  constexpr size_t kPlacesKept = 512;
  if (table.capacity() > kPlacesKept + (16 * table.size())) table.rehash(0);
}

size_t bytes_of(const Load& load) { return kBytesPerLoad + load.item->allocation(); }

}  // namespace

Cache::Cache(io::Env& env, store::Store& store, const SpaceSizes& sizes, Callback<void(const Status&)> on_damage)
    : epochs_(env.chaos.planted("freed-an-epoch-early")),
      locks_(epochs_, env.chaos),
      store_writes_(next_store_writes()),
      planted_{.late_reads_win = env.chaos.planted("late-prefetch-wins"),
               .probes_once = env.chaos.planted("no-second-probe"),
               .evicts_chains = env.chaos.planted("chain-is-evicted"),
               .reads_before_drain = env.chaos.planted("read-before-drain")},
      loop_(env.loop),
      heap_(&env.loop),
      store_(store),
      chaos_(env.chaos),
      on_damage_(std::move(on_damage)),
      held_back_poll_(env.loop.alarm([this] { write_first_batch(); })),
      shrinker_(env.loop.alarm([this] { shrink_at_leisure(); })),
      overflow_(env, store, [this](const Status& cause) { on_damage_(cause); }),
      discarder_(env.loop.alarm([this] { discard_some(); })),
      load_queue_(env.loop, store, [this](Load& load) { return forget(load); }),
      waker_(env.loop.alarm([this] { wake_holds(); })) {
  for (const auto& [id, size] : sizes) total_.add(space(id).size = size);
  set_budget(kMiB);
  store_.start(*this);
}

Cache::~Cache() {
  epochs_.close();
  versions_.settle(SIZE_MAX);
  for (const auto& batch : batches_) std::ranges::for_each(batch->superseded, Item::destroy);
  std::ranges::for_each(discarded_, Item::destroy);
  for (auto& [key, load] : loads_) Item::destroy(load.item);
}

SpaceState* Cache::look_up_space(Space id) const {
  if (const auto found = spaces_.find(id); found != spaces_.end()) return found->second.get();
  const auto found = dropped_spaces_.find(id);
  return found == dropped_spaces_.end() ? nullptr : found->second.get();
}

std::span<const Cache::NamedSpace> Cache::ordered_spaces() {
  if (!ordered_spaces_.empty()) return ordered_spaces_;
  for (const auto& [id, state] : spaces_) ordered_spaces_.push_back({id, state.get()});
  std::ranges::sort(ordered_spaces_, {}, &NamedSpace::id);
  return ordered_spaces_;
}

SpaceState& Cache::make_space(Space id) {
  ordered_spaces_ = std::vector<NamedSpace>();
  locks_.begin_generation();
  return *(spaces_[id] = std::make_unique<SpaceState>(epochs_, table_bytes_));
}

// Its items stay in their queues, and are the first to go when their turns come.
void Cache::drop(Space id) {
  locks_.begin_generation();
  total_.subtract(space(id).size);
  if (auto node = spaces_.extract(id)) dropped_spaces_.insert(std::move(node));
  ordered_spaces_ = std::vector<NamedSpace>();
  if (spaces_.capacity() > kSpacesKept + (8 * spaces_.size())) spaces_.rehash(0);
  dropped_.push_back(id);
  removals_until_ = versions_.next_number();
  const auto sees_it = [&](const RetainedSnapshot* snapshot) { return snapshot->size(id).records > 0; };
  if (std::ranges::none_of(versions_.snapshots(), sees_it)) forget_dropped(id);
}

void Cache::forget_dropped(Space id) {
  auto node = dropped_spaces_.extract(id);
  if (!node) return;
  for (RetainedSnapshot* snapshot : versions_.snapshots()) snapshot->lose_space(id);
  recent_spaces_ = {};
  epochs_.retire(node.mapped().release());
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

bool Cache::is_known_absent(const store::Key& key) const {
  if (const Item* item = peek(key)) return item->present == 0;
  const SpaceState* state = find_space(key.space);
  return state == nullptr || state->is_all_cached() || (!store_.may_hold(key) && !overflow_.is_stale(key));
}

uint64_t Cache::visit_unchanged(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const {
  const SpaceState* state = find_space(space);
  if (state == nullptr) return last;
  last = std::min(state->table.part_end(from), last);
  state->table.visit(from, last, [&](const Item& item) {
    if (item.loading == 0 && !changed_.holds(&item) && !frozen(&item)) visit(item);
  });
  return last;
}

bool Cache::may_be_stored(const store::Key& key) {
  return presence_.may_be_stored([&] { return store_.may_hold(key) || overflow_.is_stale(key); });
}

Item* Cache::admit(SpaceState& space, const store::Key& key, bool known_absent) {
  Item* item = heap_.make(key, 0);
  item->loading = !known_absent && may_be_stored(key);
  item->loading != 0 ? void(begin_load(item)) : enqueue(item);
  space.table.insert(item);
  return item;
}

Load& Cache::begin_load(Item* placeholder) {
  ++counters_.misses;
  ghosts_.prefetch(placeholder->hash);
  Load& load = loads_[placeholder->key()];
  load.item = placeholder;
  load_bytes_ += bytes_of(load);
  load_queue_.add(load);
  return load;
}

// So that what stands in the placeholder's place outlasts the read, and no second read of it begins.
void Cache::pin_until_read(Load& load) {
  if (!std::exchange(load.is_pinned, true)) pin(load.item->hash);
}

bool Cache::read_ahead(const store::Key& key, uint64_t tag) {
  SpaceState* state = find_space(key.space);
  if (state == nullptr) return true;
  Item* item = find_or_admit(*state, key, {.bytes = 0});
  if (item->loading == 0) {
    item->note_awaited();
    return true;
  }
  Load& load = loads_.find(key)->second;
  if (!load.tag) load.tag = tag;
  load_queue_.issue(load);
  return false;
}

OldVersion* Cache::loadable_version(const Item& named) const {
  const SpaceState* state = find_space(named.space);
  OldVersion* version = state != nullptr ? state->table.newest_old_version(named) : nullptr;
  const bool is_loadable =
      version != nullptr && version->item.load()->unread != 0 && version->until > stored_removals_until_;
  return is_loadable ? version : nullptr;
}

bool Cache::load_erased(const Item& named) {
  if (loadable_version(named) == nullptr) return false;
  if (loads_.contains(named.key())) return true;
  Item* placeholder = heap_.make(named.key(), 0);
  placeholder->loading = 1;
  pin_until_read(begin_load(placeholder));
  return true;
}

bool Cache::forget(Load& load) {
  Item* item = load.item;
  if (is_open(*item) || find(item->key()) != item) return false;
  end_load(load);
  loads_.erase(item->key());
  space(item->space).table.erase(item);
  heap_.retire(item, epochs_);
  return true;
}

bool Cache::take_place(SpaceState& space, Item* old, Item* item) {
  if (old->loading != 0) {
    enqueue(item);
    space.table.replace(old, item);
    return false;
  }
  item->uses = old->count_uses();
  item->credit = old->credit;
  queues_[old->queue].replace(old, item);
  space.table.replace(old, item);
  if (ChangeBatch* batch = frozen_in(old)) {
    batch->superseded.push_back(old);
    batch_bytes_ += old->allocation();
    return false;
  }
  changed_.replace(old, item);
  return true;
}

void Cache::replace(SpaceState& space, Item* old, Item* item) {
  if (take_place(space, old, item)) heap_.retire(old, epochs_);
}

// A load owns its placeholder, the store's threads read what is frozen, and older snapshots and overtaken readers read
// the rest.
bool Cache::may_edit(SpaceState& space, const Item& item) {
  if (item.loading != 0) return false;
  if (!versions_.is_seen(space.table, item) && !frozen(&item)) {
    locks_.lock_opened();
    if (locks_.allows_edits()) return true;
  }
  queues_[item.queue].fetch_place_of(&item);  // the commit will put the copy there
  return false;
}

void Cache::change(SpaceState& space, Item* old, Item* item) {
  if (old->loading != 0) pin_until_read(loads_.at(old->key()));
  if (!versions_.is_seen(space.table, *old)) return replace(space, old, item);
  // Only a record that is known to be absent is written while it is loading.
  Item* before = old->loading != 0 ? heap_.make(old->key(), 0) : old;
  versions_.keep(space.table, before);
  if (!take_place(space, old, item) && before == old) old->shared = 1;
}

Item* Cache::make_item(const store::Key& key, std::optional<View> value) {
  Item* item = heap_.make(key, value.value_or(View()).size());
  item->set_value(value);
  return item;
}

Item* Cache::install(Item* old, std::optional<View> value) {
  Item* item = make_item(old->key(), value);
  SpaceState& state = space(old->space);
  state.cached_records = state.cached_records + item->present - old->present;
  replace(state, old, item);
  return item;
}

Item* Cache::insert(const store::Key& key, std::optional<View> value) {
  SpaceState* state = find_space(key.space);
  if (state == nullptr || (value && state->is_all_cached()) || state->table.find(key.hash, key.name) != nullptr)
    return nullptr;
  Item* item = make_item(key, value);
  state->cached_records += item->present;
  enqueue(item);
  state->table.insert(item);
  return item;
}

void Cache::adopt(const store::Key& key, View value) { insert(key, value); }

void Cache::adopt(const store::Key& key, std::optional<View> value, uint64_t store_writes) {
  ++counters_.offers;
  if (store_writes != this->store_writes() || overflow_.store_is_stale()) return;
  if (Item* item = insert(key, value)) item->note_use();
  shrink();
}

void Cache::prefetch_places(store::Point point) {
  ghosts_.prefetch(point.hash);
  if (const SpaceState* state = find_space(point.space)) state->table.fetch_to_insert_or_erase(point.hash);
}

void Cache::keep_unread_version(SpaceState& space, const store::Key& key) {
  if (peek(key) != nullptr) return;
  Item* unread = heap_.make(key, 0);
  if (!versions_.is_seen(space.table, *unread)) return Item::destroy(unread);
  unread->loading = unread->unread = 1;
  versions_.keep(space.table, unread);
  removals_until_ = versions_.next_number();
  erased_unread_.push_back({key.space, Bytes(key.name), removals_until_});
  if (erased_unread_.size() > kErasedUnreadKept) erased_unread_.pop_front();
}

void Cache::erase(const store::Key& key) {
  SpaceState& state = space(key.space);
  keep_unread_version(state, key);
  Item* old = find(key);
  Item* absence = heap_.make(key, 0);
  if (old != nullptr) {
    state.cached_records -= old->present;
    change(state, old, absence);
  } else {
    enqueue(absence);
    state.table.insert(absence);
  }
  changed_.note_change(absence);
}

void Cache::on_read(const store::Key& key, std::optional<View> value) {
  if (repeats_stale_read(key)) return;
  if (value && value->size() > kLargeBytes) expect_growth(value->size());
  const auto node = loads_.extract(key);
  CHECK(!node.empty());
  trim(loads_);
  const Load& load = node.mapped();
  load_queue_.on_read(load, value.value_or(View()).size());
  presence_.note(value.has_value());
  // A record that was written while the read was under way is newer than what the read found.
  const SpaceState* state = find_space(key.space);
  Item* item = state != nullptr && state->table.holds(load.item) ? install(load.item, value) : nullptr;
  const size_t bytes = item != nullptr ? item->allocation() : 0;
  OldVersion* erased = item == nullptr ? loadable_version(*load.item) : nullptr;
  if (erased != nullptr) versions_.fill(*erased, make_item(key, value));
  if (strikes(planted_.late_reads_win)) {
    if (late_read_) late_read_();
    late_read_ = [this, space = key.space, name = Bytes(key.name),
                  old = value ? std::optional(Bytes(*value)) : std::nullopt] {
      const store::Key again = store::Key::of(space, name);
      if (const Item* cached = peek(again); cached != nullptr && !is_open(*cached)) install(find(again), old);
    };
  }
  for (const Load::Waiter& waiter : load.waiters) waiter.hold->arrived(load, bytes);
  if (load.tag && item != nullptr) item->awaited = 1;
  if (load.tag && on_read_ahead_) on_read_ahead_(*load.tag, item != nullptr ? *item : *load.item);
  end_load(load);
  heap_.retire(load.item, epochs_);
  check_growth();
  shrink();
}

void Cache::end_load(const Load& load) {
  load_bytes_ -= bytes_of(load);
  if (load.is_pinned) unpin(load.item->hash);
}

void Cache::unpin(uint64_t hash) {
  const auto found = pins_.find(hash);
  if (--found->second == 0) pins_.erase(found);
  trim(pins_);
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
  if (overflows_without_batch_ > 0) return true;
  // Records that were in the last write when they were due to leave also wait for the next, but add nothing to it.
  return changed_.leaving.total_bytes() > spill_bytes() ||
         unwritten_bytes_ > std::min(budget_bytes_ / 12, 128 * kMiB) || unsaved_share() > kUnsavedOnTime;
}

void Cache::write(std::optional<Bytes> checkpoint, Task done) {
  limit_staying_changes();
  auto batch = std::make_unique<ChangeBatch>();
  std::ranges::sort(dropped_);
  for (ChangeList* list : {&changed_.staying, &changed_.leaving}) {
    for (size_t index = dropped_.empty() ? 0 : list->size(); index-- > 0;) {
      Item* item = (*list)[index];
      if (!std::ranges::binary_search(dropped_, item->space)) continue;
      list->remove(item);
      if (dropped_spaces_.contains(item->space)) batch->of_dropped_spaces.add(item);
    }
  }
  // Nothing here or in `done` touches an item: thousands of cache misses in a row would show in every client's latency.
  batch->leaving = queues_[kLeaving].size() - written_;
  batch->leaving_bytes = unwritten_bytes_;
  for (const auto& earlier : batches_) {
    batch->leaving -= earlier->leaving;
    batch->leaving_bytes -= earlier->leaving_bytes;
  }
  std::swap(batch->changes.leaving, changed_.leaving);
  if (checkpoint) std::swap(batch->changes.staying, changed_.staying);
  batch->dropped = std::exchange(dropped_, {});
  batch->overflows = std::exchange(overflows_without_batch_, 0);
  versions_.skip_number();  // so that later removals can be told from those of this batch
  const bool idle = batches_.empty();
  const auto first = batches_.insert(batches_.end(), std::move(batch)) - batches_.begin();
  if (checkpoint) divide_last_batch();
  batches_.back()->checkpoint = std::move(checkpoint);
  batches_.back()->done = std::move(done);
  for (const auto& part : std::span(batches_).subspan(first)) {
    part->removals_until = removals_until_;
    batch_bytes_ += part->changes.memory_bytes();
    frozen_bytes_ += part->changes.total_bytes();
  }
  if (idle) write_first_batch();
}

// A frozen record that changes is held twice until its batch is done, and a batch frees its room only at its end. So a
// checkpoint goes in parts of about the size of a spill. Those records that were first to change after the last one
// will be the first again, so they go ahead.
void Cache::divide_last_batch() {
  Changes& whole = batches_.back()->changes;
  const auto place = std::ssize(batches_);
  const size_t count = whole.staying.size();
  const size_t staying_bytes = whole.staying.total_bytes();
  const size_t all_bytes = whole.total_bytes();
  size_t parts = std::min(all_bytes / std::max(spill_bytes(), kPartBytesMin), kCheckpointPartsMax - 1) + 1;
  if (count > 0 && chaos_.sometimes("a small checkpoint is written in parts")) parts = kCheckpointPartsMax;
  for (size_t later = 1; later < parts && whole.staying.size() > 0; ++later) {
    const size_t later_bytes = std::min(all_bytes / parts * later, staying_bytes);
    const size_t first = count - static_cast<size_t>(__uint128_t{count} * later_bytes / staying_bytes);
    if (first == whole.staying.size()) continue;
    (*batches_.insert(batches_.begin() + place, std::make_unique<ChangeBatch>()))->changes.staying =
        whole.staying.split(first);
  }
}

bool Cache::is_held_back(const ChangeBatch& batch) {
  const auto& snapshots = versions_.snapshots();
  const auto oldest = std::ranges::find_if(snapshots, [](const auto* each) { return each->holds_back_removals(); });
  if (oldest == snapshots.end() || (*oldest)->number() >= batch.removals_until) return false;
  if (!held_back_since_) held_back_since_ = loop_.now();
  if (batch.removals_until <= stored_removals_until_) return false;
  const bool can_wait = write_lateness() < kLatenessHeldBackMax && loop_.now() < *held_back_since_ + kHeldBackMax;
  const auto is_spared = [&](const auto* each) { return each->number() < batch.removals_until && each->is_spared(); };
  return can_wait || rescue_erased((*oldest)->number(), batch.removals_until) ||
         std::ranges::any_of(snapshots, is_spared);
}

// Loads what the snapshots in this range see and the store is about to forget, while the old versions have room to
// spare. Returns whether some of that is still on its way.
bool Cache::rescue_erased(SnapshotNumber oldest, SnapshotNumber until) {
  if (versions_.memory_bytes() > version_bytes_max() / 2) return false;
  size_t loading = 0;
  for (const ErasedUnread& erased : erased_unread_) {
    if (erased.until <= oldest || erased.until > until) continue;
    const Item* absence = find(store::Key::of(erased.space, erased.name));
    if (absence != nullptr && load_erased(*absence) && ++loading == kRescuedAtOnce) break;
  }
  return loading > 0;
}

void Cache::write_first_batch() {
  ChangeBatch& first = *batches_.front();
  if (first.overflows > 0) return drain_first_overflow();
  if (is_held_back(first)) return held_back_poll_->after(kHeldBackPollPeriod);
  held_back_since_.reset();
  stored_removals_until_ = std::max(stored_removals_until_, first.removals_until);
  for (const Space id : first.dropped) forget_dropped(id);
  first.of_dropped_spaces = {};
  store_.write(first, [this] {
    count_store_write();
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

void Cache::count_store_write() { store_writes_ = next_store_writes(); }

void Cache::discard_some() {
  for (size_t left = std::min(discarded_.size(), kDiscardsPerTurn); left > 0; --left, discarded_.pop_back()) {
    batch_bytes_ -= discarded_.back()->allocation();
    heap_.retire(discarded_.back(), epochs_);
  }
  if (!discarded_.empty()) discarder_->next_turn();
}

}  // namespace lockstep::cache
