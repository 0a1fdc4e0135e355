// Which nodes serve, and at which addresses. Nodes find that out by probing each other through the log, so all come to
// the same view. Until somebody asks, it costs one note when a node starts to serve and one when it stops.
#pragma once

#include <deque>
#include <map>

#include "common/base/relaxed.h"
#include "node/server/notes.h"

namespace lockstep::server {

class Liveness {
 public:
  enum class State : uint8_t { kUnknown, kUp, kDown };

  // A node is down once it has let so many probes of one asker pass, which were sent this long apart. Only those count
  // that were applied well apart too, so a stall of the log, however long, costs a node only one of them.
  static constexpr int kUnansweredMax = 6;
  static constexpr Duration kProbePeriod = 250ms;
  static constexpr Duration kDownAfter = (kUnansweredMax - 1) * kProbePeriod;

  Liveness(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const PortAddresses& own_ports);

  // What this node says of itself in INFO and /ready. Whoever waits for it to serve may at once send clients, or stop
  // another node. So it says that only when every sentinel and map can name it.
  feed::NodeState own_state() const;

  State state_of(const feed::Member& member) const;
  bool is_up(feed::Incarnation node) const { return peers_.contains(node) && peers_.at(node).is_up; }
  const PortAddresses& ports_of(feed::Incarnation node) const { return peers_.at(node).ports; }  // if it is up
  uint64_t changes() const { return changes_; }  // counts the changes of any node's state

  // Probes the node until it has answered a probe that lies past that position, or has been declared down.
  void ask(feed::Incarnation node, Position past);
  bool has_answered(feed::Incarnation node, Position past) const;
  bool was_heard_within(feed::Incarnation node, Duration time) const;  // if it is up
  bool is_asking(feed::Incarnation node) const { return asked_.contains(node); }
  void check(feed::Incarnation node);  // asks a node that is up, unless it has been heard a moment ago

  bool is_joining() const;  // the others have yet to learn that this node serves
  void keep_silent_for(Duration length) { silent_until_ = loop_.now() + length; }  // its answers to probes wait
  void leave();                                                                    // declares this node down, for good
  bool has_left() const { return has_left_; }
  bool is_leaving() const;  // the others have yet to learn that, and may still

  void on_probe(feed::Incarnation origin, const Probe& probe);
  void on_up(feed::Incarnation origin, const Up& up);
  void on_down(const Down& down);
  void on_gap();
  void on_progress();

 private:
  struct Peer {
    bool is_up = false;
    PortAddresses ports;
    Position answered = 0;  // the latest probe that it has
    Instant heard_at;
  };
  struct Question {
    Position past = 0;
    bool is_for_client = false;  // and not just since another node is silent
    struct {
      int sent = 0;
      Instant sent_at;
      int counted = 0;
      Instant counted_at;
    } unanswered;  // of this node's probes
  };

  bool is_worth_checking(feed::Incarnation node) const;
  static bool is_due(const Question& question, Instant now);
  bool may_probe(Instant now);
  void on_own_probe(const Probe& probe);
  void owe_answer();
  void send_notes();
  bool send_answer();
  bool send_verdict();
  bool send_probe(Instant now);

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  const PortAddresses& own_ports_;
  std::unique_ptr<io::Alarm> alarm_;
  std::map<feed::Incarnation, Peer> peers_;
  std::map<feed::Incarnation, Question> asked_;
  Relaxed<uint64_t> changes_;
  Position gap_ended_at_ = 0;
  Instant next_note_at_;
  std::deque<Instant> probes_under_way_;  // when each was sent
  Duration round_trip_{0};                // of the last

  feed::Incarnation joined_as_ = 0;
  Position latest_probe_ = 0;  // of this node
  bool owes_answer_ = false;
  bool has_been_up_ = false;
  bool has_left_ = false;
  Instant leaving_until_;
  Instant silent_until_ = Instant::min();
};

}  // namespace lockstep::server
