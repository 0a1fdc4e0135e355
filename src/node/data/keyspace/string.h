// The value of a string key.
//
// A short one is its key's body. A long one lies in *pieces* among the database's pages, and the body only says where
// and how long, so that whatever does not need the bytes does not read them, and an edit touches one piece. It costs a
// cold read a second trip to the disk, which is why strings of a middling length stay whole.
// A piece that has only ever been padding is a *hole*, and is not stored, so a bitmap may be far longer than its data.
#pragma once

#include "node/data/keyspace/database.h"

namespace lockstep::keyspace {

class String {
 public:
  static constexpr size_t kWholeBytesMax = 32 * kKiB;
  static constexpr size_t kPieceBytes = 32 * kKiB - 128;  // with its framing, just within a size that allocators like
  static constexpr uint64_t kGrownBytesMax = 512 * kMiB;  // by edits, from behaviour 2 on

  String(Database db, View key) : String(db, key, db.find(key, Type::kString)) {}      // throws WRONGTYPE
  String(Database db, View key, Object found) : db_(db), key_(key), object_(found) {}  // a string, or absent
  // Replaces whatever the key held, its deadline included.
  static Object put(Database db, View key, View value, UnixMs deadline = kNoDeadline);
  // The same for a long value, which is asked for a part at a time. Until the last, the key keeps its old one.
  static constexpr size_t kPartBytes = 32 * kPieceBytes;
  static void put_in_parts(Database db, View key, uint64_t length, Visitor<Bytes(uint64_t offset)> part_at);
  void copy_to(Database db, View key) const;  // likewise, with the deadline; of one that is in pieces

  explicit operator bool() const { return static_cast<bool>(object_); }
  const Object& object() const { return object_; }
  uint64_t size() const;  // 0 if absent

  // Both stop at the string's end. The views last until the next call.
  View read(uint64_t offset = 0, uint64_t count = UINT64_MAX);
  std::span<const View> read_parts(uint64_t offset = 0, uint64_t count = UINT64_MAX);
  void charge_for_joining(std::span<const View> parts) const;  // as `read` does
  // For a range within one that is in pieces. It lets go of each piece, so a read that streams may be of any length.
  void each_part(uint64_t offset, uint64_t count, Visitor<bool(View part)> visit) const;  // until false
  bool is_in_pieces() const { return object_ && object_.paged(); }
  static bool is_hole(View part);  // then it is all zeros

  // Both create the key if it is absent, and otherwise keep its deadline.
  void assign(View value);
  bool pad(uint64_t bytes);  // with zeros, to that length; whether it changed

  // The key exists.
  void append(View bytes);
  void overwrite(uint64_t offset, View bytes);  // within the string

 private:
  Database db_;
  View key_;
  Object object_;
  View whole_;
  std::vector<View> parts_;
  Bytes joined_;
};

// These take the body of a string that is in pieces.
uint64_t length_in_pieces(View body);
void erase_pieces(const Database& db, View body);  // reads none of them
// Visits the whole string, or its pieces if it is longer than cache::kValueBytesMax. Blocks.
Status walk_pieces(const store::Snapshot& snapshot, Space pages, View body, Visitor<void(View part)> visit);

}  // namespace lockstep::keyspace
