#include "node/server/slot_map.h"

#include "common/base/hash.h"

namespace lockstep::server {
namespace {

constexpr Duration kRoundLife = 1s;  // maps are made from one summons for this long
// The node that gives the map may see the summons 2 s late. A write sent by the old map is answered within 2 s, and
// plain reads reflect it 2 s after that.
constexpr Duration kHandover = kRoundLife + 3 * 2s;
// A connection can seem settled in a bucket that its client has meanwhile used elsewhere.
constexpr Duration kMoving = 2 * SlotUse::kPeriod + kHandover + 3s;

uint64_t id_of(const Deal& deal) { return hash64(serialize(deal.hands)); }

}  // namespace

SlotMap::SlotMap(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const Options& options)
    : roll_call(loop, backend, [this](Position question) { answer(question); }),
      loop_(loop),
      backend_(backend),
      announcer_(announcer),
      options_(options),
      own_{.strict_address = options.strict_address, .weight = Headroom::kFullWeight},
      handover_(loop.alarm([] {})),
      moving_until_(kBuckets) {}

std::optional<RollCall::Round> SlotMap::recent_round() const {
  return loop_.now() < summoned_at_ + kRoundLife ? std::optional(roll_call.latest()) : std::nullopt;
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
  std::set<feed::Incarnation> dealt;
  for (const Deal::Hand& hand : deal_.hands) {
    if (hand.weight > 0) dealt.insert(hand.node);
  }
  return dealt.size() == present.size() && std::ranges::all_of(present, [&](const feed::Member& member) {
           return dealt.contains(member.incarnation) && standing_of(member.incarnation).deal == own_.deal;
         });
}

bool SlotMap::note_keys(Session& session, const commands::Command& command, resp::Args args, Instant now) const {
  if (deal_.hands.empty()) return handover_->pending();
  if (!session.slot_use) session.slot_use = std::make_unique<SlotUse>(deal_number_);
  SlotUse& use = *session.slot_use;
  const Share& share = session.strict_port ? strict_ : plain_;
  bool strict = false;
  use.routed_by.reset();
  commands::for_each_key(command, args, [&](size_t index) {
    if (use.routed_by && !use.follows_map()) return;
    const uint16_t slot = slot_of(args[index]);
    const size_t bucket = slot / kBucketSlots;
    if (!use.routed_by) {
      use.routed_by = slot;
      use.note(slot, now, share.expected, share.slots_needed);
    } else if (slot != use.routed_by) {
      strict = true;  // a library that lets this through may have sent its writes of that key elsewhere
    }
    if (handover_->pending()) {
      // Other nodes' keys come too: by an old map if this node has no share, and when a library resends to any node.
      const bool by_map = share.own[bucket] || use.follows_map() || plain_.own.none();
      strict = strict || now < moving_until_[bucket] || (by_map && !use.is_settled_in(bucket));
    }
  });
  return strict;
}

bool SlotMap::has_old_map(const Session& session, Instant now) const {
  const SlotUse* use = session.slot_use.get();
  if (use == nullptr || !use->follows_map()) return false;
  // Told to come back to the same node, redis-py takes that for a replica. Its old releases give no name.
  if (session.library.empty() || session.library.starts_with("redis-py") || session.library.starts_with("valkey-py")) {
    return false;
  }
  const Share& share = session.strict_port ? strict_ : plain_;
  return use->may_have_old_map(deal_number_, use->routed_by && !share.own[*use->routed_by / kBucketSlots], now);
}

Bytes SlotMap::own_address(bool strict) const {
  if (strict) return own_.strict_address;
  const std::vector<feed::Member> members = backend_.members();
  const auto own = std::ranges::find(members, backend_.incarnation(), &feed::Member::incarnation);
  return own == members.end() ? options_.listen : own->client_address;
}

void SlotMap::on_summons(feed::Incarnation origin) {
  roll_call.on_question(origin);
  handover_->after(kHandover);
  if (backend_.state() == feed::NodeState::kServing) summoned_at_ = loop_.now();
}

void SlotMap::on_deal(feed::Incarnation origin, const Deal& deal) {
  roll_call.on_question(origin);
  const bool missed_one = deal.replaces != own_.deal && deal.replaces != earlier_deal_;
  const Buckets before = plain_.own;
  // Older maps may name this address for any bucket, since it may have been another incarnation's.
  const bool was_left_out = !deal_.hands.empty() && before.none();
  if (deal.hands != deal_.hands) {
    deal_ = deal;
    ++deal_number_;
    dealt_at_ = backend_.shown();
    earlier_deal_ = std::exchange(own_.deal, id_of(deal));
    plain_ = share_of(false);
    strict_ = share_of(true);
  }
  const Instant until = loop_.now() + kMoving;
  for (size_t bucket = 0; bucket < kBuckets; ++bucket) {
    if (missed_one || was_left_out || before[bucket] != plain_.own[bucket]) moving_until_[bucket] = until;
  }
}

SlotMap::Share SlotMap::share_of(bool strict) const {
  const auto hand = static_cast<size_t>(std::ranges::find(deal_.hands, backend_.incarnation(), &Deal::Hand::node) -
                                        deal_.hands.begin());
  if (hand == deal_.hands.size()) return {};
  const auto add = [](Buckets& buckets, const BucketRange& range) {
    for (size_t bucket = range.first; bucket < range.end; ++bucket) buckets[bucket] = true;
  };
  Share share;
  for (const BucketRange& range : ranges_of(deal_, strict)) {
    if (range.hand == hand) add(share.own, range);
  }
  add(share.expected = share.own, home_of(deal_, hand));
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
