#include "node/server/stray_watches.h"

namespace lockstep::server {
namespace {

constexpr Duration kWatchLife = 60s;  // from when its node last announced it
constexpr Duration kUnrest = 10s;     // after a disturbance, in which a library may send anything anywhere
constexpr size_t kWatchesMax = 8192;  // about 2 MB

bool may_part_from_watch(const Session& session) {
  return SlotMap::moves_watches(session) || session.library.starts_with("redis-py") ||
         session.library.starts_with("valkey-py");
}

std::set<uint16_t> unwatched_slots(const Session& session, std::span<const machine::Step> steps) {
  std::set<uint16_t> slots;
  for (const machine::Step& step : steps) {
    commands::for_each_key(*step.command, step.args, [&](size_t index) {
      if (const uint16_t slot = slot_of(step.args[index]); !session.announced_slots.contains(slot)) slots.insert(slot);
    });
  }
  return slots;
}

}  // namespace

bool StrayWatches::concern(const Session& session) const {
  return may_part_from_watch(session) && backend_.behaviour() >= 3 && map_.is_in_use();
}

Bytes StrayWatches::note_for(Session& session, View key) const {
  const uint16_t slot = slot_of(key);
  session.announced_slots.insert(slot);
  return serialize(Note(Watching{backend_.incarnation(), session.id, {{slot, map_.may_have_routed(session, slot)}}}));
}

void StrayWatches::repeat(const Session& session) {
  if (session.announced_slots.empty()) return;
  Watching note{backend_.incarnation(), session.id};
  for (const uint16_t slot : session.announced_slots) note.slots.push_back({slot, map_.may_have_routed(session, slot)});
  announcer_.post(note);
}

void StrayWatches::withdraw(Session& session) {
  session.announced_slots.clear();
  announcer_.post(Watching{backend_.incarnation(), session.id});
}

void StrayWatches::on_refused(const Session& session) {
  if (may_part_from_watch(session)) disturbed_at_ = loop_.now();
}

// A node that has restarted learns from the others what was watched at it before.
void StrayWatches::on_new_deal() {
  disturbed_at_ = loop_.now();
  forget_old();
  std::set<feed::Incarnation> members;
  for (const Deal::Hand& hand : map_.deal().hands) members.insert(hand.node);
  for (const Watch& watch : watches_) {
    const auto [node, client] = watch.watcher;
    if (!members.contains(node)) announcer_.post(Watching{node, client, {watch.slot}});
  }
}

void StrayWatches::on_note(feed::Incarnation origin, const Watching& note) {
  if (note.node == backend_.incarnation()) return;
  const Watcher watcher{note.node, note.client};
  if (note.slots.empty()) {
    for (auto at = by_watcher_.lower_bound({watcher, 0}); at != by_watcher_.end() && at->first.first == watcher;)
      forget((at++)->second);
  }
  for (const Watching::Slot& slot : note.slots) {
    const auto [entry, is_new] = by_watcher_.try_emplace({watcher, slot.number});
    Place& watch = entry->second;
    if (is_new) by_slot_[{slot.number, watcher}] = watch = watches_.insert(watches_.end(), {watcher, slot});
    if (!is_new && origin != note.node) continue;
    watches_.splice(watches_.end(), watches_, watch);
    watch->since = loop_.now();
  }
  forget_old();
}

void StrayWatches::forget(Place watch) {
  by_watcher_.erase({watch->watcher, watch->slot.number});
  by_slot_.erase({watch->slot.number, watch->watcher});
  watches_.erase(watch);
}

void StrayWatches::forget_old() {
  while (!watches_.empty() && (watches_.size() > kWatchesMax || watches_.front().since + kWatchLife <= loop_.now()))
    forget(watches_.begin());
}

bool StrayWatches::may_lack_watch(const Session& session, std::span<const machine::Step> steps) const {
  return concern(session) && session.transaction->writes() && !unwatched_slots(session, steps).empty();
}

// Two plain clients may well use one slot at two nodes. A library that has lost a node fetches the map before any
// deal shows that.
bool StrayWatches::may_belong_to(const Watch& watch, const Session& session) const {
  return (watch.slot.by_map && map_.may_have_routed(session, watch.slot.number)) ||
         watch.since < disturbed_at_ + kUnrest ||
         (watch.since < map_fetched_at_ + kUnrest && map_.may_be_in_cluster_mode(session));
}

bool StrayWatches::claim(const Session& session, std::span<const machine::Step> steps) {
  forget_old();
  bool any = false;
  for (const uint16_t slot : unwatched_slots(session, steps)) {
    for (auto at = by_slot_.lower_bound({slot, {}}); at != by_slot_.end() && at->first.first == slot; ++at) {
      if (may_belong_to(*at->second, session) && at->second->claimed_by.insert(session.id).second) any = true;
    }
  }
  return any;
}

}  // namespace lockstep::server
