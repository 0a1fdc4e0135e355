#include "node/machine/vouchers.h"

#include <algorithm>

namespace lockstep::machine {

void Vouchers::note(feed::Incarnation origin, View operation) {
  Other& other = others_[origin];  // it may have joined and left meanwhile
  if (kind_of(operation) != Kind::kStrain) return void(other.needed = true);
  const std::optional<Voucher> voucher = deserialize<Voucher>(operation.substr(1));
  if (operation.substr(1).starts_with(Voucher::kFinished)) {
    if (const auto units = deserialize<uint64_t>(operation.substr(1 + Voucher::kFinished.size()))) {
      other.has_finished = true;
      units_of_write_ = *units;
    }
  }
  is_passed_ |= voucher ? voucher->applied > own_.applied : operation.substr(1) == Voucher::kAhead;
  if (!voucher) return void(other.needed |= operation.substr(1) == Voucher::kAhead);
  if (voucher->applied > own_.applied) {
    other.needed = true;
  } else if (voucher->received > other.vouched) {
    other.vouched = voucher->received - 1;
  }
}

Position Vouchers::vouched_by_any() const {
  Position least = own_.received;
  for (const auto& [member, other] : others_) {
    if (other.needed) least = std::min(least, other.vouched);
  }
  return least;
}

Position Vouchers::sign_of_unfinished() const {
  Position latest = 0;
  for (const auto& [member, other] : others_) {
    if (!other.has_finished) latest = std::max(latest, other.vouched);
  }
  return is_passed_ ? 0 : latest;
}

Position Vouchers::vouched() const {
  std::vector<Position> all{own_.received};
  for (const auto& [member, other] : others_) all.push_back(other.vouched);
  std::ranges::sort(all, std::greater());
  return std::min(vouched_by_any(), all[all.size() / 2]);
}

}  // namespace lockstep::machine
