#include "node/server/waiters.h"

#include <bitset>

#include "common/base/hash.h"
#include "common/base/numbers.h"
#include "node/server/connection/connection.h"

namespace lockstep::server {
namespace {

constexpr size_t kFreeBytes = 2 * kKiB;  // one of this node's waiters may take this much, whatever the others do
constexpr int64_t kGracesMax = 4;        // however many nodes ahead have died together
constexpr Duration kLagMax = 2s;         // of a node that serves
constexpr size_t kLongLine = 16;
constexpr Duration kLookPeriod = Waiters::kGrace / 5;
constexpr Duration kOverdueAfter = 1s;
constexpr Duration kOvertimeMax = 5s;  // for one that gets an element only if another ahead of it takes none
constexpr size_t kNoteBytes = 64 * kKiB;

// A place counts the job's own copy of the key and its ID, and a queue the entry of its key.
size_t place_bytes(View key) { return 136 + key.size(); }
size_t queue_bytes(View key, View group) { return 280 + 2 * key.size() + group.size(); }

uint64_t hash_of(const machine::Once& once) { return hash64(once.client, once.sequence); }

enum class Effect : uint8_t { kNone, kMayHaveData, kHasNone };

Effect effect_of(const keyspace::Event& event, keyspace::EventClass kind, bool grouped) {
  if (event.kind == kind) return Effect::kMayHaveData;
  if (event.kind == keyspace::kNewKey) return Effect::kNone;
  const View name = event.text;
  if (event.kind == keyspace::kGeneric) {
    if (name.ends_with("_to") || name == "restore") return Effect::kMayHaveData;
    if (name != "del" && !name.ends_with("_from")) return Effect::kNone;
  }
  return grouped ? Effect::kMayHaveData : Effect::kHasNone;  // a group's readers learn that the stream has gone
}

// In import mode these bring back a key that was hidden for being overdue, with all that it has got meanwhile.
bool moves_deadline(const keyspace::Event& event) {
  return event.kind == keyspace::kGeneric && (View(event.text) == "expire" || View(event.text) == "persist");
}

}  // namespace

Waiters::Local::Local(Waiters& waiters, Connection& connection, keyspace::EventClass kind, View group,
                      const std::optional<machine::Once>& once)
    : waiters_(waiters), connection_(connection), attempt_{++waiters.last_number_, kind, Bytes(group)} {
  waiters_.locals_.emplace(attempt_.waiter, this);
  waiters_.round_trips_.measure();
  if (once) waiters_.by_once_.emplace(once_.emplace(hash_of(*once)), attempt_.waiter);
}

Waiters::Local::~Local() {
  waiters_.locals_.erase(attempt_.waiter);
  if (is_overdue_) --waiters_.overdue_;
  if (once_) waiters_.by_once_.erase({*once_, attempt_.waiter});
  const auto found = waiters_.waiters_.find({kHere, attempt_.waiter});
  if (found == waiters_.waiters_.end()) return;
  if (!found->second.queues.front()->listeners) waiters_.announcer_.depart(attempt_.waiter);
  waiters_.remove(found->first);
}

void Waiters::Local::listen(int database, const std::vector<Bytes>& keys) {
  lacks_room_ = !waiters_.add({kHere, attempt_.waiter}, 0, {.kind = attempt_.kind, .listeners = true}, database, keys);
  has_go_ahead_ = true;  // for what may have changed since it looked
}

bool Waiters::Local::stays_in_line(Duration overtime) {
  const auto found = waiters_.waiters_.find({kHere, attempt_.waiter});
  if (found == waiters_.waiters_.end()) return false;
  if (overtime >= kOverdueAfter && !std::exchange(is_overdue_, true)) ++waiters_.overdue_;
  return std::ranges::any_of(found->second.queues, [&](const Queue* entry) {
    const Queue& queue = *entry;
    return !queue.listeners && queue.ready_since &&
           (overtime < kOvertimeMax || has_go_ahead_ || !waiters_.count_elements(queue));
  });
}

void Waiters::Local::give_go_ahead() {
  if (std::exchange(has_go_ahead_, true)) return;
  go_ahead_since_ = waiters_.loop_.now();
  connection_.wake();
}

// It cannot try while its client does not read what it has been sent.
bool Waiters::Local::neglects_go_ahead(Instant now) const {
  return connection_.in_flight() == 0 && (connection_.awaits_reader() || now - go_ahead_since_ >= kGrace);
}

Waiters::Waiters(io::Loop& loop, machine::Backend& backend, Announcer& announcer, size_t bytes_max)
    : loop_(loop),
      backend_(backend),
      announcer_(announcer),
      bytes_max_(bytes_max),
      alarm_(loop.alarm([this] { give_go_aheads(); })),
      states_alarm_(loop.alarm([this] { drop_unused_states(); })),
      round_trips_(loop, backend, announcer) {}

bool Waiters::may_hand_over(View key, Instant about_now) const {
  return about_now < ready_at_[hash64(key) % ready_at_.size()].get() + kGrace;
}

bool Waiters::handing_over(int database, View key, bool counts_streams) const {
  const auto found = keys_.at(database).find(key);
  return found != keys_[database].end() && std::ranges::any_of(found->second, [&](const Queue& queue) {
           return (queue.kind != keyspace::kStream || (counts_streams && queue.grouped())) && queue.ready_since &&
                  loop_.now() - *queue.ready_since < kGrace;
         });
}

bool Waiters::handing_over_any(uint64_t bits) const {
  return std::ranges::any_of(ready_, [&](const Queue* queue) {
    return (bit_of(hash64(queue->key)) & bits) != 0 && handing_over(queue->database, queue->key, true);
  });
}

size_t Waiters::awaited_keys(bool by_groups_only) const {
  std::set<std::pair<int, View>> keys;
  for (auto next = waiters_.begin(); next != waiters_.end() && next->first.first == kHere; ++next) {
    for (Queue* queue : next->second.queues) {
      if (!by_groups_only || queue->grouped()) keys.emplace(queue->database, queue->key);
    }
  }
  return keys.size();
}

void Waiters::on_attempt(feed::Incarnation origin, const Attempt& attempt, const machine::Outcome& outcome) {
  const Name name{origin == backend_.incarnation() ? kHere : origin, attempt.waiter};
  drop_absent(name, attempt.absent);
  if (!outcome.blocked && outcome.once) wake_copies(*outcome.once);
  if (!outcome.blocked) return remove(name);
  if (name.first == kHere) {
    const auto local = locals_.find(attempt.waiter);
    if (local == locals_.end()) return announcer_.depart(attempt.waiter);
    local->second->has_go_ahead_ = false;
    local->second->attempt_.absent.clear();
  }
  if (attempt.kind == keyspace::kStream && attempt.group.empty()) return;  // XREAD under ONCE, from 0.5.0 or older
  const Queue like{.kind = attempt.kind, .group = attempt.group};
  // Another node's waiter that is not noted loses its seniority here, and nothing else.
  if (!add(name, outcome.version, like, outcome.database, outcome.blocked->keys) && name.first == kHere) {
    locals_.at(attempt.waiter)->lacks_room_ = true;
    announcer_.depart(attempt.waiter);
  }
  if (const auto found = waiters_.find(name); found != waiters_.end()) {
    for (Queue* queue : found->second.queues) queue->ready_since.reset();
  }
}

// The copy that has taken an element may be one that its client has given up on. A resend that waits here gets the same
// reply by trying again.
void Waiters::wake_copies(const machine::Once& once) {
  const uint64_t hash = hash_of(once);
  for (auto next = by_once_.lower_bound({hash, 0}); next != by_once_.end() && next->first == hash; ++next) {
    locals_.at(next->second)->give_go_ahead();
  }
}

void Waiters::on_departure(feed::Incarnation origin, const Departure& departure) {
  for (const uint64_t number : departure.waiters) remove({origin, number});
}

void Waiters::on_gap() {
  while (!waiters_.empty() && waiters_.rbegin()->first.first != kHere) remove(waiters_.rbegin()->first);
}

void Waiters::on_wanted(feed::Incarnation origin) {
  if (origin == backend_.incarnation()) return;
  round_trips_.tell_again();
  KnownWaiters known;
  size_t bytes = 0;
  for (auto next = waiters_.begin(); next != waiters_.end() && next->first.first == kHere; ++next) {
    const auto& [name, waiter] = *next;
    const Queue* first_queue = waiter.queues.front();
    size_t own_bytes = first_queue->group.size();
    for (Queue* queue : waiter.queues) own_bytes += place_bytes(queue->key);
    if (first_queue->listeners || own_bytes > std::min(bytes_max_ / 6, kMiB)) continue;
    known.waiters.push_back(
        {locals_.at(name.second)->attempt_, waiter.age, static_cast<uint32_t>(first_queue->database)});
    for (Queue* queue : waiter.queues) known.waiters.back().keys.emplace_back(queue->key);
    bytes += own_bytes;
    if (bytes < kNoteBytes) continue;
    announcer_.post(std::exchange(known, {}));
    bytes = 0;
  }
  if (!known.waiters.empty()) announcer_.post(known);
}

void Waiters::on_known(feed::Incarnation origin, const KnownWaiters& known) {
  for (const auto& [attempt, since, database, keys] : known.waiters) {
    if (origin == backend_.incarnation()) {
      if (!waiters_.contains({kHere, attempt.waiter})) announcer_.depart(attempt.waiter);  // it was served meanwhile
    } else if (database < keyspace::kDatabasesMax) {
      add({origin, attempt.waiter}, since, {.kind = attempt.kind, .group = attempt.group}, static_cast<int>(database),
          keys);
    }
  }
}

void Waiters::count_queue(View key, int change) {
  queues_ += change;
  for (const size_t slot : slots_of(hash64(key))) queues_by_hash_[slot] += change;
}

bool Waiters::add(Name name, keyspace::Version age, const Queue& like, int database, const std::vector<Bytes>& keys) {
  if (waiters_.contains(name) || keys.empty()) return true;
  const bool here = name.first == kHere;
  size_t bytes = 0;
  for (const Bytes& key : keys) {
    const bool shared = here && like.group.empty() && keys_.at(database).contains(key);
    bytes += place_bytes(key) + (shared ? 0 : queue_bytes(key, like.group));
  }
  if (here) {
    if (bytes > kFreeBytes && bytes_ + bytes > bytes_max_) return false;
  } else {
    if (remote_bytes_ + bytes > bytes_max_ / 6) return false;
    remote_bytes_ += bytes;
  }
  Waiter& waiter = waiters_[name] = {.age = age, .remote_bytes = here ? 0 : bytes};
  waiter.queues.reserve(keys.size());
  for (const Bytes& key : keys) {
    auto& [kept_key, queues] = *keys_.at(database).try_emplace(key).first;
    auto queue = std::ranges::find_if(queues, [&](const Queue& other) {
      return other.kind == like.kind && other.group == like.group && other.listeners == like.listeners;
    });
    if (queue == queues.end()) {
      queue = queues.insert(queue, like);
      queue->database = database;
      queue->key = kept_key;
      count_queue(key, 1);
      bytes_ += queue_bytes(key, like.group);
    }
    if (!queue->by_age.emplace(waiter.age, name).second) continue;
    waiter.queues.push_back(&*queue);
    bytes_ += place_bytes(key);
  }
  return true;
}

void Waiters::remove(Name name) {
  const auto entry = waiters_.extract(name);
  if (entry.empty()) return;
  remote_bytes_ -= entry.mapped().remote_bytes;
  for (Queue* queue : entry.mapped().queues) {
    bytes_ -= place_bytes(queue->key);
    const bool was_oldest = queue->by_age.begin()->second == name;
    queue->by_age.erase({entry.mapped().age, name});
    if (!queue->by_age.empty()) {
      if (was_oldest && queue->ready_since) {
        const size_t served = queue->served + 1;
        queue->ready_since.reset();  // the next one gets a grace of its own
        mark_ready(*queue, queue->key);
        queue->served = served;
      }
      continue;
    }
    bytes_ -= queue_bytes(queue->key, queue->group);
    count_queue(queue->key, -1);
    if (queue->listed) std::erase(ready_, queue);
    auto& keys = keys_[queue->database];
    const auto key = keys.find(queue->key);
    key->second.remove_if([&](const Queue& other) { return &other == queue; });
    if (key->second.empty()) keys.erase(key);
  }
}

// This node's own waiters keep their places: it knows that they are alive.
void Waiters::drop_absent(Name overtaker, const std::vector<feed::Incarnation>& absent) {
  const auto found = waiters_.find(overtaker);
  if (absent.empty() || found == waiters_.end()) return;
  std::vector<Name> dropped;
  for (Queue* queue : found->second.queues) {
    for (const auto& [age, name] : queue->by_age) {
      if (std::ranges::count(absent, name.first) > 0) dropped.push_back(name);
    }
  }
  for (const Name& name : dropped) remove(name);
}

void Waiters::drop_departed_nodes() {
  const machine::Backend::MembersStamp stamp = backend_.members_stamp();
  if (std::exchange(members_stamp_, stamp) == stamp) return;
  std::set<feed::Incarnation> present{kHere};
  for (const feed::Member& member : backend_.members()) present.insert(member.incarnation);
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const Name name = next++->first;
    if (!present.contains(name.first)) remove(name);
  }
}

