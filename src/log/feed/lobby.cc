#include "log/feed/lobby.h"

#include <algorithm>

namespace lockstep::feed {
namespace {

constexpr Duration kGreetSoonest = 50ms;
constexpr Duration kGreetLatest = 300ms;
constexpr Duration kRedialAfter = 1200ms;
constexpr Duration kRegisterInterval = 100ms;

}  // namespace

Lobby::Lobby(Identity& self, Bytes description, Listener& listener)
    : self_(self),
      description_(std::move(description)),
      listener_(listener),
      greet_(self.loop.alarm([this] { greet(); })) {}

void Lobby::set_open(bool open) {
  if (std::exchange(open_, open) == open) return;
  interval_ = kGreetSoonest;
  if (open) return greet();
  greet_->cancel();
  lines_.clear();
  offers_.clear();
}

bool Lobby::all_heard() const {
  return std::ranges::all_of(lines_, [](const auto& line) { return line.second.heard; });
}

void Lobby::greet() {
  for (const Address& replica : self_.replicas) {
    Line& line = lines_[replica];
    if (!line.call || line.call->silent_for(kRedialAfter)) {
      offers_.erase(replica);
      line.call = std::make_unique<ServiceCall>(self_.loop, self_.endpoint, replica,
                                                static_cast<ServiceCall::Listener&>(*this));
    }
    line.call->send(Hello{self_.caller, self_.vitals, self_.reckoning.read(self_.loop.now())});
  }
  greet_->after(interval_ + Duration(self_.rng.below(interval_.count() / 4)));
  interval_ = std::min(interval_ * 2, kGreetLatest);
}

void Lobby::on_hung_up(ServiceCall& call, const Status& cause) {
  offers_.erase(call.replica());
  lines_[call.replica()] = {.heard = true, .denied = absl::IsPermissionDenied(cause)};
  // One replica that refuses may be the stranger itself.
  const size_t denials = std::ranges::count_if(lines_, [](const auto& line) { return line.second.denied; });
  if (absl::IsPermissionDenied(cause) &&
      denials >= (self_.joined() ? lines_.size() : raft::majority_of(lines_.size()))) {
    return listener_.on_denied(cause);
  }
  listener_.on_offers();
}

void Lobby::on_offer(ServiceCall& call, Offer offer) {
  const Address& replica = call.replica();
  lines_[replica].heard = true;
  lines_[replica].denied = false;
  std::erase(self_.nearby, replica);
  if (!offer.routed) {
    offers_.erase(replica);
    return listener_.on_offers();
  }
  if (!offer.leader && offer.zone == self_.caller.zone) self_.nearby.push_back(replica);
  // A node that knows the replicas by other names than their own need not call each twice.
  if (offer.replicas.size() > self_.replicas.size() || std::ranges::count(offer.replicas, replica) > 0)
    self_.learn(offer.replicas);
  if (!self_.joined() && (offer.leader || self_.loop.now() >= register_at_)) {
    register_at_ = self_.loop.now() + kRegisterInterval;
    call.send(Register{{self_.caller.address, self_.caller.nonce, description_}, offer.seat});
  }
  offers_[replica] = std::move(offer);
  listener_.on_offers();
}

void Lobby::testify(ServiceCall& call, const Summon& summon) {
  const bool again = summon.epoch == self_.caller.epoch && summon.epoch == testified_.epoch &&
                     summon.candidate == testified_.candidate;
  if (!self_.joined() || (summon.epoch <= self_.caller.epoch && !again)) return;
  testified_ = summon;
  self_.caller.epoch = summon.epoch;
  call.send(Testimony{summon.candidate, {summon.epoch, self_.vitals.seen}});
}

void Lobby::on_reply(ServiceCall& call, FromService reply, Slice /*bulk*/) {
  std::visit(Cases{
                 [&](Offer& offer) { on_offer(call, std::move(offer)); },
                 [&](const Registered& registered) {
                   if (self_.joined()) return;
                   self_.caller.incarnation = self_.vitals.incarnation = registered.incarnation;
                   self_.witness(registered.witness.epoch, registered.witness.seen);
                   listener_.on_registered(call.cluster());
                 },
                 [&](const Dismissed& dismissed) { listener_.on_dismissed(dismissed); },
                 [&](const Summon& summon) { testify(call, summon); },
                 [](const auto&) {},
             },
             reply);
}

}  // namespace lockstep::feed
