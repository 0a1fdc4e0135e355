#include "node/server/transactions/watch_keeper.h"

#include "common/base/hash.h"
#include "node/machine/run/named_keys.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::WatchedKeys;
using machine::WatchTable;

constexpr size_t kSendersMax = 1024;        // one that is forgotten gets one more discard
constexpr Duration kOvertakingMax = 250ms;  // Linux sends a lost FIN again after 200 ms

TransactionHistory& history_of(Connection& connection) {
  std::unique_ptr<TransactionHistory>& history = connection.session().transaction_history;
  if (!history)
    history = std::make_unique<TransactionHistory>(TransactionHistory{hash64(host_of(connection.socket()))});
  return *history;
}

uint64_t address_of(Connection& connection) { return history_of(connection).address; }

std::vector<uint64_t>& spent_watches(Connection& connection, const machine::Guard& guard) {
  TransactionHistory& history = history_of(connection);
  return guard.watch ? history.spent_on_watched : history.spent_on_unwatched;
}

std::optional<uint64_t> logged_watch_of(const Connection& connection) {
  const Transaction* transaction = connection.session().transaction.get();
  return transaction != nullptr ? transaction->logged_watch : std::nullopt;
}

// To list keys, or to count them, is not to use them.
bool may_use_unnamed_keys(const machine::Request& request) {
  return machine::has_script(request) || std::ranges::any_of(request.steps, [](const machine::Step& step) {
           const commands::Command& command = *step.command;
           if (command.name == "move" || command.name == "copy") return true;
           return command.has(commands::kHidden) && (command.has(commands::kWrite) || command.keys.first > 0);
         });
}

}  // namespace

WatchKeeper::WatchKeeper(Clients& clients) : clients_(clients), held_(clients) {}

const WatchTable* WatchKeeper::table_for(const Connection& connection) const {
  return is_routed(connection.session().port) ? clients_.backend.watch_table() : nullptr;
}

bool WatchKeeper::has_room(const Connection& connection) const {
  const WatchTable* table = table_for(connection);
  return table == nullptr || connection.session().transaction->logged_watch || !table->is_full();
}

View WatchKeeper::note_for(Connection& connection, resp::Args keys) {
  if (table_for(connection) == nullptr) return {};
  Transaction& transaction = *connection.session().transaction;
  const uint64_t command = connection.session().commands;
  if (std::exchange(transaction.noted_command, command) == command) return transaction.note;
  if (!transaction.logged_watch) transaction.logged_watch = held_.begin(connection, address_of(connection));
  held_.on_further_watch(*transaction.logged_watch);
  WatchedKeys watching{*transaction.logged_watch, address_of(connection),
                       static_cast<uint32_t>(connection.session().database)};
  size_t bytes = 0;
  for (const View key : keys) bytes += WatchTable::key_bytes(key);
  if (bytes <= WatchTable::kKeyBytesOfWatchMax) watching.keys = {keys.begin(), keys.end()};
  return transaction.note = machine::bytes_of_note(std::move(watching));
}

// A connection's first transaction is left to `look_over`, which may have it wait.
bool WatchKeeper::guard_if_clear(Connection& connection, machine::Request& request) {
  const Session& session = connection.session();
  if (!is_routed(session.port)) return true;
  const TransactionHistory* history = session.transaction_history.get();
  if (history == nullptr || !history->has_sent_unwatched || !history->spent_on_unwatched.empty() ||
      session.transaction->logged_watch || !request.watches.empty() || may_use_unnamed_keys(request)) {
    return false;
  }
  request.guard = {session.transaction->hash_of_commands(session.database), std::nullopt, history->address,
                   ++last_number_, history->map};
  return !WatchTable::may_meet_watch(request, *filter_);
}

std::optional<machine::Guard> WatchKeeper::guard_for(Connection& connection) {
  Transaction& transaction = *connection.session().transaction;
  if (!is_routed(connection.session().port)) return std::nullopt;
  const uint64_t commands = transaction.hash_of_commands(connection.session().database);
  const std::optional<uint64_t> own = transaction.watched() > 0 ? transaction.logged_watch : std::nullopt;
  if (own) {
    held_.on_exec(*own, commands, transaction.writes());
    if (transaction.follows_replies) held_.end_finished(connection, transaction.first_watch_at);
  }
  const WatchTable* table = table_for(connection);
  if (table == nullptr || (transaction.watched() > 0 && !own)) return std::nullopt;
  TransactionHistory& history = history_of(connection);
  history.map = connection.session().port == Port::kCluster ? held_.own_map() : 0;
  machine::Guard guard{commands, own, history.address, ++last_number_, history.map};
  std::vector<uint64_t>& spent = spent_watches(connection, guard);
  std::erase_if(spent, [&](uint64_t id) { return !table->watches().contains(id); });
  transaction.spent_watches.clear();
  for (const uint64_t id : spent) Encoder(transaction.spent_watches).fixed(id);
  guard.spent_watches = transaction.spent_watches;
  return guard;
}

