#include "node/server/transactions/held_watches.h"

#include <ranges>

#include "common/base/hash.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

using machine::WatchQuestion;
using machine::WatchTable;

constexpr Duration kNewsPeriod = 20ms;
constexpr Duration kPollPeriod = 50ms;
constexpr Duration kPulsePeriod = 250ms;
constexpr Duration kReviewPeriod = 500ms;
constexpr Duration kCloseMax = 400ms;  // a close that has not proved clean by then counts as a break
constexpr uint64_t kFirstIdMax = uint64_t{1} << 55;

}  // namespace

HeldWatches::HeldWatches(Clients& clients)
    : clients_(clients),
      news_alarm_(clients.loop.alarm([this] { send_news(); })),
      pulse_alarm_(clients.loop.alarm([this] {
        leave_all_if_away();
        const std::optional<Instant> probed_from = absence_->cut_off_at();
        if (probed_from && clients_.loop.now() - *probed_from >= kPulsePeriod) leave_unreachable();
        if (!all_.empty()) pulse_alarm_->after(kPulsePeriod);
      })),
      last_id_(clients.run_id % kFirstIdMax) {}

uint64_t HeldWatches::begin(Connection& connection, uint64_t address) {
  const std::vector<uint64_t> earlier = held_by(connection);
  const uint64_t offset = connection.received_bytes() - connection.input_bytes();
  for (size_t index = 0; index + kFinishedOfConnectionMax < earlier.size(); ++index) {
    if (all_.at(earlier[index]).finished_at > offset) break;
    end(earlier[index]);
  }
  if (!pulse_alarm_->pending()) {
    absence_.emplace(clients_.backend, clients_.loop.now());
    pulse_alarm_->after(kPulsePeriod);
  }
  all_.emplace_hint(all_.end(), ++last_id_, Held{&connection, address});
  by_connection_.emplace(&connection, last_id_);
  if (absence_->cut_off_at()) connection.socket().probe_peer(true);
  return last_id_;
}

void HeldWatches::on_exec(uint64_t id, uint64_t commands, bool writes) {
  Held& held = all_.at(id);
  held.commands = commands;
  held.writes = writes;
}

void HeldWatches::finish(uint64_t id) {
  Held& held = all_.at(id);
  const Connection& connection = *held.connection;
  held.finished_at = connection.received_bytes();
  held.was_closing = connection.hung_up() || connection.is_hanging_up();
  if (!held.writes) {  // the table sees no EXEC that only reads
    held_news_.only_read[id] = *held.commands;
    if (!news_alarm_->pending()) news_alarm_->after(kNewsPeriod);
  }
}

void HeldWatches::end(uint64_t id) {
  const Held& held = all_.at(id);
  if (held.is_in_doubt && is_left_behind(id)) return;
  news_.ended.push_back(id);
  if (!news_alarm_->pending()) news_alarm_->after(kNewsPeriod);
  is_news_urgent_ = is_news_urgent_ || is_left_behind(id);
  forget(id);
}

void HeldWatches::end_finished(const Connection& connection, uint64_t offset) {
  for (const uint64_t id : held_by(connection)) {
    if (is_finished(id) && all_.at(id).finished_at <= offset) end(id);
  }
}

void HeldWatches::on_doubt(uint64_t id) {
  Held& held = all_.at(id);
  if (!held.commands) return;  // it was a write ahead of EXEC
  held.is_in_doubt = true;
  leave_behind(id, held);
}

void HeldWatches::on_close(const Connection& connection) {
  leave_all_if_away();
  for (const uint64_t id : held_by(connection)) {
    Held& held = all_.at(id);
    if (held.finished_at && !held.was_closing && connection.was_closed_cleanly() && !is_left_behind(id)) {
      end(id);
    } else {
      held.is_broken = true;
      leave_behind(id, held);
      forget(id);
    }
    if (clients_.draining() && news_alarm_->pending()) news_alarm_->this_turn();
  }
  answer_deferred();
}

// Of a connection on a client thread, only the kernel may be asked. One that hangs up comes to the loop.
void HeldWatches::leave_if_broken(uint64_t id, bool polls) {
  const auto found = all_.find(id);
  if (found == all_.end() || found->second.is_broken) return;
  Held& held = found->second;
  const Connection& connection = *held.connection;
  const bool has_failed = connection.placement.thread == nullptr && connection.hung_up() &&
                          (!held.finished_at || held.was_closing || !connection.was_closed_cleanly());
  held.is_broken = has_failed || (polls && connection.is_hanging_up());
  if (held.is_broken) leave_behind(id, held);
}

