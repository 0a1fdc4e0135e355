// How a node copies a peer's checkpoint, moving only the records in which they differ.
//
// The donor walks its snapshot in key order, a chunk at a time, and sends a short mark for each record. The receiver
// walks the same range of whatever it has, erases the records whose marks are missing, and asks for those it lacks.
// An empty receiver asks for everything, and one that was interrupted already has most of it, so one exchange serves
// for a first copy, an old one, a drifted one and a resumption with another donor.
//
// A node shares the work on large data among several donors. They make their checkpoints at the same position, so those
// are equal, and each is given one slice of the records after another.
#pragma once

#include "common/base/serial.h"
#include "common/wire/link.h"
#include "node/storage/store/store.h"

namespace lockstep::catchup {

// Less must be copied within the 15 seconds of a recovery, so it is given at full speed, and in one slice.
constexpr uint64_t kLargeDataBytes = 512 * kMiB;

// A point in the store's order.
struct Point {
  store::Space space = 0;
  uint64_t hash = 0;
  FIELDS(space, hash)

  static Point of(const store::Key& key) { return {key.space, key.hash}; }
  Point next() const { return {hash == UINT64_MAX ? space + 1 : space, hash + 1}; }
  auto operator<=>(const Point&) const = default;
};
constexpr Point kLastPoint{UINT32_MAX, UINT64_MAX};

// The records, of every space, whose hashes lie between these, both included.
struct Slice {
  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
  FIELDS(first, last)

  // As Snapshot::scan.
  Status scan(const store::Snapshot& snapshot, Point from, Visitor<bool(const store::Key&, View value)> visit) const;
};

struct Bits {
  Bytes bytes;
  FIELDS(bytes)

  static Bits all(size_t count) { return {Bytes((count + 7) / 8, '\xff')}; }
  bool fits(size_t count) const { return bytes.size() == (count + 7) / 8; }
  bool test(size_t place) const { return (bytes[place / 8] >> (place % 8) & 1) != 0; }
  void clear(size_t place) { bytes[place / 8] = static_cast<char>(bytes[place / 8] & ~(1 << place % 8)); }
};

// Marks are short, so two records may share one. The full sums of the records that stay are compared to catch that.
using Mark = uint32_t;
inline uint64_t sum_of(const store::Key& key, View value, uint64_t salt) {
  return hash64(value, hash64(key.name, salt + key.space));
}

// For all the records.
struct Ask {
  Position at_least = 0;
  uint64_t salt = 0;
  FIELDS(at_least, salt)
};
// For the slices that will follow. The checkpoint is to be that of the first entry stamped `time` or later.
struct AskShare {
  Ask ask;
  UnixMs time = 0;
  Bytes zone;  // a donor in another declines
  FIELDS(ask, time, zone)
};
struct Offer {
  Bytes checkpoint;
  FIELDS(checkpoint)
};
// A chunk: from just after the one before, up to and including `last`.
struct Marks {
  Point last;
  Bytes marks;
  FIELDS(last, marks)
};
// In place of Marks, for a slice's chunk of small records: the sum of the marks in each group. A record's group is its
// hash modulo their number. The receiver names the groups that differ, and gets the marks of those.
struct Sums {
  Point last;
  Bytes sums;
  FIELDS(last, sums)
};
struct Groups {
  uint64_t count = 0;
  Bits bits;
  FIELDS(count, bits)

  bool hold(uint64_t hash) const { return bits.test(hash % count); }
};
struct GroupMarks {
  Bytes marks;
  FIELDS(marks)
};
struct Want {
  Bits bits;  // one a mark
  uint64_t kept_sum = 0;
  FIELDS(bits, kept_sum)
};
struct Records {
  bool whole = false;  // the sums differed, so this is the whole chunk, and what was kept must go
  Bytes records;       // each a space, a name and a value
  FIELDS(whole, records)
};
struct Alive {};
// Those after Alive pass only on Service::kShare.
using Message = std::variant<Ask, Offer, Marks, Want, Records, Alive, AskShare, Slice, Sums, Groups, GroupMarks>;

// One end of the exchange. It ends itself if the other end falls silent, and keeps from seeming silent.
class Conversation : private wire::Link::Handler {
 public:
  Conversation(io::Loop& loop, std::unique_ptr<wire::Link> link);

 protected:
  virtual void on_received(Message message) = 0;
  virtual void on_ended(const Status& cause) = 0;  // once; it may destroy this

  size_t send(Message message);  // returns its size
  size_t unsent() const { return link_ ? link_->unsent() : 0; }
  void end(const Status& cause);

 private:
  void on_message(View bytes) override;
  void on_closed(const Status& cause) override;
  void beat();

  std::unique_ptr<wire::Link> link_;
  std::unique_ptr<io::Alarm> heart_;
  int silent_beats_ = 0;
};

}  // namespace lockstep::catchup
