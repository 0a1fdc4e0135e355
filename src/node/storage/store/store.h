// A node's data on disk: a map from keys to byte strings, ordered by space, then hash, then name. It has no log of its
// own. After a crash it holds exactly its last checkpoint, and the replicated log supplies the rest.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/hash.h"
#include "common/io/env.h"
#include "node/storage/store/history.h"

namespace lockstep::store {

// A group of records that is scanned and dropped together. Some dozens are live at once; a number is never used again.
using Space = uint32_t;

struct Key {
  Space space = 0;
  uint64_t hash = 0;  // always hash64(name)
  View name;

  static Key of(Space space, View name) { return {space, hash64(name), name}; }
  auto operator<=>(const Key&) const = default;
};

// A key without its name. Records at one point always share a segment.
struct Point {
  Space space = 0;
  uint64_t hash = 0;
  FIELDS(space, hash)

  static Point of(const Key& key) { return {key.space, key.hash}; }
  Point next() const { return {hash == UINT64_MAX ? space + 1 : space, hash + 1}; }
  auto operator<=>(const Point&) const = default;
};

struct Range {
  Point from;
  std::optional<Point> until;  // which is not in it. None: it goes on to the end
  FIELDS(from, until)

  bool holds(Point point) const { return point >= from && (!until || point < *until); }
  bool overlaps(const Range& other) const { return holds(other.from) || other.holds(from); }
};

// The checkpoint bytes of a store that holds some of one state and some of another. It must never be served from, and
// is a good start for the next copy.
constexpr View kUnfinished = "\xff unfinished copy";

struct Change {
  Key key;
  std::optional<View> value;  // none: erased
};

// Changes to distinct keys, in no order. Read from the store's threads, and left alone until the write is done.
class Batch {
 public:
  virtual ~Batch() = default;
  virtual size_t size() const = 0;
  virtual Change at(size_t index) const = 0;
  virtual void prefetch(size_t /*index*/) const {}  // what `at` will need

  std::vector<Space> dropped;  // spaces that end with this batch, which has no changes in them
  // Present: this batch and all before it become durable together, with these bytes (up to a few hundred KB).
  // Absent: a spill, which reads see but a crash forgets unless a checkpoint follows.
  std::optional<Bytes> checkpoint;
  bool may_be_held = false;  // for good, with the store overfull, if it cannot be made to fit on the disk
};

// What a snapshot can give to a peer.
struct Stock {
  History history;
  std::map<Space, uint64_t> space_bytes;  // on disk, for each space of which it has any value or erasure
  FIELDS(history, space_bytes)

  uint64_t total_bytes() const {
    uint64_t total = 0;
    for (const auto& [space, bytes] : space_bytes) total += bytes;
    return total;
  }
};

struct Chunk {
  Bytes records;  // in key order: each one's space, and then the record and its value as a table holds them
  bool last = false;
  FIELDS(last, records)
};

// A walk through a snapshot, which must outlive it. See outflow.h.
class Outflow {
 public:
  virtual ~Outflow() = default;
  virtual Result<Chunk> read(size_t bytes_max) = 0;  // blocks. Only a chunk of one record is longer
};

// The store as of one checkpoint. Holding it keeps disk space, so let go of it promptly, and before the store ends,
// unless that lends its tables. Its calls block, and are for worker threads. DataLoss means that a checksum failed.
class Snapshot {
 public:
  virtual ~Snapshot() = default;
  virtual View checkpoint() const = 0;
  virtual Result<std::optional<Bytes>> get(const Key& key) const = 0;
  // The same for each in turn, until `visit` returns false. Their waits for the disk may pass together.
  virtual Status get_each(std::span<const Key> keys, Visitor<bool(std::optional<Bytes>)> visit) const {
    for (const Key& key : keys) {
      Result<std::optional<Bytes>> value = get(key);
      if (!value.ok()) return value.status();
      if (!visit(*std::move(value))) break;
    }
    return {};
  }
  // In key order from the first record at or past (space, hash), on into later spaces, until `visit` returns false.
  virtual Status scan(Space space, uint64_t hash, Visitor<bool(const Key&, View value)> visit) const = 0;
  virtual void end_scans() const {}  // frees the buffers that it keeps for going on where the last ones stopped

