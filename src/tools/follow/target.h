// The server that an export writes to, by transactions that each run exactly once and in order.
//
// Each transaction also sets the export's *bookmark*, a key that it has watched. So the key tells whether one ran whose
// reply was lost, and writing the key cancels one that may still be on its way, also from an export that was killed.
#pragma once

#include "node/data/keyspace/effects.h"
#include "tools/transfer/uploader.h"

namespace lockstep::follow {

class Target {
 public:
  // Those of a write from `first` up to `end`.
  struct Commands {
    const keyspace::Effects::Write* write = nullptr;
    size_t first = 0;
    size_t end = 0;

    size_t size() const { return end - first; }
    // Places count from `first`. It goes on until `visit` returns false.
    void each(Visitor<bool(const keyspace::Effects::Command&, size_t place)> visit) const;
  };
  using Errors = std::map<size_t, Bytes>;  // by the places of the commands that failed; past them for its own

  // The other addresses stand in for the first, if the target is a Lockstep cluster.
  Target(transfer::Errand& errand, transfer::Destination destination, ClusterId source);

  // Ends any other export from this source, and returns the last note. If there is none, the target must be empty, and
  // gets `first_note`.
  Bytes take_over(View first_note);
  // Runs the commands and leaves the note, all at once. A failure means that the target refused them all, and
  // OutOfRange that they are too much for one of its transactions.
  Result<Errors> run(Commands commands, View note);

  bool has_libraries();                  // a user that may not list them has none
  UnixMs time() const { return time_; }  // by its own clock, no earlier than the last transaction
  const Bytes& address() const { return destination_.nodes[current_]; }

 private:
  // These give nothing after a passing fault.
  std::optional<std::vector<Bytes>> exchange(View requests, size_t count);
  std::optional<Bytes> watch();  // the bookmark, which is empty if there is none
  std::optional<Status> check_database(int database);
  std::optional<Result<Errors>> transact(Commands commands, const Bytes& bookmark);
  Status refusal_of(const Bytes& error) const;
  std::nullopt_t reconnect(const Status& cause);

  bool is_known_empty();
  Bytes next_bookmark(View note);

  transfer::Errand& errand_;
  transfer::Destination destination_;
  size_t current_ = 0;
  Bytes key_;
  uint64_t run_id_;
  uint64_t transactions_ = 0;
  std::optional<transfer::Client> client_;
  Bytes bookmark_;
  std::optional<Bytes> watched_;  // what the key held when this connection began to watch it
  int checked_database_ = 0;      // the highest that this connection has found
  UnixMs time_ = 0;
  std::optional<Instant> failing_since_;
};

}  // namespace lockstep::follow