void Waiters::on_events(std::span<const keyspace::Event> events) {
  std::bitset<keyspace::kDatabasesMax> upset;  // by a flush or a swap, after which any of its waiters may be ready
  for (const keyspace::Event& event : events) {
    if (event.kind == keyspace::kDatabase) {
      upset.set(event.database);
      continue;
    }
    if (event.kind == keyspace::kMessage || event.kind == keyspace::kShardMessage) continue;
    const auto key = keys_.at(event.database).find(event.subject);
    if (key == keys_[event.database].end()) continue;
    const bool may_revive = moves_deadline(event) && backend_.settings().import_mode;
    for (Queue& queue : key->second) {
      const Effect effect = may_revive ? Effect::kMayHaveData : effect_of(event, queue.kind, queue.grouped());
      if (effect == Effect::kMayHaveData && queue.listeners && !queue.listed) keep_state_for(queue);
      if (effect == Effect::kMayHaveData) mark_ready(queue, key->first);
      if (effect == Effect::kHasNone && !queue.listeners) queue.ready_since.reset();
    }
  }
  for (size_t database = 0; upset.any(); upset.reset(database++)) {
    if (!upset[database]) continue;
    for (auto& [key, queues] : keys_[database]) {
      for (Queue& queue : queues) mark_ready(queue, key);
    }
  }
}

