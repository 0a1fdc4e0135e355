#include "log/feed/branches.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace lockstep::feed {
namespace {

constexpr Duration kTickInterval = 100ms;
constexpr Duration kLivelyFor = 500ms;  // a child quiet for longer is sent no newcomers, and holds no place
constexpr Duration kDropAfter = 3s;
constexpr size_t kBacklogBytesMax = 512 * kKiB;  // to one child; when full, entries wait in the tail
constexpr size_t kEntriesBytesEnough = 256 * kKiB;
constexpr size_t kLongMessageBytes = 2 * kMiB;
// Children may keep so many long messages that the tail has let go, or more if those come to no more than these bytes.
constexpr size_t kOutlivingMessages = 2;
constexpr size_t kOutlivingBytes = 16 * kMiB;
constexpr size_t kAsksMax = 64;
constexpr size_t kInsistingMax = 32;
// A child limps if it holds up one message in a hundred, which sets its subtree's p99, and others do much better.
constexpr uint64_t kStallsHarmless = 10;  // per mille
constexpr uint64_t kTimesUsualStalls = 3;
constexpr Duration kLimpsAfter = 500ms;  // when all begin to stall, one is the first
constexpr Duration kOustedStaysFor = 2500ms;
constexpr Duration kShedStaysFor = 3s;

// The few children that take entries are kept first, since a follower may have hundreds that only send.
constexpr auto kFed = std::views::take_while([](const auto& child) { return child.takes_entries(); });

}  // namespace

Branches::Child::Child(Branches& owner, std::unique_ptr<wire::Link> link)
    : parent(owner), number(++owner.children_seen_), channel(std::move(link), *this), heard(owner.loop_.now()) {}

void Branches::Child::on_message(View head, Slice bulk) {
  heard = parent.loop_.now();
  if (channel.incoming_bytes() == 0) parent.long_senders_.on_end(number);
  auto message = deserialize<ToParent>(head);
  if (!message || std::holds_alternative<Attach>(*message) == place.has_value()) return parent.drop(*this);
  if (auto* attach = std::get_if<Attach>(&*message)) return parent.place(*this, std::move(*attach));
  if (const auto* told = std::get_if<Stalls>(&*message)) {
    stalls = told->per_mille;
    return;
  }
  parent.on_up(*this, std::get<Up>(*message), std::move(bulk));
}

void Branches::Child::on_piece() {
  heard = parent.loop_.now();
  if (channel.incoming_bytes() < kLongMessageBytes) return;
  parent.long_senders_.on_piece(number);
  parent.update_pauses();
}

void Branches::Child::ask_to_move() {
  asked_to_move = true;
  channel.send(ToChild(Waiting{.leaves = true}));
}

Branches::Branches(io::Loop& loop, wire::Endpoint& endpoint, Bytes zone, const raft::Tail& tail,
                   Duration stranded_after)
    : loop_(loop),
      endpoint_(endpoint),
      zone_(std::move(zone)),
      tail_(tail),
      stranded_after_(stranded_after),
      tick_(loop.alarm([this] { tick(); })) {
  endpoint_.serve(wire::Service::kFeed, [this](std::unique_ptr<wire::Link> link) {
    children_.emplace_back(*this, std::move(link));
    if (!tick_->pending()) tick_->after(kTickInterval);
  });
}

Branches::~Branches() { endpoint_.serve(wire::Service::kFeed, nullptr); }

void Branches::drop(Child& child) {
  children_.remove_if([&](const Child& other) { return &other == &child; });
  update_pauses();
}

void Branches::dismiss_up_only() {
  children_.remove_if([](const Child& child) { return child.place && child.place->up_only; });
}

void Branches::drain() {
  draining_ = true;
  for (Child& child : children_ | kFed) child.ask_to_move();
}

bool Branches::is_drained() const {
  return std::ranges::none_of(
      children_, [&](const Child& child) { return child.asked_to_move && loop_.now() - child.heard <= kLivelyFor; });
}

bool Branches::is_kin(const Child& child, View zone) const {
  if (!child.takes_entries() || child.has_lost_place() || (!child.paused && loop_.now() - child.heard > kLivelyFor))
    return false;
  return is_local(zone) ? is_local(child.place->zone) : child.place->zone == zone;
}

