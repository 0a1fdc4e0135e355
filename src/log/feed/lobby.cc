#include "log/feed/lobby.h"

#include <algorithm>

#include "log/feed/belonging.h"
#include "log/feed/lineage.h"
#include "log/feed/provenance.h"

namespace lockstep::feed {
namespace {

constexpr Duration kGreetSoonest = 50ms;
constexpr Duration kGreetLatest = 300ms;
constexpr Duration kRedialAfter = 1200ms;
constexpr Duration kAliasRedialledEvery = 3s;  // longer than a dial may take
constexpr Duration kSilentAfter = 1s;
constexpr Duration kRegisterInterval = 100ms;

}  // namespace

Lobby::Lobby(Identity& self, const ClientOptions& options, Listener& listener)
    : self_(self),
      restored_as_(options.restored_as),
      description_(describe(options.self, options.rejoins ? Provenance::kRejoins : Provenance::kStarted)),
      promise_(options.promise),
      listener_(listener),
      greet_(self.loop.alarm([this] { greet(); })) {
  if (options.cluster != 0) enter_cluster(options.cluster);
  if (promise_) promise_->on_made([this] { testify(); });
}

Lobby::~Lobby() {
  if (promise_) promise_->on_made(nullptr);
}

void Lobby::enter_cluster(ClusterId cluster) {
  self_.endpoint.set_cluster(cluster_ = cluster);
  if (promise_) self_.caller.epoch = std::max(self_.caller.epoch, promise_->epoch_in(cluster));
}

void Lobby::set_open(bool open) {
  if (std::exchange(open_, open) == open) return;
  interval_ = kGreetSoonest;
  opened_at_ = self_.loop.now();
  if (open) return greet();
  greet_->cancel();
  lines_.clear();
  offers_.clear();
}

bool Lobby::all_heard() const {
  return std::ranges::all_of(lines_, [](const auto& line) { return line.second.heard; });
}

Duration Lobby::dial_time(const Address& replica) const {
  const auto line = lines_.find(replica);
  return line != lines_.end() && line->second.call ? line->second.call->dial_time() : 0us;
}

bool Lobby::has_heard_enough() const { return all_heard() || self_.loop.now() - opened_at_ > kSilentAfter; }

std::unique_ptr<ServiceCall> Lobby::dial(const Address& replica) {
  return std::make_unique<ServiceCall>(self_.loop, self_.endpoint, replica, static_cast<ServiceCall::Listener&>(*this));
}

void Lobby::say_hello(ServiceCall& call) {
  // A replica that has not answered may yet be refused as too old, and would take a member's origin for the time.
  const bool understood = !self_.joined() || call.has_answered();
  Hello hello{self_.caller, self_.vitals, understood ? self_.origin : 0};
  if (!self_.joined()) hello.ended = self_.ended;
  call.send(hello);
}

void Lobby::greet() {
  const auto forgotten = [&](const auto& each) { return std::ranges::count(self_.replicas, each.first) == 0; };
  std::erase_if(lines_, forgotten);
  std::erase_if(offers_, forgotten);
  for (const Address& replica : self_.replicas) {
    Line& line = lines_[replica];
    if (!line.call || line.call->silent_for(kRedialAfter)) {
      offers_.erase(replica);
      line.call = dial(replica);
    }
    say_hello(*line.call);
    redial_alias(line);
  }
  greet_->after(interval_ + Duration(self_.rng.below(interval_.count() / 4)));
  interval_ = std::min(interval_ * 2, kGreetLatest);
}

// A replica that answers by another name may have an alias, or the address may have led astray for a while. A new call
// shows where it leads now. The old one stays until then, since a recovery may need all nodes at once.
void Lobby::redial_alias(Line& line) {
  ServiceCall& call = *line.call;
  const Instant now = self_.loop.now();
  const bool by_own_name = call.callee_name().empty() || call.callee_name() == call.replica();
  if (!by_own_name && now < line.redial_at) return;
  line.redial_at = now + kAliasRedialledEvery;
  if (by_own_name) return line.next_call.reset();
  line.next_call = dial(call.replica());
  say_hello(*line.next_call);
}

void Lobby::on_hung_up(ServiceCall& call, const Status& cause) {
  if (Line& line = lines_[call.replica()]; &call == line.next_call.get()) return line.next_call.reset();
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

bool Lobby::is_own_cluster(ClusterId cluster, const Offer& offer) {
  if (cluster_ != 0) return cluster == cluster_;
  Belonging belonging{.listed = lines_.size()};
  for (const auto& [replica, line] : lines_) {
    belonging.own +=
        line.cluster == cluster || (line.cluster == 0 && std::ranges::count(offer.replicas, replica) > 0) ? 1 : 0;
    const bool is_silent = line.cluster == 0 && has_heard_enough();
    belonging.former += is_silent && offer.former && std::ranges::count(*offer.former, replica) > 0 ? 1 : 0;
  }
  const bool meant = belonging.is_meant();
  if (meant && restored_as_ != 0 && !descends_from(cluster, restored_as_)) {
    listener_.on_denied(absl::PermissionDeniedError(fmt::format(
        "the log belongs to cluster {:016x}, which `lockstep init --from` did not form on this restored data",
        cluster)));
  } else if (meant) {
    enter_cluster(cluster);
  } else if (has_heard_enough()) {
    warning_.warn(self_.loop.now(),
                  "not joining cluster {:016x}: only {} of the {} addresses in --log are its replicas", cluster,
                  belonging.own, lines_.size());
  }
  return cluster_ != 0;
}

// One replica's address led to another. The call would outlast that mistake, and the first would never hear this node.
// The one that answers may not know of the first, so what the others have said counts too.
bool Lobby::is_misled(ServiceCall& call, const Offer* offer) const {
  const Address& meant = call.replica();
  if (call.callee_name().empty() || call.callee_name() == meant) return false;
  return self_.named.contains(meant) || (offer != nullptr && std::ranges::count(offer->replicas, meant) > 0);
}

// The replica that must lead a recovery needs to hear this node, which may not know of it.
void Lobby::learn_if_leaderless(ServiceCall& call, const Offer& offer) {
  if (offers_.empty() && cluster_ != 0 && call.cluster() == cluster_) self_.learn(offer.replicas);
}

void Lobby::on_offer(ServiceCall& call, Offer offer) {
  const Address& replica = call.replica();
  Line& line = lines_[replica];
  line.heard = true;
  line.denied = line.forked = false;
  line.cluster = call.cluster();
  std::erase(self_.nearby, replica);
  if (self_.nearby_leader == replica) self_.nearby_leader.clear();
  // An offer from a log that does not know of this start may have been meant for it as it was joining.
  const bool known = !self_.joined() || offer.seat == self_.caller.incarnation;
  // A node that knows the replicas by other names than their own need not call each twice.
  const bool informative =
      offer.replicas.size() > self_.replicas.size() || std::ranges::count(offer.replicas, replica) > 0;
  if (!offer.routed || !known || !is_own_cluster(line.cluster, offer)) {
    offers_.erase(replica);
    if (informative) learn_if_leaderless(call, offer);
    return listener_.on_offers();
  }
  if (!offer.leader && offer.zone == self_.caller.zone) self_.nearby.push_back(replica);
  if (offer.leader && offer.zone == self_.caller.zone) self_.nearby_leader = replica;
  if (informative) offer.leader&& self_.joined() ? self_.learn_all(offer.replicas) : self_.learn(offer.replicas);
  if (!self_.joined() && (offer.leader || self_.loop.now() >= register_at_)) {
    register_at_ = self_.loop.now() + kRegisterInterval;
    call.send(Register{{self_.caller.address, self_.caller.nonce, description_}, offer.seat});
  }
  offers_[replica] = std::move(offer);
  listener_.on_offers();
}

void Lobby::on_registered(ServiceCall& call, const Registered& registered) {
  if (self_.joined() || !self_.witness(registered.witness.epoch, registered.witness.seen)) return;
  self_.caller.incarnation = self_.vitals.incarnation = registered.incarnation;
  std::erase_if(offers_, [&](const auto& offer) { return offer.second.seat != registered.incarnation; });
  for (auto& [replica, line] : lines_) line.heard &= !line.call || offers_.contains(replica);
  greet_->this_turn();
  listener_.on_registered(call.cluster());
}

// Removed replicas that run again would say so of a healthy node.
void Lobby::on_forked(const Address& replica) {
  offers_.erase(replica);
  lines_[replica].heard = lines_[replica].forked = true;
  const size_t forked = std::ranges::count_if(lines_, [](const auto& line) { return line.second.forked; });
  if (forked >= raft::majority_of(self_.replicas.size()) && offers_.empty() && has_heard_enough())
    return listener_.on_dismissed({Dismissed::Cause::kForked});
  warning_.warn(self_.loop.now(),
                "ignoring {}, whose log lacks entries that this node has applied: it is a removed replica, or most "
                "replicas went back in time",
                replica);
}

void Lobby::on_summon(ServiceCall& call, const Summon& summon) {
  const bool again =
      summon.epoch == self_.caller.epoch && summon.epoch == summon_.epoch && summon.candidate == summon_.candidate;
  const bool may_testify =
      promise_ && (self_.joined() || call.cluster() == cluster_) && self_.ended != self_.caller.nonce;
  if (!may_testify || (summon.epoch <= self_.caller.epoch && !again)) return;
  summon_ = summon;
  summoner_ = call.replica();
  self_.caller.epoch = summon.epoch;
  testify();
  if (again) return;
  offers_.clear();
  listener_.on_summoned();
}

// The candidate repeats its summons, so a write that has failed is tried again.
void Lobby::testify() {
  if (self_.ended == self_.caller.nonce) return;
  if (promise_->epoch_in(cluster_) < summon_.epoch) return promise_->make({cluster_, summon_.epoch});
  const auto line = lines_.find(summoner_);
  if (line != lines_.end() && line->second.call && self_.caller.epoch == summon_.epoch)
    line->second.call->send(Testimony{summon_.candidate, {summon_.epoch, self_.vitals.seen}});
}

void Lobby::on_reply(ServiceCall& call, FromService reply, Slice /*bulk*/) {
  if (Line& line = lines_[call.replica()]; &call == line.next_call.get()) line.call = std::move(line.next_call);
  if (const auto* offer = std::get_if<Offer>(&reply); is_misled(call, offer)) {
    if (offer != nullptr) learn_if_leaderless(call, *offer);  // the address may have passed to a successor
    return on_hung_up(call, {});
  }
  std::visit(Cases{
                 [&](Offer& offer) { on_offer(call, std::move(offer)); },
                 [&](const Registered& registered) { on_registered(call, registered); },
                 [&](const Dismissed& dismissed) {
                   if (dismissed.cause == Dismissed::Cause::kForked) return on_forked(call.replica());
                   listener_.on_dismissed(dismissed);
                 },
                 [&](const Summon& summon) { on_summon(call, summon); },
                 [](const auto&) {},
             },
             reply);
}

}  // namespace lockstep::feed
