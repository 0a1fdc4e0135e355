#include "node/server/transactions/watch_keeper.h"

#include "common/base/hash.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::WatchedKeys;
using machine::WatchQuestion;
using machine::WatchTable;

constexpr Duration kEndingPeriod = 20ms;
constexpr Duration kPollPeriod = 50ms;
constexpr Duration kComparePeriod = 5s;
constexpr Duration kLingerMax = 60s;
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

bool is_broken(const Connection& connection, bool polls) {
  return connection.hung_up() || (polls && connection.is_hanging_up());
}

}  // namespace

WatchKeeper::WatchKeeper(Clients& clients)
    : announced(clients.loop, clients.backend, clients.announcer),
      clients_(clients),
      ending_alarm_(clients.loop.alarm([this] { end_delivered(); })),
      news_alarm_(clients.loop.alarm([this] { send_news(); })),
      last_id_(clients.run_id % (AnnouncedWatches::kIdsMax / 2)) {}

const WatchTable* WatchKeeper::table_for(const Connection& connection) const {
  const bool is_logged = is_routed(connection.session().port) && clients_.backend.behaviour() >= 4;
  return is_logged ? clients_.backend.watch_table() : nullptr;
}

uint32_t WatchKeeper::own_map() {
  const feed::Member* self = clients_.locator.own_member();
  return static_cast<uint32_t>(hash64(self != nullptr ? self->zone : "")) | 1;
}

bool WatchKeeper::has_room(const Connection& connection) const {
  const WatchTable* table = table_for(connection);
  return table == nullptr || connection.session().transaction->logged_watch || !table->is_full();
}

View WatchKeeper::note_for(Connection& connection, resp::Args keys) {
  const bool announces = connection.session().port == Port::kCluster && clients_.backend.behaviour() == 3;
  if (table_for(connection) == nullptr && !announces) return {};
  Transaction& transaction = *connection.session().transaction;
  const uint64_t command = connection.session().commands;
  if (std::exchange(transaction.noted_command, command) == command) return transaction.note;
  if (!transaction.logged_watch) {
    for (const uint64_t earlier : held_by(connection)) {
      if (held_.at(earlier).lingers) end(earlier);
    }
    const uint64_t id = transaction.logged_watch.emplace(++last_id_);
    held_.emplace_hint(held_.end(), id, Held{&connection, address_of(connection), announces});
    by_connection_.emplace(&connection, id);
    transaction.on_end = [this, id] { on_transaction_over(id); };
  }
  if (held_.at(*transaction.logged_watch).is_announced)
    return transaction.note = announced.announce(*transaction.logged_watch, keys);
  WatchedKeys watching{*transaction.logged_watch, address_of(connection),
                       static_cast<uint32_t>(connection.session().database)};
  size_t bytes = 0;
  for (const View key : keys) bytes += WatchTable::key_bytes(key);
  if (bytes <= WatchTable::kKeyBytesOfWatchMax) watching.keys = {keys.begin(), keys.end()};
  return transaction.note = machine::bytes_of_note(std::move(watching));
}

std::optional<machine::Guard> WatchKeeper::guard_for(Connection& connection) {
  Transaction& transaction = *connection.session().transaction;
  Held* own = transaction.logged_watch && transaction.watched() > 0 ? &held_.at(*transaction.logged_watch) : nullptr;
  if (own != nullptr) own->owes_reply = transaction.writes();
  const WatchTable* table = table_for(connection);
  if (table == nullptr || (transaction.watched() > 0 && own == nullptr)) return std::nullopt;
  machine::Guard guard{transaction.hash_of_commands(connection.session().database), std::nullopt,
                       address_of(connection), ++last_number_,
                       connection.session().port == Port::kCluster ? own_map() : 0};
  if (own != nullptr) guard.watch = transaction.logged_watch;
  std::vector<uint64_t>& spent = spent_watches(connection, guard);
  std::erase_if(spent, [&](uint64_t id) { return !table->watches().contains(id); });
  transaction.spent_watches.clear();
  for (const uint64_t id : spent) Encoder(transaction.spent_watches).fixed(id);
  guard.spent_watches = transaction.spent_watches;
  return guard;
}

WatchKeeper::Finding WatchKeeper::look_over(Connection& connection, const machine::Request& request) {
  const Finding finding = look_over_announced(connection, request);
  return finding == Finding::kNothing && request.guard ? look_over_table(connection, request) : finding;
}

