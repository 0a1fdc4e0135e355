#include "node/machine/reads/cold_reads.h"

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
constexpr size_t kPrefetchedBytesMax = kKiB;
constexpr size_t kBlockBytes = 12 * kKiB;
constexpr size_t kSharingBytesMax = kBlockBytes / 4;  // a larger item gets a block of its own
constexpr size_t kUncountedBytesMax = 32 * kKiB;
constexpr size_t kUnusedMax = 256;
constexpr size_t kNameBytesKept = 256;

}  // namespace

// Items lie side by side in it, so they cost no allocation. It ends with its last user, on any thread.
class ColdReads::Block {
 public:
  Block(std::shared_ptr<Shared> shared, size_t bytes)
      : shared_(std::move(shared)), memory_(std::make_unique_for_overwrite<char[]>(bytes)), bytes_(bytes) {
    shared_->used_bytes.fetch_add(bytes_, std::memory_order_relaxed);
  }
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;
  ~Block() { shared_->used_bytes.fetch_sub(bytes_, std::memory_order_relaxed); }

  size_t room_bytes() const { return bytes_ - taken_bytes_; }
  void* take(size_t bytes) { return &memory_[std::exchange(taken_bytes_, taken_bytes_ + bytes)]; }

 private:
  const std::shared_ptr<Shared> shared_;
  const std::unique_ptr<char[]> memory_;
  const size_t bytes_;
  size_t taken_bytes_ = 0;
};

// The records are in another core's cache, so all are asked for before the first is used.
void ColdReads::Offer::give_to(cache::Cache& cache) const {
  for (const Answer& answer : answers_) answer.item->fetch(std::min(answer.bytes, kPrefetchedBytesMax));
  for (const Answer& answer : answers_) cache.prefetch_places({answer.item->space, answer.item->hash});
  for (const Answer& answer : answers_) {
    const cache::Item& item = *answer.item;
    cache.adopt(item.key(), item.present != 0 ? std::optional(item.value()) : std::nullopt, answer.store_writes);
  }
}

ColdReads::Wait::~Wait() {
  for (const Met& met : records) {
    if (met.fetch != nullptr) met.fetch->waits.erase(std::ranges::find(met.fetch->waits, this));
  }
}

ColdReads::ColdReads(io::Loop& loop, io::Env& env, std::shared_ptr<Shared> shared, Callback<void(Offer)> send)
    : loop_(loop),
      shared_(std::move(shared)),
      send_(std::move(send)),
      keeps_old_runs_(env.chaos.planted("threads-keep-old-runs")),
      waker_(loop.alarm([this] { wake_ready(); })),
      offer_due_(loop.alarm([this] { offer(); })) {
  reads_.emplace(loop, env.disk, static_cast<Owner&>(*this), shared_->memory_bytes, shared_->read_delay);
}

ColdReads::~ColdReads() {
  reads_.reset();
  for (Fetch* fetch : recent_) {
    if (!fetch->being_read) continue;
    for (Wait* wait : fetch->waits) std::ranges::find(wait->records, fetch, &Wait::Met::fetch)->fetch = nullptr;
    delete fetch;
  }
  shared_->used_bytes.fetch_sub(counted_own_bytes_, std::memory_order_relaxed);
}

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
  const auto is_wanted = [&](const Wait::Met& met) {
    if (met.hash != key.hash) return false;
    if (met.fetch != nullptr) return met.fetch->key == key;
    return met.answer.item != nullptr && met.answer.store_writes == store_writes && met.answer.item->key() == key;
  };
  if (const auto* met = std::ranges::find_if(wait.records, is_wanted); met != wait.records.end())
    return met->answer.item;
  needs_loop_ =
      needs_loop_ || wait.has_failed || wait.records.size() == kRecordsMax || wait.fresh_starts > kFreshStartsMax;
  std::optional<Wait::Met> met = needs_loop_ ? std::nullopt : ask_for(key, lookup, store_writes);
  needs_loop_ = !met;
  if (needs_loop_) return nullptr;
  if (met->fetch != nullptr) {
    met->fetch->waits.push_back(&wait);
    ++wait.missing;
    wait.unlink();
  }
  return wait.records.emplace_back(*std::move(met)).answer.item;
}

