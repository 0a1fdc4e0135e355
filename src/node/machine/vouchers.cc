#include "node/machine/vouchers.h"

#include <algorithm>

#include "node/machine/stragglers.h"

namespace lockstep::machine {

std::optional<uint64_t> Voucher::number_after(View word, View detail) {
  return detail.starts_with(word) ? deserialize<uint64_t>(detail.substr(word.size())) : std::nullopt;
}

void Vouchers::note_own(View operation) {
  if (kind_of(operation) != Kind::kStrain) return;
  if (const auto applied = Voucher::number_after(Voucher::kRelease, operation.substr(1))) own_release_ = applied;
}

void Vouchers::note(feed::Incarnation origin, View operation) {
  Other& other = others_[origin];  // it may have joined and left meanwhile
  if (kind_of(operation) != Kind::kStrain) return void(other.needed = true);
  const std::optional<Voucher> voucher = deserialize<Voucher>(operation.substr(1));
  if (const auto units = Voucher::number_after(Voucher::kFinished, operation.substr(1))) {
    other.has_finished = true;
    units_of_write_ = *units;
  }
  if (const auto applied = Voucher::number_after(Voucher::kPledge, operation.substr(1)))
    other.is_pledged = *applied <= own_.applied;
  if (Voucher::number_after(Voucher::kRelease, operation.substr(1))) other.is_pledged = false;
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
    if (other.needed && !other.is_pledged) least = std::min(least, other.vouched);
  }
  return least;
}

Position Vouchers::vouched_by(feed::Incarnation member) const {
  const auto other = others_.find(member);
  return other != others_.end() ? other->second.vouched : 0;
}

Position Vouchers::sign_of_unfinished() const {
  Position latest = 0;
  for (const auto& [member, other] : others_) {
    if (!other.has_finished) latest = std::max(latest, other.vouched);
  }
  return is_passed_ ? 0 : latest;
}

bool Vouchers::is_unfinished_by_large_share() const {
  const auto is_running = [](const auto& other) { return other.second.vouched > 0 && !other.second.has_finished; };
  return is_large_share(std::ranges::count_if(others_, is_running), others_.size() + 1);
}

Position Vouchers::vouched() const {
  std::vector<Position> all{own_.received};
  for (const auto& [member, other] : others_) all.push_back(other.vouched);
  std::ranges::sort(all, std::greater());
  return std::min(vouched_by_any(), all[all.size() / 2]);
}

}  // namespace lockstep::machine
