#include "node/machine/vouchers.h"

#include <algorithm>

#include "node/machine/admission/stragglers.h"

namespace lockstep::machine {

void Vouchers::note_own(View operation) {
  const std::optional<Strain> told = strain_in(operation);
  if (const auto* release = told ? std::get_if<strain::Release>(&*told) : nullptr) own_release_ = release->applied;
}

void Vouchers::note(feed::Incarnation origin, View operation) {
  Other& other = others_[origin];  // it may have joined and left meanwhile
  if (kind_of(operation) != Kind::kStrain) return void(other.needed = true);
  const std::optional<Strain> told = strain_in(operation);
  if (!told) return;
  std::visit(Cases{[&](const Voucher& voucher) {
                     if (voucher.applied > own_.applied) {
                       is_passed_ = other.needed = true;
                     } else if (voucher.received > other.vouched) {
                       other.vouched = voucher.received - 1;
                     }
                   },
                   [&](const strain::Ahead&) { is_passed_ = other.needed = true; },
                   [&](const strain::Finished& finished) {
                     other.has_finished = true;
                     units_of_write_ = finished.units_of_write;
                   },
                   [&](const strain::Pledge& pledge) { other.is_pledged = pledge.applied <= own_.applied; },
                   [&](const strain::Release& release) {
                     other.is_pledged = false;
                     // One that was too quick to wait for the others says nothing else as it commits.
                     if (release.applied >= own_.applied) other.has_finished = true;
                   },
                   [](const auto& /*other message*/) {}},
             *told);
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