WatchKeeper::Finding WatchKeeper::look_over_announced(Connection& connection, const machine::Request& request) {
  Transaction& transaction = *connection.session().transaction;
  if (connection.session().port != Port::kCluster || !announced.may_guard() || request.once || !transaction.writes())
    return Finding::kNothing;
  if (!connection.strict_barrier_passed()) return Finding::kNeedsBarrier;
  if (!announced.is_informed()) return Finding::kTooEarly;
  std::vector<uint64_t>& spent = history_of(connection).spent_announced;
  std::optional<uint64_t>& awaited = transaction.newest_awaited_announcement;
  uint64_t newest = 0;
  for (const auto& [number, own_id] : announced.met_by(request)) {
    const auto own = own_id ? held_.find(*own_id) : held_.end();
    if (own != held_.end() && !own->second.is_in_doubt && !is_broken(*own->second.connection, true)) continue;
    if (number <= awaited.value_or(number) && std::ranges::count(spent, number) == 0) newest = std::max(newest, number);
  }
  if (newest == 0) return Finding::kNothing;
  awaited = newest;
  if (connection.waited() < kOvertakingMax) return Finding::kTooEarly;
  spent.push_back(newest);
  return Finding::kDiscarded;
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
    const auto own = held_.find(id);
    const bool is_own = own != held_.end();
    if (is_own && is_broken(*own->second.connection, true)) on_break(id, own->second);
    const bool is_left = watch.left_at || (is_own && own->second.is_left_behind);
    needs_log = needs_log || is_left || !is_own;
    if (is_first) awaited = std::max(awaited.value_or(0), watch.since);
    waits = waits || (watch.since <= awaited && !is_left && !(is_own && own->second.connection == &connection));
  }
  if (news_alarm_->pending()) send_news();
  if (waits && connection.waited() < kOvertakingMax) return Finding::kTooEarly;
  return needs_log ? Finding::kWatchesMet : Finding::kNothing;
}

void WatchKeeper::on_transaction_over(uint64_t id) {
  const auto found = held_.find(id);
  if (found == held_.end()) return;  // its connection has closed
  found->second.over_at = clients_.loop.now();
  ending_.push_back(id);
  if (!ending_alarm_->pending()) ending_alarm_->after(kEndingPeriod);
}

bool WatchKeeper::has_delivered_reply(Held& held, Instant now) {
  const Connection& connection = *held.connection;
  if (!held.owes_reply) return true;
  if (!held.receipt && (connection.in_flight() == 0 || now - *held.over_at > kReplyMax)) {
    held.receipt.emplace(connection.socket(), connection.end_of_output());
    held.over_at = now;  // it lingers from here on, or a jump of the clock could end it before its reply
  }
  return held.receipt && held.receipt->has_come(connection.socket(), connection.end_of_output());
}

// A reply that has arrived may yet go unread: a process that has stalled finds its timeout due, drops the connection
// and sends the transaction again. If that did not run, it would then overwrite the change. So the watch lingers
// until the client shows that it has gone on. That of a transaction that ran does not, or nearly every connection would
// hold one.
bool WatchKeeper::may_be_resent(uint64_t id, const Held& held) const {
  const WatchTable* table = table_for(*held.connection);
  if (table == nullptr || !held.owes_reply || held.is_in_doubt || held.connection->was_closed_cleanly()) return false;
  const auto watch = table->watches().find(id);
  return watch != table->watches().end() && watch->second.scope != WatchTable::Watch::Scope::kRan &&
         held_by(*held.connection).back() == id && clients_.loop.now() - *held.over_at < kLingerMax;
}

void WatchKeeper::end(uint64_t id) {
  if (const Held& held = held_.at(id); !held.is_in_doubt)
    held.is_announced ? announced.withdraw(id) : news_.ended.push_back(id);
  forget(id);
  if (!ending_alarm_->pending()) ending_alarm_->after(kEndingPeriod);  // which sends the news
}

// A watch lasts until the reply to its EXEC has arrived, since until then its library may send the transaction again.
void WatchKeeper::end_delivered() {
  const Instant now = clients_.loop.now();
  std::erase_if(ending_, [&](uint64_t id) {
    const auto found = held_.find(id);
    if (found == held_.end()) return true;
    Held& held = found->second;
    if (held.connection->hung_up() || !has_delivered_reply(held, now)) return false;
    held.lingers = may_be_resent(id, held);
    if (!held.lingers) end(id);
    return true;
  });
  if (!news_.ended.empty()) send_news();
  if (!ending_.empty()) ending_alarm_->after(kEndingPeriod);
}

void WatchKeeper::on_doubt(const Connection& connection) {
  for (const uint64_t id : held_by(connection)) {
    Held& held = held_.at(id);
    if (!held.owes_reply || held.receipt) continue;
    held.is_in_doubt = true;
    leave_behind(id, held);
  }
}

// A client that quits sends nothing again, whether or not its replies arrive.
void WatchKeeper::on_quit(const Connection& connection) {
  for (const uint64_t id : held_by(connection)) held_.at(id).owes_reply = false;
}

void WatchKeeper::on_close(const Connection& connection) {
  for (const uint64_t id : held_by(connection)) {
    if (on_break(id, held_.at(id))) {
      forget(id);
    } else {
      end(id);
    }
    if (clients_.draining()) news_alarm_->this_turn();
  }
}

