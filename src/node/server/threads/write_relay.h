// The loop's part in the writes of connections that are on client threads. It takes them from the exchanges, submits
// them, and passes their replies back, with the snapshots that the reads between them need.
//
// A snapshot is costly, since writes then copy what they change. So the writes that are taken together, a *group*, go
// to the log in rounds: each connection's up to its next reads. One snapshot before a round then serves them all.
#pragma once

#include <deque>

#include "common/io/env.h"
#include "node/machine/operation.h"
#include "node/server/threads/exchange.h"
#include "node/server/tickets.h"

namespace lockstep::server {

class Clients;
class Connection;

class WriteRelay {
 public:
  WriteRelay(Clients& clients, io::Chaos& chaos);

  void on_notice(uint64_t connection);  // it has put something into its exchange
  // For a connection that was fetched from its thread.
  void submit_leftovers(Connection& connection);
  uint64_t drop_leftovers(Connection& connection);  // returns the number of the last, or 0

  void before_apply(Connection& connection, uint64_t ticket, const Tickets::Holder& request);  // which follows reads
  // Returns false if the connection has to take it on the loop.
  bool pass_reply(Connection& connection, const Tickets::Holder& request, View reply, const machine::Outcome& outcome);
  void send_replies();  // those that have gathered, which would otherwise leave at the end of this turn of the loop
  bool has_planted_bug() const { return announces_early_; }  // which also turns off the check that would hide it

 private:
  struct Batch {  // one connection's part of a group
    uint64_t id;
    Connection* connection;
    Bytes requests;
    size_t submitted_bytes = 0;
  };
  struct BehindReads {
    uint64_t ticket;
    uint64_t group;
    Tickets::Holder request;
  };

  Exchange::ForLoop take_exchange(Connection& connection);
  bool refuse_if_hopeless(Connection& connection);
  void submit_group(std::span<const uint64_t> connections);
  bool submit_round(Batch& batch);
  void submit(const Batch& batch, const Exchange::Header& header, View request);
  void announce(Connection& connection, const Tickets::Holder& request, const machine::SnapshotPtr& snapshot);
  std::vector<Exchange::Reply>& gathered_for(Connection& connection, uint64_t id);

  Clients& clients_;
  const bool announces_early_;  // a planted bug
  std::vector<uint64_t> noticed_;
  std::vector<uint64_t> grouped_;  // those, while they are submitted
  uint64_t group_ = 0;
  Instant group_at_;
  std::deque<BehindReads> unannounced_;  // in the order of the log
  std::vector<std::pair<uint64_t, Connection*>> with_replies_;
  machine::Operation operation_;
  std::unique_ptr<io::Alarm> submit_alarm_;
  std::unique_ptr<io::Alarm> reply_alarm_;
};

}  // namespace lockstep::server
