// What each behaviour version has changed (machine/behaviour.h says how a version comes into force).
//
// Old logs must replay to the same records, replies and charges, so the code keeps each old way, and asks which one
// holds: `catalog.has(Feature::kStringsInPieces)`. A feature's value is the first behaviour that has it. Once that has
// been released, neither the value nor what it stands for may change.
//
// Not listed are whole new commands, which have a flag such as commands::kSince4, and the catalog's own formats.
#pragma once

#include <cstdint>

namespace lockstep {

enum class Feature : uint8_t {
  // Behaviour 2: commands.
  kSetIfEqual = 2,             // SET takes IFEQ
  kReceiverCounts = 2,         // all nodes know who subscribes, so a PUBLISH in a transaction or script can count them
  kNodeCommandsInScripts = 2,  // a script may call those, such as INFO, that are otherwise the server's
  kRestoreOfFieldDeadlines = 2,   // RESTORE takes hashes whose fields expire
  kRestoreRefusesOmissions = 2,   // RESTORE refuses a value of which it would have to leave a part out
  kRestoreMendsStreamLength = 2,  // RESTORE takes a stream whose own count of its entries is wrong
  kGroupsCountPastGaps = 2,       // a consumer group's `entries-read` allows for deleted entries that it has passed
  kRoughTrimSparesLittle = 2,     // trimming a stream with ~ spares no entries if they are large

  // Behaviour 2: records.
  kStringsInPieces = 2,      // a long string is kept in several records, and can grow past the limit on one
  kSortedSetBatches = 2,     // large sorted sets are changed, merged and stored in sorted batches
  kHyperLogLogsInPlace = 2,  // PFADD of one element edits a sparse sketch without decoding it
  kCompactOnceRecords = 2,   // ONCE has one small record for each id, and shelves for replies (once.h)

  // Behaviour 2: limits and charges.
  kLimitsFollowMemory = 2,    // nodes log their memory, and the limits on values and work follow the smallest
  kCapacityShares = 2,        // scripts, ids and a single write may each take only a share of the capacity
  kFullnessPerOperation = 2,  // whether the cluster is full is judged for each operation, not once for its entry
  kAllowances = 2,            // checkpoints have the state of allowances.h, and the last sweep
  kPassesCharged = 2,         // for copying, hashing or comparing long strings
  kBuffersCharged = 2,  // for a message's event, the inputs of ZUNION and the like, and a reply that proves too large
  kDailyAudits = 2,     // an audit's range is wide enough to cover all data in a day

  // Behaviour 3: commands.
  kHashEndsWithLastField = 3,  // a hash whose fields have all expired is gone at once, not at its sweep
  kWatchSeesFieldExpiry = 3,   // a field that expires counts as a change of its key
  kWatchSeesPageChanges = 3,   // so does every change to a page of a large collection
  kExactLoggedDbsize = 3,      // in a write, DBSIZE leaves out even the keys that have only just expired
  kDistinctTimes = 3,          // TIME tells each logged operation a later microsecond than the one before
  kExactGeoEdges = 3,          // a search around longitude 180 finds the places that lie on it
  kEitherListpackTrailer = 3,  // RESTORE also reads the listpacks of Valkey 9.1 (rdb::Trailers)
  kDefaultConsistency = 3,     // the setting. Until kWatchTable, a request for the cluster map made it strict
  kRefinedRules = 3,     // users' rules know ONCE, Redis's names for commands, shard channels and costlier patterns
  kRedisLuaDetails = 3,  // as in Redis: -0 as an argument, cjson's tables with huge keys, and errors in `load`

  // Behaviour 3: records.
  kSoundSortedSetSplits = 3,  // mends the fault that types/sorted_set_repair.h describes
  kLiveFieldWalks = 3,        // walks and copies of a hash pass over its expired fields (types/live_fields.h)
  kPacedSweeps = 3,           // a sweep is as wide as the work that writes have lately left for it
  kBulkyFlushesUnlisted = 3,  // a flush or swap of many bytes is noted for WATCH as one removal, not key by key

  // Behaviour 3: limits and charges.
  kDisksLogged = 3,           // a node's disk counts towards the capacity once the node has said so, not as it joins
  kRoomForRemovals = 3,       // what a removal itself adds to the data is not held against a full cluster
  kLoggedWorkCapped = 3,      // whatever the settings, a write gets only so much work. kAutomaticWorkLimits ends this
  kDiskUnits = 3,             // an allowance also bounds what a write may cost the disk
  kFootprintLimits = 3,       // a script must keep near the records that it has named (links.h)
  kWideSeeds = 3,             // a plan's seed has 64 bits, not 32
  kToldTimeOfPreflight = 3,   // TIME and new stream ids follow a script's preflight. kBackdating replaces this
  kHugeRecordsCharged = 3,    // for opening a huge record, or very many scattered ones
  kScansCharged = 3,          // for a write's SCAN, and for the pieces of a long string that a write reads
  kScratchMemoryCharged = 3,  // for what BITFIELD, SORT, DUMP, blocking commands and set algebra hold meanwhile
  kSlowStepsCharged = 3,      // for huge exponents, printing coordinates, and each source of BITOP
  kRestoreCharged = 3,        // for reading a payload
  kUnitsStopAtLimit = 3,      // an operation that passes its limit counts as one unit past it
  kLuaSurcharges = 3,         // for slow instructions, large tables and large heaps (script/vm/meter.h)
  kCompilingCharged = 3,      // each operation that uses a script pays for compiling it and for its memory

