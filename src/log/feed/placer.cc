#include "log/feed/placer.h"

#include <algorithm>
#include <ranges>

namespace lockstep::feed {
namespace {

constexpr Duration kStepInterval = 20ms;
constexpr Duration kWaitForOffers = 20ms;
constexpr Duration kWaitForOwnZone = 150ms;
constexpr Duration kDialPatienceMin = 400ms;
constexpr Duration kImproveFor = 1s;
constexpr Duration kLingerFor = 1s;  // a leader has sent away those it has no room for by then
constexpr int kFailuresBeforeInsisting = 3;

bool is_full_leader(const Offer& offer) { return offer.leader && offer.room == 0; }

}  // namespace

Placer::Placer(Identity& self, Lobby& lobby, Callback<Attach()> describe,
               Callback<void(std::unique_ptr<Uplink>)> placed)
    : self_(self),
      lobby_(lobby),
      describe_(std::move(describe)),
      placed_(std::move(placed)),
      step_(self.loop.alarm([this] { step(); })),
      close_lobby_(self.loop.alarm([this] { lobby_.set_open(false); })),
      dial_patience_(kDialPatienceMin) {}

void Placer::seek(Address avoid) {
  if (seeking()) return;
  begin(0, std::move(avoid));
  lobby_.set_open(true);
}

void Placer::improve(uint32_t depth_below, Address avoid, Address first) {
  if (active_) return;
  begin(depth_below, std::move(avoid));
  first.empty() ? lobby_.set_open(true) : dial(std::move(first));
}

void Placer::begin(uint32_t depth_below, Address avoid) {
  attempt_.reset();
  active_ = true;
  depth_below_ = depth_below;
  avoid_ = std::move(avoid);
  failures_ = 0;
  hops_ = 0;
  began_ = retry_at_ = self_.loop.now();
  if (!close_lobby_->pending()) at_full_leader_since_.reset();
  close_lobby_->cancel();
  step_->this_turn();
}

void Placer::stop() {
  end_search();
  lobby_.set_open(false);
}

void Placer::end_search() {
  active_ = false;
  attempt_.reset();
  step_->cancel();
}

void Placer::step() {
  if (!active_) return;
  const Instant now = self_.loop.now();
  if (!seeking() && (failures_ > 0 || now > began_ + kImproveFor)) return stop();
  if (attempt_ && attempt_->failing()) {
    dial_patience_ = std::min(2 * dial_patience_, kDialPatienceMax);  // it may only be far away
    fail();
  }
  if (!attempt_ && now >= retry_at_) {
    if (Address replica = choose(); !replica.empty()) {
      hops_ = 0;
      chosen_ = replica;
      dial_patience_ = std::clamp(2 * lobby_.dial_time(replica), dial_patience_, kDialPatienceMax);
      dial(std::move(replica));
    }
  }
  if (attempt_ || !lobby_.offers().empty() || !seeking()) step_->after(kStepInterval);
}

// The leader if it has much room, as it does only when it is needed; then any with room; then the followers in turn,
// and last one that limps.
Address Placer::choose() {
  const Bytes& zone = self_.caller.zone;
  const auto local = [&](const Offer& offer) { return zone.empty() || offer.zone == zone; };
  const bool any_local = std::ranges::any_of(lobby_.offers(), [&](const auto& offer) { return local(offer.second); });
  const Duration waited = self_.loop.now() - began_;
  if (!lobby_.all_heard() && waited < (any_local ? kWaitForOffers : kWaitForOwnZone)) return {};
  if (!seeking() && !lobby_.all_heard() && has_only_full_leader()) return {};  // far followers are worth the wait
  Address best;
  std::pair<int, uint64_t> best_score{-1, 0};
  for (const auto& [replica, offer] : lobby_.offers()) {
    // Its own parent would close the link that it has, in favour of the new one.
    if (!seeking() && replica == avoid_ && !insisting_ && !offer.limps.value_or(false)) continue;
    std::pair<int, uint64_t> score{0, self_.rng.below(1000)};
    if (failures_ >= kFailuresBeforeInsisting) {
      score.first = 1;
    } else if (!local(offer)) {
      score.first = offer.leader ? 1 : 0;  // a zone without a replica hangs from one place
    } else if (offer.limps.value_or(false)) {
      score = {2, 1};
    } else if (offer.room == 0) {
      score = {2, offer.leader ? 0 : replica == chosen_ ? 2 : score.second + 3};
    } else if (offer.leader) {
      score.first = offer.room > 1 ? 5 : 3;
    } else {
      score = {4, (offer.room * 1000) + self_.rng.below(2000)};
    }
    if (score > best_score) std::tie(best_score, best) = std::pair(score, replica);
  }
  return best;
}

bool Placer::has_only_full_leader() const {
  return std::ranges::all_of(lobby_.offers() | std::views::values, is_full_leader);
}

// The leader sends this node away each time, and by now it would have heard from any follower that it can reach.
bool Placer::has_nowhere_else() const {
  return at_full_leader_since_ && self_.loop.now() - *at_full_leader_since_ > kLingerFor && has_only_full_leader();
}

void Placer::dial(Address parent) {
  Attach attach = describe_();
  attach.depth_below = depth_below_;
  attach.avoid = avoid_;
  attach.insist = attempt_insists_ = failures_ >= kFailuresBeforeInsisting || has_nowhere_else();
  attempt_ = std::make_unique<Uplink>(self_.loop, self_.endpoint, std::move(parent), attach,
                                      static_cast<Uplink::Listener&>(*this), dial_patience_);
}

void Placer::fail() {
  if (hops_ == 0) lobby_.offers().erase(attempt_->parent());  // until it offers again
  avoid_ = attempt_->parent();
  attempt_.reset();
  retry_at_ = self_.loop.now() + (kStepInterval * std::min(failures_++, 10));
}

void Placer::on_lost(Uplink& uplink, const Address& redirect) {
  step_->this_turn();
  if (const auto offer = lobby_.offers().find(uplink.parent());
      offer != lobby_.offers().end() && std::exchange(offer->second.room, 0) > 0) {
    return attempt_.reset();  // others took its room, but another replica may have some
  }
  if (redirect.empty() || ++hops_ > kDepthMax) return fail();
  dial(redirect);
}

void Placer::on_route(Uplink& uplink) {
  dial_patience_ = std::clamp(2 * uplink.dial_time(), kDialPatienceMin, kDialPatienceMax);
  insisting_ = attempt_insists_;
  auto attached = std::move(attempt_);
  // A leader without room takes a node only for a moment, and far followers' offers may need longer to come.
  const auto offer = lobby_.offers().find(uplink.parent());
  if (offer != lobby_.offers().end() && is_full_leader(offer->second)) {
    if (!at_full_leader_since_) at_full_leader_since_ = self_.loop.now();
    end_search();
    close_lobby_->after(kLingerFor);
  } else {
    stop();
  }
  placed_(std::move(attached));
}

}  // namespace lockstep::feed
