#include "models/recovery.h"

#include <absl/container/flat_hash_set.h>
#include <absl/functional/function_ref.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <deque>
#include <string_view>

namespace lockstep::models {
namespace {

using Set = uint8_t;    // of replicas, nodes or entries, one bit each
using Term = uint8_t;   // the epoch times `kRounds`, plus the round
using Index = uint8_t;  // of an entry. Entries form a tree, so it also stands for the log that ends there
constexpr int kRounds = 16;
constexpr int kNone = -1;

constexpr Set only(int member) { return 1U << member; }
constexpr bool has(Set set, int member) { return (set & only(member)) != 0; }
constexpr int epoch_of(Term term) { return term / kRounds; }

// Any entry may also carry a client's write.
enum class Kind : uint8_t { kWrite, kLead, kJoin, kAdmit, kDrop, kExclude, kReadmit, kRebuild };
struct Entry {
  Set path = only(0);  // itself and all before it
  Term term = 0;
  Kind kind = Kind::kWrite;
  uint8_t subject = 0;
  uint8_t salt = 0;  // of a node that joins
};

enum class Trust : uint8_t { kUntrusted, kVoter, kTrusted, kLeader };  // a voter awaits its recovery's first entry
struct Replica {
  Index log = 0;
  Term term = 0;
  Trust trust = Trust::kTrusted;
  bool went_back = false;  // and has not caught up since. Only the search knows this
  bool has_farewell = false;
  bool is_twin = false;  // one of the two processes that have one address

  bool trusted() const { return trust >= Trust::kTrusted; }
  auto operator<=>(const Replica&) const = default;
};

struct Node {
  Set joins = only(0);  // the entries that register this start
  Index seen = 0;
  uint8_t epoch = 0;
  bool serving = true;
  uint8_t promise = 0;  // the epoch of its last testimony, on its disk
  uint8_t salt = 0;     // a start takes over an admitted seat only from one with the same

  Node restarted() const { return {.joins = 0, .epoch = promise, .serving = false, .promise = promise, .salt = salt}; }
};

struct State {
  std::array<Entry, 8> entries;
  std::array<Replica, 6> replicas;  // processes
  std::array<Node, 3> nodes;
  Index newest = 0;
  Index shown = 0;  // the furthest entry that a serving node has seen
  Set committed = only(0);
  uint8_t restarts = 0;
  uint8_t orders = 0;
  Index last_order = 0;
  bool broken = false;

  bool has_twins() const { return std::ranges::any_of(replicas, &Replica::is_twin); }
  std::string_view bytes() const { return {reinterpret_cast<const char*>(this), sizeof(State)}; }
  bool holds(int log, int entry) const { return has(entries[log].path, entry); }
  auto rank(int log) const { return std::pair(entries[log].term, std::popcount(entries[log].path)); }
};
static_assert(std::has_unique_object_representations_v<State>);

// In the text, % stands for a replica, # for a number, and & and @ for sets of replicas and of nodes.
struct Step {
  std::string_view text;
  std::array<int, 3> values{};
};

std::string describe(const Step& step) {
  std::string line;
  const int* value = step.values.data();
  for (const char c : step.text) {
    if (c == '%' || c == '#') {
      line += static_cast<char>((c == '%' ? 'A' : '0') + *value++);
    } else if (c == '&' || c == '@') {
      line += '{';
      for (Set set = *value++; set != 0; set &= set - 1)
        line += static_cast<char>((c == '&' ? 'A' : '0') + std::countr_zero(set));
      line += '}';
    } else {
      line += c;
    }
  }
  return line;
}

// The steps that can follow one state.
class Successors {
 public:
  using Visitor = absl::FunctionRef<void(const State&, const Step&)>;

  Successors(Rule rule, Bounds bounds, const State& state, Visitor visit)
      : rule_(rule),
        bounds_(bounds),
        now_(state),
        visit_(visit),
        processes_(bounds.replicas + (state.has_twins() ? 1 : 0)) {}

