// One question that a node puts to all others through the log, and who has answered it. An answer also shows that its
// node is serving and has applied the log as far as the question. It costs nothing until a client wants to know.
#pragma once

#include <map>

#include "node/server/notes.h"

namespace lockstep::server {

class RollCall {
 public:
  // `answer` is to post this node's answer to the question at that position. It counts for earlier ones too.
  RollCall(io::Loop& loop, machine::Backend& backend, Callback<void(Position)> answer);

  struct Round {
    Position position = 0;  // of its question; 0 if there has been none
    Instant began;
  };
  const Round& latest_own() const { return latest_own_; }
  bool answered(feed::Incarnation node, const Round& round) const;  // this node always has

  // Whether to ask once more: only if no node has asked, and nobody here has been told to, for so long.
  bool claim_question(Duration period);

  void on_question(feed::Incarnation origin);
  void on_answer(feed::Incarnation origin, Position question);

 private:
  io::Loop& loop_;
  machine::Backend& backend_;
  std::unique_ptr<io::Alarm> alarm_;
  Instant next_answer_at_;
  Round latest_;
  Round latest_own_;
  Instant claimed_at_;
  std::map<feed::Incarnation, Position> answers_;
};

// Forgets the starts that are no longer members, once there are a few of them.
template <typename T>
void forget_former_members(std::map<feed::Incarnation, T>& by_node, const machine::Backend& backend) {
  const size_t members = backend.member_count();
  if (by_node.size() <= members + members / 4) return;
  std::map<feed::Incarnation, T> current;
  for (const feed::Member& member : backend.members()) current.insert(by_node.extract(member.incarnation));
  by_node = std::move(current);
}

}  // namespace lockstep::server