bool WatchKeeper::on_break(uint64_t id, Held& held) {
  const bool has_ended =
      held.over_at && !held.is_in_doubt && has_delivered_reply(held, clients_.loop.now()) && !may_be_resent(id, held);
  if (!has_ended) leave_behind(id, held);
  return !has_ended;
}

void WatchKeeper::leave_behind(uint64_t id, Held& held) {
  if (std::exchange(held.is_left_behind, true) || held.is_announced) return;
  news_.left_behind.push_back(id);
  news_alarm_->this_turn();
}

std::vector<uint64_t> WatchKeeper::held_by(const Connection& connection) const {
  std::vector<uint64_t> ids;
  for (auto at = by_connection_.lower_bound({&connection, 0}); at != by_connection_.end() && at->first == &connection;
       ++at)
    ids.push_back(at->second);
  return ids;
}

bool WatchKeeper::holds(const Connection& connection) const {
  const auto first = by_connection_.lower_bound({&connection, 0});
  return first != by_connection_.end() && first->first == &connection;
}

void WatchKeeper::forget(uint64_t id) { by_connection_.erase({held_.extract(id).mapped().connection, id}); }

// One question serves all the transactions that have arrived from that address.
void WatchKeeper::on_contest(const machine::Guard& guard, std::span<const feed::Incarnation> holders) {
  const WatchTable& table = *clients_.backend.watch_table();
  for (const feed::Incarnation holder : holders) {
    if (table.has_asked(clients_.backend.incarnation(), {holder, guard.address, guard.map, guard.number})) continue;
    std::erase_if(news_.questions, [&](const WatchQuestion& one) {
      return one.node == holder && one.address == guard.address && one.map == guard.map;
    });
    news_.questions.push_back({holder, guard.address, guard.map, last_number_});
    news_alarm_->this_turn();
  }
}

void WatchKeeper::on_discard(const machine::Guard& guard, uint64_t watch) {
  const auto own = guard.watch ? held_.find(*guard.watch) : held_.end();
  const auto sender = senders_.extract(guard.number);
  Connection* connection = own != held_.end() ? own->second.connection
                           : sender           ? clients_.find(sender.mapped())
                                              : nullptr;
  if (connection == nullptr) return;
  std::vector<uint64_t>& spent = spent_watches(*connection, guard);
  if (std::ranges::count(spent, watch) == 0) spent.push_back(watch);
}

void WatchKeeper::on_progress() {
  announced.on_progress();
  const WatchTable* table = clients_.backend.watch_table();
  if (table == nullptr || table->watches().empty()) return;
  const uint64_t call = table->last_call(clients_.backend.incarnation());
  if (call != 0 && std::exchange(last_call_, call) != call) answer(*table);
  if (clients_.coarse_now() - compared_at_ < kComparePeriod) return;
  leave_unknown(*table);
  for (auto next = held_.begin(); next != held_.end();) {
    const auto& [id, held] = *next++;
    if (held.lingers && !may_be_resent(id, held)) end(id);
  }
}

// A node that was paused may come to a question before it has seen to its sockets, so now and then it asks the kernel.
void WatchKeeper::answer(const WatchTable& table) {
  const feed::Incarnation self = clients_.backend.incarnation();
  const Instant now = clients_.loop.now();
  const bool polls = now - polled_at_ >= kPollPeriod;
  if (polls) polled_at_ = now;
  news_.answers = table.questions_for(self);
  std::map<uint64_t, std::optional<bool>> has_moved;  // by each address in question
  for (const WatchQuestion& question : news_.answers) {
    // A zone's map has one node for an address. Whichever that is by now, the client has used both.
    std::optional<bool>& moved = has_moved[question.address];
    if (question.map == own_map()) moved = true;
  }
  for (auto& [id, held] : held_) {
    if (is_broken(*held.connection, polls)) on_break(id, held);
    const auto moved = has_moved.find(held.address);
    if (moved == has_moved.end() || held.over_at || held.connection->session().port != Port::kCluster) continue;
    if (!moved->second)
      moved->second = !clients_.locator.is_named_here(host_of(held.connection->socket()), Port::kCluster);
    if (*moved->second) leave_behind(id, held);
  }
  send_news();
}

// A WATCH that had to wait for the log may have been passed by the news of its own end.
void WatchKeeper::leave_unknown(const WatchTable& table) {
  compared_at_ = clients_.coarse_now();
  const feed::Incarnation self = clients_.backend.incarnation();
  for (const auto& [id, watch] : table.watches()) {
    if (watch.holder != self || watch.left_at || held_.contains(id)) continue;
    news_.left_behind.push_back(id);
    news_alarm_->this_turn();
  }
}

// A node that has no way to the log joins anew, which leaves all its watches behind.
void WatchKeeper::send_news() {
  news_alarm_->cancel();
  clients_.backend.submit({.note = machine::bytes_of_note(std::exchange(news_, {}))}, Tickets::kNone);
}

}  // namespace lockstep::server
