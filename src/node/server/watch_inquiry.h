// A node that has started, or has skipped a part of the log, has missed the notes of stray_watches.h. It asks a few of
// the others at a time for what they know, until one can tell it all or none seems able to.
#pragma once

#include <set>

#include "node/server/notes.h"

namespace lockstep::server {

class WatchInquiry {
 public:
  WatchInquiry(io::Loop& loop, machine::Backend& backend, Announcer& announcer)
      : loop_(loop), backend_(backend), announcer_(announcer), alarm_(loop.alarm([this] { ask(); })) {}

  bool is_over() const { return is_over_; }
  void pursue();  // while the node serves
  void begin_again();

  void on_own_question();
  void on_withdrawal(feed::Incarnation node, uint64_t client);
  bool awaits(const KnownWatches& answer) const;
  // An answer is as of its question, so such a watch may still be in it.
  bool was_withdrawn(const Watching& watch) const { return withdrawn_.contains({watch.node, watch.client}); }
  void on_answer(feed::Incarnation origin, const KnownWatches& answer);  // one that it awaits

 private:
  std::vector<feed::Incarnation> yet_to_answer() const;
  void ask();
  void end();

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  std::unique_ptr<io::Alarm> alarm_;
  bool is_over_ = false;
  struct Question {
    Position position = 0;
    Instant applied;
  };
  std::optional<Question> first_;
  size_t next_to_ask_ = 0;
  std::set<feed::Incarnation> answered_;
  std::set<std::pair<feed::Incarnation, uint64_t>> withdrawn_;  // since the first question
};

}  // namespace lockstep::server
