// This node's side of machine/watch_table.h. It logs the watches of the strict and cluster ports, and gives each
// transaction there its guard. held_watches.h follows each watch to its end.
#pragma once

#include "node/server/transactions/held_watches.h"
#include "node/server/transactions/transaction.h"

namespace lockstep::server {

class WatchKeeper {
 public:
  explicit WatchKeeper(Clients& clients);

  // For WATCH, on a connection that has a transaction.
  bool has_room(const Connection& connection) const;
  View note_for(Connection& connection, resp::Args keys);  // to be logged before the reply. Empty if none is needed

  // For EXEC, on any thread. If the request surely meets no watch, it gets its guard, and needs neither call below.
  bool guard_if_clear(Connection& connection, machine::Request& request);
  // For EXEC, on the loop.
  std::optional<machine::Guard> guard_for(Connection& connection);
  enum class Finding : uint8_t {
    kNothing,
    kWatchesMet,  // so even a transaction that only reads has to get its verdict from the log
    kTooEarly,    // ask again later
  };
  // It first logs what this node has left behind of the watches that the request meets.
  Finding look_over(Connection& connection, const machine::Request& request);

  // A transaction that has a `logged_watch` is dropped only with one of these three. Its connection is on the loop.
  void on_unwatch(const Connection& connection);  // for any connection, on any thread
  void on_quit(const Connection& connection);
  void on_reply_to_exec(uint64_t watch) { held_.finish(watch); }

  void on_doubt(const Connection& connection);  // a write has ended as INDOUBT. For any thread
  void on_close(const Connection& connection) { held_.on_close(connection); }
  void on_contest(const machine::Guard& guard, std::span<const feed::Incarnation> holders);
  void on_discard(const machine::Guard& guard, uint64_t watch);
  void on_progress();

 private:
  const machine::WatchTable* table_for(const Connection& connection) const;  // null unless its watches are logged
  Finding look_over_table(Connection& connection, const machine::Request& request);

  Clients& clients_;
  HeldWatches held_;
  // The connections of the latest transactions without a watch that have met some, by the numbers of their guards.
  std::map<uint64_t, uint64_t> senders_;
  std::atomic<uint64_t> last_number_ = 0;  // of a Guard
  const std::shared_ptr<machine::WatchFilter> filter_ = std::make_shared<machine::WatchFilter>();
};

}  // namespace lockstep::server