void Waiters::keep_state_for(const Queue& listeners) {
  const machine::SnapshotPtr state = backend_.snapshot();
  if (state.use_count() == 1) ++states_this_turn_;
  for (const auto& [age, name] : listeners.by_age) {
    Local& local = *locals_.at(name.second);
    if (!local.changed_state_ && !local.connection_.awaits_reader()) local.changed_state_ = state;
  }
  if (!states_alarm_->pending()) states_alarm_->after(kGrace);
}

// Writes pay for each state that is kept, so a client that does not read may keep none.
void Waiters::drop_unused_states() {
  for (const auto& [number, local] : locals_) {
    if (local->changed_state_ && local->neglects_go_ahead(loop_.now())) local->changed_state_.reset();
    if (local->changed_state_ && !states_alarm_->pending()) states_alarm_->after(kGrace);
  }
}

// A node that takes over another's data sees no events for what it skips, however soon it serves again. So its waiters
// are woken at once, to be refused.
void Waiters::on_progress() {
  if (remote_bytes_ > 0) drop_departed_nodes();
  if (locals_.empty()) return;
  if (backend_.state() == feed::NodeState::kServing) return round_trips_.measure();
  for (const auto& [number, local] : locals_) local->connection_.wake();
}

void Waiters::on_barrier(uint64_t number) {
  round_trips_.on_barrier(number);
  if (std::exchange(awaits_barrier_, false)) alarm_->this_turn();
}

