#include "node/storage/store/lister.h"

#include <algorithm>
#include <limits>

#include "node/storage/store/cursor.h"

namespace lockstep::store {
namespace {

constexpr uint64_t kLastHash = std::numeric_limits<uint64_t>::max();
constexpr size_t kBufferBytes = kMiB;
constexpr size_t kNameBytesMax = kMiB;
constexpr size_t kRecordsMax = 16 * kKiB;  // erasures included; bounds a listing's time and memory

// A hash by which the densest run should have had `count` records.
uint64_t guess_last_hash(RunSpan runs, Point from, size_t count) {
  __uint128_t last = kLastHash;
  for (const auto& run : runs) {
    const std::span<const Run::Part> rest = run->parts_from(from);
    if (rest.empty()) continue;
    const Segment& segment = *rest.front().segment;
    if (segment.first().space != from.space || segment.record_count() <= count) continue;
    const __uint128_t span = segment.last().hash - segment.first().hash;
    last = std::min(last, std::max(from, segment.first()).hash + (span * count / segment.record_count()));
  }
  return last;
}

// A short stretch of keys misses most of the smaller runs, and their indexes can tell.
Runs runs_between(RunSpan runs, Point from, uint64_t last_hash) {
  Runs found;
  for (const auto& run : runs) {
    for (const Run::Part& part : run->parts_from(from)) {
      if (part.segment->first() > Point{from.space, last_hash}) break;
      if (!part.segment->may_hold_between(from.hash, last_hash)) continue;
      found.push_back(run);
      break;
    }
  }
  return found;
}

class ListingMaker {
 public:
  explicit ListingMaker(size_t count) : count_(count) {}

  Result<Listing> make(RunSpan runs, Point from) {
    for (size_t wanted = std::min(count_, kRecordsMax) + 8;; wanted *= 4) {
      listing_.last = guess_last_hash(runs, from, wanted + (wanted / 4));
      RETURN_IF_ERROR(add_stretch(runs_between(runs, from, listing_.last), from));
      if (full() || listing_.last == kLastHash) return std::move(listing_);
      from.hash = listing_.last + 1;
    }
  }

 private:
  bool full() const {
    return records_ > 0 && (listing_.items.size() >= count_ || name_bytes_ >= kNameBytesMax || records_ >= kRecordsMax);
  }

  // Up to `listing_.last`, which it lowers if the listing fills first.
  Status add_stretch(const Runs& runs, Point from) {
    MergedCursor cursor(runs, from, windows_for(runs, kBufferBytes));
    cursor.expect_end_near(listing_.last);
    uint64_t previous_hash = 0;
    while (RunCursor* at = cursor.next()) {
      const Key& key = at->key();
      if (Point::of(key) > Point{from.space, listing_.last}) break;
      if (full() && key.hash != previous_hash) {
        listing_.last = previous_hash;
        break;
      }
      previous_hash = key.hash;
      ++records_;
      if (const std::optional<View> head = at->record().erased() ? std::nullopt : at->head(scratch_)) {
        name_bytes_ += key.name.size();
        listing_.items.push_back({key.hash, Bytes(key.name), Bytes(*head)});
      }
    }
    return cursor.status();
  }

  size_t count_;
  Listing listing_;
  size_t records_ = 0;
  size_t name_bytes_ = 0;
  Bytes scratch_;
};

}  // namespace

Lister::Lister(io::Loop& loop, const RunStack& stack, Callback<void(const Status&)> on_damage)
    : stack_(stack), on_damage_(std::move(on_damage)), worker_(loop.worker("store-list", io::Urgency::kPrompt)) {}

void Lister::list(Point from, size_t count, Callback<void(Listing)> done) {
  waiting_.push_back({from, count, std::move(done)});
  start_waiting();
}

void Lister::start_waiting() {
  for (; !waiting_.empty() && under_way_ < kUnderWayMax; waiting_.pop_front()) {
    Request& request = waiting_.front();
    auto listing = std::make_shared<Result<Listing>>();
    ++under_way_;
    worker_->run([listing, from = request.from, count = request.count,
                  runs = stack_.runs_with(request.from.space)] { *listing = ListingMaker(count).make(*runs, from); },
                 [this, listing, done = std::move(request.done)]() mutable {
                   --under_way_;
                   start_waiting();
                   listing->ok() ? done(std::move(**listing)) : on_damage_(listing->status());
                 });
  }
}

}  // namespace lockstep::store
