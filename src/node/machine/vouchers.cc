#include "node/machine/vouchers.h"

#include <algorithm>

namespace lockstep::machine {

void Vouchers::note(feed::Incarnation origin, View operation) {
  Other& other = others_[origin];  // it may have joined and left meanwhile
  if (kind_of(operation) != Kind::kStrain) return void(other.needed = true);
  const std::optional<Voucher> voucher = deserialize<Voucher>(operation.substr(1));
  if (!voucher) return;
  if (voucher->applied > own_.applied) {
    other.needed = true;
  } else if (voucher->received > other.vouched) {
    other.vouched = voucher->received - 1;
  }
}

Position Vouchers::vouched() const {
  Position least = own_.received;
  std::vector<Position> all{least};
  for (const auto& [member, other] : others_) {
    if (other.needed) least = std::min(least, other.vouched);
    all.push_back(other.vouched);
  }
  std::ranges::sort(all, std::greater());
  return std::min(least, all[all.size() / 2]);
}

}  // namespace lockstep::machine