  // The stock's history must cover `since`.
  virtual Stock stock() const { return {}; }
  virtual std::unique_ptr<Outflow> changes(const Range& /*range*/, Since /*since*/) const { return nullptr; }
};

// The records of one space with hashes from `from` to `last`, both included, with only the start of each value.
struct Listing {
  static constexpr size_t kHeadBytes = 32;
  struct Item {
    uint64_t hash;
    Bytes name;
    Bytes head;
  };
  std::vector<Item> items;  // in key order
  uint64_t last = 0;        // the greatest possible hash when the space ends here
};

class Run;
using Runs = std::vector<std::shared_ptr<const Run>>;

struct Usage {
  uint64_t memory_bytes = 0;  // indexes, filters and buffers: the cache gets what is left
  uint64_t disk_bytes = 0;
  uint64_t disk_reads = 0;
  uint64_t bytes_written = 0;  // merges included
  uint64_t bytes_removed = 0;  // of files that were not written over
  // That it can grow by, and still take a batch without being short of disk. If the indexes have a smaller share of
  // their memory left, it is that share of the disk.
  uint64_t room_bytes = UINT64_MAX;
  uint64_t disk_room_bytes = UINT64_MAX;  // the same, whatever the indexes take
  bool short_of_disk = false;             // a write is waiting for space, which snapshots may hold
  bool short_of_memory = false;           // for the indexes, of which snapshots hold some that merges have replaced
  bool is_making_room = false;            // it has little, and a snapshot would hold up the merges that free more
  bool overfull = false;                  // the live records alone leave merges too little room, or a batch is held
};

struct PurgeProgress {
  Position tag = 0;  // of the last purge, if there was one since the store was opened
  uint64_t files_left = 0;
  bool is_done = false;
};

// Called from the loop, and never blocks it. A read or listing sees every write that was done before it was issued,
// and may see later ones. Destroying the store ends all callbacks; that is allowed inside any but `on_read`.
class Store {
 public:
  class Reader {
   public:
    virtual ~Reader() = default;
    virtual void on_read(const Key& key, std::optional<View> value) = 0;  // the views end with the call
    // A checksum failed or the disk gave an error, here or in the background. The read or listing that met it gets no
    // answer; the node stops serving and fetches a new copy.
    virtual void on_damage(const Status& cause) = 0;
  };

  virtual ~Store() = default;
  virtual void start(Reader& reader) = 0;

  virtual bool may_hold(const Key& key) = 0;  // from memory alone; false for nearly every absent key
  virtual void read(const Key& key) = 0;      // the name stays valid until `on_read`. Thousands may be under way
  virtual void hurry_reads() {}               // see io::AsyncReader::hurry
  // See io::AsyncReader::submit. Reads that need no disk may be answered inside the call.
  virtual void submit_reads() {}
  virtual void set_has_clients(bool /*has_clients*/) {}  // if not, any other core is free to make the reads
  // For a PointReads on another thread, which may call this. They hold every write that is done. Null if it has no
  // files.
  virtual std::shared_ptr<const Runs> latest_runs() const { return nullptr; }
  // Stops after about `count` records, 16,000 at most, or 1 MB of names, but never between two of equal hash.
  virtual void list(Space space, uint64_t from, size_t count, Callback<void(Listing)> done) = 0;

  // One at a time. It takes longer while merges are behind or the disk is full; a failed sync stops the process.
  virtual void write(const Batch& batch, Task done) = 0;
  // Larger batches might not fit on the disk beside the records that they replace.
  virtual uint64_t batch_bytes_max() const { return UINT64_MAX; }
  virtual void hurry(double /*lateness*/) {}      // the write under way: see io::Worker::hurry
  virtual void leave_room(uint64_t /*bytes*/) {}  // of its disk for something else, from now on
  virtual bool wants_checkpoint() const = 0;      // one would let merges free the disk space of what spills replaced

  // Of the last checkpoint, or, except at open and inside a checkpoint's `done`, perhaps of one under way. A new
  // store's has no records and empty checkpoint bytes.
  virtual std::shared_ptr<const Snapshot> snapshot() = 0;
  virtual Usage usage() const = 0;
  virtual View directory() const { return {}; }  // where others may keep temporary files too. Empty if it has none
  // A peer's checkpoint from before this need not be a state that this store has been in, so it gets a whole copy.
  virtual void forget_before(Mark /*mark*/) {}
  // Only inside a checkpoint's `done`. Once the purge is done, no file holds a record that this checkpoint or an
  // earlier one has replaced, erased or dropped. Tags rise.
  virtual void purge(Position /*tag*/) {}
  virtual PurgeProgress purge_progress() const { return {}; }
  // Just before its end, with no read under way: its snapshots stay readable. It needs Options::loans.
  virtual void lend_tables() {}
};

class Loans;

struct Options {
  Bytes directory;
  uint64_t memory_bytes = 256 * kMiB;  // the whole process's; the store takes as little as it can
  uint64_t disk_bytes = 10 * kGiB;
  Duration read_delay{0};
  size_t files_max = 8192;           // that it may have open. With fewer, its files are larger
  bool snapshots_are_brief = false;  // so merges need not wait for them on a crowded disk
  // Gains saved copies that cost only hard links, since no file is ever written over. Off, as freeing files stalls many
  // disks (spares.h). Turn it on for a store whose files are linked elsewhere (journal/change-feed.md).
  bool shares_files = false;
  bool paces_merges = true;  // by the writes. A store that is often opened anew forgets their rate, and falls behind
  std::shared_ptr<Loans> loans;  // shared by the stores that follow each other in this directory. May be null
  // Where in the log the checkpoint with these bytes is. Without it, the store keeps no history.
  Mark (*mark_of)(View checkpoint) = nullptr;

  // The sizes of tables and steps follow this, as batches do, so the store has the same shape at any scale.
  uint64_t scale_bytes() const { return std::min(memory_bytes, disk_bytes / 2); }
};

// Blocks. DataLoss: the files are damaged, and `destroy` followed by a new copy from a peer is the cure.
Result<std::unique_ptr<Store>> open(io::Env& env, const Options& options);
Status destroy(io::Env& env, const Options& options);

}  // namespace lockstep::store