  void visit_all() const {
    const bool is_last = now_.newest == bounds_.entries;
    if (is_last && std::popcount(now_.entries[now_.newest].path) > now_.newest) return;  // it can never branch
    const bool may_restart = !is_last && now_.restarts < bounds_.restarts;
    for (int r = 0; r < processes_; ++r) {
      const bool leads = now_.replicas[r].trust == Trust::kLeader;
      if (leads) replicate(r);
      if (leads) commit(r);
      if (!is_last) leads ? propose(r) : stand(r);
      if (may_restart) restart_replica(r);
      if (!is_last && bounds_.twin && !now_.has_twins()) start_twin(r);
    }
    if (!is_last && now_.orders < bounds_.orders) rebuild();
    for (int n = 0; n < bounds_.nodes; ++n) {
      for (int entry = 1; entry <= now_.newest; ++entry) deliver(entry, n);
      if (may_restart) restart_node(n);
    }
  }

  static bool has_exclusions(Rule rule) { return rule >= Rule::kExclusionCommitted && rule <= Rule::kExclusionStrict; }

 private:
  struct Seat {
    int join = 0;  // or `kNone`
    bool admitted = true;
    uint8_t salt = 0;
  };

  Set twins() const {
    return replicas_where([](const Replica& replica) { return replica.is_twin; });
  }
  int addresses_of(Set replicas) const {
    return std::popcount(replicas) - (std::popcount<Set>(replicas & twins()) / 2);
  }
  bool is_majority(Set replicas) const { return 2 * addresses_of(replicas) > bounds_.replicas; }
  bool is_doubled(Set replicas) const { return addresses_of(replicas) < std::popcount(replicas); }
  bool may_go_back(int r) const {
    return !is_majority(only(r) | twins() | replicas_where([](const Replica& other) { return other.went_back; }));
  }
  bool is_about(int entry, Kind kind, int subject) const {
    return now_.entries[entry].kind == kind && now_.entries[entry].subject == subject;
  }
  template <typename Predicate>
  Set replicas_where(Predicate predicate) const {
    Set set = 0;
    for (int r = 0; r < processes_; ++r) set |= predicate(now_.replicas[r]) ? only(r) : 0;
    return set;
  }

  Seat seat_of(int n, int log) const {
    Seat seat;
    for (int entry = 1; entry <= log; ++entry) {
      if (!now_.holds(log, entry)) continue;
      if (is_about(entry, Kind::kDrop, n)) seat = {kNone, rule_ == Rule::kReturnNeedsNoAdmission, seat.salt};
      if (now_.entries[entry].kind == Kind::kRebuild) seat = {kNone, false};
      if (const uint8_t salt = now_.entries[entry].salt; is_about(entry, Kind::kJoin, n))
        seat = {entry, seat.admitted && seat.salt == salt, salt};
      seat.admitted |= is_about(entry, Kind::kAdmit, n);
    }
    return seat;
  }
  bool is_seated(int n, int log) const {
    const int join = seat_of(n, log).join;
    return join != kNone && has(now_.nodes[n].joins, join);
  }

  // The log's last exclusion, unless one of `readmissions` ends it.
  int exclusion_in(int log, Set readmissions = UINT8_MAX) const {
    int exclusion = kNone;
    for (int entry = 1; entry <= log; ++entry) {
      if (!now_.holds(log, entry)) continue;
      if (now_.entries[entry].kind == Kind::kExclude) exclusion = entry;
      if (now_.entries[entry].kind == Kind::kReadmit && has(readmissions, entry)) exclusion = kNone;
    }
    return exclusion;
  }

  static void enter(Replica& replica, Term term) {
    if (epoch_of(term) > epoch_of(replica.term)) replica.trust = Trust::kUntrusted;
    if (term > replica.term) replica.trust = std::min(replica.trust, Trust::kTrusted);
    replica.has_farewell &= replica.trusted();
    replica.term = term;
  }
  static void trust(Replica& replica, Trust trust) {
    replica.trust = trust;
    replica.went_back = false;
  }
  static void append(State& next, int r, Kind kind, int subject = 0) {
    Replica& leader = next.replicas[r];
    const Set path = next.entries[leader.log].path | only(++next.newest);
    next.entries[next.newest] = {path, leader.term, kind, static_cast<uint8_t>(subject)};
    if (kind == Kind::kJoin) next.entries[next.newest].salt = next.nodes[subject].salt;
    leader.log = next.newest;
  }