// Another node may well take twice as long over it.
void Waiters::on_stall(Duration length) {
  others_busy_until_ = std::max(others_busy_until_, loop_.now() + std::min(length, kLagMax));
}

// The grace runs from when the oldest waiter could first have tried, so more data does not prolong it.
void Waiters::mark_ready(Queue& queue, View key) {
  if (!queue.ready_since) {
    queue.barrier = queue.served = 0;
    last_ready_ = queue.ready_since.emplace(loop_.now());
    ready_at_[hash64(key) % ready_at_.size()] = *queue.ready_since;
  }
  if (!std::exchange(queue.listed, true)) ready_.push_back(&queue);
  alarm_->this_turn();
}

void Waiters::give_go_aheads() {
  states_this_turn_ = 0;
  const Instant now = loop_.now();
  std::erase_if(ready_, [&](Queue* queue) {
    if (queue->ready_since) give_go_aheads(*queue, now);
    queue->listed = queue->ready_since && !queue->listeners;
    if (queue->listed && overdue_ > 0) hurry_overdue(*queue, now);
    return !queue->listed;
  });
  if (!ready_.empty()) alarm_->after(kLookPeriod);
}

void Waiters::give_go_aheads(Queue& queue, Instant now) {
  size_t go_aheads = 1;
  if (queue.listeners) {
    go_aheads = SIZE_MAX;
  } else if (queue.served >= kLongLine && queue.by_age.begin()->second.first == kHere) {
    go_aheads = std::max<size_t>(count_elements(queue).value_or(queue.served), 1);
  }
  std::vector<feed::Incarnation> ahead;
  size_t given = 0;
  for (const auto& [age, name] : queue.by_age) {
    if (name.first != kHere) {
      if (std::ranges::count(ahead, name.first) > 0) continue;
      ahead.push_back(name.first);
      if (given > 0 || !may_pass(queue, ahead, now)) return;
      continue;
    }
    Local& local = *locals_.at(name.second);
    if (!local.has_go_ahead_) local.attempt_.absent = ahead;
    local.give_go_ahead();
    if (!local.neglects_go_ahead(now) && ++given == go_aheads) return;
  }
}

