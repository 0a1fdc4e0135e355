#include "node/server/routing/liveness.h"

#include "node/server/roll_call.h"

namespace lockstep::server {
namespace {

constexpr uint32_t kFirstBehaviourWithProbes = 4;
constexpr Duration kCheckPeriod = 400ms;
constexpr int kSuspectedAtProbe = 3;
constexpr Duration kNoteLostAfter = 2s;
constexpr Duration kLeavingMax = 500ms;

// A node leaves a pause between its notes, so all together send at most 10,000 a second, however many clients ask.
constexpr Duration kPauseMin = 10ms;
constexpr Duration kPauseForEachMember = 200us;
constexpr size_t kNamesMax = 16;  // a probe of more nodes is one of all, so its size does not grow with the cluster

}  // namespace

bool Liveness::Question::is_due(Instant now) const { return probes == 0 || now - probed_at >= kProbePeriod; }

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
  return was_followed || member.behaviour_version < kFirstBehaviourWithProbes ? State::kDown : State::kUnknown;
}

void Liveness::ask(feed::Incarnation node, Position past) {
  const auto [question, is_new] = asked_.try_emplace(node);
  question->second.past = std::max(question->second.past, past);
  if (is_new) alarm_->this_turn();
}

bool Liveness::has_answered(feed::Incarnation node, Position past) const {
  const auto peer = peers_.find(node);
  return peer != peers_.end() && peer->second.answered > past;
}

bool Liveness::was_heard_within(feed::Incarnation node, Duration time) const {
  return loop_.now() - peers_.at(node).heard_at < time;
}

void Liveness::check(feed::Incarnation node) {
  const auto peer = peers_.find(node);
  if (peer == peers_.end() || node == backend_.incarnation() || is_asking(node)) return;
  if (peer->second.is_up && loop_.now() - peer->second.heard_at >= kCheckPeriod) ask(node, 0);
}

// A log that takes no writes may keep the note waiting for long, while this node serves reads.
bool Liveness::is_joining() const { return own_ports_.can_be_named() && !has_been_up_ && backend_.hindrance().empty(); }

void Liveness::leave() {
  has_left_ = true;
  if (own_ports_.can_be_named() && announcer_.post(Down{{joined_as_}})) leaving_until_ = loop_.now() + kLeavingMax;
}

bool Liveness::is_leaving() const { return is_up(joined_as_) && loop_.now() < leaving_until_; }

void Liveness::on_probe(feed::Incarnation origin, const Probe& probe) {
  const auto names = [&](feed::Incarnation node) {
    return probe.nodes.empty() || std::ranges::count(probe.nodes, node) > 0;
  };
  if (origin == backend_.incarnation()) own_note_awaited_until_ = {};
  if (names(backend_.incarnation())) {
    latest_probe_ = backend_.shown();
    owe_answer();
  }
  if (asked_.empty()) return;
  const Instant now = loop_.now();
  bool is_suspected = false;
  for (auto& [node, question] : asked_) {
    if (!names(node) || !question.is_due(now)) continue;
    ++question.probes;
    question.probed_at = now;
    is_suspected = is_suspected || question.probes == kSuspectedAtProbe;
  }
  // Nodes often die together. If each were probed only when it is next in line, their clients would wait for each in
  // turn.
  if (is_suspected) {
    for (const auto& [node, peer] : peers_) check(node);
  }
  alarm_->this_turn();
}

void Liveness::on_up(feed::Incarnation origin, const Up& up) {
  if (origin == backend_.incarnation()) has_been_up_ = true;
  Peer& peer = peers_[origin];
  if (!peer.is_up) changes_ += 1;
  peer = {.is_up = true, .ports = up.ports, .answered = up.probe, .heard_at = loop_.now()};
  if (const auto question = asked_.find(origin); question != asked_.end()) {
    question->second.probes = 0;
    if (up.probe > question->second.past) asked_.erase(question);
    alarm_->this_turn();
  }
  const size_t known = peers_.size();
  forget_former_members(peers_, backend_);
  if (peers_.size() < known) changes_ += 1;  // nobody will find out that those are down
}

void Liveness::on_down(feed::Incarnation origin, const Down& down) {
  if (origin == backend_.incarnation()) own_note_awaited_until_ = {};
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
    if (send_question(now) || answered) {
      next_note_at_ = now + std::max(kPauseMin, static_cast<int>(backend_.member_count()) * kPauseForEachMember);
    }
  }
  if (owes_answer_ || !asked_.empty()) alarm_->after(now < next_note_at_ ? next_note_at_ - now : kPauseMin);
}

bool Liveness::send_answer() {
  if (!owes_answer_ || !announcer_.post(Up{latest_probe_, own_ports_})) return false;
  owes_answer_ = false;
  return true;
}

bool Liveness::send_question(Instant now) {
  if (now < own_note_awaited_until_) return false;
  Probe probe;
  Down down;
  for (const auto& [node, question] : asked_) {
    if (question.probes >= kUnansweredMax) down.nodes.push_back(node);
    if (question.is_due(now)) probe.nodes.push_back(node);
  }
  if (down.nodes.empty() && probe.nodes.empty()) return false;
  if (probe.nodes.size() > kNamesMax) probe.nodes.clear();
  if (!announcer_.post(down.nodes.empty() ? Note(probe) : Note(down))) return false;
  own_note_awaited_until_ = now + kNoteLostAfter;
  return true;
}

}  // namespace lockstep::server