  void propose(int r) const {
    const auto log = [&](Kind kind, int subject, std::string_view text) {
      State next = now_;
      append(next, r, kind, subject);
      if (kind == Kind::kJoin) next.nodes[subject].joins |= only(next.newest);
      visit_(next, {text, {r, next.newest, subject}});
    };
    log(Kind::kWrite, 0, "% logs #, a write");
    const int last = now_.replicas[r].log;
    for (int n = 0; n < bounds_.nodes; ++n) {
      const Seat seat = seat_of(n, last);
      if (seat.join != kNone) log(Kind::kDrop, n, "% logs #, which drops node #");
      if (!now_.nodes[n].serving && !is_seated(n, last)) log(Kind::kJoin, n, "% logs #, by which node # joins");
      if (seat.join != kNone && !seat.admitted && cannot_be_overlooked(seat.join))
        log(Kind::kAdmit, n, "% logs #, which admits node #");
    }
    if (!has_exclusions(rule_)) return;
    if (exclusion_in(last) != kNone) return log(Kind::kReadmit, 0, "% logs #, which ends the exclusion");
    for (int other = 0; other < processes_; ++other) {
      if (other != r) log(Kind::kExclude, other, "% logs #, which excludes %");
    }
  }

  bool cannot_be_overlooked(int join) const {
    const Set holders = replicas_where([&](const Replica& replica) { return now_.holds(replica.log, join); });
    return now_.holds(now_.shown, join) || (has(now_.committed, join) && addresses_of(holders) == bounds_.replicas);
  }

  void replicate(int r) const {
    const Replica& leader = now_.replicas[r];
    for (int other = 0; other < processes_; ++other) {
      if (other == r || is_doubled(only(r) | only(other)) || now_.replicas[other].term > leader.term) continue;
      State next = now_;
      Replica& follower = next.replicas[other];
      enter(follower, leader.term);
      follower.log = leader.log;
      if (follower.trust == Trust::kVoter) trust(follower, Trust::kTrusted);
      visit_(next, {"% stores #", {other, leader.log}});
    }
  }

  void commit(int r) const {
    const Replica& leader = now_.replicas[r];
    Set counted = replicas_where([&](const Replica& other) { return other.trusted() && other.term == leader.term; });
    const int exclusion = exclusion_in(leader.log, rule_ == Rule::kExclusionSeen ? UINT8_MAX : now_.committed);
    if (exclusion != kNone) counted &= ~only(now_.entries[exclusion].subject);
    for (int entry = 0; entry <= leader.log; ++entry) {
      if (now_.entries[entry].term != leader.term) continue;
      const Set holders = replicas_where(
          [&](const Replica& other) { return other.term == leader.term && now_.holds(other.log, entry); });
      if (!is_majority(holders & counted)) return;
      State next = now_;
      next.committed |= only(entry);
      visit_(next, {"% commits # with &", {r, entry, holders & counted}});
      if (entry == leader.log) rejoin(next, holders, holders & counted);
    }
  }

  void rejoin(const State& committed, Set holders, Set counted) const {
    for (int r = 0; r < processes_; ++r) {
      if (!has(holders, r) || now_.replicas[r].trusted()) continue;
      const Set superseded = has(twins(), r) ? twins() & ~only(r) : 0;
      if (!is_majority(counted & ~superseded)) continue;
      State next = committed;
      // The leader's roll tells the others so, within that epoch.
      if (superseded != 0) {
        Replica& twin = next.replicas[std::countr_zero(superseded)];
        if (epoch_of(twin.term) == epoch_of(next.replicas[r].term)) twin.trust = Trust::kUntrusted;
      }
      trust(next.replicas[r], Trust::kTrusted);
      for (int other = 0; other < processes_; ++other) next.replicas[other].has_farewell &= !has(counted, other);
      visit_(next, {"% rejoins, with the word of &", {r, counted}});
    }
  }

