#include "node/server/slot_use.h"

#include <cmath>

namespace lockstep::server {
namespace {

constexpr double kBitsOfEvidence = 40;
// The checksum is linear, so a hundred keys that differ in two digits can well lie in one half of the slots,
// and a few dozen in any smaller part.
constexpr size_t kNearlyHalf = kBuckets * 2 / 5;
constexpr size_t kSlotsNeededOfHalf = 128;
constexpr size_t kMostBuckets = kBuckets * 3 / 4;
constexpr uint8_t kTimesToldMax = 8;
constexpr uint8_t kRedirectsMax = 4;
constexpr Duration kExcuseSpan = 5s;
constexpr Duration kRedirectSpan = 5s;

}  // namespace

size_t SlotUse::slots_needed(size_t buckets) {
  if (buckets == 0 || buckets > kMostBuckets) return SIZE_MAX;
  if (buckets > kNearlyHalf) return kSlotsNeededOfHalf;
  return static_cast<size_t>(std::ceil(kBitsOfEvidence / std::log2(double{kBuckets} / static_cast<double>(buckets))));
}

void SlotUse::note(uint16_t slot, const Share& share, uint64_t deal_number, uint64_t summonses, Instant now) {
  const bool foreign = !share.ever[slot / kBucketSlots];
  sent_foreign_key_ = sent_foreign_key_ || foreign;
  keys_since_foreign_ = foreign ? 0 : std::min<uint8_t>(keys_since_foreign_ + 1, kKeysOfNewMap);
  if (foreign) summonses_at_foreign_ = summonses;
  sectors_[slot * sectors_.size() / kSlots] = true;
  if (follows_map_ && !foreign && (deal_number != deal_number_ || was_told())) return;  // an old map explains it
  if (!share.expected[slot / kBucketSlots]) {
    seen_.reset();
    seen_count_ = 0;
    if (std::exchange(follows_map_, false)) left_map_at_ = now;
    sent_unexpected_key_ = true;
  } else if (!follows_map_ && !seen_[slot % seen_.size()]) {
    seen_[slot % seen_.size()] = true;
    follows_map_ = ++seen_count_ >= std::max(share.slots_needed, sent_unexpected_key_ ? kSlotsNeededOfHalf : 0);
    has_followed_map_ = has_followed_map_ || follows_map_;
    deal_number_ = deal_number;  // its keys fit that one
  }
}

void SlotUse::excuse_recent_keys(Instant now) { follows_map_ = follows_map_ || now < left_map_at_ + kExcuseSpan; }

bool SlotUse::may_have_old_map(uint64_t deal_number, bool astray, Instant now) const {
  if (!follows_map_) return false;
  // Libraries drop a wish to ask again if they have just asked.
  return deal_number != deal_number_ ||
         (astray && times_told_ < kTimesToldMax && now - told_at_.value_or(Instant()) >= 1s * (1 << times_told_));
}

void SlotUse::on_told(uint64_t deal_number, Instant now) {
  times_told_ = std::exchange(deal_number_, deal_number) == deal_number ? times_told_ + 1 : 0;
  told_at_ = now;
  batches_without_write_ = 0;
  batch_writes_ = false;
}

bool SlotUse::may_redirect(uint64_t deal_number, Instant now) {
  if (std::exchange(redirected_in_, deal_number) != deal_number) redirects_ = 0;
  if (redirects_ == kRedirectsMax) return false;
  ++redirects_;
  redirected_slot_ = routed_by.value_or(0);
  redirected_at_ = now;
  return true;
}

bool SlotUse::follows_redirect(Instant now) const {
  return redirects_ > 0 && routed_by == redirected_slot_ && now < redirected_at_ + kRedirectSpan;
}

bool SlotUse::may_answer_moved(bool writes, bool ends_input) {
  batch_writes_ = batch_writes_ || writes;
  if (!ends_input) return false;
  batches_without_write_ = std::exchange(batch_writes_, false) ? 0 : std::min(batches_without_write_ + 1, 2);
  return batches_without_write_ == 2;
}

}  // namespace lockstep::server