// Another zone gets one child here, which feeds the rest of it.
uint32_t Branches::room_for(View zone) const {
  const size_t kin = std::ranges::count_if(children_ | kFed, [&](const Child& child) { return is_kin(child, zone); });
  const size_t limit = is_local(zone) ? fanout_ : 1;
  return limit - std::min(limit, kin);
}

bool Branches::has_child_in(View zone, View address) const {
  return std::ranges::any_of(children_, [&](const Child& child) {
    return child.place && child.place->zone == zone && child.place->address == address;
  });
}

bool Branches::hears_any_of(const std::vector<Address>& addresses) const {
  return std::ranges::any_of(children_, [&](const Child& child) {
    const bool is_heard = child.heard >= child.proven_at && loop_.now() - child.heard < 2 * kLivelyFor;
    return child.place && (child.paused || is_heard) && std::ranges::count(addresses, child.place->address) > 0;
  });
}

bool Branches::has_unproven_call_from(const std::vector<Address>& addresses) const {
  return std::ranges::any_of(children_, [&](const Child& child) {
    return child.place && child.heard < child.proven_at && std::ranges::count(addresses, child.place->address) > 0;
  });
}

uint32_t Branches::weight() const {
  uint32_t weight = 1;
  for (const Child& child : children_ | kFed) weight += child.place->weight;
  return weight;
}

Position Branches::next_wanted() const {
  Position next = UINT64_MAX;
  for (const Child& child : children_ | kFed) next = std::min(next, child.place->next);
  return next;
}

void Branches::place(Child& child, Attach attach) {
  const auto same = [&](const Child& other) {
    return other.place && other.place->address == attach.address && other.place->up_only == attach.up_only;
  };
  const bool returning = std::ranges::any_of(
      children_, [&](const Child& other) { return same(other) && !other.place->insist && !other.has_lost_place(); });
  const bool usable = upward_ != nullptr && !stranded_at_ && (attach.up_only ? depth_ <= 1 : !draining_) &&
                      (attach.depth_below == 0 || (depth_ + 1 < attach.depth_below && !is_limping_relay()));
  const size_t insisting =
      std::ranges::count_if(children_, [](const Child& other) { return other.place && other.place->insist; });
  Child* lightest = nullptr;
  for (Child& other : children_ | kFed) {
    if (!is_kin(other, attach.zone) || other.place->address == attach.avoid || same(other)) continue;
    if (lightest == nullptr || other.burden() < lightest->burden()) lightest = &other;
  }
  bool fits =
      attach.up_only || returning || room_for(attach.zone) > 0 || (lightest == nullptr && attach.depth_below == 0);
  // A much lighter child makes way, or a subtree that has lost its place would hang from a leaf.
  if (usable && !fits && attach.depth_below == 0 && attach.weight > kNodeFanout * lightest->place->weight) {
    drop(*std::exchange(lightest, nullptr));
    fits = true;
  }
  fits = fits || (usable && oust_for(attach));
  if (usable && (fits || (attach.insist && insisting < kInsistingMax))) {
    if (children_.remove_if(same) > 0) child.proven_at = loop_.now() + 2 * kLivelyFor;
    attach.insist &= !fits || fanout_ == 0;  // a leader that feeds nobody would send it away again
    if (!attach.up_only) {
      children_.splice(std::ranges::find_if_not(children_, &Child::takes_entries), children_,
                       std::ranges::find(children_, child.number, &Child::number));
    }
    child.place = std::move(attach);
    send_route(child);
    stream(child);
    return update_pauses();
  }
  const bool below = usable && lightest != nullptr && (attach.depth_below == 0 || depth_ + 2 < attach.depth_below);
  if (below) lightest->place->weight += attach.weight;  // until it says so itself, so that a crowd spreads out
  child.channel.send(ToChild(Redirect{below ? lightest->place->address : Address()}));
  drop(child);
}

void Branches::send_route(Child& child) {
  Route route{depth_ + 1, upward_->is_root()};
  if (upward_->adds_reading() && child.channel.link().peer_dialect() >= wire::kDialectWithReadings)
    route.adds_reading = true;
  child.channel.send(ToChild(route));
}

// A child that limps feeds nobody, so its place is wasted on it. But only a node that has a place may take it, or two
// that limp would oust each other for ever.
bool Branches::oust_for(const Attach& attach) {
  const auto limping = std::ranges::find_if(
      children_, [&](const Child& child) { return child.verdict.limps && is_kin(child, attach.zone); });
  if (attach.depth_below == 0 || limping == children_.end()) return false;
  limping->ousted_at = loop_.now();
  return true;
}