  void stand(int r) const {
    const Replica& candidate = now_.replicas[r];
    const Set willing =
        replicas_where([&](const Replica& other) { return now_.rank(other.log) <= now_.rank(candidate.log); });
    const Set trusted = replicas_where(
        [&](const Replica& other) { return other.trusted() && epoch_of(other.term) == epoch_of(candidate.term); });
    for (Set voters = willing; voters != 0; voters = (voters - 1) & willing) {
      if (!has(voters, r) || !is_majority(voters) || is_doubled(voters)) continue;
      Term term = 0;
      for (int voter = 0; voter < processes_; ++voter) {
        if (has(voters, voter)) term = std::max(term, now_.replicas[voter].term);
      }
      if ((voters & ~trusted) == 0) visit_(elected(now_, r, voters, term + 1), {"% is elected by &", {r, voters}});
      for (Set witnesses = 0; witnesses < only(bounds_.nodes); ++witnesses) recover(r, voters, witnesses, term);
      if (now_.orders < bounds_.orders) recover_by_order(r, voters, term);
    }
  }

  // It must lose nothing if no voter's disk has gone back.
  void recover_by_order(int r, Set voters, Term known) const {
    State next = now_;
    if ((voters & replicas_where([](const Replica& voter) { return voter.went_back; })) != 0)
      give_up_all_but(next, now_.replicas[r].log);
    visit_(ordered(next, r, voters, known), {"% recovers with & by order", {r, voters}});
  }

  // The replicas begin anew from what one node has seen. It must lose nothing if no node has ever seen more.
  void rebuild() const {
    for (int n = 0; n < bounds_.nodes; ++n) {
      const Node& node = now_.nodes[n];
      if (!node.serving) continue;
      State next = now_;
      give_up_all_but(next, node.seen);
      next.replicas.fill({.went_back = true});
      next.replicas[0].log = node.seen;
      next = ordered(next, 0, only(bounds_.replicas) - 1, node.epoch * kRounds);
      next.entries[next.newest].kind = Kind::kRebuild;
      visit_(next, {"the log is rebuilt from node #", {n}});
    }
  }

  State ordered(State next, int r, Set voters, Term known) const {
    if (rule_ != Rule::kOrdersStepFromKnownEpochs) known = std::ranges::max(now_.entries, {}, &Entry::term).term;
    next = elected(next, r, voters, (epoch_of(known) + 2) * kRounds);
    // Replicas would take each other's entries for their own.
    next.broken |= std::ranges::count(now_.entries, next.replicas[r].term, &Entry::term) > 0;
    ++next.orders;
    next.last_order = next.newest;
    return next;
  }

  // The nodes that have seen any other entry are emptied.
  void give_up_all_but(State& next, int log) const {
    next.committed &= now_.entries[log].path;
    next.shown = std::bit_width<Set>(now_.entries[log].path & now_.entries[now_.shown].path) - 1;
    for (Node& node : next.nodes) {
      if (!now_.holds(log, node.seen)) node = Node{.salt = node.salt}.restarted();
    }
  }

  void recover(int r, Set voters, Set witnesses, Term term) const {
    int epoch = epoch_of(term) + 1;
    int reported = kNone;
    for (int n = 0; n < bounds_.nodes; ++n) {
      const Node& node = now_.nodes[n];
      if (!has(witnesses, n)) continue;
      if (!now_.holds(now_.replicas[r].log, node.seen)) return;
      epoch = std::max(epoch, node.epoch + 1);
      if (node.serving) reported = std::max<int>(reported, node.seen);
    }
    const bool witnessed = reported != kNone && are_enough(witnesses, reported, now_.replicas[r].log);
    if (std::popcount(voters) < bounds_.replicas && !witnessed && !has_shortcut(r, voters, witnesses)) return;
    State next = now_;
    for (int n = 0; n < bounds_.nodes; ++n) {
      if (!has(witnesses, n)) continue;
      next.nodes[n].epoch = epoch;
      if (rule_ != Rule::kPromiseOnlyInMemory) next.nodes[n].promise = epoch;
    }
    visit_(elected(next, r, voters, epoch * kRounds), {"% recovers with & and the nodes @", {r, voters, witnesses}});
  }

