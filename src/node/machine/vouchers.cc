#include "node/machine/vouchers.h"

namespace lockstep::machine {

void Vouchers::note(feed::Incarnation origin, View operation) {
  if (kind_of(operation) != Kind::kStrain) return;
  const auto member = others_.find(origin);
  const std::optional<Voucher> voucher = deserialize<Voucher>(operation.substr(1));
  if (member != others_.end() && voucher && voucher->applied <= own_.applied && voucher->received > member->second)
    member->second = voucher->received - 1;
}

Position Vouchers::vouched() const {
  Position least = own_.received;
  for (const auto& [member, position] : others_) least = std::min(least, position);
  return least;
}

}  // namespace lockstep::machine