// Siblings have like work. So one that stalls far more often has a worse machine, and if all stall, none limps.
void Branches::judge_stalls() {
  std::vector<uint32_t> known;
  if (stalls_) known.push_back(*stalls_);
  for (const Child& child : children_) {
    if (child.stalls) known.push_back(*child.stalls);
  }
  if (known.empty()) return;
  std::ranges::sort(known);
  uint64_t limit = kTimesUsualStalls * known[(known.size() - 1) / 3];
  if (limping_ && stalls_) limit = std::min(limit, *stalls_ / kTimesUsualStalls);  // the steady ones may have left
  for (Child& child : children_) {
    const bool exceeds = child.stalls > (limit + kStallsHarmless) / (child.verdict.limps ? 2 : 1);
    if (!exceeds) child.steady_at = loop_.now();
    child.verdict.limps = loop_.now() - child.steady_at >= kLimpsAfter;
  }
  const bool any_limps = std::ranges::any_of(children_, [](const Child& child) { return child.verdict.limps; });
  for (Child& child : children_) {
    child.verdict.sibling_limps = any_limps && child.stalls && !child.verdict.limps;
    if (std::exchange(child.told, child.verdict) != child.verdict) child.channel.send(ToChild(child.verdict));
  }
}

void Branches::on_up(Child& child, const Up& up, Slice runs) {
  if (upward_ == nullptr) {  // the next Route makes the child send it all again
    if (up.ask != 0 && child.asks.empty()) child.asks.push_back({});
    return update_pauses();
  }
  if (std::exchange(child.place->weight, up.weight) != up.weight) upward_->set_weight(weight());
  child.sluggish = up.sluggish || up.suspect;
  if (up.sluggish && child.takes_entries()) upward_->suspect();
  for (const Vitals& vitals : up.vitals) upward_->report(vitals);
  for (const Register& registration : up.registrations) upward_->enroll(registration);
  if (up.ask != 0) {
    const uint64_t ticket = upward_->ask(up.urgent);
    if (!child.asks.empty() && (child.asks.back().ticket == ticket || child.asks.size() == kAsksMax))
      child.asks.pop_back();
    child.asks.push_back({up.ask, ticket, child.heard});
  }
  if (runs.bytes.empty()) return;
  for_proposals_->submit(std::move(runs),
                         up.reading ? std::optional(Reading{child.place->address, *up.reading}) : std::nullopt);
  if (!long_senders_.empty() || for_proposals_->congested()) update_pauses();
}

void Branches::update_pauses() {
  const bool congested = upward_ != nullptr && for_proposals_->congested();
  for (Child& child : children_) {
    const bool paused = child.place && (congested || long_senders_.must_wait(child.number));
    if (std::exchange(child.paused, paused) == paused) continue;
    child.heard = child.resumed_at = loop_.now();
    child.channel.link().pause_reading(paused);
  }
}

void Branches::on_uncongested() {
  if (std::ranges::any_of(children_, &Child::paused)) update_pauses();
}

void Branches::reroute(Upward* upward, uint32_t depth, size_t fanout, Upward* shortcut) {
  upward_ = upward;
  for_proposals_ = shortcut != nullptr ? shortcut : upward;
  depth_ = depth;
  fanout_ = fanout;
  set_failing(upward == nullptr, false);
  update_pauses();
  if (upward == nullptr) return;
  upward->set_weight(weight());
  for (Child& child : children_) {
    child.asks.clear();
    if (child.place) send_route(child);
  }
}

void Branches::set_failing(bool failing, bool stranded) {
  if (!failing && upward_ != nullptr) return stranded_at_.reset();
  stranded_at_ = std::min(stranded_at_.value_or(Instant::max()), loop_.now() + (stranded ? 0us : stranded_after_));
}

void Branches::set_limping(bool limping, const Address& parent) {
  limping_ = limping;
  if (!limping || upward_ == nullptr || loop_.now() < warn_at_) return;
  warn_at_ = loop_.now() + kLimpingRepeatedEvery;
  for (Child& child : children_) {
    if (child.place) child.channel.send(ToChild(Redirect{parent}));
  }
}