bool Waiters::may_pass(Queue& queue, std::span<const feed::Incarnation> ahead, Instant now) {
  const Duration grace = std::min(std::ssize(ahead), kGracesMax) * kGrace + round_trips_.of(ahead.back());
  // A claim may be queued behind what its node is still sending.
  const Instant busy_until = std::max(others_busy_until_, round_trips_.heard_at(ahead.back(), *queue.ready_since));
  const Instant start = std::clamp(busy_until, *queue.ready_since, *queue.ready_since + kLagMax);
  if (locals_.empty() || now < start + grace) return false;
  if (queue.barrier == 0) queue.barrier = backend_.request_barrier();
  awaits_barrier_ = awaits_barrier_ || !round_trips_.has_passed(queue.barrier);
  return round_trips_.has_passed(queue.barrier);
}

void Waiters::hurry_overdue(Queue& queue, Instant now) {
  if (now - queue.hurried_at < kLookPeriod) return;
  queue.hurried_at = now;
  size_t elements = count_elements(queue).value_or(0);
  for (auto next = queue.by_age.begin(); next != queue.by_age.end() && elements > 0; ++next, --elements) {
    const auto [node, number] = next->second;
    if (node == kHere && locals_.at(number)->is_overdue_) locals_.at(number)->give_go_ahead();
  }
}

// None for a stream, or if it cannot be told at once.
std::optional<size_t> Waiters::count_elements(const Queue& queue) {
  if (queue.kind == keyspace::kStream || backend_.state() != feed::NodeState::kServing) return std::nullopt;
  const std::array<View, 2> args{queue.kind == keyspace::kList ? "llen" : "zcard", queue.key};
  const machine::Step step{commands::lookup(args), args};
  Bytes text;
  resp::Reply reply(text, resp::Protocol::kResp2);
  machine::Backend::Waiter unused;
  machine::Outcome outcome;
  const machine::Request request{.steps = {&step, 1}, .database = queue.database, .brief = true, .is_early = true};
  unused.wake = [](void*) {};
  if (backend_.read(request, reply, unused, outcome) != machine::Backend::Read::kDone || !text.starts_with(':'))
    return std::nullopt;
  return parse_integer(View(text).substr(1, text.size() - 3));
}

}  // namespace lockstep::server