  // The members as of the furthest entry that was reported must testify, and all that join later in the log.
  bool are_enough(Set witnesses, int reported, int log) const {
    if (rule_ == Rule::kDropCountsOnceCommitted)
      reported = std::bit_width<Set>(now_.entries[log].path & now_.committed) - 1;
    int missing = 0;
    int heard = 0;
    for (int n = 0; n < bounds_.nodes; ++n) {
      const int join = seat_of(n, reported).join;
      Set starts = join == kNone ? 0 : only(join);
      for (int entry = reported + 1; entry <= log; ++entry) {
        if (now_.holds(log, entry) && is_about(entry, Kind::kJoin, n)) starts |= only(entry);
      }
      const Set testified = has(witnesses, n) ? now_.nodes[n].joins : 0;
      if (starts != 0) ++((starts & ~testified) == 0 ? heard : missing);
    }
    return missing == 0 || (rule_ == Rule::kMostMembers && missing < heard);
  }

  bool has_shortcut(int r, Set voters, Set witnesses) const {
    const Replica& candidate = now_.replicas[r];
    if (!candidate.trusted()) return false;
    if (const int exclusion = exclusion_in(candidate.log); exclusion != kNone) {
      const bool seen = rule_ == Rule::kExclusionCommitted || now_.holds(now_.shown, exclusion);
      return seen && has(now_.committed, exclusion) && !has(voters, now_.entries[exclusion].subject);
    }
    if (!candidate.has_farewell) return rule_ == Rule::kTrustedCandidate;
    for (int n = 0; n < bounds_.nodes; ++n) {
      const Node& node = now_.nodes[n];
      if (has(witnesses, n) && node.serving && is_seated(n, candidate.log) && node.epoch <= epoch_of(candidate.term))
        return true;
    }
    return rule_ == Rule::kFarewellAlone;
  }

  State elected(State next, int r, Set voters, Term term) const {
    for (int voter = 0; voter < processes_; ++voter) {
      if (!has(voters, voter)) continue;
      enter(next.replicas[voter], term);
      next.replicas[voter].trust = std::max(next.replicas[voter].trust, Trust::kVoter);
    }
    trust(next.replicas[r], Trust::kLeader);
    next.broken = term >= next.entries[next.shown].term && !next.holds(next.replicas[r].log, next.shown);
    append(next, r, Kind::kLead);
    return next;
  }

  // A committed entry may reach a node at any later time, and the node may skip those before it.
  void deliver(int entry, int n) const {
    const Node& node = now_.nodes[n];
    const Term term = now_.entries[entry].term;
    if (!has(now_.committed, entry) || now_.holds(node.seen, entry)) return;
    if (epoch_of(term) < node.epoch && rule_ != Rule::kWitnessesHeedOldEpochs) return;
    State next = now_;
    const bool serves_on = node.serving && rule_ == Rule::kDroppedNodeServesOn;
    if (!serves_on && !(is_seated(n, entry) && seat_of(n, entry).admitted)) {
      next.nodes[n] = node.restarted();
      if (node.serving) visit_(next, {"node # learns that it was dropped", {n}});
      return;
    }
    next.nodes[n].seen = entry;
    next.nodes[n].epoch = std::max<uint8_t>(node.epoch, epoch_of(term));
    next.nodes[n].serving = true;
    if (!now_.holds(now_.shown, entry)) next.shown = entry;
    next.broken = !now_.holds(next.shown, now_.shown);
    for (int later = 1; later <= now_.newest; ++later)
      next.broken |= now_.entries[later].term > term && !now_.holds(later, entry);
    visit_(next, {"node # serves #", {n, entry}});
  }

  void restart_node(int n) const {
    State next = now_;
    ++next.restarts;
    Node& node = next.nodes[n];
    node = node.restarted();
    visit_(next, {"node # restarts", {n}});
    if (!bounds_.twin || node.promise == 0) return;
    node.epoch = node.promise = 0;
    if (rule_ != Rule::kLostPromiseGoesUnnoticed) ++node.salt;
    visit_(next, {"node # restarts on a directory that lacks its promise", {n}});
  }