  // Behaviour 3: skipping an operation.
  kSkipsRecorded = 3,      // the catalog lists all skipped operations
  kRefusedStepsNoted = 3,  // an outcome names the commands that were refused, so that a replay can refuse them too
  kExactFences = 3,        // a fence that ends no bounce says so

  // Behaviour 4: commands.
  kMoreComparisons = 4,      // SET and DELEX take IFNE, IFDEQ and IFDNE
  kGeoPolygons = 4,          // GEOSEARCH takes BYPOLYGON
  kDatabasesSetting = 4,     // the number of databases can be raised
  kScriptsSeeNoCluster = 4,  // INFO in a script says cluster_enabled:0
  kWatchTable = 4,           // watches on the strict and cluster ports are replicated (watch_table.h)
  kRequestsInParts = 4,      // a request may be larger than one entry (request_parts.h)
  kDrawSecret = 4,           // scripts under ONCE draw from a secret, so that a resend draws the same
  kBackdating = 4,           // a whole script may run at the time of its preflight (backdating.h)

  // Behaviour 4: records.
  kUnpaddedOnceReplies = 4,  // a kept reply is no longer followed by the numbers of kRefusedStepsNoted

  // Behaviour 4: limits and charges.
  kAutomaticWorkLimits = 4,  // the work limit follows the smallest node's memory and the size of the data
  kLargeJobs = 4,        // only the bytes that an operation holds at once count, and its changes may overflow to disk
  kScriptsMustCall = 4,  // a writing script may compute only in proportion to the work of its commands
  kLargeRenamesBounce = 4,      // renaming a paged value needs more than a modest allowance
  kListpackWalksRepriced = 4,   // in RESTORE
  kLongStringsHashedWhole = 4,  // Lua hashes all bytes of a long string, not just 32

  // Behaviour 5: commands.
  kHeldWatches = 5,              // the watch table knows which watches are still held, and their keys' removals
  kSilenceCountsWhileAsked = 5,  // a watch's holder counts as silent only for the time in which it was being asked
  kTimeFollowsTold = 5,          // log time is never behind what TIME has told
  kAdmittedTransactions = 5,     // a standby takes what the first cluster has admitted, even when it is full
  kSurvivorNotes = 5,            // the subscriptions of a node's earlier starts are dropped when it restarts
  kAbridgedRules = 5,            // rules that were logged without the commands of behaviour 4 allow none of them
  kStrongOnceHashes = 5,         // ONCE knows ids and requests by SHA-256
  kOnceReserve = 5,              // each user may make some ids when their share is used up
  kLuaErrorsCut = 5,             // the libraries' error messages have at most a megabyte

  // Behaviour 5: limits and charges.
  kSearchesCharged = 5,        // for searches of hash tables and of places, and for what scans and matches do in vain
  kHugeArgumentsCharged = 5,   // for the copies of an argument that is larger than a record
  kStreamNamesCharged = 5,     // for the names of groups and consumers that a command gathers
  kFlushallCharged = 5,        // for the number of databases
  kMembersRefundedSingly = 5,  // the members of a sorted result stop counting as each is stored

  // Behaviour 5: the nodes' work together.
  kHalts = 5,                  // all nodes halt their other writes before a heavy one (heavy_write_slots.h)
  kCommitWaits = 5,            // a node that has run a heavy write waits for the others (member/commit_wait.h)
  kPaceReports = 5,            // a node says how fast it applies costly writes (slower_nodes.h)
  kAbandonedPartsErased = 5,   // as soon as the node that sent them has left
  kSkipsAwaitAbsentNodes = 5,  // skipping an operation also needs the word of members that were dropped meanwhile
  kClusterInMarks = 5,         // a checkpoint's mark names its cluster (member/checkpoint_mark.h)
  kPlainWritePath = 5,         // changes no outcome: the short path only knows the rules from here on

  // Behaviour 6: commands.
  kImportMode = 6,          // the setting, under which nothing is removed for its deadline
  kAtomicTransactions = 6,  // an import may have a transaction undone if any of its commands fails
  kOnceUntil = 6,           // ONCE takes UNTIL (brief_once.h)
  kAggregateCount = 6,      // ZUNION and the like take AGGREGATE COUNT
  kNewerRdbVersions = 6,    // RESTORE takes versions up to 17 and 81, and hashes with templates
  kPurges = 6,              // `lockstep purge`. The log has this number too, as kBehaviourWithPurges
  kUsersLogged = 6,         // a logged request has its user's name

  // Behaviour 6: records.
  kOneStepMoves = 6,    // an item that moves within a tree is moved, not erased and inserted
  kPackedCreation = 6,  // a new small hash or set is written whole, not entry by entry

  // Behaviour 6: limits, and the nodes' work together.
  kDefaultUnitsForAllWrites = 6,  // unless the setting gives more, all writes have the limit that scripts had
  kLaggingHoldersHeard = 6,  // a watch's holder that says that it is behind the log is not silent unless it is asked
  kWarmNodes = 6,            // a node says when it has all data in memory (warm_nodes.h)
};

constexpr bool has_feature(uint32_t behaviour, Feature feature) { return behaviour >= static_cast<uint32_t>(feature); }

}  // namespace lockstep
