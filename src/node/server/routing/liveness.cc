#include "node/server/routing/liveness.h"

#include <ranges>

#include "node/server/roll_call.h"

namespace lockstep::server {
namespace {

constexpr Duration kCheckPeriod = 400ms;
constexpr int kSuspectedAtProbe = 3;
constexpr Duration kWellApart = Liveness::kProbePeriod * 4 / 5;
// Distance explains a way to the log and back of up to this long, and probes then go by the clock. A longer one is
// overload, which holds up the answers too, so each probe waits for the one before.
constexpr Duration kFarthest = 850ms;
constexpr Duration kProbeLostAfter = 2s;
constexpr Duration kLeavingMax = 500ms;

// A node leaves a pause between its notes, so all together send at most 10,000 a second, however many clients ask.
constexpr Duration kPauseMin = 10ms;
constexpr Duration kPauseForEachMember = 200us;
constexpr size_t kNamesMax = 16;  // a probe of more nodes is one of all, so its size does not grow with the cluster

bool names(const Probe& probe, feed::Incarnation node) {
  return probe.nodes.empty() || std::ranges::count(probe.nodes, node) > 0;
}

}  // namespace

Liveness::Liveness(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const PortAddresses& own_ports)
    : loop_(loop),
      backend_(backend),
      announcer_(announcer),
      own_ports_(own_ports),
      alarm_(loop.alarm([this] { send_notes(); })) {}

feed::NodeState Liveness::own_state() const {
  const feed::NodeState state = backend_.state();
  return state == feed::NodeState::kServing && is_joining() ? feed::NodeState::kCatchingUp : state;
}

Liveness::State Liveness::state_of(const feed::Member& member) const {
  if (const auto peer = peers_.find(member.incarnation); peer != peers_.end())
    return peer->second.is_up ? State::kUp : State::kDown;
  // An incarnation is the position at which its node joined. This node has seen every note of one that joined later.
  const bool was_followed = member.incarnation > std::max(backend_.incarnation(), gap_ended_at_);
  return was_followed ? State::kDown : State::kUnknown;
}

void Liveness::ask(feed::Incarnation node, Position past) {
  const auto [question, is_new] = asked_.try_emplace(node);
  question->second.past = std::max(question->second.past, past);
  question->second.is_for_client = true;
  if (is_new) alarm_->this_turn();
}

bool Liveness::has_answered(feed::Incarnation node, Position past) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.answered > past;
}

bool Liveness::was_heard_within(feed::Incarnation node, Duration time) const {
  return loop_.now() - peers_.at(node).heard_at < time;
}

bool Liveness::is_worth_checking(feed::Incarnation node) const {
  return node != backend_.incarnation() && is_up(node) && !was_heard_within(node, kCheckPeriod);
}

void Liveness::check(feed::Incarnation node) {
  if (is_worth_checking(node)) ask(node, 0);
}

// A log that takes no writes may keep the note waiting for long, while this node serves reads.
bool Liveness::is_joining() const { return own_ports_.can_be_named() && !has_been_up_ && backend_.hindrance().empty(); }

void Liveness::leave() {
  has_left_ = true;
  if (own_ports_.can_be_named() && announcer_.post(Down{{joined_as_}})) leaving_until_ = loop_.now() + kLeavingMax;
}

bool Liveness::is_leaving() const { return is_up(joined_as_) && loop_.now() < leaving_until_; }

void Liveness::on_probe(feed::Incarnation origin, const Probe& probe) {
  if (names(probe, backend_.incarnation())) {
    latest_probe_ = backend_.shown();
    owe_answer();
  }
  if (origin == backend_.incarnation()) on_own_probe(probe);
}

void Liveness::on_own_probe(const Probe& probe) {
  const Instant now = loop_.now();
  if (!probes_under_way_.empty()) {
    round_trip_ = now - probes_under_way_.front();
    probes_under_way_.pop_front();
  }
  for (auto& [node, question] : asked_) {
    auto& probes = question.unanswered;
    if (!names(probe, node) || (probes.counted > 0 && now - probes.counted_at < kWellApart)) continue;
    ++probes.counted;
    probes.counted_at = now;
  }
  alarm_->this_turn();
}

