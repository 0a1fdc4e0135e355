// Records coming into the cache and going to the store. eviction.cc decides what leaves.
#include "node/storage/cache/cache.h"

#include "common/base/planted.h"

namespace lockstep::cache {
namespace {

constexpr size_t kLargeBytes = 64 * kKiB;  // smaller records take the memory of those that they evict
constexpr Duration kHeldBackPollPeriod = 1ms;

uint64_t next_store_writes() {
  static std::atomic<uint64_t> last = 0;
  return ++last;
}

}  // namespace

Cache::Cache(io::Env& env, store::Store& store, const SpaceSizes& sizes, Callback<void(const Status&)> on_damage)
    : epochs_(env.chaos.planted("freed-an-epoch-early")),
      locks_(epochs_, env.chaos),
      store_writes_(next_store_writes()),
      planted_{.late_reads_win = env.chaos.planted("late-prefetch-wins"),
               .probes_once = env.chaos.planted("no-second-probe"),
               .evicts_chains = env.chaos.planted("chain-is-evicted")},
      loop_(env.loop),
      heap_(&env.loop),
      store_(store),
      on_damage_(std::move(on_damage)),
      spaces_(epochs_, locks_, sizes),
      held_back_poll_(env.loop.alarm([this] { write_first_batch(); })),
      shrinker_(env.loop.alarm([this] { shrink_at_leisure(); })),
      overflow_(env, store, [this](const Status& cause) { on_damage_(cause); }),
      batches_(env, heap_, epochs_),
      loads_(env, store, overflow_, pins_, [this](Load& load) { return forget(load); }) {
  set_budget(kMiB);
  store_.start(*this);
}

Cache::~Cache() {
  epochs_.close();
  versions_.settle(SIZE_MAX);
}

// Its items stay in their queues, and are the first to go when their turns come.
void Cache::drop(Space id) {
  spaces_.drop(id);
  batches_.note_drop(id);
  removals_.note_drop();
  const auto sees_it = [&](const RetainedSnapshot* snapshot) { return snapshot->size(id).records > 0; };
  if (std::ranges::none_of(versions_.snapshots(), sees_it)) forget_dropped(id);
}

void Cache::forget_dropped(Space id) {
  if (!spaces_.is_dropped(id)) return;
  for (RetainedSnapshot* snapshot : versions_.snapshots()) snapshot->lose_space(id);
  spaces_.forget(id);
}

Item* Cache::find(const store::Key& key) const {
  const SpaceState* state = spaces_.find(key.space);
  return state != nullptr ? state->table.find(key.hash, key.name) : nullptr;
}

const Item* Cache::peek(const store::Key& key) const {
  const Item* item = find(key);
  return item != nullptr && item->loading == 0 ? item : nullptr;
}

bool Cache::is_known_absent(const store::Key& key) const {
  if (const Item* item = peek(key)) return item->present == 0;
  const SpaceState* state = spaces_.find(key.space);
  return state == nullptr || state->is_all_cached() || (!store_.may_hold(key) && !overflow_.is_stale(key));
}

void Cache::count_as_hot(const store::Key& key) {
  if (Item* item = find(key)) EvictionQueues::count_as_hot(*item);
}

uint64_t Cache::visit_unchanged(Space space, uint64_t from, uint64_t last, Visitor<void(const Item&)> visit) const {
  const SpaceState* state = spaces_.find(space);
  if (state == nullptr) return last;
  last = std::min(state->table.part_end(from), last);
  state->table.visit(from, last, [&](const Item& item) {
    if (item.loading == 0 && !changed_.holds(&item) && !batches_.is_frozen(&item)) visit(item);
  });
  return last;
}

Item* Cache::admit(SpaceState& space, const store::Key& key, bool known_absent) {
  Item* item = heap_.make(key, 0);
  item->loading = !known_absent && loads_.may_be_stored(key);
  item->loading != 0 ? void(begin_load(item)) : queues_.add(item);
  space.table.insert(item);
  return item;
}

Load& Cache::begin_load(Item* placeholder) {
  ++counters_.misses;
  queues_.fetch_ghost(placeholder->hash);
  return loads_.begin(placeholder);
}

bool Cache::read_ahead(const store::Key& key, uint64_t tag) {
  SpaceState* state = spaces_.find(key.space);
  if (state == nullptr) return true;
  Item* item = find_or_admit(*state, key, {.bytes = 0});
  if (item->loading == 0) {
    item->note_awaited();
    return true;
  }
  Load& load = loads_.of(key);
  if (!load.tag) load.tag = tag;
  loads_.queue().issue(load);
  return false;
}

OldVersion* Cache::loadable_version(const Item& named) const {
  const SpaceState* state = spaces_.find(named.space);
  OldVersion* version = state != nullptr ? state->table.newest_old_version(named) : nullptr;
  const bool is_loadable = version != nullptr && version->item.load()->unread != 0 && removals_.store_has(*version);
  return is_loadable ? version : nullptr;
}

bool Cache::load_erased(const Item& named) {
  if (loadable_version(named) == nullptr) return false;
  if (loads_.find(named.key()) != nullptr) return true;
  Item* placeholder = heap_.make(named.key(), 0);
  placeholder->loading = 1;
  loads_.pin_until_read(begin_load(placeholder));
  return true;
}

bool Cache::forget(Load& load) {
  Item* item = load.item;
  if (is_open(*item) || find(item->key()) != item) return false;
  loads_.cancel(load);
  spaces_.find_or_make(item->space).table.erase(item);
  heap_.retire(item, epochs_);
  return true;
}

bool Cache::take_place(SpaceState& space, Item* old, Item* item) {
  if (old->loading != 0) {
    queues_.add(item);
    space.table.replace(old, item);
    return false;
  }
  queues_.replace(old, item);
  space.table.replace(old, item);
  if (batches_.take_if_frozen(old)) return false;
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
  if (!versions_.is_seen(space.table, item) && !batches_.is_frozen(&item)) {
    locks_.lock_opened();
    if (locks_.allows_edits()) return true;
  }
  queues_.fetch_place_of(&item);  // the commit will put the copy there
  return false;
}

void Cache::change(SpaceState& space, Item* old, Item* item) {
  if (old->loading != 0) loads_.pin_until_read(loads_.of(old->key()));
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
  SpaceState& state = spaces_.find_or_make(old->space);
  state.cached_records = state.cached_records + item->present - old->present;
  replace(state, old, item);
  return item;
}

Item* Cache::insert(const store::Key& key, std::optional<View> value) {
  SpaceState* state = spaces_.find(key.space);
  if (state == nullptr || (value && state->is_all_cached()) || state->table.find(key.hash, key.name) != nullptr)
    return nullptr;
  Item* item = make_item(key, value);
  state->cached_records += item->present;
  queues_.add(item);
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
  queues_.fetch_ghost(point.hash);
  if (const SpaceState* state = spaces_.find(point.space)) state->table.fetch_to_insert_or_erase(point.hash);
}

void Cache::keep_unread_version(SpaceState& space, const store::Key& key) {
  if (peek(key) != nullptr) return;
  Item* unread = heap_.make(key, 0);
  if (!versions_.is_seen(space.table, *unread)) return Item::destroy(unread);
  unread->loading = unread->unread = 1;
  versions_.keep(space.table, unread);
  removals_.note_unread_erasure(key);
}

void Cache::erase(const store::Key& key) {
  SpaceState& state = spaces_.find_or_make(key.space);
  keep_unread_version(state, key);
  Item* old = find(key);
  Item* absence = heap_.make(key, 0);
  if (old != nullptr) {
    state.cached_records -= old->present;
    change(state, old, absence);
  } else {
    queues_.add(absence);
    state.table.insert(absence);
  }
  changed_.note_change(absence);
}

void Cache::on_read(const store::Key& key, std::optional<View> value) {
  if (loads_.repeats_stale_read(key)) return;
  if (value && value->size() > kLargeBytes) expect_growth(value->size());
  const auto node = loads_.take(key, value);
  const Load& load = node.mapped();
  // A record that was written while the read was under way is newer than what the read found.
  const SpaceState* state = spaces_.find(key.space);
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
  loads_.end(load);
  heap_.retire(load.item, epochs_);
  check_growth();
  shrink();
}

bool Cache::wants_write() const {
  if (batches_.has_overflow_without_batch()) return true;
  // Records that were in the last write when they were due to leave also wait for the next, but add nothing to it.
  return changed_.leaving.total_bytes() > spill_bytes() ||
         queues_.unwritten_bytes() > std::min(budget_bytes_ / 12, 128 * kMiB) || unsaved_share() > kUnsavedOnTime;
}

void Cache::write(std::optional<Bytes> checkpoint, Task done) {
  limit_staying_changes();
  versions_.skip_number();  // so that later removals can be told from those of this batch
  const bool idle = batches_.empty();
  batches_.push(changed_, spaces_,
                {.checkpoint = std::move(checkpoint),
                 .done = std::move(done),
                 .spill_bytes = spill_bytes(),
                 .unwritten = queues_.unwritten(),
                 .unwritten_bytes = queues_.unwritten_bytes(),
                 .removals_until = removals_.until()});
  if (idle) write_first_batch();
}

void Cache::write_first_batch() {
  ChangeBatch& first = batches_.first();
  if (first.overflows > 0) return drain_first_overflow();
  const auto load = [this](const store::Key& erased) {
    const Item* absence = find(erased);
    return absence != nullptr && load_erased(*absence);
  };
  if (removals_.hold_back(first.removals_until, {write_lateness(), version_bytes_max()}, load))
    return held_back_poll_->after(kHeldBackPollPeriod);
  removals_.on_written(first.removals_until);
  for (const Space id : first.dropped) forget_dropped(id);
  first.of_dropped_spaces = {};
  store_.write(first, [this] {
    count_store_write();
    queues_.on_written(batches_.first().leaving, batches_.first().leaving_bytes);
    stuck_bytes_ = immovable_bytes_ = 0;
    Task done = batches_.pop();
    // The store's snapshot is of this write only until the next one starts.
    const bool more = !batches_.empty();
    shrink();  // while few items are frozen, and so can be moved
    if (done) done();
    if (more) write_first_batch();
  });
}

void Cache::count_store_write() { store_writes_ = next_store_writes(); }

}  // namespace lockstep::cache