WatchKeeper::Finding WatchKeeper::look_over(Connection& connection, const machine::Request& request) {
  if (!is_routed(connection.session().port)) return Finding::kNothing;
  held_.leave_all_if_away();
  return request.guard ? look_over_table(connection, request) : Finding::kNothing;
}

// A library that replaces its connection may get its EXEC here before the old one's close has come. So a connection's
// first transaction waits a little for the watches that it meets, while they may yet prove to be left behind.
WatchKeeper::Finding WatchKeeper::look_over_table(Connection& connection, const machine::Request& request) {
  const WatchTable& table = *table_for(connection);
  std::optional<keyspace::Version>& awaited = connection.session().transaction->newest_awaited_watch;
  TransactionHistory& history = history_of(connection);
  const bool is_first =
      !std::exchange(request.guard->watch ? history.has_sent_watched : history.has_sent_unwatched, true);
  bool needs_log = table.is_blind_to(*request.guard);
  bool waits = false;
  const std::set<uint64_t> met = table.watches_met_by(request, clients_.backend.incarnation());
  if (!met.empty() && !request.guard->watch) {
    senders_[request.guard->number] = connection.session().id;
    if (senders_.size() > kSendersMax) senders_.erase(senders_.begin());
  }
  for (const uint64_t id : met) {
    const WatchTable::Watch& watch = table.watches().at(id);
    const Connection* holder = held_.connection_of(id);
    // A close that the loop has yet to come to may prove clean, and so end a finished watch.
    held_.leave_if_broken(id,
                          !held_.is_finished(id) || (connection.waited() >= kOvertakingMax && !held_.awaits_reset(id)));
    const bool is_left = held_.is_left_behind(id);
    needs_log = needs_log || is_left || holder == nullptr;
    if (is_first) awaited = std::max(awaited.value_or(0), watch.since);
    if (is_left || holder == &connection) continue;
    waits = waits || watch.since <= awaited || (held_.is_finished(id) && holder->is_hanging_up());
  }
  if (!request.guard->watch && may_use_unnamed_keys(request)) {
    for (const uint64_t id : table.watches_of(request.guard->address)) {
      held_.leave_if_broken(id, is_first && !held_.is_finished(id));
      needs_log = needs_log || held_.is_left_behind(id) || held_.connection_of(id) == nullptr;
    }
  }
  held_.flush_news();
  if (waits && connection.waited() < kOvertakingMax) return Finding::kTooEarly;
  return needs_log ? Finding::kWatchesMet : Finding::kNothing;
}

void WatchKeeper::on_unwatch(const Connection& connection) {
  if (const std::optional<uint64_t> id = logged_watch_of(connection)) held_.end(*id);
}

void WatchKeeper::on_doubt(const Connection& connection) {
  if (const std::optional<uint64_t> id = logged_watch_of(connection)) held_.on_doubt(*id);
}

// A client that quits sends nothing again, whether or not its replies arrive.
void WatchKeeper::on_quit(const Connection& connection) {
  on_unwatch(connection);
  held_.end_finished(connection);
}

void WatchKeeper::on_progress() {
  const WatchTable* table = clients_.backend.watch_table();
  table != nullptr ? table->mirror_in(filter_) : void(filter_->is_whole = false);
  held_.on_progress();
}

// One question serves all the transactions that have arrived from that address.
void WatchKeeper::on_contest(const machine::Guard& guard, std::span<const feed::Incarnation> holders) {
  const WatchTable& table = *clients_.backend.watch_table();
  for (const feed::Incarnation holder : holders) {
    if (table.has_asked(clients_.backend.incarnation(), {holder, guard.address, guard.map, guard.number})) continue;
    held_.ask({holder, guard.address, guard.map, last_number_});
  }
}

void WatchKeeper::on_discard(const machine::Guard& guard, uint64_t watch) {
  const auto sender = senders_.extract(guard.number);
  Connection* connection = guard.watch ? held_.connection_of(*guard.watch)
                           : sender    ? clients_.find(sender.mapped())
                                       : nullptr;
  if (connection == nullptr) return;
  clients_.threads.fetch(*connection);
  std::vector<uint64_t>& spent = spent_watches(*connection, guard);
  if (std::ranges::count(spent, watch) == 0) spent.push_back(watch);
}

}  // namespace lockstep::server