void Liveness::on_up(feed::Incarnation origin, const Up& up) {
  if (origin == backend_.incarnation()) has_been_up_ = true;
  Peer& peer = peers_[origin];
  if (!peer.is_up) changes_ += 1;
  peer = {.is_up = true, .ports = up.ports, .answered = up.probe, .heard_at = loop_.now()};
  if (const auto question = asked_.find(origin); question != asked_.end()) {
    question->second.unanswered = {};
    if (up.probe > question->second.past) asked_.erase(question);
    alarm_->this_turn();
  }
  const size_t known = peers_.size();
  forget_former_members(peers_, backend_);
  if (peers_.size() < known) changes_ += 1;  // nobody will find out that those are down
}

void Liveness::on_down(const Down& down) {
  changes_ += 1;
  for (const feed::Incarnation node : down.nodes) {
    peers_[node].is_up = false;
    asked_.erase(node);
    if (node == backend_.incarnation()) owe_answer();
  }
}

// It may have missed any node's note, and one that declared it down.
void Liveness::on_gap() {
  peers_.clear();
  probes_under_way_.clear();
  changes_ += 1;
  gap_ended_at_ = backend_.shown();
  joined_as_ = 0;
}

void Liveness::on_progress() {
  const bool is_new = std::exchange(joined_as_, backend_.incarnation()) != backend_.incarnation();
  if (is_new && own_ports_.can_be_named()) owes_answer_ = true;
  if ((owes_answer_ || !asked_.empty()) && !alarm_->pending()) send_notes();
}

void Liveness::owe_answer() {
  owes_answer_ = true;
  alarm_->this_turn();
}

void Liveness::send_notes() {
  // The others may have been cut off as well, so their silence until now says nothing.
  if (has_left_ || backend_.state() != feed::NodeState::kServing) return asked_.clear();
  const Instant now = loop_.now();
  if (now >= next_note_at_) {
    const bool answered = send_answer();
    if (send_verdict() || send_probe(now) || answered) {
      next_note_at_ = now + std::max(kPauseMin, static_cast<int>(backend_.member_count()) * kPauseForEachMember);
    }
  }
  if (owes_answer_ || !asked_.empty()) alarm_->after(now < next_note_at_ ? next_note_at_ - now : kPauseMin);
}

bool Liveness::send_answer() {
  if (!owes_answer_ || loop_.now() < silent_until_ || !announcer_.post(Up{latest_probe_, own_ports_})) return false;
  owes_answer_ = false;
  return true;
}

bool Liveness::send_verdict() {
  Down down;
  for (const auto& [node, question] : asked_) {
    if (question.unanswered.counted >= kUnansweredMax) down.nodes.push_back(node);
  }
  if (down.nodes.empty() || !announcer_.post(down)) return false;
  for (const feed::Incarnation node : down.nodes) asked_.at(node).unanswered.counted = 0;  // for a note that is lost
  return true;
}

bool Liveness::is_due(const Question& question, Instant now) {
  return question.unanswered.sent == 0 || now - question.unanswered.sent_at >= kProbePeriod;
}

bool Liveness::may_probe(Instant now) {
  if (!probes_under_way_.empty() && now - probes_under_way_.back() >= kProbeLostAfter) probes_under_way_.clear();
  return probes_under_way_.empty() || std::max(round_trip_, now - probes_under_way_.front()) <= kFarthest;
}

bool Liveness::send_probe(Instant now) {
  if (!may_probe(now)) return false;
  // Nodes often die together. If each were probed only when it is next in line, their clients would wait for each in
  // turn.
  const auto is_suspected = [&](const Question& question) {
    return question.is_for_client && is_due(question, now) && question.unanswered.sent + 1 >= kSuspectedAtProbe;
  };
  if (std::ranges::any_of(asked_ | std::views::values, is_suspected)) {
    for (const auto& [node, peer] : peers_) {
      if (is_worth_checking(node)) asked_.try_emplace(node);
    }
  }
  Probe probe;
  for (const auto& [node, question] : asked_) {
    if (is_due(question, now)) probe.nodes.push_back(node);
  }
  if (probe.nodes.empty() || !announcer_.post(probe.nodes.size() > kNamesMax ? Probe{} : probe)) return false;
  probes_under_way_.push_back(now);
  for (const feed::Incarnation node : probe.nodes) {
    auto& probes = asked_.at(node).unanswered;
    ++probes.sent;
    probes.sent_at = now;
  }
  return true;
}

}  // namespace lockstep::server
