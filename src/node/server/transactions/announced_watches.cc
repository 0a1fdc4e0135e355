#include "node/server/transactions/announced_watches.h"

#include "common/base/hash.h"
#include "node/machine/watch_table.h"
#include "node/server/routing/slots.h"

namespace lockstep::server {
namespace {

constexpr Duration kGuard = std::chrono::milliseconds(machine::WatchTable::kGuardMs);
constexpr Duration kAnswerMax = std::chrono::milliseconds(machine::WatchTable::kAnswerMs);
constexpr size_t kWatchesMax = 8192;
constexpr size_t kKeysMax = 16;  // that are told apart in one watch

// A node of 0.4.0 heeds a watch only for one of five libraries, which the note names. This node does not tell libraries
// apart, so it announces a copy for each. A copy has its library in the top byte of its id.
constexpr uint8_t kLibraries = 5;

uint64_t id_of_copy(uint64_t id, uint8_t library) { return id + library * AnnouncedWatches::kIdsMax; }
bool is_further_copy(const Watching& note) { return note.client / AnnouncedWatches::kIdsMax > 1; }

template <typename T>
void unite(std::vector<T>& sorted, const std::vector<T>& more) {
  sorted.insert(sorted.end(), more.begin(), more.end());
  std::ranges::sort(sorted);
  sorted.erase(std::unique(sorted.begin(), sorted.end()), sorted.end());
}

}  // namespace

Bytes AnnouncedWatches::announce(uint64_t id, resp::Args keys) {
  Watching note{backend_.incarnation()};
  std::vector<uint16_t> slots;
  for (const View key : keys) {
    slots.push_back(slot_of(key));
    if (keys.size() <= kKeysMax) note.keys.push_back(hash64(key));
  }
  unite(note.slots, slots);
  for (note.library = 1;; ++note.library) {
    note.client = id_of_copy(id, note.library);
    if (note.library == kLibraries) return serialize(Note(note));
    announcer_.post(note);
  }
}

void AnnouncedWatches::withdraw(uint64_t id) {
  for (uint8_t library = 1; library <= kLibraries; ++library)
    announcer_.post(Watching{backend_.incarnation(), id_of_copy(id, library)});
}

std::vector<AnnouncedWatches::Met> AnnouncedWatches::met_by(const machine::Request& request) const {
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
    met.push_back({watch.number});
    if (is_own) met.back().own_id = note.client % kIdsMax;
  }
  return met;
}

void AnnouncedWatches::on_note(const Watching& note) {
  if (!note.slots.empty()) return remember(note, loop_.now());
  watches_.erase({note.node, note.client});
  if (inquiry_ && inquiry_->asked_at) inquiry_->withdrawn.emplace(note.node, note.client);
}

void AnnouncedWatches::remember(const Watching& note, Instant announced_at) {
  const auto [place, is_new] = watches_.try_emplace({note.node, note.client});
  Watch& watch = place->second;
  if (is_new) watch = {note, ++last_number_, announced_at};
  watch.announced_at = std::max(watch.announced_at, announced_at);
  const bool has_any_key = watch.note.keys.empty() || note.keys.empty();
  unite(watch.note.slots, note.slots);
  unite(watch.note.keys, note.keys);
  if (has_any_key || watch.note.keys.size() > kKeysMax) watch.note.keys.clear();
  if (watches_.size() > kWatchesMax)
    watches_.erase(std::ranges::min_element(watches_, {}, [](const auto& entry) { return entry.second.number; }));
}

// The answer is never marked complete, since a node of 0.4.0 also needs to hear which libraries have fetched the map.
void AnnouncedWatches::on_question(feed::Incarnation origin, const WatchesWanted& question) {
  if (std::ranges::count(question.nodes, backend_.incarnation()) == 0) return;
  KnownWatches answer{origin, backend_.shown()};
  for (const auto& [watcher, watch] : watches_)
    answer.watches.push_back({watch.note, false, static_cast<uint64_t>((loop_.now() - watch.announced_at) / 1ms)});
  announcer_.post(std::move(answer));
}

void AnnouncedWatches::on_answer(feed::Incarnation origin, const KnownWatches& answer) {
  if (!inquiry_ || answer.asker != backend_.incarnation()) return;
  for (const KnownWatches::Watch& watch : answer.watches) {
    if (watch.age_ms < machine::WatchTable::kGuardMs &&
        !inquiry_->withdrawn.contains({watch.note.node, watch.note.client}))
      remember(watch.note, loop_.now() - std::chrono::milliseconds(watch.age_ms));
  }
  inquiry_->awaited.erase(origin);
  if (answer.is_complete) inquiry_->awaited.clear();
}

void AnnouncedWatches::on_progress() {
  if (backend_.behaviour() == 3 && std::exchange(informed_as_, backend_.incarnation()) != backend_.incarnation())
    inquiry_ = Inquiry();
  if (inquiry_) pursue_inquiry();
  if (watches_.empty() || loop_.now() - pruned_at_ < 1s) return;
  pruned_at_ = loop_.now();
  std::erase_if(watches_, [&](const auto& entry) { return pruned_at_ - entry.second.announced_at > kGuard; });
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