  void start_twin(int r) const {
    if (!may_go_back(r)) return;
    State next = now_;
    next.replicas[r].is_twin = true;
    for (Index entry = 0; entry <= now_.newest; ++entry) {
      next.replicas[processes_] = {entry, now_.entries[entry].term, Trust::kUntrusted, true, false, true};
      visit_(next, {"% starts at the address of %, on a disk that ends at #", {processes_, r, entry}});
    }
  }

  void restart_replica(int r) const {
    const Replica& replica = now_.replicas[r];
    start_again(now_, r, "% restarts", "% restarts on a disk that ends at #");
    if (rule_ < Rule::kFarewellAlone || !replica.trusted()) return;
    for (int other = 0; other < processes_; ++other) {
      const Replica& heir = now_.replicas[other];
      if (other == r || !heir.trusted() || heir.term != replica.term || !now_.holds(heir.log, replica.log)) continue;
      State next = now_;
      next.replicas[other].has_farewell = true;
      start_again(next, r, "% says farewell and restarts", "% says farewell and restarts on a disk that ends at #");
    }
  }

  // An old disk may hold any log that there has been, since late messages could bring an empty one that far.
  void start_again(State next, int r, std::string_view intact, std::string_view old) const {
    ++next.restarts;
    Replica& replica = next.replicas[r];
    replica.trust = Trust::kUntrusted;
    replica.has_farewell = false;
    visit_(next, {intact, {r}});
    if (!now_.holds(now_.shown, now_.last_order)) return;
    if (!may_go_back(r)) return;
    for (Index entry = 0; entry <= now_.newest; ++entry) {
      replica = {entry, now_.entries[entry].term, Trust::kUntrusted, true, false, replica.is_twin};
      visit_(next, {old, {r, entry}});
    }
  }

  Rule rule_;
  Bounds bounds_;
  const State& now_;
  Visitor visit_;
  int processes_;  // of replicas
};

// Breadth first, so that the first counterexample is a shortest one.
class Search {
 public:
  Search(Rule rule, Bounds bounds) : rule_(rule), bounds_(bounds) { start_.replicas[0].trust = Trust::kLeader; }

  Finding run() {
    add(start_, 0);
    for (size_t next = 0; next < reached_.size() && !reached_.back().state.broken; ++next) {
      Successors(rule_, bounds_, reached_[next].state, [&](const State& state, const Step&) {
        if (!reached_.back().state.broken) add(state, next);
      }).visit_all();
    }
    return {reached_.size(), reached_.back().state.broken ? retrace() : std::vector<std::string>()};
  }

 private:
  struct Reached {
    State state;
    uint32_t from;
  };
  struct ByState {
    size_t operator()(const Reached* one) const { return absl::HashOf(one->state.bytes()); }
    bool operator()(const Reached* one, const Reached* other) const {
      return one->state.bytes() == other->state.bytes();
    }
  };

  // States that differ only in the order of the replicas count as one, unless entries name replicas.
  State canonical(State state) const {
    if (!Successors::has_exclusions(rule_))
      std::sort(state.replicas.begin(), state.replicas.begin() + bounds_.replicas + (state.has_twins() ? 1 : 0));
    return state;
  }

  void add(const State& state, uint32_t from) {
    reached_.push_back({canonical(state), from});
    if (!known_.insert(&reached_.back()).second) reached_.pop_back();
  }

  // The steps are taken again from the start, so that each replica keeps its name.
  std::vector<std::string> retrace() const {
    std::deque<size_t> path;
    for (size_t at = reached_.size() - 1; at != 0; at = reached_[at].from) path.push_front(at);
    std::vector<std::string> steps;
    State state = start_;
    for (const size_t at : path) {
      const State before = state;
      std::string line;
      Successors(rule_, bounds_, before, [&](const State& next, const Step& step) {
        if (!line.empty() || canonical(next).bytes() != reached_[at].state.bytes()) return;
        state = next;
        line = describe(step);
      }).visit_all();
      steps.push_back(line);
    }
    return steps;
  }

  Rule rule_;
  Bounds bounds_;
  State start_;
  std::deque<Reached> reached_;
  absl::flat_hash_set<const Reached*, ByState, ByState> known_;
};

}  // namespace

Finding search(Rule rule, Bounds bounds) { return Search(rule, bounds).run(); }

}  // namespace lockstep::models
