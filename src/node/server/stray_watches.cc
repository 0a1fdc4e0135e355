#include "node/server/stray_watches.h"

#include "common/base/hash.h"

namespace lockstep::server {
namespace {

constexpr Duration kWatchLife = 60s;  // from when its node last announced it
constexpr Duration kFetchSpan = 10s;  // from a note that the map is wanted until its library goes by it
constexpr Duration kFetchNoteGap = 1s;
constexpr size_t kWatchesMax = 8192;  // about 3 MB
constexpr size_t kKeysMax = 8;        // that are told apart in one watch

Library library_of(const Session& session) {
  if (session.library.empty()) return Library::kUnnamed;
  if (SlotMap::moves_watches(session)) return Library::kIoredis;
  const bool is_python = session.library.starts_with("redis-py") || session.library.starts_with("valkey-py");
  return is_python ? Library::kRedisPy : Library::kOther;
}

// By keys: a watch of another key in the slot may be left over from a transaction that went elsewhere.
std::set<uint16_t> unwatched_slots(const Session& session, std::span<const machine::Step> steps) {
  std::set<uint16_t> slots;
  for (const machine::Step& step : steps) {
    commands::for_each_key(*step.command, step.args, [&](size_t index) {
      const View key = step.args[index];
      if (!session.transaction->is_watched(session.database, key)) slots.insert(slot_of(key));
    });
  }
  return slots;
}

std::set<uint64_t> watched_keys(const Session& session) {
  std::set<uint64_t> keys;
  for (const keyspace::Watch& watch : session.transaction->watches()) {
    if (watch.database == session.database) keys.insert(hash64(watch.key));
  }
  return keys;
}

// An empty list stands for any keys.
std::vector<uint64_t> joined(std::vector<uint64_t> keys, const std::vector<uint64_t>& more) {
  if (keys.empty() || more.empty()) return {};
  for (const uint64_t key : more) {
    if (std::ranges::count(keys, key) == 0) keys.push_back(key);
  }
  if (keys.size() > kKeysMax) return {};
  return keys;
}

}  // namespace

// Before 5.8 ioredis gives no name, but it names the connection on which it asks.
bool StrayWatches::on_map_wanted(const Session& session) {
  const Library library = library_of(session);
  if (library == Library::kOther || backend_.behaviour() < 3) return false;
  if (library == Library::kUnnamed && !session.name.starts_with("ioredis-cluster(")) return false;
  const auto last = map_fetched_at_.find(library);
  if (last != map_fetched_at_.end() && loop_.now() < last->second + kFetchNoteGap) return false;
  announcer_.post(MapUser{library});
  return true;
}

void StrayWatches::on_map_user(const MapUser& note) {
  map_fetched_at_.try_emplace(note.library, Instant::min());
  if (!note.is_repeated) map_fetched_at_[note.library] = loop_.now();
}

bool StrayWatches::concern(const Session& session) const {
  if (backend_.behaviour() < 3 || !map_.is_in_use()) return false;
  const Library library = library_of(session);
  return library == Library::kUnnamed ? map_fetched_at_.contains(library) : library != Library::kOther;
}

Bytes StrayWatches::note_for(Session& session, resp::Args keys) const {
  std::set<uint16_t> slots;
  for (const View key : keys) slots.insert(slot_of(key));
  session.announced_slots.insert(slots.begin(), slots.end());
  Watching note{backend_.incarnation(), session.id, library_of(session), {slots.begin(), slots.end()}};
  if (keys.size() <= kKeysMax) {
    for (const View key : keys) note.keys.push_back(hash64(key));
  }
  return serialize(Note(std::move(note)));
}

void StrayWatches::repeat(const Session& session) {
  const std::set<uint16_t>& slots = session.announced_slots;
  if (!slots.empty())
    announcer_.post(Watching{backend_.incarnation(), session.id, library_of(session), {slots.begin(), slots.end()}});
}

void StrayWatches::withdraw(Session& session) {
  session.announced_slots.clear();
  announcer_.post(Watching{backend_.incarnation(), session.id});
}

// A node that has restarted learns from the others which libraries use the map, and what was watched at it before.
void StrayWatches::on_new_deal() {
  for (const auto& [library, at] : map_fetched_at_) announcer_.post(MapUser{.library = library, .is_repeated = true});
  forget_old();
  std::set<feed::Incarnation> members;
  for (const Deal::Hand& hand : map_.deal().hands) members.insert(hand.node);
  for (const Watch& watch : watches_) {
    const auto [node, client] = watch.watcher;
    if (!members.contains(node) && is_map_user(watch.library))
      announcer_.post(Watching{node, client, watch.library, {watch.slot}});
  }
}

void StrayWatches::on_note(feed::Incarnation origin, const Watching& note) {
  if (note.node == backend_.incarnation()) return;
  const Watcher watcher{note.node, note.client};
  const bool is_relayed = origin != note.node;
  if (note.slots.empty()) {
    for (auto at = by_watcher_.lower_bound({watcher, 0}); at != by_watcher_.end() && at->first.first == watcher;)
      forget((at++)->second);
  }
  for (const uint16_t slot : note.slots) {
    std::vector<uint64_t> keys = note.keys;
    if (const auto known = by_watcher_.find({watcher, slot}); known != by_watcher_.end()) {
      keys = joined(std::move(keys), known->second->keys);
      if (is_relayed) {
        known->second->is_relayed = true;
        known->second->keys = std::move(keys);
        continue;
      }
      forget(known->second);  // this may be for another transaction, and so counts anew
    }
    by_watcher_[{watcher, slot}] = by_slot_[{slot, watcher}] =
        watches_.insert(watches_.end(), {watcher, slot, note.library, is_relayed, loop_.now(), std::move(keys)});
  }
  forget_old();
}

void StrayWatches::forget(Place watch) {
  by_watcher_.erase({watch->watcher, watch->slot});
  by_slot_.erase({watch->slot, watch->watcher});
  watches_.erase(watch);
}

void StrayWatches::forget_old() {
  while (!watches_.empty() && (watches_.size() > kWatchesMax || watches_.front().since + kWatchLife <= loop_.now()))
    forget(watches_.begin());
}

bool StrayWatches::may_lack_watch(const Session& session, std::span<const machine::Step> steps) const {
  return concern(session) && session.transaction->writes() && !unwatched_slots(session, steps).empty();
}

// redis-py leaves a live node only by a new map. ioredis may go without one for as long as it likes.
bool StrayWatches::may_have_strayed(const Watch& watch) const {
  if (watch.is_relayed) return true;
  const auto fetched = map_fetched_at_.find(watch.library);
  if (fetched == map_fetched_at_.end()) return false;
  return watch.library != Library::kRedisPy || watch.since < fetched->second + kFetchSpan;
}

bool StrayWatches::claim(const Session& session, std::span<const machine::Step> steps) {
  forget_old();
  const std::set<uint64_t> watched = watched_keys(session);
  const auto is_watched_here = [&](uint64_t key) { return watched.contains(key); };
  bool any = false;
  for (const uint16_t slot : unwatched_slots(session, steps)) {
    for (auto at = by_slot_.lower_bound({slot, {}}); at != by_slot_.end() && at->first.first == slot; ++at) {
      Watch& watch = *at->second;
      if (!watch.keys.empty() && std::ranges::all_of(watch.keys, is_watched_here)) continue;
      if (watch.library == library_of(session) && may_have_strayed(watch))
        any = watch.claimed_by.insert(session.id).second || any;
    }
  }
  return any;
}

}  // namespace lockstep::server