ColdReads::Wait& ColdReads::running_wait() {
  if (!waiter_->hold) waiter_->hold = std::make_unique<Wait>();
  auto& wait = static_cast<Wait&>(*waiter_->hold);
  wait.wake = waiter_->wake;
  wait.owner = waiter_->owner;
  return wait;
}

std::optional<ColdReads::Wait::Met> ColdReads::ask_for(const store::Key& key, cache::Lookup lookup,
                                                       uint64_t store_writes) {
  Wait::Met met{.hash = key.hash, .answer = {.store_writes = store_writes}};
  if (const auto found = recent_.find(key); found != recent_.end()) {
    Fetch* fetch = *found;
    // A record is read once at a time, so even an outdated read is waited for.
    if (fetch->being_read) return Wait::Met{.hash = key.hash, .fetch = fetch};
    if (fetch->answer.store_writes == store_writes) {
      if (fetch->answer.item == nullptr) return std::nullopt;
      return Wait::Met{.hash = key.hash, .answer = fetch->answer};
    }
    recent_.erase(found);
  }
  if (!refresh_runs(store_writes)) return std::nullopt;
  const auto ask_filters = [&] { return reads_->may_hold(key); };
  if (lookup.expect == cache::Lookup::Expect::kAbsent || !presence_.may_be_stored(ask_filters))
    return fill(met.answer, key, std::nullopt) ? std::optional(std::move(met)) : std::nullopt;
  met.fetch = begin_fetch(key, store_writes);
  return met.fetch != nullptr ? std::optional(std::move(met)) : std::nullopt;
}

// Only a write to the store makes them wrong. They are got once a turn all the same, or merges could free nothing.
bool ColdReads::refresh_runs(uint64_t store_writes) {
  if (runs_ && (runs_store_writes_ == store_writes || strikes(keeps_old_runs_))) return true;
  std::shared_ptr<const store::Runs> runs = store_->latest_runs();
  if (!runs) return false;
  runs_ = std::move(runs);
  runs_store_writes_ = store_writes;
  waker_->this_turn();
  return true;
}

ColdReads::Fetch* ColdReads::begin_fetch(const store::Key& key, uint64_t store_writes) {
  if (unused_.empty()) unused_.push_back(std::make_unique<Fetch>());
  std::unique_ptr<Fetch> fetch = std::move(unused_.back());
  unused_.pop_back();
  fetch->name = key.name;
  fetch->key = {key.space, key.hash, fetch->name};
  if (!charge(*fetch, 0)) {
    recycle(std::move(fetch));
    return nullptr;
  }
  fetch->answer.store_writes = store_writes;
  fetch->being_read = true;
  ++being_read_;
  ++uncounted_misses_;
  reads_->read(fetch->key);
  return *recent_.insert(fetch.release()).first;
}

void ColdReads::recycle(std::unique_ptr<Fetch> fetch) {
  own_bytes_ -= std::exchange(fetch->charged_bytes, 0);
  fetch->answer = {};
  if (unused_.size() < kUnusedMax && fetch->name.capacity() <= kNameBytesKept) unused_.push_back(std::move(fetch));
}

bool ColdReads::fill(Answer& answer, const store::Key& key, std::optional<View> value) {
  const size_t used_bytes = sizeof(cache::Item) + key.name.size() + value.value_or(View()).size();
  answer.bytes = (used_bytes + cache::kItemAlignment - 1) & ~(cache::kItemAlignment - 1);
  if (answer.bytes > kSharingBytesMax) {
    if (!has_room(answer.bytes)) return false;
    answer.block = std::make_shared<Block>(shared_, answer.bytes);
  } else {
    if (!block_ || block_->room_bytes() < answer.bytes) {
      if (!has_room(kBlockBytes)) return false;
      block_ = std::make_shared<Block>(shared_, kBlockBytes);
      if (!offer_due_->pending()) offer_due_->after(kOfferDelayMax);  // which lets go of it, if no more comes
    }
    answer.block = block_;
  }
  answer.item = cache::Item::make_in(answer.block->take(answer.bytes), key);
  answer.item->set_value(value);
  return true;
}