// It says so again when it is back in touch, since the first word may have been lost, and the minute is to run from
// then.
void HeldWatches::leave_all_if_away() {
  if (all_.empty()) return;
  const bool was_cut_off = absence_->cut_off_at().has_value();
  const bool was_away = absence_->check(clients_.loop.now());
  const bool is_cut_off = absence_->cut_off_at().has_value();
  if (!was_away && is_cut_off == was_cut_off) return;
  if (was_cut_off) leave_unreachable();
  for (auto& [id, held] : all_) {
    if (is_cut_off != was_cut_off) held.connection->socket().probe_peer(is_cut_off);
    if (was_away || held.is_leaving) leave_behind(id, held);
  }
  reviewed_at_ = clients_.coarse_now() - kReviewPeriod;
}

void HeldWatches::leave_unreachable() {
  for (auto& [id, held] : all_) {
    if (held.is_leaving) continue;
    const io::Socket& socket = held.connection->socket();
    socket.silence() > Absence::kUnnoticedMax ? leave_behind(id, held) : socket.probe_peer(true);
  }
}

void HeldWatches::leave_behind(uint64_t id, Held& held) {
  held.is_leaving = true;
  (held.is_broken ? news_.left_behind : held_news_.left_behind).push_back(id);
  is_news_urgent_ = true;
  news_alarm_->this_turn();
}

const WatchTable::Watch* HeldWatches::entry_of(uint64_t id) const {
  const WatchTable* table = clients_.backend.watch_table();
  if (table == nullptr) return nullptr;
  const auto found = table->watches().find(id);
  return found == table->watches().end() ? nullptr : &found->second;
}

Connection* HeldWatches::connection_of(uint64_t id) const {
  return all_.contains(id) ? all_.at(id).connection : nullptr;
}
bool HeldWatches::is_finished(uint64_t id) const { return all_.contains(id) && all_.at(id).finished_at; }

bool HeldWatches::is_left_behind(uint64_t id) const {
  const WatchTable::Watch* entry = entry_of(id);
  return (all_.contains(id) && all_.at(id).is_leaving) || (entry != nullptr && entry->left_at);
}

bool HeldWatches::awaits_reset(uint64_t id) const {
  const Connection* connection = connection_of(id);
  return connection != nullptr && connection->placement.thread == nullptr && connection->was_closed_cleanly();
}

std::vector<uint64_t> HeldWatches::held_by(const Connection& connection) const {
  std::vector<uint64_t> ids;
  for (auto at = by_connection_.lower_bound({&connection, 0}); at != by_connection_.end() && at->first == &connection;
       ++at)
    ids.push_back(at->second);
  return ids;
}

void HeldWatches::forget(uint64_t id) {
  const Connection* connection = all_.extract(id).mapped().connection;
  by_connection_.erase({connection, id});
  if (absence_->cut_off_at() && held_by(*connection).empty()) connection->socket().probe_peer(false);
}

uint32_t HeldWatches::own_map() {
  const feed::Member* self = clients_.locator.own_member();
  return static_cast<uint32_t>(hash64(self != nullptr ? self->zone : "")) | 1;
}

void HeldWatches::ask(const WatchQuestion& question) {
  std::erase_if(news_.questions, [&](const WatchQuestion& one) {
    return one.node == question.node && one.address == question.address && one.map == question.map;
  });
  news_.questions.push_back(question);
  is_news_urgent_ = true;
  news_alarm_->this_turn();
}

void HeldWatches::on_progress() {
  const WatchTable* table = clients_.backend.watch_table();
  if (table == nullptr || (table->watches().empty() && all_.empty())) return;
  const uint64_t call = table->last_call(clients_.backend.incarnation());
  if (call != 0 && call != last_call_) answer(*table);
  if (clients_.coarse_now() - reviewed_at_ < kReviewPeriod || clients_.backend.state() != feed::NodeState::kServing)
    return;
  reviewed_at_ = clients_.coarse_now();
  review(*table);
  make_room(*table);
}

// A node that was paused may come to a question before it has seen to its sockets, so now and then it asks the kernel.
void HeldWatches::answer(const WatchTable& table) {
  leave_all_if_away();
  if (!all_.empty() && absence_->cut_off_at()) return;  // it cannot vouch for its watches yet
  last_call_ = table.last_call(clients_.backend.incarnation());
  const std::vector<WatchQuestion> questions = table.questions_for(clients_.backend.incarnation());
  if (questions.empty()) return send_news();
  const Instant now = clients_.loop.now();
  const bool polls = now - polled_at_ >= kPollPeriod;
  if (polls) polled_at_ = now;
  std::map<uint64_t, std::optional<bool>> has_moved;  // by each address in question
  for (const WatchQuestion& question : questions) {
    // A zone's map has one node for an address. Whichever that is by now, the client has used both.
    std::optional<bool>& moved = has_moved[question.address];
    if (question.map == own_map()) moved = true;
  }
  std::map<uint64_t, std::vector<uint64_t>> closing;  // finished watches, by address
  for (auto& [id, held] : all_) {
    const auto moved = has_moved.find(held.address);
    if (moved == has_moved.end()) continue;
    const bool may_end = held.finished_at && !held.was_closing && !is_left_behind(id);
    leave_if_broken(id, polls && !may_end);
    if (may_end && (awaits_reset(id) || (polls && held.connection->is_hanging_up())))
      closing[held.address].push_back(id);
    if (held.finished_at || held.has_moved || held.connection->session().port != Port::kCluster) continue;
    if (!moved->second)
      moved->second = !clients_.locator.is_named_here(host_of(held.connection->socket()), Port::kCluster);
    held.has_moved = *moved->second;
    if (held.has_moved) leave_behind(id, held);
  }
  for (const WatchQuestion& question : questions) {
    const auto found = closing.find(question.address);
    found == closing.end() ? news_.answers.push_back(question) : defer(question, found->second);
  }
  answer_deferred();
  send_news();
}

