// How the server treats each command of the table.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/server/connection/connection.h"

namespace lockstep::server {

// One command that the server runs itself. It refuses by throwing CommandError, before it has replied.
struct Call {
  Connection& connection;
  Clients& clients;
  Session& session;
  resp::Args args;
  const commands::Command* command = nullptr;
  std::optional<machine::Once> once;
  bool strict = false;  // by the STRICT prefix, or the cluster's default
  bool monitored = false;
  Bytes* inside = nullptr;  // in a transaction: where the reply goes
  uint64_t reply_weight_max = UINT64_MAX;

  Bytes& out() const { return inside != nullptr ? *inside : connection.out(); }
  resp::Reply reply() const {
    resp::Reply writer(out(), session.protocol);
    writer.limit_weight(reply_weight_max);
    return writer;
  }
  // Runs a handler that replies at once, and refuses instead if memory has no room for the reply. `held_bytes` are of
  // replies that are not counted there yet.
  void run(void (*handler)(Call&), size_t held_bytes = 0);
  machine::Request request(std::span<const machine::Step> steps = {}) const {
    return {.steps = steps,
            .once = once,
            .database = session.database,
            .privilege = session.privilege,
            .rules = rules_for(steps),
            .is_import_source = session.is_import_source,
            .user = steps.empty() ? View() : logged_user(),
            .protocol = session.protocol,
            .traced = session.tracking || monitored};
  }
  Intent intent(bool writes = false) const { return {.writes = writes || once, .strict = strict || session.strict}; }
  View rules_for(std::span<const machine::Step> steps) const;  // empty if `dispatch` has checked all that they do
  View logged_user() const;                                    // empty if there are no users
  bool more_has_arrived() const;                               // than this request
  Flow forward(const Answer& answer) const {
    connection.out().append(answer.reply);
    return Flow::kDone;
  }
  // Hands the command to the backend as it is.
  Flow pass_on(std::optional<uint32_t> receivers = {}) const {
    const machine::Step step{command, args};
    Intent wish = intent(command->has(commands::kWrite));
    wish.receivers = receivers;
    return connection.execute(request({&step, 1}), wish);
  }
};

inline bool runs_script(const commands::Command& command) {
  return command.has(commands::kHidden) && command.has(commands::kNoScript);
}

inline bool reaches_beyond_arguments(const commands::Command& command) {
  return runs_script(command) || command.name == "sort" || command.name == "sort_ro";
}

enum Trait : uint8_t {
  kEager = 1 << 0,       // need not wait until what is in flight has been answered
  kControl = 1 << 1,     // runs at once after MULTI, and is not queued
  kAnonymous = 1 << 2,   // allowed before login
  kSubscribed = 1 << 3,  // allowed to a RESP2 subscriber
  kTakesOnce = 1 << 4,
  kSecret = 1 << 5,        // its arguments are never shown
  kShowsCluster = 1 << 6,  // its reply depends on how far the log has been applied, so it can be strict
};

struct Handler {
  Handler() = default;
  Handler(View command, void (*function)(Call&), uint8_t bits = 0) : name(command), at_once(function), traits(bits) {}
  Handler(View command, Flow (*function)(Call&), uint8_t bits = 0) : name(command), stepwise(function), traits(bits) {}

  bool has(Trait trait) const { return (traits & trait) != 0; }
  bool exists() const { return at_once != nullptr || stepwise != nullptr; }

  View name;
  void (*at_once)(Call&) = nullptr;   // lets a command be part of a transaction; outside one `stepwise` goes first
  Flow (*stepwise)(Call&) = nullptr;  // called again and again until it says kDone
  uint8_t traits = 0;
};

std::vector<Handler> client_handlers();
std::vector<Handler> cluster_handlers();
std::vector<Handler> command_handlers();
std::vector<Handler> config_handlers();
std::vector<Handler> diagnostic_handlers();
std::vector<Handler> hot_key_handlers();
std::vector<Handler> info_handlers();
std::vector<Handler> latency_handlers();
std::vector<Handler> login_handlers();
std::vector<Handler> pause_handlers();
std::vector<Handler> position_handlers();
std::vector<Handler> prefix_handlers();
std::vector<Handler> pubsub_handlers();
std::vector<Handler> sentinel_handlers();
std::vector<Handler> sync_handlers();
std::vector<Handler> tracking_handlers();
std::vector<Handler> transaction_handlers();
std::vector<Handler> wait_handlers();
Flow run_blocking(Call& call);
void run_unsupported(Call& call);

// What a command may touch besides its own connection.
enum class Reach : uint8_t {
  kData,        // so any thread can run it
  kLoop,        // what only the loop uses
  kAllThreads,  // what client threads use too, so they are held while it runs
};

struct Route {
  Tally& tally;
  Reach reach = Reach::kLoop;
  bool is_plain_read = false;  // see connection/plain_reads.cc
  Handler handler;             // if there is none, the command goes to the backend as it is
};

class Routes {
 public:
  Routes();
  Route& of(const commands::Command& command) { return routes_.find(&command)->second; }
  const Route& of(const commands::Command& command) const { return routes_.find(&command)->second; }
  void each_tally(Visitor<void(const commands::Command&, Tally&)> visit);  // in the table's order
  std::span<Tally> tallies() { return tallies_; }

 private:
  std::vector<Tally> tallies_;  // apart from the routes, which every thread reads
  absl::flat_hash_map<const commands::Command*, Route> routes_;
};

}  // namespace lockstep::server
