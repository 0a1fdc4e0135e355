// The small part of the replicated keyspace that is always in memory and goes whole into each checkpoint.
#pragma once

#include <vector>

#include "common/base/serial.h"
#include "common/base/status.h"
#include "node/data/keyspace/assign.h"
#include "node/data/keyspace/capacity.h"
#include "node/data/keyspace/features.h"
#include "node/data/keyspace/recent_programs.h"
#include "node/data/keyspace/removals.h"
#include "node/data/keyspace/settings.h"
#include "node/data/keyspace/sweep_pace.h"
#include "node/storage/cache/txn.h"

namespace lockstep::keyspace {

using store::Space;

constexpr Space kPartSpace = 0;  // see machine/request_parts.h
constexpr Space kOnceSpace = 1;  // ONCE's records of behaviour 1
constexpr UnixMs kNever = INT64_MAX;

// What FLUSHDB replaces and SWAPDB swaps.
struct Contents {
  Space keys = 0;                 // one record a key, named by the key alone
  Space pages = 0;                // the rest of large collections, the expiry index, what awaits reclaiming
  uint64_t deadlines = 0;         // keys that have one
  UnixMs first_indexed = kNever;  // no item of the expiry index is earlier
  uint64_t garbage = 0;           // records on the stack of pages to reclaim
  FIELDS(keys, pages, deadlines, first_indexed, garbage)
};

// For WATCH: the last operations that changed a database wholesale.
struct Upheavals {
  Version swap = 0;
  Version unlisted_removal = 0;  // a flush or swap of too many keys to note each in `Catalog::removals`
  FIELDS(swap, unlisted_removal)
};

// Where ONCE keeps its records (machine/once/once.h). A space is 0 until it is first needed.
struct OnceSpaces {
  struct Shelf {
    Space newer = 0;
    Space older = 0;
    FIELDS(newer, older)
  };
  Space ids = 0;
  Shelf small_replies;
  Shelf large_replies;
  std::optional<uint64_t> converted_to;  // the hash in kOnceSpace from which sweeps go on, while they have to
  FIELDS(ids, small_replies, large_replies, converted_to)
};

// The same for ONCE UNTIL (machine/once/brief_once.h).
struct BriefOnce {
  Space numbers = 0;
  Space replies = 0;
  uint64_t last_page = 0;
  UnixMs first_until = kNever;
  FIELDS(numbers, replies, last_page, first_until)
};

// How far sweeps are with the sorted sets that behaviour 2 may have damaged (types/sorted_set_repair.h).
struct SortedSetRepair {
  enum class Stage : uint32_t { kOver, kListing, kChecking };
  Stage stage = Stage::kOver;
  uint32_t repaired_members = 0;
  Space space = 0;  // of keys, and the hash in it, from which the listing goes on
  Space last_space = 0;
  uint64_t cursor = 0;
  FIELDS(stage, repaired_members, space, last_space, cursor)

  bool under_way() const { return stage != Stage::kOver; }
};

// How far sweeps are with the last purge (machine/purge.h).
struct Purge {
  enum class Stage : uint32_t { kBeginning, kOldReplies, kReplies, kExpiry, kTrees, kGarbage, kOver };
  Stage stage = Stage::kOver;
  uint32_t count = 0;     // of all that have begun
  uint64_t position = 0;  // of its order, and the log time there
  UnixMs time = 0;
  uint64_t steps = 0;
  Space space = 0;  // and the hash in it, from which its stage goes on
  Space last_space = 0;
  uint64_t cursor = 0;
  FIELDS(stage, count, position, time, steps, space, last_space, cursor)

  bool under_way() const { return stage != Stage::kOver; }
};

// The operations that the nodes were told to skip (machine/skip/skip_agreement.h).
struct Skips {
  struct Made {
    uint64_t position = 0;
    uint32_t index = 0;
    uint64_t horizon = 0;
    FIELDS(position, index, horizon)
  };
  uint64_t known_from = 0;  // the first position that is wholly under behaviour 3, once there is one
  std::vector<Made> made;
  FIELDS(known_from, made)
};

// What TIME last gave to a logged operation.
struct ToldTime {
  Version version = 0;
  int64_t microseconds = 0;
  FIELDS(version, microseconds)
};

struct DatabaseSet {
  std::array<uint64_t, kDatabasesMax / 64> words{};

  bool operator==(const DatabaseSet&) const = default;
  bool contains(int database) const { return (words[database / 64] >> database % 64 & 1) != 0; }
  void set(cache::Txn& txn, int database, bool is_in);
};

// Whoever changes it inside a transaction does so with `assign`.
struct Catalog {
  Catalog();

  Space last_space = kOnceSpace;
  uint64_t last_id = 0;
  std::vector<Contents> databases;
  std::vector<Upheavals> upheavals;
  Space scripts = 0;
  Space functions = 0;
  Settings settings;
  Removals removals;
  FIELDS(last_space, last_id, databases, upheavals, scripts, functions, settings, removals)
  uint32_t behaviour = 1;  // the version in force (machine/behaviour.h); a checkpoint keeps it as its format
  bool has(Feature feature) const { return has_feature(behaviour, feature); }

  // Stays as it is, and is not encoded, until behaviour 2.
  struct Since2 {
    OnceSpaces once;
    std::map<Bytes, uint64_t> memory_bytes;  // of each member that has said, by its peer address
    uint64_t subscribers = 0;                // the space that lists their nodes (subscribers.h), once there is one
    FIELDS(memory_bytes, once, subscribers)
  } since2;

  // Likewise until behaviour 3.
  struct Since3 {
    SortedSetRepair repair;
    RecentPrograms programs;
    Skips skips;
    ToldTime told_time;
    std::map<Bytes, uint64_t> disk_bytes;  // that each member counts with, by its peer address
    SweepPace sweeps;
    FIELDS(repair, programs, skips, told_time, disk_bytes, sweeps)
  } since3;

  // Likewise until behaviour 6.
  struct Since6 {
    UnixMs imported_at = 0;  // when import mode began, or an import source last wrote. It tells of one that has died
    FIELDS(imported_at)
  } since6;
  // These are encoded only once they are in use.
  BriefOnce brief_once;
  DatabaseSet imported;  // those in which an import source has written since they were last flushed
  Purge purge;

  Capacity capacity;  // not encoded: the applier derives it

  // The limit on an operation's bytes in behaviours 2 and 3. The room for compiled scripts still follows it.
  uint64_t work_bytes() const {
    const uint64_t bytes = settings.work.bytes == Settings::kAutomatic ? kDefaultWorkBytes : settings.work.bytes;
    return std::min(bytes, work_bytes_in(capacity.memory_bytes));
  }
  int database_count() const { return static_cast<int>(databases.size()); }
  // Up to the number in the settings. It moves those that there are, so it is only for between two operations.
  void add_databases();
  // For reading ahead, which may come to a database before apply has added it.
  Space keys_of(int database) const { return databases[std::min(database, database_count() - 1)].keys; }
  Space new_space(cache::Txn& txn);
  bool exceeds(const cache::Txn& txn, Space space, Share share) const {
    return has(Feature::kCapacityShares) && !capacity.share(share).holds(txn.size(space));
  }

  // A quick copy for reads. It lacks the members' sizes and the recent programs, which only apply uses, and it refers
  // to these removals, so only their thread may check watches with it. This catalog is left as it was.
  Catalog copy_for_reads();

  Bytes encode() const;
  static Result<Catalog> decode(View bytes);
};

}  // namespace lockstep::keyspace
