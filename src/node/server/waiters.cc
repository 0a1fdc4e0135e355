#include "node/server/waiters.h"

#include "common/base/hash.h"
#include "node/server/connection/connection.h"

namespace lockstep::server {
namespace {

constexpr size_t kFreeBytes = 2 * kKiB;  // one of this node's waiters may take this much, whatever the others do
constexpr int64_t kGracesMax = 4;        // however many nodes ahead have died together

// A place counts the job's own copy of the key and its ID, and a queue the entry of its key.
size_t place_bytes(View key) { return 176 + 2 * key.size(); }
size_t queue_bytes(View key, View group) { return 240 + key.size() + group.size(); }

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

}  // namespace

Waiters::Local::Local(Waiters& waiters, Connection& connection, keyspace::EventClass kind, View group,
                      const std::optional<machine::Once>& once)
    : waiters_(waiters), connection_(connection), attempt_{++waiters.last_number_, kind, Bytes(group)} {
  waiters_.locals_.emplace(attempt_.waiter, this);
  if (once) waiters_.by_once_.emplace(once_.emplace(hash_of(*once)), attempt_.waiter);
}

Waiters::Local::~Local() {
  waiters_.locals_.erase(attempt_.waiter);
  if (once_) waiters_.by_once_.erase({*once_, attempt_.waiter});
  const auto found = waiters_.waiters_.find({kHere, attempt_.waiter});
  if (found == waiters_.waiters_.end()) return;
  if (!found->second.queues.front().second->listeners) waiters_.announcer_.depart(attempt_.waiter);
  waiters_.remove(found->first);
}

void Waiters::Local::listen(int database, const std::vector<Bytes>& keys) {
  lacks_room_ = !waiters_.add({kHere, attempt_.waiter}, {.kind = attempt_.kind, .listeners = true}, database, keys);
  prompted_ = true;  // for what may have changed since it looked
}

bool Waiters::Local::is_in_line() const {
  const auto found = waiters_.waiters_.find({kHere, attempt_.waiter});
  return found != waiters_.waiters_.end() && std::ranges::any_of(found->second.queues, [](const auto& entry) {
           return !entry.second->listeners && entry.second->ready_since;
         });
}

void Waiters::Local::prompt() {
  if (std::exchange(prompted_, true)) return;
  prompted_at_ = waiters_.loop_.now();
  connection_.wake();
}

// It cannot try while its client does not read what it has been sent.
bool Waiters::Local::ignores_prompt(Instant now) const {
  return connection_.in_flight() == 0 && (connection_.awaits_reader() || now - prompted_at_ >= kGrace);
}

Waiters::Waiters(io::Loop& loop, machine::Backend& backend, Announcer& announcer, size_t bytes_max)
    : loop_(loop),
      backend_(backend),
      announcer_(announcer),
      bytes_max_(bytes_max),
      alarm_(loop.alarm([this] { prompt_all(); })) {}

bool Waiters::may_hand_over(View key, Instant about_now) const {
  return about_now < ready_at_[hash64(key) % ready_at_.size()].get() + kGrace;
}

bool Waiters::handing_over(int database, View key) const {
  const auto found = keys_.at(database).find(key);
  return found != keys_[database].end() && std::ranges::any_of(found->second, [&](const Queue& queue) {
           return queue.kind != keyspace::kStream && queue.ready_since && loop_.now() - *queue.ready_since < kGrace;
         });
}

size_t Waiters::awaited_keys(bool by_groups_only) const {
  std::set<std::pair<int, View>> keys;
  for (auto next = waiters_.begin(); next != waiters_.end() && next->first.first == kHere; ++next) {
    for (const auto& [place, queue] : next->second.queues) {
      if (!by_groups_only || queue->grouped()) keys.emplace(place.database, place.key);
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
    local->second->prompted_ = false;
    local->second->attempt_.absent.clear();
  }
  // XREAD under ONCE takes nothing, and what one such reader does not find, another may.
  const bool listens = attempt.kind == keyspace::kStream && attempt.group.empty();
  if (listens && name.first != kHere) return;
  const Queue like{.kind = attempt.kind, .group = attempt.group, .listeners = listens};
  // Another node's waiter that is not noted loses its seniority here, and nothing else.
  if (!add(name, like, outcome.database, outcome.blocked->keys) && name.first == kHere) {
    locals_.at(attempt.waiter)->lacks_room_ = true;
    announcer_.depart(attempt.waiter);
  }
  if (const auto found = waiters_.find(name); found != waiters_.end() && !listens) {
    for (const auto& [place, queue] : found->second.queues) queue->ready_since.reset();
  }
}

// The copy that has taken an element may be one that its client has given up on. A resend that waits here gets the same
// reply by trying again.
void Waiters::wake_copies(const machine::Once& once) {
  const uint64_t hash = hash_of(once);
  for (auto next = by_once_.lower_bound({hash, 0}); next != by_once_.end() && next->first == hash; ++next) {
    locals_.at(next->second)->prompt();
  }
}

void Waiters::on_departure(feed::Incarnation origin, const Departure& departure) {
  for (const uint64_t number : departure.waiters) remove({origin, number});
}

bool Waiters::add(Name name, const Queue& like, int database, const std::vector<Bytes>& keys) {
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
    if (remote_bytes_ + bytes > bytes_max_ / 6 && ++last_age_ % 1024 == 0) drop_departed_nodes();
    if (remote_bytes_ + bytes > bytes_max_ / 6) return false;
    remote_bytes_ += bytes;
  }
  Waiter& waiter = waiters_[name] = {.age = ++last_age_, .remote_bytes = here ? 0 : bytes};
  for (const Bytes& key : keys) {
    Queues& queues = keys_.at(database)[key];
    auto queue = std::ranges::find_if(queues, [&](const Queue& other) {
      return other.kind == like.kind && other.group == like.group && other.listeners == like.listeners;
    });
    if (queue == queues.end()) {
      queue = queues.insert(queue, like);
      bytes_ += queue_bytes(key, like.group);
    }
    if (!queue->by_age.emplace(waiter.age, name).second) continue;
    waiter.queues.emplace_back(Place{database, key}, &*queue);
    bytes_ += place_bytes(key);
  }
  return true;
}

void Waiters::remove(Name name) {
  const auto entry = waiters_.extract(name);
  if (entry.empty()) return;
  remote_bytes_ -= entry.mapped().remote_bytes;
  for (const auto& [place, queue] : entry.mapped().queues) {
    bytes_ -= place_bytes(place.key);
    const bool was_oldest = queue->by_age.begin()->first == entry.mapped().age;
    queue->by_age.erase(entry.mapped().age);
    if (!queue->by_age.empty()) {
      if (was_oldest && queue->ready_since) {
        queue->ready_since.reset();  // the next one gets a grace of its own
        mark_ready(*queue, place.key);
      }
      continue;
    }
    bytes_ -= queue_bytes(place.key, queue->group);
    if (queue->listed) std::erase(ready_, queue);
    const auto key = keys_[place.database].find(place.key);
    key->second.remove_if([gone = queue](const Queue& other) { return &other == gone; });
    if (key->second.empty()) keys_[place.database].erase(key);
  }
}

// This node's own waiters keep their places: it knows that they are alive.
void Waiters::drop_absent(Name overtaker, const std::vector<feed::Incarnation>& absent) {
  const auto found = waiters_.find(overtaker);
  if (absent.empty() || found == waiters_.end()) return;
  std::vector<Name> dropped;
  for (const auto& [place, queue] : found->second.queues) {
    for (const auto& [age, name] : queue->by_age) {
      if (std::ranges::count(absent, name.first) > 0) dropped.push_back(name);
    }
  }
  for (const Name& name : dropped) remove(name);
}

void Waiters::drop_departed_nodes() {
  std::set<feed::Incarnation> present{kHere};
  for (const feed::Member& member : backend_.members()) present.insert(member.incarnation);
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const Name name = next++->first;
    if (!present.contains(name.first)) remove(name);
  }
}

