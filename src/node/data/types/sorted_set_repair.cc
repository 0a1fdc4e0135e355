#include "node/data/types/sorted_set_repair.h"

#include <numeric>
#include <set>

#include "common/base/logging.h"
#include "node/data/types/layout.h"
#include "node/data/types/score.h"
#include "node/data/types/sorted_set_mender.h"

namespace lockstep::types {
namespace {

using keyspace::Context;
using keyspace::Database;
using keyspace::Object;
using keyspace::SortedSetRepair;
using keyspace::Type;
using Stage = SortedSetRepair::Stage;

constexpr size_t kKeysPerStep = 512;
constexpr uint64_t kMembersPerStep = 512;
constexpr uint64_t kMembersPerSet = 16;  // what opening one counts for

bool is_sorted_set(const Object& object) { return object && object.type() == Type::kSortedSet; }

// The large sets of one database that are still to be checked, oldest first. An item is the id of a set's index, most
// significant byte first, and its key.
class Suspects {
 public:
  static constexpr size_t kIdBytes = sizeof(tree::PageId);

  explicit Suspects(const Database& db) : home_(db, "suspects"), tree_(home_, {}) {}

  static Bytes id_of(const Object& set) {
    const View name = index_name(set.body());
    return {name.rbegin(), name.rend()};
  }
  bool contains(const Object& set) const { return tree_.get(id_of(set)).rest.has_value(); }
  void put(const Object& set, View key) {
    const Bytes id = id_of(set);
    const tree::Location location = tree_.seek(id);
    location.rest() ? tree_.replace(location, key) : tree_.insert(location, key);
  }
  std::optional<Bytes> first() const {
    std::optional<Bytes> first;
    tree_.each({0, 1}, Direction::kForward, [&](View item) { first = item; });
    return first;
  }
  void erase_first() { tree_.erase(Range{0, 1}); }

 private:
  keyspace::RecordHome home_;
  tree::Tree tree_;
};

// One transaction's part of the repair.
class Repair {
 public:
  explicit Repair(Context& context) : context_(context), state_(context.catalog.since3.repair) {}

  void step() {
    if (state_.stage == Stage::kListing) return list_some();
    uint64_t members_left = kMembersPerStep;
    for (int index = 0; index < context_.catalog.database_count(); ++index) {
      if (!check_some(Database(context_, index), members_left)) return;
    }
    state_.stage = Stage::kOver;
  }

  void take_up(Database db, View key) {
    Object set = db.find(key);
    if (!is_sorted_set(set)) return;
    has_index(set) ? Suspects(db).put(set, key) : mend_small(db, set, key);
  }

  void finish() {
    keyspace::assign(context_.txn, context_.catalog.since3.repair, state_);
    for (Bytes& line : lines_) context_.txn.warn_on_commit(std::move(line));
    if (context_.dry || context_.txn.cold()) return;
    if (!state_.under_way()) log_info("all sorted sets are checked, with {} repairs", state_.repaired_members);
  }

 private:
  static bool has_index(const Object& set) { return keyspace::has_index(set.body()); }

  // It goes by spaces, since databases may be swapped meanwhile.
  void list_some() {
    const std::vector<keyspace::Contents>& databases = context_.catalog.databases;
    const auto place = [&](const keyspace::Contents& contents) {
      const bool is_ahead = contents.keys >= state_.space && context_.txn.size(contents.keys).records > 0;
      return is_ahead ? uint64_t{contents.keys} : UINT64_MAX;
    };
    const auto next = std::ranges::min_element(databases, {}, place);
    if (place(*next) > state_.last_space) {
      state_.stage = Stage::kChecking;
      return;
    }
    if (std::exchange(state_.space, next->keys) != next->keys) state_.cursor = 0;
    std::vector<Bytes> keys;
    state_.cursor = context_.txn.scan(state_.space, state_.cursor, kKeysPerStep, [&](View key, View head) {
      if (keyspace::Header::read(head).type == Type::kSortedSet) keys.emplace_back(key);
    });
    if (state_.cursor == 0) ++state_.space;
    for (const Bytes& key : keys) take_up(Database(context_, static_cast<int>(next - databases.begin())), key);
  }

