#include "node/server/stray_watches.h"

#include "common/base/hash.h"

namespace lockstep::server {
namespace {

constexpr Duration kOldAge = 60s;     // from when its node last announced it
constexpr Duration kFetchSpan = 10s;  // from a note that the map is wanted until its library goes by it
constexpr Duration kFetchNoteGap = 1s;
constexpr size_t kWatchesMax = 8192;  // about 3 MB
constexpr size_t kOldClaimsMax = 4;   // or a client that connects anew for each try would never get through
constexpr size_t kKeysMax = 8;        // that are told apart in one watch

Library library_of(const Session& session) {
  if (session.library.empty()) return Library::kUnnamed;
  if (SlotMap::moves_watches(session)) return Library::kIoredis;
  if (session.library.starts_with("Glide")) return Library::kGlide;
  // Release 4 gives the version of its core. Later ones have no WATCH in cluster mode.
  if (session.library.starts_with("node-redis") && session.library_version.starts_with("1."))
    return Library::kNodeRedis4;
  const bool is_python = session.library.starts_with("redis-py") || session.library.starts_with("valkey-py");
  return is_python ? Library::kRedisPy : Library::kOther;
}

// By keys: a watch of another key in the slot may be left over from a transaction that went elsewhere.
std::map<uint16_t, std::set<uint64_t>> unwatched_keys(const Session& session, std::span<const machine::Step> steps) {
  std::map<uint16_t, std::set<uint64_t>> by_slot;
  for (const machine::Step& step : steps) {
    commands::for_each_key(*step.command, step.args, [&](size_t index) {
      const View key = step.args[index];
      if (!session.transaction->is_watched(session.database, key)) by_slot[slot_of(key)].insert(hash64(key));
    });
  }
  return by_slot;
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
  if (library == Library::kOther) return false;
  if (library == Library::kUnnamed && !session.name.starts_with("ioredis-cluster(")) return false;
  if (backend_.behaviour() < 3) {
    untold_.insert(library);
    return false;
  }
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
  return library == Library::kUnnamed ? is_map_user(library) || !is_informed() : library != Library::kOther;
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
  if (slots.empty()) return;
  Watching note{backend_.incarnation(), session.id, library_of(session), {slots.begin(), slots.end()}};
  if (session.transaction && session.transaction->watched() <= kKeysMax) {
    for (const keyspace::Watch& watch : session.transaction->watches()) note.keys.push_back(hash64(watch.key));
  }
  announcer_.post(note);
}

void StrayWatches::withdraw(Session& session) {
  session.announced_slots.clear();
  announcer_.post(Watching{backend_.incarnation(), session.id});
}

// This also reaches a node whose inquiry nobody could answer.
void StrayWatches::on_new_deal() {
  dealt_at_ = loop_.now();
  for (const auto& [library, at] : map_fetched_at_) announcer_.post(MapUser{.library = library, .is_repeated = true});
  std::set<feed::Incarnation> members;
  for (const Deal::Hand& hand : map_.deal().hands) members.insert(hand.node);
  for (Watch& watch : watches_) {
    const auto [node, client] = watch.watcher;
    if (members.contains(node) || !is_map_user(watch.library)) continue;
    watch.is_relayed = true;
    if (!is_old(watch)) announcer_.post(Watching{node, client, watch.library, {watch.slot}, watch.keys});
  }
}

void StrayWatches::on_note(feed::Incarnation origin, const Watching& note) {
  if (note.slots.empty()) {
    const Watcher watcher{note.node, note.client};
    for (auto at = by_watcher_.lower_bound({watcher, 0}); at != by_watcher_.end() && at->first.first == watcher;)
      forget((at++)->second);
    inquiry_.on_withdrawal(note.node, note.client);
  }
  const bool is_relayed = origin != note.node;
  remember(note, is_relayed, loop_.now(), is_relayed);
  forget_excess();
}

void StrayWatches::remember(const Watching& note, bool is_relayed, Instant since, bool is_repeated) {
  const Watcher watcher{note.node, note.client};
  for (const uint16_t slot : note.slots) {
    std::vector<uint64_t> keys = note.keys;
    if (const auto known = by_watcher_.find({watcher, slot}); known != by_watcher_.end()) {
      Watch& watch = *known->second;
      keys = joined(std::move(keys), watch.keys);
      if (is_repeated) {
        watch.is_relayed = watch.is_relayed || is_relayed;
        watch.keys = std::move(keys);
        continue;
      }
      forget(known->second);  // this may be for another transaction, and so counts anew
    }
    by_watcher_[{watcher, slot}] = by_slot_[{slot, watcher}] =
        watches_.insert(watches_.end(), {watcher, slot, note.library, is_relayed, since, std::move(keys)});
  }
}

void StrayWatches::forget(Place watch) {
  by_watcher_.erase({watch->watcher, watch->slot});
  by_slot_.erase({watch->slot, watch->watcher});
  watches_.erase(watch);
}

void StrayWatches::forget_excess() {
  while (watches_.size() > kWatchesMax) forget(watches_.begin());
}

void StrayWatches::on_progress() {
  if (backend_.behaviour() < 3) return;
  for (const Library library : std::exchange(untold_, {})) {
    // The survey records that a map is in use, which the log did not keep before.
    if (!announcer_.post(MapUser{.library = library, .is_repeated = true}) || !announcer_.post(Survey{}))
      untold_.insert(library);
  }
  if (!is_informed() && map_.is_in_use()) inquiry_.pursue();
}

void StrayWatches::on_question(feed::Incarnation origin, const WatchesWanted& question) {
  if (origin == backend_.incarnation()) return inquiry_.on_own_question();
  if (std::ranges::count(question.nodes, backend_.incarnation()) == 0) return;
  const auto age_of = [now = loop_.now()](Instant at) { return static_cast<uint64_t>((now - at) / 1ms); };
  KnownWatches answer{origin, backend_.shown(), is_informed()};
  for (const auto& [library, at] : map_fetched_at_)
    answer.users.push_back({library, at == Instant::min() ? std::nullopt : std::optional(age_of(at))});
  std::set<feed::Incarnation> members;
  for (const feed::Member& member : backend_.members()) members.insert(member.incarnation);
  for (const Watch& watch : watches_) {
    const auto [node, client] = watch.watcher;
    answer.watches.push_back({{node, client, watch.library, {watch.slot}, watch.keys},
                              watch.is_relayed || (!members.contains(node) && is_map_user(watch.library)),
                              age_of(watch.since)});
  }
  announcer_.post(std::move(answer));
}

void StrayWatches::on_answer(feed::Incarnation origin, const KnownWatches& answer) {
  if (!inquiry_.awaits(answer)) return;
  const auto ago = [now = loop_.now()](uint64_t age_ms) { return now - std::chrono::milliseconds(age_ms); };
  for (const auto& [library, age_ms] : answer.users) {
    Instant& at = map_fetched_at_.try_emplace(library, Instant::min()).first->second;
    if (age_ms) at = std::max(at, ago(*age_ms));
  }
  for (const auto& [note, is_relayed, age_ms] : answer.watches) {
    if (!inquiry_.was_withdrawn(note)) remember(note, is_relayed, ago(age_ms), true);
  }
  watches_.sort([](const Watch& one, const Watch& other) { return one.since < other.since; });
  forget_excess();
  inquiry_.on_answer(origin, answer);
}

bool StrayWatches::may_lack_watch(const Session& session, std::span<const machine::Step> steps) const {
  return concern(session) && session.transaction->writes() && !unwatched_keys(session, steps).empty();
}

bool StrayWatches::is_old(const Watch& watch) const { return watch.since + kOldAge <= loop_.now(); }

// redis-py and node-redis leave a live node only by a new map. The others may pick any node without one.
bool StrayWatches::may_have_strayed(const Watch& watch) const {
  if (watch.watcher.first == backend_.incarnation()) return false;
  if (watch.is_relayed) return true;
  const auto fetched = map_fetched_at_.find(watch.library);
  if (fetched == map_fetched_at_.end()) return false;
  if (watch.since < fetched->second + kFetchSpan) return true;
  const bool picks_nodes = watch.library != Library::kRedisPy && watch.library != Library::kNodeRedis4;
  return picks_nodes && (!is_old(watch) || watch.since < dealt_at_ + kFetchSpan);
}

// For a transaction with those keys in the watch's slot.
bool StrayWatches::counts(const Watch& watch, const std::set<uint64_t>& watched,
                          const std::set<uint64_t>& unwatched) const {
  if (!may_have_strayed(watch) || (is_old(watch) && watch.claimed_by.size() >= kOldClaimsMax)) return false;
  return watch.keys.empty() || std::ranges::any_of(watch.keys, [&](uint64_t key) {
           return is_old(watch) ? unwatched.contains(key) : !watched.contains(key);
         });
}

bool StrayWatches::claim(const Session& session, std::span<const machine::Step> steps) {
  const std::set<uint64_t> watched = watched_keys(session);
  bool any = false;
  bool has_own = false;
  for (const auto& [slot, unwatched] : unwatched_keys(session, steps)) {
    const auto is_unwatched = [&keys = unwatched](uint64_t key) { return keys.contains(key); };
    for (auto at = by_slot_.lower_bound({slot, {}}); at != by_slot_.end() && at->first.first == slot; ++at) {
      Watch& watch = *at->second;
      if (watch.library != library_of(session) || !counts(watch, watched, unwatched)) continue;
      any = watch.claimed_by.insert(session.id).second || any;
      // Its pool hands this connection to the next thread, whose EXEC must still find its own watch.
      const bool may_be_own = watch.library == Library::kRedisPy && std::ranges::any_of(watch.keys, is_unwatched);
      if (may_be_own && !has_own) has_own = watch.taken_as_own_by.insert(session.id).second;
    }
  }
  return any || has_own;
}

}  // namespace lockstep::server
