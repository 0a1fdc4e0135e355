// This node's side of machine/watch_table.h. It logs the watches of the strict and cluster ports, says when each has
// ended or is left behind, and asks and answers the other nodes.
#pragma once

#include "common/io/loop.h"
#include "node/machine/watch_table.h"
#include "node/server/transactions/announced_watches.h"
#include "node/server/transactions/receipt.h"
#include "node/server/transactions/transaction.h"

namespace lockstep::server {

class Clients;
class Connection;

class WatchKeeper {
 public:
  explicit WatchKeeper(Clients& clients);

  // For WATCH, on a connection that has a transaction.
  bool has_room(const Connection& connection) const;
  View note_for(Connection& connection, resp::Args keys);  // to be logged before the reply. Empty if none is needed

  // For EXEC.
  std::optional<machine::Guard> guard_for(Connection& connection);
  enum class Finding : uint8_t {
    kNothing,
    kWatchesMet,  // so even a transaction that only reads has to get its verdict from the log
    kTooEarly,    // ask again later
    // These two come only of `announced`.
    kNeedsBarrier,
    kDiscarded,
  };
  // It first logs what this node has left behind of the watches that the request meets.
  Finding look_over(Connection& connection, const machine::Request& request);

  void on_doubt(const Connection& connection);  // a write has ended as INDOUBT
  void on_quit(const Connection& connection);
  void on_close(const Connection& connection);
  void on_contest(const machine::Guard& guard, std::span<const feed::Incarnation> holders);
  void on_discard(const machine::Guard& guard, uint64_t watch);
  void on_progress();

  bool holds(const Connection& connection) const;  // a watch of it, and so may look at it at any time

  AnnouncedWatches announced;

 private:
  struct Held {
    Connection* connection = nullptr;
    uint64_t address = 0;
    bool is_announced = false;  // and not in the table
    bool is_left_behind = false;
    bool is_in_doubt = false;        // its EXEC is, so it outlasts its transaction
    bool lingers = false;            // only because it `may_be_resent`
    std::optional<Instant> over_at;  // its transaction
    bool owes_reply = false;         // to an EXEC that writes
    std::optional<Receipt> receipt;  // for that reply, once it has been made
  };

  const machine::WatchTable* table_for(const Connection& connection) const;  // null unless its watches are logged
  uint32_t own_map();                                                        // see machine::Guard
  Finding look_over_table(Connection& connection, const machine::Request& request);
  Finding look_over_announced(Connection& connection, const machine::Request& request);
  void on_transaction_over(uint64_t id);
  static bool has_delivered_reply(Held& held, Instant now);
  bool on_break(uint64_t id, Held& held);  // returns whether that leaves it behind
  void leave_behind(uint64_t id, Held& held);
  std::vector<uint64_t> held_by(const Connection& connection) const;
  void forget(uint64_t id);
  bool may_be_resent(uint64_t id, const Held& held) const;
  void end(uint64_t id);
  void end_delivered();
  void answer(const machine::WatchTable& table);
  void leave_unknown(const machine::WatchTable& table);
  void send_news();

  Clients& clients_;
  std::unique_ptr<io::Alarm> ending_alarm_;
  std::unique_ptr<io::Alarm> news_alarm_;
  std::map<uint64_t, Held> held_;
  std::set<std::pair<const Connection*, uint64_t>> by_connection_;
  std::vector<uint64_t> ending_;  // their transactions are over, but their clients may not know
  // The connections of the latest transactions without a watch that have met some, by the numbers of their guards.
  std::map<uint64_t, uint64_t> senders_;
  machine::WatchNews news_;
  uint64_t last_id_;
  uint64_t last_number_ = 0;  // of a Guard
  uint64_t last_call_ = 0;
  Instant polled_at_;
  Instant compared_at_;
};

}  // namespace lockstep::server
