#include "node/server/slot_map.h"

#include "common/base/hash.h"
#include "node/data/keyspace/cluster_mode.h"

namespace lockstep::server {
namespace {

static_assert(std::is_same_v<std::variant_alternative_t<keyspace::kSummonsNote, Note>, Summons>);
static_assert(std::is_same_v<std::variant_alternative_t<keyspace::kSurveyNote, Note>, Survey>);

constexpr Duration kRoundLife = 1s;     // maps are made from one summons for this long
constexpr Duration kLongAbsence = 10s;  // longer than a restart
constexpr Duration kWatchSpan = 2s;     // from WATCH to EXEC

uint64_t id_of(const Deal& deal) { return hash64(serialize(deal.hands)); }

std::set<feed::Incarnation> nodes_with_slots(const Deal& deal) {
  std::set<feed::Incarnation> nodes;
  for (const Deal::Hand& hand : deal.hands) {
    if (hand.weight > 0) nodes.insert(hand.node);
  }
  return nodes;
}

// Its old releases give no name.
bool may_be_redis_py(const Session& session) {
  return session.library.empty() || session.library.starts_with("redis-py") || session.library.starts_with("valkey-py");
}

}  // namespace

SlotMap::SlotMap(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const Options& options)
    : roll_call(loop, backend, [this](Position question) { answer(question); }),
      loop_(loop),
      backend_(backend),
      announcer_(announcer),
      options_(options),
      own_{.strict_address = options.strict_address, .weight = Headroom::kFullWeight} {}

std::optional<RollCall::Round> SlotMap::recent_round() const {
  return reads_strictly() && loop_.now() < summoned_at_ + kRoundLife ? std::optional(roll_call.latest()) : std::nullopt;
}

std::vector<feed::Member> SlotMap::members_to_await() const {
  std::set<feed::Incarnation> away;
  for (const Deal::Hand& hand : deal_.hands) {
    if (hand.weight == 0 && !roll_call.answered(hand.node, {dealt_at_})) away.insert(hand.node);
  }
  std::vector<feed::Member> members = backend_.members();
  std::erase_if(members, [&](const feed::Member& member) { return away.contains(member.incarnation); });
  return members;
}

const Standing& SlotMap::standing_of(feed::Incarnation node) const {
  static const Standing of_old_release{.weight = Headroom::kFullWeight};
  if (node == backend_.incarnation()) return own_;
  const auto found = standings_.find(node);
  return found == standings_.end() ? of_old_release : found->second;
}

Deal SlotMap::propose(Visitor<bool(feed::Incarnation)> is_present) const {
  std::vector<feed::Member> members = backend_.members();
  std::ranges::sort(members, {}, &feed::Member::peer_address);
  Deal deal{.replaces = own_.deal};
  for (const feed::Member& member : members) {
    Deal::Hand& hand = deal.hands.emplace_back(Deal::Hand{member.incarnation});
    if (!is_present(hand.node)) continue;
    hand.weight = standing_of(hand.node).weight;
    hand.has_strict_port = !standing_of(hand.node).strict_address.empty();
  }
  return deal;
}

bool SlotMap::is_agreed(std::span<const feed::Member> present) const {
  const std::set<feed::Incarnation> dealt = nodes_with_slots(deal_);
  return dealt.size() == present.size() && std::ranges::all_of(present, [&](const feed::Member& member) {
           return dealt.contains(member.incarnation) && standing_of(member.incarnation).deal == own_.deal;
         });
}

bool SlotMap::lacks_deal() const {
  const bool has_hand = dealt_in_as_ != 0 && dealt_in_as_ == backend_.incarnation();  // that is 0 until it has joined
  return !has_hand && backend_.behaviour() >= 3 && reads_strictly();
}

bool SlotMap::reads_strictly() const {
  if (backend_.behaviour() < 3) return summonses_ > 0 || !deal_.hands.empty();  // the log does not keep it yet
  return backend_.settings().default_consistency == keyspace::Settings::Consistency::kStrict;
}

bool SlotMap::note_keys(Session& session, const commands::Command& command, resp::Args args) const {
  if (!deal_.hands.empty() || session.slot_use || may_have_missed_map_of(session)) {
    if (!session.slot_use) session.slot_use = std::make_unique<SlotUse>();
    SlotUse& use = *session.slot_use;
    const Share& share = session.strict_port ? strict_ : plain_;
    use.routed_by.reset();
    commands::for_each_key(command, args, [&](size_t index) {
      if (use.routed_by) return;
      use.routed_by = slot_of(args[index]);
      if (!deal_.hands.empty()) use.note(*use.routed_by, share, deal_number_, summonses_, session.last_active);
    });
  }
  return !session.chose_consistency && reads_strictly();
}

bool SlotMap::has_old_map(const Session& session, Instant now) const {
  const SlotUse* use = session.slot_use.get();
  if (use == nullptr || !use->follows_map()) return false;
  if (may_be_redis_py(session)) return false;  // told to come back to the same node, it takes that for a replica
  if (moves_watches(session) && now < watches_end_at_) return false;
  // Telling it of every deal would cost it this node at its next restart.
  if (is_spoiled_by_telling(session) && !use->was_told()) return has_long_absence_unknown_to(session, now);
  const Share& share = session.strict_port ? strict_ : plain_;
  return use->may_have_old_map(deal_number_, use->routed_by && !share.own[*use->routed_by / kBucketSlots], now);
}

bool SlotMap::may_be_in_cluster_mode(const Session& session) const {
  const SlotUse* use = session.slot_use.get();
  return is_in_use() && (use == nullptr || use->may_follow_map() || use->has_followed_map());
}

// Deals are not stored, and a node without a copy cannot even know whether a map is in use.
bool SlotMap::may_have_missed_map_of(const Session& session) const {
  return resends_for_loading(session) && (lacks_deal() || (!backend_.has_served() && backend_.applied() == 0));
}

bool SlotMap::resends_for_loading(const Session& session) {
  return !session.library.empty() && may_be_redis_py(session);
}

bool SlotMap::may_resend_to_all_nodes(const Session& session) const {
  const SlotUse* use = session.slot_use.get();
  return use != nullptr && use->routed_by && !use->takes_all_slots_here(summonses_) && may_be_redis_py(session) &&
         (deal_.hands.size() > 1 || may_have_missed_map_of(session));
}

bool SlotMap::has_long_absence_unknown_to(const Session& session, Instant now) const {
  return std::ranges::any_of(absences_, [&](const auto& entry) {
    return session.created < entry.second.unknown_until && now - entry.second.since >= kLongAbsence;
  });
}

void SlotMap::on_turned_away(const Session& session) {
  if (!is_spoiled_by_telling(session)) return;
  for (auto& [address, absence] : absences_) {
    if (session.created < absence.unknown_until) absence.unknown_until = loop_.now() + kLongAbsence;
  }
}

std::optional<Bytes> SlotMap::address_to_watch_at(const Session& session) const {
  const SlotUse* use = session.slot_use.get();
  if (use == nullptr || !use->follows_map() || !use->routed_by || !moves_watches(session)) return std::nullopt;
  const size_t bucket = *use->routed_by / kBucketSlots;
  if ((session.strict_port ? strict_ : plain_).own[bucket]) return std::nullopt;
  for (const BucketRange& range : ranges_of(deal_, session.strict_port)) {
    if (bucket < range.end) return address_of(deal_.hands[range.hand].node, session.strict_port);
  }
  return std::nullopt;
}

bool SlotMap::is_misplaced_subscriber(const Session& session, const std::set<View>& shard_channels) const {
  if (dealt_in_as_ != backend_.incarnation() || !session.name.starts_with("ioredis-cluster(ssubscriber)")) return false;
  const Buckets& own = (session.strict_port ? strict_ : plain_).own;
  return std::ranges::any_of(shard_channels, [&](View channel) { return !own[slot_of(channel) / kBucketSlots]; });
}

std::optional<Bytes> SlotMap::address_of(feed::Incarnation node, bool strict) const {
  if (strict) {
    const Bytes& address = standing_of(node).strict_address;
    return address.empty() ? std::nullopt : std::optional(address);
  }
  const std::vector<feed::Member> members = backend_.members();
  const auto member = std::ranges::find(members, node, &feed::Member::incarnation);
  return member == members.end() ? std::nullopt : std::optional(member->client_address);
}

void SlotMap::on_summons(feed::Incarnation origin) {
  roll_call.on_question(origin);
  ++summonses_;
  if (backend_.state() == feed::NodeState::kServing) summoned_at_ = loop_.now();
}

void SlotMap::on_deal(feed::Incarnation origin, const Deal& deal) {
  roll_call.on_question(origin);
  if (deal.hands == deal_.hands) return;
  // A node's absence is urgent, and the others keep their homes.
  const bool is_urgent = nodes_with_slots(deal).size() < nodes_with_slots(deal_).size();
  watches_end_at_ = loop_.now() + (is_urgent ? 0s : kWatchSpan);
  deal_ = deal;
  ++deal_number_;
  dealt_in_as_ =
      std::ranges::count(deal.hands, backend_.incarnation(), &Deal::Hand::node) > 0 ? backend_.incarnation() : 0;
  dealt_at_ = backend_.shown();
  own_.deal = id_of(deal);
  plain_ = share_of(false);
  strict_ = share_of(true);
  note_absences();
}

void SlotMap::note_absences() {
  const std::set<feed::Incarnation> dealt = nodes_with_slots(deal_);
  for (const Bytes& address : std::exchange(dealt_addresses_, {}))
    absences_[address] = {loop_.now(), loop_.now() + kLongAbsence};
  for (const feed::Member& member : backend_.members()) {
    if (!dealt.contains(member.incarnation)) continue;
    dealt_addresses_.insert(member.client_address);
    absences_.erase(member.client_address);
  }
}

SlotMap::Share SlotMap::share_of(bool strict) const {
  const auto hand = static_cast<size_t>(std::ranges::find(deal_.hands, backend_.incarnation(), &Deal::Hand::node) -
                                        deal_.hands.begin());
  Share share{.ever = (strict ? strict_ : plain_).ever};
  if (hand == deal_.hands.size()) return share;
  const auto add = [](Buckets& buckets, const BucketRange& range) {
    for (size_t bucket = range.first; bucket < range.end; ++bucket) buckets[bucket] = true;
  };
  for (const BucketRange& range : ranges_of(deal_, strict)) {
    if (range.hand == hand) add(share.own, range);
  }
  add(share.expected = share.own, home_of(deal_, hand));
  share.ever |= share.expected;
  share.slots_needed = SlotUse::slots_needed(share.expected.count());
  return share;
}

void SlotMap::answer(Position question) {
  if (const Instant now = loop_.now(); headroom_.is_due(now)) {
    headroom_.sample({now, loop_.idle_time(), options_.cpu_time().runnable}, others_busy());
  }
  own_.question = question;
  own_.weight = headroom_.weight();
  own_.busy_percent = headroom_.busy_percent();
  announcer_.post(own_);
  if (!std::ranges::all_of(backend_.members(), knows_all_notes)) announcer_.post(Presence{question});
}

// Nothing, unless clients here would follow a new deal.
std::optional<int> SlotMap::others_busy() const {
  std::vector<int> busy;
  for (const Deal::Hand& hand : deal_.hands) {
    if (hand.weight > 0 && hand.node != backend_.incarnation()) busy.push_back(standing_of(hand.node).busy_percent);
  }
  if (busy.empty() || !own_.has_cluster_clients) return std::nullopt;
  std::ranges::sort(busy);
  return busy[busy.size() / 2];
}

void SlotMap::on_standing(feed::Incarnation origin, const Standing& standing) {
  roll_call.on_answer(origin, standing.question);
  standings_[origin] = standing;
  forget_former_members(standings_, backend_);
}

}  // namespace lockstep::server