bool ColdReads::charge(Fetch& fetch, size_t buffer_bytes) {
  const size_t bytes = sizeof(Fetch) + fetch.name.size() + buffer_bytes;
  own_bytes_ += bytes - std::exchange(fetch.charged_bytes, bytes);
  if (own_bytes_ > counted_own_bytes_ + kUncountedBytesMax) count_own_bytes();
  return has_room(0);
}

bool ColdReads::has_room(size_t bytes) {
  return shared_->used_bytes.load(std::memory_order_relaxed) + own_bytes_ - counted_own_bytes_ + bytes <=
         shared_->memory_bytes / kMemoryShare;
}

void ColdReads::count_own_bytes() {
  shared_->used_bytes.fetch_add(own_bytes_ - std::exchange(counted_own_bytes_, own_bytes_), std::memory_order_relaxed);
}

bool ColdReads::admits(const store::Key& key, size_t buffer_bytes) {
  return buffer_bytes <= kReadBytesMax && charge(fetch_of(key), buffer_bytes);
}

void ColdReads::on_read(const store::Key& key, std::optional<View> value) {
  presence_.note(value.has_value());
  Fetch& fetch = fetch_of(key);
  fill(fetch.answer, key, value);
  end_read(fetch);
}

void ColdReads::end_read(Fetch& fetch) {
  charge(fetch, 0);
  fetch.being_read = false;
  for (Wait* wait : fetch.waits) {
    Wait::Met& met = *std::ranges::find(wait->records, &fetch, &Wait::Met::fetch);
    met.fetch = nullptr;
    met.answer = fetch.answer;
    wait->has_failed = wait->has_failed || fetch.answer.item == nullptr;
    if (--wait->missing == 0) ready_.push_back(*wait);
  }
  fetch.waits.clear();
  unoffered_.emplace_back(&fetch);
  --being_read_;
  waker_->this_turn();
}

void ColdReads::wake_ready() {
  runs_store_writes_ = 0;
  if (being_read_ == 0 && !strikes(keeps_old_runs_)) runs_.reset();
  shared_->misses.fetch_add(std::exchange(uncounted_misses_, 0), std::memory_order_relaxed);
  const uint64_t counted = std::exchange(counted_disk_reads_, reads_->disk_reads());
  shared_->disk_reads.fetch_add(counted_disk_reads_ - counted, std::memory_order_relaxed);
  while (!ready_.empty()) {
    const Wait& wait = ready_.front();
    ready_.pop_front();
    wait.wake(wait.owner);
  }
  if (!unoffered_.empty() && (!offer_due_->pending() || loop_.now() >= next_offer_)) offer();
}

// The last offer's records have been at hand until now, since the cache takes a moment to get them.
void ColdReads::offer() {
  for (std::unique_ptr<Fetch>& fetch : offered_) {
    if (const auto found = recent_.find(fetch.get()); found != recent_.end() && *found == fetch.get())
      recent_.erase(found);
    recycle(std::move(fetch));
  }
  offered_.clear();
  offered_.swap(unoffered_);
  count_own_bytes();
  if (offered_.empty()) return block_.reset();
  next_offer_ = loop_.now() + kOfferSpacing;
  offer_due_->after(kOfferDelayMax);
  Offer offer;
  for (const std::unique_ptr<Fetch>& fetch : offered_) {
    if (fetch->answer.item != nullptr) offer.answers_.push_back(fetch->answer);
  }
  send_(std::move(offer));
}

}  // namespace lockstep::machine
