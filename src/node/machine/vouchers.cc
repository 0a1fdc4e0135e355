#include "node/machine/vouchers.h"

namespace lockstep::machine {

void Vouchers::note(Position position, feed::Incarnation origin, View operation) {
  const Kind kind = kind_of(operation);
  if (kind == Kind::kRequest) writers_.try_emplace(origin, position - 1);
  if (kind != Kind::kStrain) return;
  const auto writer = writers_.find(origin);
  const std::optional<Voucher> voucher = deserialize<Voucher>(operation.substr(1));
  if (writer != writers_.end() && voucher && voucher->applied <= own_.applied && voucher->received > writer->second)
    writer->second = voucher->received - 1;
}

Position Vouchers::vouched() const {
  Position least = own_.received;
  for (const auto& [origin, position] : writers_) least = std::min(least, position);
  return least;
}

}  // namespace lockstep::machine
