#include "node/machine/cold_reads.h"

#include "common/base/planted.h"
#include "node/storage/cache/cache.h"

namespace lockstep::machine {
namespace {

constexpr size_t kMemoryShare = 32;          // one part in this many, for all threads together
constexpr size_t kReadBytesMax = 64 * kKiB;  // a read of more would be too long for a client thread anyway
constexpr size_t kRecordsMax = 256;          // of one read
constexpr int kRunsMax = 16;                 // enough for two trees, one after the other
constexpr int kFreshStartsMax = 2;           // on a slow disk, a write to the store may end during every wait
constexpr Duration kOfferSpacing = 500us;    // since an offer may have to wake the loop
constexpr Duration kOfferDelayMax = 4ms;     // if no further read ends
constexpr size_t kPrefetchedBytesMax = 512;

}  // namespace

struct ColdReads::Record {
  Record(std::shared_ptr<Shared> of_node, const store::Key& wanted, uint64_t asked_under)
      : shared(std::move(of_node)),
        name(wanted.name),
        key{wanted.space, wanted.hash, name},
        store_writes(asked_under) {}
  Record(const Record&) = delete;
  ~Record() {
    if (charged_bytes > 0) shared->used_bytes.fetch_sub(charged_bytes, std::memory_order_relaxed);
  }

  // For itself and that many bytes, in place of any earlier charge. Returns false if there is no room.
  bool charge(size_t bytes) {
    bytes += sizeof(Record) + sizeof(cache::Item) + (2 * name.size());
    const size_t change = bytes - std::exchange(charged_bytes, bytes);
    return shared->used_bytes.fetch_add(change, std::memory_order_relaxed) + change <=
           shared->memory_bytes / kMemoryShare;
  }