void Branches::answer(const Answer& answer) {
  const Instant now = loop_.now();
  for (Child& child : children_) {
    if (child.asks.empty()) continue;
    Answer own = answer;
    own.ask = 0;
    for (; !child.asks.empty() && child.asks.front().ticket <= answer.ask; child.asks.pop_front()) {
      own.ask = child.asks.front().number;
      // Time spent unread, behind a full log, is not this hop's fault either.
      own.held_us = now - child.resumed_at < kLivelyFor ? UINT32_MAX : (now - child.asks.front().at).count();
    }
    if (own.ask == 0) continue;
    if (own.present > own.time)
      child.channel.send(ToChild(Answer{.time = own.present, .outlook = {.full = own.clocks_disagree}}));
    child.channel.send(ToChild(own));
  }
}

void Branches::publish(uint32_t epoch, Position through) {
  if (epoch == epoch_ && through == through_) return;
  epoch_ = epoch;
  through_ = through;
  for (Child& child : children_ | kFed) stream(child);
}

void Branches::send_now() {
  for (Child& child : children_ | kFed) child.channel.link().flush();
}

void Branches::stream(Child& child) {
  if (!child.takes_entries()) return;
  Position& next = child.place->next;
  while (std::max(next, tail_.first()) <= through_) {
    if (child.channel.backlog() >= kBacklogBytesMax || child.holds_long_message()) return child.channel.watch_drain();
    const raft::Records records = tail_.range(std::max(next, tail_.first()), through_, kEntriesBytesEnough);
    if (records.empty()) return;
    next = records.back().position() + 1;
    child.long_message_bytes = records.back().size() >= kBacklogBytesMax ? records.back().size() : 0;
    child.channel.send(ToChild(Entries{epoch_}), raft::slices_of(records));
  }
}

// A follower that has become the leader has more children than it should. Each is served while it finds another parent,
// since between regions that can take as long as a lease.
void Branches::shed_excess() {
  if (upward_ == nullptr) return;
  Child* lightest = nullptr;
  size_t count = 0;
  for (Child& child : children_) {
    if (!is_kin(child, zone_) || child.place->insist) continue;
    ++count;
    if (lightest == nullptr || child.place->weight < lightest->place->weight) lightest = &child;
  }
  if (count <= fanout_) return;
  lightest->ask_to_move();
  lightest->shed_at = loop_.now();
}

// A child keeps the entry that it is being sent, and any number of zones may each have a slow one. Those that are
// furthest behind lose their connection. They come back for the newest entries, and read the rest from a replica's log.
void Branches::shed_stragglers() {
  std::map<Position, size_t, std::greater<>> outliving;
  for (const Child& child : children_ | kFed) {
    if (child.holds_long_message() && child.place->next <= tail_.first())
      outliving[child.place->next] = child.long_message_bytes;
  }
  size_t count = 0;
  size_t bytes = 0;
  for (const auto& [next, message_bytes] : outliving) {
    bytes += message_bytes;
    if (++count <= kOutlivingMessages || bytes <= kOutlivingBytes) continue;
    children_.remove_if([&](const Child& child) { return child.holds_long_message() && child.place->next == next; });
  }
}

void Branches::tick() {
  const Instant now = loop_.now();
  children_.remove_if([&](const Child& child) { return !child.paused && now - child.heard > kDropAfter; });
  children_.remove_if([&](const Child& child) {
    return child.ousted_at && (child.place->weight == 1 || now - *child.ousted_at > kOustedStaysFor);
  });
  children_.remove_if([&](const Child& child) { return child.shed_at && now - *child.shed_at > kShedStaysFor; });
  if (upward_ == nullptr || !for_proposals_->congested()) {
    if (const std::optional<uint64_t> silent = long_senders_.tick())
      drop(*std::ranges::find(children_, *silent, &Child::number));
  }
  shed_excess();
  shed_stragglers();
  judge_stalls();
  update_pauses();
  if (upward_ != nullptr) upward_->set_weight(weight());
  const bool stranded = stranded_at_ && now >= *stranded_at_;
  for (Child& child : children_) {
    const bool waits = child.paused || !child.asks.empty() || child.channel.incoming_bytes() > 0;
    if (child.place && (waits || stranded)) child.channel.send(ToChild(Waiting{stranded}));
  }
  if (!children_.empty()) tick_->after(kTickInterval);
}

}  // namespace lockstep::feed
