// The watches that this node's connections hold on the strict and cluster ports. It tells the log when each has ended
// or is left behind, and answers the other nodes' questions about them.
//
// A watch whose EXEC has been answered is *finished*, but has not ended: a library that has not read the reply may send
// the transaction again. TCP's acknowledgement, a further command and the passing of time all occur with the reply
// unread. So only these end it: QUIT, a clean close that follows the reply, a later check-and-set on its connection,
// and a lack of room.
#pragma once

#include <set>

#include "common/io/loop.h"
#include "node/machine/watch_table.h"
#include "node/server/transactions/absence.h"

namespace lockstep::server {

class Clients;
class Connection;

class HeldWatches {
 public:
  static constexpr size_t kFinishedOfConnectionMax = 16;  // besides those of the pipeline that is arriving
  // So that those of a node's last start fit beside its new ones, without the table dropping any.
  static constexpr size_t kRoomOfFinished = machine::WatchTable::kKeyBytesMax / 3;

  explicit HeldWatches(Clients& clients);

  uint64_t begin(Connection& connection, uint64_t address);  // returns its id
  void finish(uint64_t id);                                  // once the reply has been made
  void end(uint64_t id);
  // Its client has shown that it will send none of these again: those that were answered before that much input came.
  void end_finished(const Connection& connection, uint64_t offset = UINT64_MAX);
  void on_exec(uint64_t id, uint64_t commands, bool writes);
  void on_doubt(uint64_t id);
  void on_further_watch(uint64_t id) { all_.at(id).has_moved = false; }
  void on_close(const Connection& connection);
  void on_progress();

  // Each of these is also for a watch that this node does not hold.
  Connection* connection_of(uint64_t id) const;
  bool is_finished(uint64_t id) const;
  bool is_left_behind(uint64_t id) const;  // perhaps before the log has that
  bool awaits_reset(uint64_t id) const;    // its connection's close looks clean so far
  void leave_if_broken(uint64_t id, bool polls);
  void leave_all_if_away();  // see absence.h

  uint32_t own_map();  // see machine::Guard
  void ask(const machine::WatchQuestion& question);
  void flush_news();  // so that it is ahead of the next request

 private:
  struct Held {
    Connection* connection = nullptr;
    uint64_t address = 0;
    bool is_leaving = false;  // it is left behind, and the table has not been seen to say so
    bool is_broken = false;
    bool has_moved = false;    // since its last WATCH
    bool is_in_doubt = false;  // its EXEC is, so its client may send that again whatever it has read
    bool writes = true;        // these two are of its EXEC, if that got so far
    std::optional<uint64_t> commands;
    std::optional<uint64_t> finished_at;  // how much its connection had received by then
    bool was_closing = false;             // by then
  };
  // It waits for closes that were under way when it came. Each will end a finished watch, or leave it behind.
  struct DeferredQuestion {
    machine::WatchQuestion question;
    std::vector<uint64_t> watches;
    Instant since;
  };

  const machine::WatchTable::Watch* entry_of(uint64_t id) const;
  std::vector<uint64_t> held_by(const Connection& connection) const;
  void leave_behind(uint64_t id, Held& held);
  void leave_unreachable();
  void forget(uint64_t id);
  void answer(const machine::WatchTable& table);
  void defer(const machine::WatchQuestion& question, const std::vector<uint64_t>& watches);
  void answer_deferred();
  void review(const machine::WatchTable& table);
  void restore(uint64_t id, Held& held);
  void make_room(const machine::WatchTable& table);
  void send_news();
  void send(const machine::WatchNote& note);

  Clients& clients_;
  std::unique_ptr<io::Alarm> news_alarm_;
  std::unique_ptr<io::Alarm> pulse_alarm_;
  std::map<uint64_t, Held> all_;
  std::set<std::pair<const Connection*, uint64_t>> by_connection_;
  std::vector<DeferredQuestion> deferred_;
  machine::WatchNews news_;
  machine::HeldWatchNews held_news_;
  bool is_news_urgent_ = false;
  uint64_t last_id_;
  uint64_t last_call_ = 0;
  Instant polled_at_;
  Instant reviewed_at_;
  std::optional<Absence> absence_;  // since it last held no watch
};

}  // namespace lockstep::server