  const std::shared_ptr<Shared> shared;
  const Bytes name;
  const store::Key key;
  const uint64_t store_writes;
  size_t charged_bytes = 0;
  bool being_read = false;
  cache::LoneItem item;  // still null after a read that has failed
  absl::InlinedVector<Wait*, 1> waits;
};

// The records are in another core's cache, so all are asked for before the first is used.
void ColdReads::Offer::give_to(cache::Cache& cache) const {
  for (const RecordPtr& record : records_) prefetch_bytes(record.get(), sizeof(Record));
  for (const RecordPtr& record : records_) {
    cache.prefetch_places(store::Point::of(record->key));
    if (record->item) record->item->fetch(std::min(record->charged_bytes - sizeof(Record), kPrefetchedBytesMax));
  }
  for (const RecordPtr& record : records_) {
    if (const cache::Item* item = record->item.get()) {
      cache.adopt(record->key, item->present != 0 ? std::optional(item->value()) : std::nullopt, record->store_writes);
    }
  }
}

ColdReads::Wait::~Wait() {
  for (const auto& [hash, record] : records) {
    if (record->being_read) record->waits.erase(std::ranges::find(record->waits, this));
  }
}

ColdReads::ColdReads(io::Loop& loop, io::Env& env, std::shared_ptr<Shared> shared, Callback<void(Offer)> send)
    : loop_(loop),
      shared_(std::move(shared)),
      send_(std::move(send)),
      keeps_old_runs_(env.chaos.planted("threads-keep-old-runs")),
      waker_(loop.alarm([this] { wake_ready(); })),
      offer_due_(loop.alarm([this] { offer(); })),
      reads_(loop, env.disk, *this, shared_->memory_bytes, shared_->read_delay) {}

ColdReads::~ColdReads() = default;

Backend::Read ColdReads::run(const store::Store& store, Backend::Waiter& waiter, Visitor<bool()> read) {
  store_ = &store;
  waiter_ = &waiter;
  needs_loop_ = false;
  const bool done = read();
  auto* wait = static_cast<Wait*>(waiter.hold.get());
  if (!done && wait != nullptr) {
    if (!needs_loop_ && wait->missing > 0 && ++wait->runs < kRunsMax) return Backend::Read::kCold;
    offer();  // so that the loop need not read those again
  }
  waiter.hold.reset();
  return done ? Backend::Read::kDone : Backend::Read::kLong;
}

cache::Item* ColdReads::find(const store::Key& key, cache::Lookup lookup, uint64_t store_writes) {
  Wait& wait = running_wait();
  if (std::exchange(wait.store_writes, store_writes) != store_writes && !wait.records.empty()) ++wait.fresh_starts;
  const auto is_wanted = [&](const Record& record) {
    return record.key == key && (record.being_read || record.store_writes == store_writes);
  };
  auto* met = std::ranges::find_if(wait.records,
                                   [&](const auto& each) { return each.first == key.hash && is_wanted(*each.second); });
  if (met == wait.records.end()) {
    needs_loop_ = needs_loop_ || wait.records.size() == kRecordsMax || wait.fresh_starts > kFreshStartsMax;
    RecordPtr record = needs_loop_ ? nullptr : ask_for(key, lookup, store_writes);
    needs_loop_ = record == nullptr;
    if (needs_loop_) return nullptr;
    if (record->being_read) {
      record->waits.push_back(&wait);
      ++wait.missing;
      wait.unlink();
    }
    met = wait.records.emplace(met, key.hash, std::move(record));
  }
  const Record& record = *met->second;
  needs_loop_ = needs_loop_ || (!record.being_read && !record.item);
  return record.item.get();
}

ColdReads::Wait& ColdReads::running_wait() {
  if (!waiter_->hold) waiter_->hold = std::make_unique<Wait>();
  auto& wait = static_cast<Wait&>(*waiter_->hold);
  wait.wake = waiter_->wake;
  wait.owner = waiter_->owner;
  return wait;
}

ColdReads::RecordPtr ColdReads::ask_for(const store::Key& key, cache::Lookup lookup, uint64_t store_writes) {
  if (const auto found = recent_.find(key); found != recent_.end()) {
    // A record is read once at a time, so even an outdated read is waited for.
    if (found->second->being_read || found->second->store_writes == store_writes) return found->second;
    recent_.erase(found);
  }
  auto record = std::make_shared<Record>(shared_, key, store_writes);
  std::shared_ptr<const store::Runs> runs = strikes(keeps_old_runs_) && runs_ ? runs_ : store_->latest_runs();
  if (!runs) return nullptr;
  const auto ask_filters = [&] {
    store::prefetch(*runs, store::Point::of(key));
    return store::may_hold(*runs, store::Point::of(key));
  };
  if (lookup.expect == cache::Lookup::Expect::kAbsent || !presence_.may_be_stored(ask_filters)) {
    record->item = cache::make_lone_item(key, std::nullopt);
    return record;
  }
  if (!record->charge(0)) return nullptr;
  runs_ = std::move(runs);
  record->being_read = true;
  ++being_read_;
  ++uncounted_misses_;
  recent_.emplace(record->key, record);
  reads_.read(record->key);
  return record;
}

bool ColdReads::admits(const store::Key& key, size_t buffer_bytes) {
  return buffer_bytes <= kReadBytesMax && recent_.at(key)->charge(buffer_bytes);
}

void ColdReads::on_read(const store::Key& key, std::optional<View> value) {
  presence_.note(value.has_value());
  const RecordPtr& record = recent_.at(key);
  if (record->charge(value.value_or(View()).size())) record->item = cache::make_lone_item(key, value);
  end_read(record);
}

void ColdReads::end_read(const RecordPtr& record) {
  record->being_read = false;
  for (Wait* wait : record->waits) {
    if (--wait->missing == 0) ready_.push_back(*wait);
  }
  unoffered_.push_back(record);
  if (--being_read_ == 0 && !strikes(keeps_old_runs_)) runs_.reset();
  waker_->this_turn();
}

void ColdReads::wake_ready() {
  shared_->misses.fetch_add(std::exchange(uncounted_misses_, 0), std::memory_order_relaxed);
  const uint64_t counted = std::exchange(counted_disk_reads_, reads_.disk_reads());
  shared_->disk_reads.fetch_add(counted_disk_reads_ - counted, std::memory_order_relaxed);
  while (!ready_.empty()) {
    const Wait& wait = ready_.front();
    ready_.pop_front();
    wait.wake(wait.owner);
  }
  if (loop_.now() >= next_offer_ || !offer_due_->pending()) offer();
}

// The last offer's records have been at hand until now, since the cache takes a moment to get them.
void ColdReads::offer() {
  for (const RecordPtr& record : std::exchange(offered_, unoffered_)) {
    if (const auto found = recent_.find(record->key); found != recent_.end() && found->second == record)
      recent_.erase(found);
  }
  if (unoffered_.empty()) return;
  next_offer_ = loop_.now() + kOfferSpacing;
  offer_due_->after(kOfferDelayMax);
  send_(Offer(std::exchange(unoffered_, {})));
}

}  // namespace lockstep::machine
