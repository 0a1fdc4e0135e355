// All that one operation (a command, a transaction or a script) may see and touch.
#pragma once

#include "common/base/random.h"
#include "node/data/keyspace/catalog.h"
#include "node/data/keyspace/effects.h"
#include "node/data/keyspace/events.h"
#include "node/data/keyspace/recent_removals.h"

namespace lockstep::commands {
class EffectDetector;
}

namespace lockstep::keyspace {

class WatchedRemovals;

// For INFO. Hits and misses are counted only in reads.
struct KeyCounts {
  uint64_t hits = 0;
  uint64_t misses = 0;
  uint64_t expired = 0;

  void add(const KeyCounts& other) { *this = {hits + other.hits, misses + other.misses, expired + other.expired}; }
};

// Neighbouring keys that were listed for one RANDOMKEY and can serve the next ones. Their hashes make them a fair
// sample.
struct Stretch {
  Space space = 0;
  uint64_t cursor = 0;
  size_t keys_left = 0;
};

struct Context {
  cache::Txn& txn;
  Catalog& catalog;
  UnixMs now = 0;  // log time: it alone decides what has expired
  // For `tell_time`. Equal to `now` in the log; in a local read it is this node's estimate, and may be ahead.
  UnixMs clock = 0;
  int64_t clock_doubt_ms = 0;  // how far the true log time may be ahead of `clock`
  Version version = 0;         // of this operation; in a local read, of the last one applied
  // Only under behaviour 3, of a script that must take the way of its preflight: new stream ids go by that time.
  std::optional<UnixMs> preflighted_at;
  Rng rng{0};
  cache::SpaceSize total_before;  // the size of all data when the operation began
  bool writable = false;          // a local read changes nothing, not even an expired key
  bool has_script = false;        // its request runs a script
  uint64_t data_units = 0;        // see machine::units_for_data_of
  bool dry = false;               // it is a dry run, which will be undone
  // Its client repeats another server's writes, which that server made before the keys expired. So in import mode it
  // finds the keys and fields that are overdue, and may store deadlines that have passed. Others still find none.
  bool is_import_source = false;
  // A dry run of a lone command, which only has to meet its records: nothing will see its writes, so it may skip them.
  bool only_loads = false;
  bool full = false;           // the cluster is at its limit of stored data: commands that can add data are refused
  bool met_full = false;       // a command was refused for that, so the whole operation is undone, as its OOM promises
  bool has_room = false;       // in a replay: it had room when it first ran, so it has now (machine/skip/first_run.h)
  bool keeps_scripts = false;  // in a replay: SCRIPT FLUSH keeps the scripts, since later operations call them
  // In a replay: it is skipped, so it only marks the libraries that it would remove, or adds databases.
  bool is_skipped = false;
  bool lacked = false;        // the command was refused for its script or function, or for room in a share
  bool met_removals = false;  // a watch went by the removals of other keys too
  bool must_lack = false;     // in a replay: the command was refused like `lacked` when it first ran, so it is again
  // What its removals have added, such as lists of pages to free and erasures that wait. None if it has made none.
  std::optional<cache::SpaceSize> room_for_removals;
  // Set by a local read that met a deadline between `now` and the latest that it may be. It is then run again through
  // the log. A backdated script sets it likewise, and is run again at its entry's time.
  bool needs_time = false;
  // Set by a local DBSIZE or RANDOMKEY that has too many overdue keys to pass over. It is run again after a later
  // sweep.
  bool needs_sweep = false;
  bool can_await_sweep = true;  // a read that is bound to a snapshot cannot, nor any in import mode
  // The last log time at which the same data gives the same reply. 0 if the reply tells of the time itself.
  UnixMs valid_until = kNever;
  Events* events = nullptr;                   // null when nobody here listens
  Effects* effects = nullptr;                 // null but in a follower of the log
  RecentRemovals* recent_removals = nullptr;  // these two only in apply
  WatchedRemovals* watched_removals = nullptr;
  Stretch* stretch = nullptr;  // only for a local read of one command and no script, since it differs between nodes
  commands::EffectDetector* detector = nullptr;
  // Only in apply, and only to read ahead by: how many operations behind this one name that key.
  Callback<size_t(View key)>* followers = nullptr;
  // Told before a command finds or makes a key, or with none, before it flushes or swaps the database.
  const Visitor<void(int database, std::optional<View> key)>* before_use = nullptr;
  KeyCounts counts;

  UnixMs tell_time() {  // for a reply such as that of TTL or TIME
    valid_until = 0;
    return clock;
  }
  UnixMs expiry_time() const { return is_import_source ? 0 : now; }  // a deadline before it has passed
  // The same, by the time that the log may have reached.
  UnixMs latest_expiry_time() const { return is_import_source ? 0 : std::max(now, clock + clock_doubt_ms); }
  bool is_backdated() const { return writable && clock_doubt_ms > 0; }  // see machine::Runner::run
  bool exceeds(Space space, Share share) const {
    return must_lack || (!has_room && catalog.exceeds(txn, space, share));
  }
  void note_deadline(uint64_t value_bytes = 0) {  // of a key or a field, which a sweep will have to look at
    if (catalog.has(Feature::kPacedSweeps)) catalog.since3.sweeps.on_deadline(txn, value_bytes);
  }
  void note_import() { assign(txn, catalog.since6.imported_at, now); }
  void note_use(int database, std::optional<View> key) const {
    if (before_use != nullptr) (*before_use)(database, key);
    if (is_import_source && writable && key) catalog.imported.set(txn, database, true);
  }
  void note_removal(cache::SpaceSize total_before) {
    if (!catalog.has(Feature::kRoomForRemovals)) return;
    const cache::SpaceSize total = txn.total();
    cache::SpaceSize room = room_for_removals.value_or(cache::SpaceSize());
    room.add({total.records - std::min(total.records, total_before.records),
              total.bytes - std::min(total.bytes, total_before.bytes)});
    room_for_removals = room;
  }
  void record(int database, std::initializer_list<View> words, UnixMs holds_until = kNever) const {
    if (effects != nullptr) effects->add(database, words, holds_until);
  }
  void emit(EventClass kind, int database, View subject, View text) const {
    if (events != nullptr) events->add({kind, database, subject, text});
  }
};

}  // namespace lockstep::keyspace