void Waiters::on_events(std::span<const keyspace::Event> events) {
  // After a flush or swap any waiter may be ready, whatever came before it.
  const auto upheaval = std::ranges::find(events.rbegin(), events.rend(), keyspace::kDatabase, &keyspace::Event::kind);
  if (upheaval != events.rend()) {
    for (auto& [name, waiter] : waiters_) {
      for (const auto& [place, queue] : waiter.queues) mark_ready(*queue, place.key);
    }
  }
  for (const keyspace::Event& event : events.last(upheaval - events.rbegin())) {
    if (event.kind == keyspace::kMessage || event.kind == keyspace::kShardMessage) continue;
    const auto key = keys_.at(event.database).find(event.subject);
    if (key == keys_[event.database].end()) continue;
    for (Queue& queue : key->second) {
      const Effect effect = effect_of(event, queue.kind, queue.grouped());
      if (effect == Effect::kMayHaveData) mark_ready(queue, key->first);
      if (effect == Effect::kHasNone) queue.ready_since.reset();
    }
  }
}

// A node that takes over another's data sees no events for what it skips, however soon it serves again. So its waiters
// are woken at once, to be refused.
void Waiters::on_progress() {
  if (locals_.empty() || backend_.state() == feed::NodeState::kServing) return;
  for (const auto& [number, local] : locals_) local->connection_.wake();
}

// The grace runs from when the oldest waiter could first have tried, so more data does not prolong it.
void Waiters::mark_ready(Queue& queue, View key) {
  if (!queue.ready_since) {
    last_ready_ = queue.ready_since.emplace(loop_.now());
    ready_at_[hash64(key) % ready_at_.size()] = *queue.ready_since;
  }
  if (!std::exchange(queue.listed, true)) ready_.push_back(&queue);
  alarm_->this_turn();
}

void Waiters::prompt_all() {
  const Instant now = loop_.now();
  std::erase_if(ready_, [&](Queue* queue) {
    queue->listed = queue->ready_since && prompt(*queue, now);
    return !queue->listed;
  });
  if (!ready_.empty()) alarm_->after(kGrace / 5);
}

// Returns whether the queue needs another look later.
bool Waiters::prompt(const Queue& queue, Instant now) {
  const int64_t graces = (now - *queue.ready_since) / kGrace;
  std::vector<feed::Incarnation> ahead;
  for (const auto& [age, name] : queue.by_age) {
    if (name.first != kHere) {
      if (std::ranges::count(ahead, name.first) == 0) ahead.push_back(name.first);
      if (std::ssize(ahead) > graces && graces < kGracesMax) return true;
      continue;
    }
    Local& local = *locals_.at(name.second);
    if (!local.prompted_) local.attempt_.absent = ahead;
    local.prompt();
    if (!queue.listeners && !local.ignores_prompt(now)) return true;
  }
  return !queue.listeners;
}

}  // namespace lockstep::server