// A question comes up again with each bounce of its transaction. If later closes counted, it might never be answered.
void HeldWatches::defer(const WatchQuestion& question, const std::vector<uint64_t>& watches) {
  const bool is_known = std::ranges::any_of(deferred_, [&](const DeferredQuestion& deferred) {
    const WatchQuestion& one = deferred.question;
    return one.node == question.node && one.address == question.address && one.map == question.map &&
           one.number == question.number;
  });
  if (!is_known) deferred_.push_back({question, watches, clients_.loop.now()});
}

void HeldWatches::answer_deferred() {
  std::erase_if(deferred_, [&](const DeferredQuestion& deferred) {
    const bool is_overdue = clients_.loop.now() - deferred.since >= kCloseMax;
    for (const uint64_t id : deferred.watches) {
      leave_if_broken(id, is_overdue);
      if (!is_overdue && all_.contains(id) && !all_.at(id).is_broken) return false;
    }
    news_.answers.push_back(deferred.question);
    news_alarm_->this_turn();
    return true;
  });
}

// Compares what this node holds with what the table has.
void HeldWatches::review(const WatchTable& table) {
  const feed::Incarnation self = clients_.backend.incarnation();
  // A WATCH that had to wait for the log may have been passed by the news of its own end.
  for (const auto& [id, watch] : table.watches()) {
    if (watch.holder != self || (watch.left_at && !watch.is_held) || all_.contains(id)) continue;
    news_.left_behind.push_back(id);
    news_alarm_->this_turn();
  }
  for (auto next = all_.begin(); next != all_.end();) {
    auto& [id, held] = *next++;
    if (const WatchTable::Watch* entry = entry_of(id)) {
      held.is_leaving = held.is_leaving && !entry->left_at;
    } else if (!held.finished_at) {
      restore(id, held);
    } else {
      forget(id);
    }
  }
}

// The table drops a watch whose node is silent for a minute.
void HeldWatches::restore(uint64_t id, Held& held) {
  const Transaction& transaction = *held.connection->session().transaction;
  if (!transaction.bound || held.commands) return;
  machine::RestoredWatch restored{id, held.address};
  size_t bytes = 0;
  for (const keyspace::Watch& watch : transaction.watches()) {
    bytes += WatchTable::key_bytes(watch.key);
    if (bytes > WatchTable::kKeyBytesOfWatchMax) break;
    restored.keys.push_back({static_cast<uint32_t>(watch.database), Bytes(watch.key), watch.version, watch.time});
  }
  if (bytes > WatchTable::kKeyBytesOfWatchMax) restored.keys.clear();
  send(std::move(restored));
  if (held.is_leaving) leave_behind(id, held);
}

// If the table is crowded, each node keeps its share of finished watches, the newest.
void HeldWatches::make_room(const WatchTable& table) {
  if (table.room_taken() <= kRoomOfFinished) return;
  const size_t share = kRoomOfFinished / std::max<size_t>(clients_.backend.member_count(), 1);
  size_t taken = 0;
  std::vector<uint64_t> excess;
  for (const auto& [id, held] : std::views::reverse(all_)) {
    const WatchTable::Watch* entry = held.finished_at ? entry_of(id) : nullptr;
    if (entry == nullptr || is_left_behind(id)) continue;
    taken += WatchTable::room_taken_by(*entry);
    if (taken > share) excess.push_back(id);
  }
  for (const uint64_t id : excess) end(id);
}

void HeldWatches::flush_news() {
  if (is_news_urgent_) send_news();
}

void HeldWatches::send_news() {
  news_alarm_->cancel();
  is_news_urgent_ = false;
  if (!held_news_.only_read.empty() || !held_news_.left_behind.empty()) send(std::exchange(held_news_, {}));
  send(std::exchange(news_, {}));
}

// A node that has no way to the log joins anew, which leaves all its watches behind.
void HeldWatches::send(const machine::WatchNote& note) {
  clients_.backend.submit({.note = machine::bytes_of_note(note)}, Tickets::kNone);
}

}  // namespace lockstep::server