  // It may have been stored from a large one. ZSCORE gives the first of its scores.
  void mend_small(const Database& db, Object& set, View key) {
    keyspace::BodyHome home(db, set, kTreeOffset);
    tree::Tree order(home, {});
    std::set<Bytes> members;
    std::vector<uint64_t> repeats;
    order.each({}, Direction::kForward, [&](View item) {
      const auto [score, member] = Scored::unpack(item);
      if (members.emplace(member).second) return;
      repeats.push_back(members.size());  // its rank, once the earlier ones have gone
      report(db, key, member, fmt::format("was listed twice: it loses {}", score));
    });
    for (const uint64_t rank : repeats) order.erase(Range{rank, 1});
  }

  // Returns whether the database has no suspects left.
  bool check_some(Database db, uint64_t& members_left) {
    const store::Space pages = context_.catalog.databases[db.index()].pages;
    if (context_.txn.size(pages).records == 0) return true;
    Suspects suspects(db);
    while (const std::optional<Bytes> suspect = suspects.first()) {
      if (members_left == 0 || context_.txn.cold()) return false;
      const View key = View(*suspect).substr(Suspects::kIdBytes);
      cache::Record saved = context_.txn.find(pages, "checked");
      Mender::Progress progress = deserialize<Mender::Progress>(saved.value()).value_or(Mender::Progress());
      Object set = db.find(key);
      const auto on_mended = [&](View member, View what) { report(db, key, member, what); };
      const bool is_there = is_sorted_set(set) && has_index(set) && suspect->starts_with(Suspects::id_of(set));
      if (is_there && !Mender(db, set, on_mended).step(progress, members_left)) {
        saved.assign(serialize(progress));
        return false;
      }
      saved.erase();
      suspects.erase_first();
      members_left -= std::min(members_left, kMembersPerSet);
    }
    return true;
  }

  void report(const Database& db, View key, View member, View what) {
    // Every node logs it, and again if it applies the entry again, so the number says which lines are one repair.
    lines_.push_back(fmt::format("repaired the sorted set {} in database {}: the member {} {} (repair {})", quoted(key),
                                 db.index(), quoted(member), what, ++state_.repaired_members));
  }

  Context& context_;
  SortedSetRepair state_;
  std::vector<Bytes> lines_;  // for the log, if this run counts
};

}  // namespace

void begin_repair(keyspace::Catalog& catalog, const cache::SpaceSizes& sizes) {
  const auto has_keys = [&](const keyspace::Contents& contents) { return sizes.contains(contents.keys); };
  if (std::ranges::any_of(catalog.databases, has_keys))
    catalog.since3.repair = {.stage = Stage::kListing, .last_space = catalog.last_space};
}

void repair_sorted_sets(Context& context) {
  if (!context.catalog.since3.repair.under_way() || context.txn.cold()) return;
  Repair repair(context);
  repair.step();
  repair.finish();
}

bool awaits_repair(const Database& db, const Object& object) {
  const SortedSetRepair& state = db.context().catalog.since3.repair;
  if (!state.under_way() || !is_sorted_set(object)) return false;
  return state.stage == Stage::kListing || (keyspace::has_index(object.body()) && Suspects(db).contains(object));
}

void repair_too(Database db, View key) {
  if (db.context().txn.cold()) return;
  Repair repair(db.context());
  repair.take_up(db, key);
  repair.finish();
}

void drop_repeated_members(Strings& scored) {
  const auto member_at = [&](uint32_t index) { return Scored::unpack(scored[index]).member; };
  scored.txn().charge(scored.size() / 2);
  std::vector<uint32_t> firsts(scored.size());
  std::iota(firsts.begin(), firsts.end(), 0);
  std::ranges::sort(firsts, {}, [&](uint32_t index) { return std::pair(member_at(index), index); });
  firsts.resize(firsts.size() - std::ranges::unique(firsts, {}, member_at).size());
  if (firsts.size() == scored.size()) return;
  std::vector<Bytes> kept;
  kept.reserve(firsts.size());
  for (const uint32_t index : firsts) kept.emplace_back(scored[index]);
  scored.free();
  for (const Bytes& item : kept) scored.add(item);
}

}  // namespace lockstep::types
