#include "node/server/transactions/announced_watches.h"

#include "common/base/hash.h"
#include "node/machine/watch_table.h"
#include "node/server/routing/slots.h"

namespace lockstep::server {
namespace {

constexpr Duration kGuard = std::chrono::milliseconds(machine::WatchTable::kGuardMs);
constexpr Duration kAnswerMax = std::chrono::milliseconds(machine::WatchTable::kAnswerMs);
constexpr Duration kRepeatPeriod = 10s;  // of the notes by address, so that a watch may last for over a minute
constexpr size_t kWatchesMax = 8192;
constexpr size_t kKeysMax = 16;  // that are told apart in one watch

// A node of 0.4.0 heeds a watch only for one of five libraries, which the note names. This node does not tell libraries
// apart, so it announces a copy for each. A copy has its library in the top byte of its id.
constexpr uint8_t kLibraries = 5;

uint64_t id_of_copy(uint64_t id, uint8_t library) { return id + library * AnnouncedWatches::kIdsMax; }
bool is_further_copy(const Watching& note) { return note.client / AnnouncedWatches::kIdsMax > 1; }

// A note by address passes for a copy for one more library. Its *marks* are the address, a hash for each key, and
// these.
constexpr uint8_t kByAddress = 0xff;
constexpr uint64_t kAnyKey = 1;
constexpr uint64_t kFinished = 2;  // a hash of its commands is among the marks
constexpr uint64_t kLeftBehind = 3;

bool is_by_address(const Watching& note) { return note.library == kByAddress; }
uint64_t mark_of_key(uint64_t address, int database, View key) { return hash64(key, address + database); }

template <typename T>
void unite(std::vector<T>& sorted, const std::vector<T>& more) {
  sorted.insert(sorted.end(), more.begin(), more.end());
  std::ranges::sort(sorted);
  sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
}

}  // namespace

Watching AnnouncedWatches::note_by_address(uint64_t id, const std::vector<uint64_t>& marks) {
  unite(own_[id].marks, marks);
  return {backend_.incarnation(), id_of_copy(id, kByAddress), kByAddress, {0}, own_[id].marks};
}

Bytes AnnouncedWatches::announce(uint64_t id, uint64_t address, int database, resp::Args keys) {
  std::vector<uint64_t> marks{address};
  if (own_[id].marks.size() + keys.size() > kKeysMax) {
    marks.push_back(kAnyKey);
  } else {
    for (const View key : keys) marks.push_back(mark_of_key(address, database, key));
  }
  return serialize(Note(note_by_address(id, marks)));
}

void AnnouncedWatches::finish(uint64_t id, uint64_t commands) {
  announcer_.post_while_loading(note_by_address(id, {kFinished, commands}));
}

void AnnouncedWatches::leave_behind(uint64_t id) { announcer_.post_while_loading(note_by_address(id, {kLeftBehind})); }

void AnnouncedWatches::announce_slots(uint64_t id, resp::Args keys) {
  own_[id].has_slots = true;
  Watching note{backend_.incarnation()};
  std::vector<uint16_t> slots;
  for (const View key : keys) {
    slots.push_back(slot_of(key));
    if (keys.size() <= kKeysMax) note.keys.push_back(hash64(key));
  }
  unite(note.slots, slots);
  for (note.library = 1; note.library <= kLibraries; ++note.library) {
    note.client = id_of_copy(id, note.library);
    announcer_.post(note);
  }
}

void AnnouncedWatches::withdraw(uint64_t id) {
  withdraw_slots(id);
  announcer_.post(Watching{backend_.incarnation(), id_of_copy(id, kByAddress)});
}

void AnnouncedWatches::withdraw_slots(uint64_t id) {
  if (!std::exchange(own_[id].has_slots, false)) return;
  for (uint8_t library = 1; library <= kLibraries; ++library)
    announcer_.post(Watching{backend_.incarnation(), id_of_copy(id, library)});
}

std::vector<AnnouncedWatches::Met> AnnouncedWatches::met_by_address(const machine::Request& request, uint64_t address,
                                                                    uint64_t commands, bool uses_any_key) const {
  std::set<uint64_t> used{kAnyKey};
  machine::for_each_unwatched_key(request,
                                  [&](int database, View key) { used.insert(mark_of_key(address, database, key)); });
  std::vector<Met> met;
  for (const auto& [watcher, watch] : watches_) {
    const std::vector<uint64_t>& marks = watch.note.keys;
    const auto has = [&](uint64_t mark) { return std::ranges::binary_search(marks, mark); };
    if (!is_by_address(watch.note) || !has(address)) continue;
    const auto is_used = [&](uint64_t mark) { return uses_any_key || used.contains(mark); };
    if (has(kFinished) ? has(commands) : std::ranges::any_of(marks, is_used))
      met.push_back({watch.number, watcher.first, watcher.second % kIdsMax, has(kFinished), has(kLeftBehind)});
  }
  return met;
}

std::vector<AnnouncedWatches::Met> AnnouncedWatches::met_by_slot(const machine::Request& request) const {
  std::set<uint16_t> slots;
  std::set<uint64_t> keys;
  machine::for_each_unwatched_key(request, [&](int /*database*/, View key) {
    slots.insert(slot_of(key));
    keys.insert(hash64(key));
  });
  const auto overlap = [](const auto& listed, const auto& used) {
    return std::ranges::any_of(listed, [&](auto one) { return used.contains(one); });
  };
  std::vector<Met> met;
  for (const auto& [watcher, watch] : watches_) {
    const Watching& note = watch.note;
    const bool is_own = note.node == backend_.incarnation();
    const bool by_slot = note.keys.empty() || (request.watches.empty() && !is_own);
    if (is_further_copy(note) || !(by_slot ? overlap(note.slots, slots) : overlap(note.keys, keys))) continue;
    met.push_back({watch.number, note.node, is_own ? note.client % kIdsMax : 0});
  }
  return met;
}

void AnnouncedWatches::on_note(const Watching& note) {
  if (!note.slots.empty()) return remember(note, uptime_);
  watches_.erase({note.node, note.client});
  if (inquiry_ && inquiry_->asked_at) inquiry_->withdrawn.emplace(note.node, note.client);
}

void AnnouncedWatches::remember(const Watching& note, Duration announced_at) {
  const auto [place, is_new] = watches_.try_emplace({note.node, note.client});
  Watch& watch = place->second;
  if (is_new) watch = {note, ++last_number_, announced_at};
  watch.announced_at = std::max(watch.announced_at, announced_at);
  const bool has_any_key = watch.note.keys.empty() || note.keys.empty();
  unite(watch.note.slots, note.slots);
  unite(watch.note.keys, note.keys);
  if (!is_by_address(note) && (has_any_key || watch.note.keys.size() > kKeysMax)) watch.note.keys.clear();
  if (watches_.size() > kWatchesMax)
    watches_.erase(std::ranges::min_element(watches_, {}, [](const auto& entry) { return entry.second.number; }));
}

// The answer is never marked complete, since a node of 0.4.0 also needs to hear which libraries have fetched the map.
void AnnouncedWatches::on_question(feed::Incarnation origin, const WatchesWanted& question) {
  if (std::ranges::count(question.nodes, backend_.incarnation()) == 0) return;
  KnownWatches answer{origin, backend_.shown()};
  for (const auto& [watcher, watch] : watches_)
    answer.watches.push_back({watch.note, false, static_cast<uint64_t>((uptime_ - watch.announced_at) / 1ms)});
  announcer_.post(std::move(answer));
}

void AnnouncedWatches::on_answer(feed::Incarnation origin, const KnownWatches& answer) {
  if (!inquiry_ || answer.asker != backend_.incarnation()) return;
  for (const KnownWatches::Watch& watch : answer.watches) {
    if (watch.age_ms < machine::WatchTable::kGuardMs &&
        !inquiry_->withdrawn.contains({watch.note.node, watch.note.client}))
      remember(watch.note, uptime_ - std::chrono::milliseconds(watch.age_ms));
  }
  inquiry_->awaited.erase(origin);
}

void AnnouncedWatches::on_progress() {
  if (backend_.behaviour() == 3 && std::exchange(informed_as_, backend_.incarnation()) != backend_.incarnation())
    inquiry_ = Inquiry();
  if (inquiry_) pursue_inquiry();
  if (watches_.empty() || loop_.now() - pruned_at_ < 1s) return;
  const Duration before = uptime_;
  uptime_ += std::min<Duration>(loop_.now() - pruned_at_, 2s);
  pruned_at_ = loop_.now();
  std::erase_if(watches_, [&](const auto& entry) {
    return uptime_ - entry.second.announced_at > kGuard + (is_by_address(entry.second.note) ? kRepeatPeriod : 2s);
  });
  if (uptime_ / kRepeatPeriod == before / kRepeatPeriod) return;
  for (const auto& [id, own] : own_) {
    // After the upgrade, the table takes over only those that are not finished.
    const bool is_needed = backend_.behaviour() <= 3 || std::ranges::binary_search(own.marks, kFinished);
    if (is_needed && !std::ranges::binary_search(own.marks, kLeftBehind)) announcer_.post(note_by_address(id, {}));
  }
}

void AnnouncedWatches::pursue_inquiry() {
  if (backend_.state() != feed::NodeState::kServing) return inquiry_->asked_at.reset();
  if (!inquiry_->asked_at) {
    inquiry_->asked_at = loop_.now();
    for (const feed::Member& member : backend_.members()) inquiry_->awaited.insert(member.incarnation);
    inquiry_->awaited.erase(backend_.incarnation());
    announcer_.post(WatchesWanted{{inquiry_->awaited.begin(), inquiry_->awaited.end()}});
  }
  if (inquiry_->awaited.empty() || loop_.now() - *inquiry_->asked_at >= kAnswerMax) inquiry_.reset();
}

}  // namespace lockstep::server
