#include "node/machine/watch_table.h"

#include "common/base/hash.h"
#include "common/base/numbers.h"
#include "node/commands/hash_tag.h"
#include "node/machine/operation.h"

namespace lockstep::machine {
namespace {

using Scope = WatchTable::Watch::Scope;

constexpr UnixMs kReviewMs = 100;
constexpr UnixMs kCountedGapMsMax = 250;  // so that a stall of the log makes no holder seem silent
constexpr UnixMs kForgetMs = 1000;
constexpr UnixMs kUnheardMs = 1000;        // then a holder is called anyway, so that its silence is noticed
constexpr UnixMs kUnaskedMs = 5000;        // and this much later it is silent, though no transaction waits for it
constexpr UnixMs kUnaskedGapMsMax = 2000;  // of that in one stall. A quiet log still needs only three entries
constexpr UnixMs kForgivenMs = 600;        // of silence. No client has timed out or been moved by then
constexpr UnixMs kInquiryMs = 5000;        // longer than any transaction waits
constexpr size_t kKeyBytesOfReads = WatchTable::kKeyBytesMax / 4;  // that the scope kRead keeps in a crowded table
constexpr size_t kNoteKindsOfBehaviour4 = 2;
constexpr size_t kFollowedKeysMax = WatchTable::kKeyBytesMax / WatchTable::key_bytes({}) / 4 * 5;

uint64_t id_of(const WatchedKey& key) {
  return keyspace::WatchedRemovals::id_of(static_cast<int>(key.database), key.name);
}

uint64_t key_hash(uint64_t address, uint64_t database, View key) { return hash64(key, address + database); }
uint64_t tag_hash(uint64_t address, uint64_t database, View tag) { return ~key_hash(address, database, tag); }
uint64_t commands_hash(uint64_t address, uint64_t commands) { return hash64(bytes_of(commands), ~address); }

// A key that is its own hash tag needs no second entry.
void each_hash(uint64_t address, const WatchTable::Key& key, Visitor<void(uint64_t)> visit) {
  visit(key_hash(address, key.database, key.name));
  if (const View tag = commands::hash_tag(key.name); tag != key.name) visit(tag_hash(address, key.database, tag));
}

void each_hash(const WatchTable::Watch& watch, Visitor<void(uint64_t)> visit) {
  if (watch.scope != Scope::kKeys)
    return visit(watch.scope == Scope::kAnyKey ? watch.address : commands_hash(watch.address, watch.commands));
  for (const WatchTable::Key& key : watch.keys) each_hash(watch.address, key, visit);
}

// Those under which a transaction meets watches.
void each_hash(const Request& request, Visitor<void(uint64_t hash, bool is_tag)> visit) {
  const Guard& guard = *request.guard;
  const auto writes = [](const Step& step) { return step.command->has(commands::kWrite); };
  const bool goes_by_tags = guard.map != 0 && !guard.watch && std::ranges::any_of(request.steps, writes);
  visit(guard.address, false);
  if (!guard.watch) visit(commands_hash(guard.address, guard.commands), false);
  for_each_unwatched_key(request, [&](int database, View key) {
    visit(key_hash(guard.address, database, key), false);
    if (!goes_by_tags) return;
    const View tag = commands::hash_tag(key);
    visit(key_hash(guard.address, database, tag), true);
    visit(tag_hash(guard.address, database, tag), true);
  });
}

size_t key_bytes_of(const WatchTable::Watch& watch) {
  size_t bytes = 0;
  for (const WatchTable::Key& key : watch.keys) bytes += WatchTable::key_bytes(key.name);
  return bytes;
}

std::vector<uint64_t> listed_under(const std::set<std::pair<uint64_t, uint64_t>>& index, uint64_t hash) {
  std::vector<uint64_t> ids;
  for (auto at = index.lower_bound({hash, 0}); at != index.end() && at->first == hash; ++at) ids.push_back(at->second);
  return ids;
}

}  // namespace

void for_each_unwatched_key(const Request& request, Visitor<void(int database, View key)> visit) {
  const auto place_of = [](const keyspace::Watch& watch) { return std::pair(watch.database, watch.key); };
  int database = request.database;
  for (const Step& step : request.steps) {
    const int64_t selected = step.command->name == "select" ? parse_integer(step.args[1]).value_or(-1) : -1;
    if (selected >= 0 && selected < keyspace::kDatabasesMax) database = static_cast<int>(selected);
    commands::for_each_key(*step.command, step.args, [&](size_t index) {
      const View key = step.args[index];
      if (!std::ranges::binary_search(request.watches, std::pair(database, key), {}, place_of)) visit(database, key);
    });
  }
}

// Nil would pass unnoticed in a program that never watched.
View WatchTable::error_for(Verdict verdict) {
  if (verdict == Verdict::kMayHaveRun) {
    return "INDOUBT the same transaction has just run for this address, and its reply may have been lost, so it was "
           "not run again";
  }
  return "EXECABORT Transaction discarded because of: a key has changed under a watch that this address left behind on "
         "another connection. Begin again at WATCH";
}

std::set<uint64_t> WatchTable::watches_met_by(const Request& request, feed::Incarnation origin) const {
  std::set<uint64_t> met;
  if (index_.empty()) return met;
  const Guard& guard = *request.guard;
  std::set<uint64_t> by_tag;
  each_hash(request, [&](uint64_t hash, bool is_tag) {
    for (const uint64_t id : listed_under(index_, hash)) (is_tag ? by_tag : met).insert(id);
  });
  if (guard.watch) met.erase(*guard.watch);
  std::set<uint64_t>& met_once = guard.watch ? met : by_tag;
  for (Decoder spent(guard.spent_watches); spent.ok() && !spent.empty();) met_once.erase(spent.fixed<uint64_t>());
  std::erase_if(by_tag, [&](uint64_t id) { return watches_.at(id).holder == origin; });
  met.merge(by_tag);
  return met;
}

bool WatchTable::may_meet_watch(const Request& request, const WatchFilter& filter) {
  bool may_meet = !filter.is_whole;
  each_hash(request, [&](uint64_t hash, bool /*is_tag*/) { may_meet = may_meet || filter.may_have(hash); });
  return may_meet;
}

void WatchTable::mirror_in(const std::shared_ptr<WatchFilter>& filter) const {
  if (mirror_.filter == filter) return;
  mirror_.filter = filter;
  filter->is_whole = false;
  filter->clear();
  for (const auto& [hash, id] : index_) filter->add(hash);
  filter->is_whole = blind_until_.empty();
}

std::optional<UnixMs> WatchTable::left_at(const Watch& watch) const {
  const auto holder = holders_.find(watch.holder);
  if (holder == holders_.end() || (watch.left_at && !watch.is_held)) return watch.left_at;
  return std::max(watch.left_at, holder->second.silent_since);
}

// A node logs what it has left behind ahead of its own later transactions, and ahead of its answers.
bool WatchTable::is_cleared(const Watch& watch, feed::Incarnation origin, const Guard& guard) const {
  if (watch.left_at) return false;
  if (watch.holder == origin) return true;
  const auto inquiry = inquiries_.find({watch.holder, origin, guard.address, guard.map});
  return inquiry != inquiries_.end() && inquiry->second.answered >= guard.number;
}

WatchTable::Judgement WatchTable::judge(const Request& request, feed::Incarnation origin,
                                        HasChanged has_changed) const {
  Judgement judgement{is_blind_to(*request.guard) ? Verdict::kDiscarded : Verdict::kRuns,
                      watches_met_by(request, origin)};
  for (const uint64_t id : judgement.met) weigh(id, *request.guard, origin, has_changed, judgement);
  return judgement;
}

void WatchTable::judge_further(std::span<const uint64_t> ids, const Guard& guard, feed::Incarnation origin,
                               HasChanged has_changed, Judgement& judgement) const {
  for (const uint64_t id : ids) {
    if (judgement.met.insert(id).second) weigh(id, guard, origin, has_changed, judgement);
  }
}

void WatchTable::weigh(uint64_t id, const Guard& guard, feed::Incarnation origin, HasChanged has_changed,
                       Judgement& judgement) const {
  const Watch& watch = watches_.at(id);
  if (is_cleared(watch, origin, guard)) return;
  const bool is_left = left_at(watch).has_value();
  if (is_left && watch.scope == Scope::kRan) judgement.verdict = Verdict::kMayHaveRun;
  if (judgement.verdict >= Verdict::kDiscarded) return;
  if (!is_left && std::ranges::count(judgement.holders, watch.holder) > 0) return;
  const auto is_spoiled = [&](const Key& key) {
    return has_changed({static_cast<int>(key.database), key.name, key.version, key.time});
  };
  if ((watch.scope == Scope::kKeys || !watch.keys.empty()) && std::ranges::none_of(watch.keys, is_spoiled)) return;
  judgement.verdict = is_left ? Verdict::kDiscarded : Verdict::kContested;
  if (is_left) judgement.watch = id;
  judgement.holders.push_back(watch.holder);
}

std::vector<uint64_t> WatchTable::watches_of(uint64_t address, int database, std::optional<View> key) const {
  if (key) return listed_under(index_, key_hash(address, database, *key));
  std::vector<uint64_t> ids = watches_of(address);
  std::erase_if(ids, [&](uint64_t id) {
    return std::ranges::count(watches_.at(id).keys, static_cast<uint32_t>(database), &Key::database) == 0;
  });
  return ids;
}

std::vector<uint64_t> WatchTable::watches_of(uint64_t address) const { return listed_under(by_address_, address); }

size_t WatchTable::room_taken_by(const Watch& watch) { return kBytesPerWatch + key_bytes_of(watch); }

uint64_t WatchTable::last_call(feed::Incarnation holder) const {
  const auto found = holders_.find(holder);
  return found == holders_.end() ? 0 : found->second.last_call;
}

std::vector<WatchQuestion> WatchTable::questions_for(feed::Incarnation holder) const {
  std::vector<WatchQuestion> questions;
  for (auto at = inquiries_.lower_bound({holder}); at != inquiries_.end() && at->first.holder == holder; ++at) {
    const auto& [subject, inquiry] = *at;
    if (inquiry.asked > inquiry.answered)
      questions.push_back({subject.asker, subject.address, subject.map, inquiry.asked});
  }
  return questions;
}

bool WatchTable::has_asked(feed::Incarnation asker, const WatchQuestion& question) const {
  const auto inquiry = inquiries_.find({question.node, asker, question.address, question.map});
  return inquiry != inquiries_.end() && inquiry->second.asked >= question.number;
}

void WatchTable::on_time(UnixMs now, uint32_t behaviour) {
  const UnixMs before = std::exchange(now_, now);
  if (now / kReviewMs == before / kReviewMs) return;
  const UnixMs gap = std::min((now / kReviewMs - before / kReviewMs) * kReviewMs, kCountedGapMsMax);
  for (auto& [node, holder] : holders_) {
    if (holder.silent_since) continue;
    if (holder.waited_ms && !has_feature(behaviour, Feature::kSilenceCountsWhileAsked)) *holder.waited_ms += gap;
    if (holder.waited_ms && has_feature(behaviour, Feature::kSilenceCountsWhileAsked) &&
        now - before > kUnaskedGapMsMax)
      holder.since += now - before - kUnaskedGapMsMax;
    const bool is_overdue = has_feature(behaviour, Feature::kSilenceCountsWhileAsked) && holder.waited_ms &&
                            now - holder.since >= kUnaskedMs;
    if (holder.waited_ms >= kAnswerMs || is_overdue) holder.silent_since = now;
    if (!holder.waited_ms && now - holder.since >= kUnheardMs) call(holder, behaviour);
  }
  if (now / kForgetMs != before / kForgetMs) forget_the_old();
  if (watches_.size() > kWatchesMax / 4 * 3 || key_bytes_ > kKeyBytesMax / 4 * 3) make_room();
  if (mirror_.filter) mirror_.filter->is_whole = blind_until_.empty();
}

void WatchTable::keep_members(const feed::Roster& roster) {
  for (auto& [node, holder] : holders_) {
    if (!holder.silent_since && !roster.seats().contains(node)) holder.silent_since = now_;
  }
}

void WatchTable::on_note(feed::Incarnation origin, View note, keyspace::Version version, UnixMs now,
                         uint32_t behaviour) {
  if (!note.starts_with(kWatchNoteKind)) return;
  std::optional<WatchNote> parsed = deserialize<WatchNote>(note.substr(1));
  if (!parsed || (!has_feature(behaviour, Feature::kHeldWatches) && parsed->index() >= kNoteKindsOfBehaviour4)) return;
  now_ = now;  // behaviour 4 may have begun in this very entry
  Holder& holder = holders_[origin];
  // If its network was down, its clients' closes were lost, and may come only after their transactions.
  if (holder.silent_since && now_ - *holder.silent_since > kForgivenMs) {
    for (auto& [id, watch] : watches_) {
      if (watch.holder == origin) watch.left_at = left_at(watch);
    }
  }
  holder = {.since = now_, .last_call = holder.last_call};
  const auto watch_from_here = [&](WatchedKeys& watching) {
    RestoredWatch added{watching.watch, watching.address};
    for (Bytes& name : watching.keys) added.keys.push_back({watching.database, std::move(name), version, now_});
    add_keys(origin, std::move(added), version, behaviour);
  };
  std::visit(Cases{watch_from_here, [&](const WatchNews& news) { take(origin, news, behaviour); },
                   [&](const HeldWatchNews& news) { take(origin, news); },
                   [&](RestoredWatch& restored) { add_keys(origin, std::move(restored), version, behaviour); }},
             *parsed);
}

// A node that one write holds up cannot come to its call, but it shows that it is there by vouching. That does not help
// it against a transaction that waits for its answer, whose bounces each count only for the last kCountedGapMsMax.
void WatchTable::on_strain(feed::Incarnation origin, uint32_t behaviour) {
  const auto holder = holders_.find(origin);
  if (!has_feature(behaviour, Feature::kLaggingHoldersHeard) || holder == holders_.end()) return;
  if (holder->second.waited_ms) holder->second.since = std::max(holder->second.since, now_ - kCountedGapMsMax);
}

void WatchTable::add_keys(feed::Incarnation origin, RestoredWatch added, keyspace::Version version,
                          uint32_t behaviour) {
  if (std::ranges::any_of(added.keys, [](const Key& key) { return key.database >= keyspace::kDatabasesMax; })) return;
  const Place place = watches_.try_emplace(added.watch, Watch{.address = added.address, .since = version}).first;
  Watch& watch = place->second;
  if (has_feature(behaviour, Feature::kHeldWatches)) {
    watch.left_at = left_at(watch);
    watch.is_held = true;
  }
  watch.holder = origin;  // it may have joined anew since the first key
  if (watch.scope != Scope::kKeys) return;
  by_address_.emplace(watch.address, added.watch);
  size_t bytes = key_bytes_of(watch);
  for (Key& key : added.keys) {
    if (index_.contains({key_hash(watch.address, key.database, key.name), added.watch})) continue;
    bytes += key_bytes(key.name);
    key_bytes_ += key_bytes(key.name);
    if (has_feature(behaviour, Feature::kHeldWatches)) removals_.follow(id_of(key), version);
    watch.keys.push_back(std::move(key));
    each_hash(watch.address, watch.keys.back(), [&](uint64_t hash) { add_to_index(hash, added.watch); });
  }
  if (added.keys.empty() || bytes > kKeyBytesOfWatchMax || key_bytes_ > kKeyBytesMax) set_scope(place, Scope::kAnyKey);
  if (removals_.size() > kFollowedKeysMax) forget_unwatched_removals();
}

void WatchTable::take(feed::Incarnation origin, const HeldWatchNews& news) {
  for (const auto& [id, commands] : news.only_read) {
    const auto place = watches_.find(id);
    if (place != watches_.end() && place->second.scope <= Scope::kAnyKey) set_scope(place, Scope::kRead, commands);
  }
  for (const uint64_t id : news.left_behind) {
    const auto place = watches_.find(id);
    if (place == watches_.end()) continue;
    Watch& watch = place->second;
    watch.holder = origin;
    watch.left_at = now_;
    watch.is_held = true;
  }
  // Those that only read keep their keys, and can fill the table sooner than their holders would end any.
  if (news.only_read.empty() || key_bytes_ <= kKeyBytesMax / 2) return;
  std::multimap<keyspace::Version, Place, std::greater<>> newest_first;
  for (auto place = watches_.begin(); place != watches_.end(); ++place) {
    if (place->second.scope == Scope::kRead && !left_at(place->second))
      newest_first.emplace(place->second.since, place);
  }
  size_t bytes = 0;
  for (const auto& [since, place] : newest_first) {
    bytes += key_bytes_of(place->second);
    if (bytes > kKeyBytesOfReads) erase(place);
  }
}

void WatchTable::take(feed::Incarnation origin, const WatchNews& news, uint32_t behaviour) {
  for (const uint64_t id : news.ended) {
    if (const auto place = watches_.find(id); place != watches_.end()) erase(place);
  }
  for (const uint64_t id : news.left_behind) {
    const auto place = watches_.find(id);
    if (place == watches_.end()) continue;
    place->second.left_at = now_;
    place->second.is_held = false;
  }
  for (const WatchQuestion& question : news.questions) {
    const auto holder = holders_.find(question.node);
    if (holder == holders_.end()) continue;
    call(holder->second, behaviour);
    Inquiry& inquiry = inquiries_[{question.node, origin, question.address, question.map}];
    inquiry = {std::max(inquiry.asked, question.number), inquiry.answered, now_};
  }
  for (const WatchQuestion& answer : news.answers) {
    const auto inquiry = inquiries_.find({origin, answer.node, answer.address, answer.map});
    if (inquiry != inquiries_.end()) inquiry->second.answered = std::max(inquiry->second.answered, answer.number);
  }
}

void WatchTable::on_transaction(const Request& request, feed::Incarnation origin, const Outcome& outcome,
                                uint32_t behaviour) {
  const Guard& guard = *request.guard;
  for (const feed::Incarnation node : outcome.contested_by) {
    Holder& holder = holders_[node];
    // It may have sent another note since the question, and died before its answer.
    if (!holder.waited_ms) call(holder, behaviour);
    // A long write holds up all nodes alike. So time counts only while the asker shows that it follows the log.
    if (!has_feature(behaviour, Feature::kSilenceCountsWhileAsked) ||
        !has_asked(origin, {node, guard.address, guard.map, guard.number}))
      continue;
    *holder.waited_ms += std::min(now_ - std::exchange(holder.since, now_), kCountedGapMsMax);
    if (holder.waited_ms >= kAnswerMs) holder.silent_since = now_;
  }
  const auto own = guard.watch && !outcome.bounced ? watches_.find(*guard.watch) : watches_.end();
  if (own == watches_.end()) return;
  if (outcome.discarded) return set_scope(own, Scope::kFailed, guard.commands);
  if (!has_feature(behaviour, Feature::kHeldWatches) || (outcome.committed && writes(request)))
    set_scope(own, Scope::kRan, guard.commands);
}

void WatchTable::call(Holder& holder, uint32_t behaviour) {
  holder.last_call = ++calls_;
  if (holder.waited_ms) return;
  holder.waited_ms = 0;
  if (has_feature(behaviour, Feature::kSilenceCountsWhileAsked)) holder.since = now_;
}

void WatchTable::set_scope(Place place, Scope scope, uint64_t commands) {
  unlist(place);
  Watch& watch = place->second;
  watch.scope = scope;
  watch.commands = commands;
  if (scope != Scope::kRead) watch.keys = std::vector<Key>();
  list(place);
}

void WatchTable::add_to_index(uint64_t hash, uint64_t id) {
  if (index_.emplace(hash, id).second && mirror_.filter) mirror_.filter->add(hash);
}

void WatchTable::list(Place place) {
  each_hash(place->second, [&](uint64_t hash) { add_to_index(hash, place->first); });
  if (place->second.scope == Scope::kKeys) by_address_.emplace(place->second.address, place->first);
  key_bytes_ += key_bytes_of(place->second);
}

void WatchTable::unlist(Place place) {
  each_hash(place->second, [&](uint64_t hash) {
    if (index_.erase({hash, place->first}) > 0 && mirror_.filter) mirror_.filter->remove(hash);
  });
  by_address_.erase({place->second.address, place->first});
  key_bytes_ -= key_bytes_of(place->second);
}

WatchTable::Place WatchTable::erase(Place place) {
  unlist(place);
  return watches_.erase(place);
}

void WatchTable::forget_the_old() {
  std::set<feed::Incarnation> holding;
  for (auto place = watches_.begin(); place != watches_.end();) {
    Watch& watch = place->second;
    if (watch.is_held && watch.left_at && now_ - *watch.left_at > kGuardMs) watch.left_at.reset();
    const std::optional<UnixMs> left = left_at(watch);
    if (!watch.left_at || watch.is_held) holding.insert(watch.holder);
    place = left && now_ - *left > kGuardMs ? erase(place) : std::next(place);
  }
  std::erase_if(holders_, [&](const auto& entry) { return !holding.contains(entry.first); });
  std::erase_if(inquiries_, [&](const auto& entry) { return now_ - entry.second.asked_at > kInquiryMs; });
  std::erase_if(blind_until_, [&](const auto& entry) { return entry.second < now_; });
  forget_unwatched_removals();
}

void WatchTable::forget_unwatched_removals() {
  if (removals_.size() == 0) return;
  absl::flat_hash_set<uint64_t> ids;
  for (const auto& [id, watch] : watches_) {
    for (const Key& key : watch.keys) ids.insert(id_of(key));
  }
  removals_.keep_only(ids);
}

// Watches that are left behind give way to live ones, beginning with the address that has left the most.
void WatchTable::make_room() {
  std::map<uint64_t, std::vector<Place>> by_address;
  for (auto place = watches_.begin(); place != watches_.end(); ++place) {
    if (left_at(place->second)) by_address[place->second.address].push_back(place);
  }
  std::multimap<size_t, uint64_t, std::greater<>> by_share;
  for (const auto& [address, places] : by_address) {
    size_t bytes = 0;
    for (const Place place : places) bytes += room_taken_by(place->second);
    by_share.emplace(bytes, address);
  }
  for (const auto& [bytes, address] : by_share) {
    const bool has_room = watches_.size() <= kWatchesMax / 2 && key_bytes_ <= kKeyBytesMax / 2;
    const bool is_full = watches_.size() >= kWatchesMax || key_bytes_ + kKeyBytesOfWatchMax > kKeyBytesMax;
    if (has_room || (bytes < kKeyBytesOfWatchMax && !is_full)) return;
    UnixMs& until = blind_until_[address % kBlindSlots];
    for (const Place place : by_address[address]) {
      until = std::max(until, *left_at(place->second) + kGuardMs);
      erase(place);
    }
  }
}

void WatchTable::encode(Encoder& out, uint32_t behaviour) const {
  Serial<WatchTable>::put(out, *this);
  if (!has_feature(behaviour, Feature::kHeldWatches)) return;
  for (const auto& [id, watch] : watches_) Serial<bool>::put(out, watch.is_held);
  Serial<keyspace::WatchedRemovals>::put(out, removals_);
}

void WatchTable::decode(Decoder& in, uint32_t behaviour) {
  Serial<WatchTable>::get(in, *this);
  for (auto place = watches_.begin(); place != watches_.end(); ++place) {
    if (has_feature(behaviour, Feature::kHeldWatches)) Serial<bool>::get(in, place->second.is_held);
    list(place);
    for (const Key& key : place->second.keys) {
      if (key.database >= keyspace::kDatabasesMax) in.fail();
    }
  }
  if (has_feature(behaviour, Feature::kHeldWatches)) Serial<keyspace::WatchedRemovals>::get(in, removals_);
}

}  // namespace lockstep::machine
