// The layouts in which Redis packs a small collection into one string.
#pragma once

#include <optional>
#include <vector>

#include "common/base/codec.h"

namespace lockstep::rdb {

enum class Packing : uint8_t { kListpack, kZiplist, kIntset, kZipmap };

// Each item of a listpack ends with its own size. For three sizes, the least being 16,383, that took a byte more than
// it needs until Valkey 9.1 changed it. Neither kind of server reads the other's.
enum class Trailers : uint8_t { kOld, kEither };

// Visits each item as text. Safe on any input: throws Malformed, possibly after some visits.
void unpack(Packing packing, Trailers trailers, View packed, Visitor<void(View item)> visit);

// Takes a listpack's items one at a time. A copy goes on from the same place.
class ListpackReader {
 public:
  ListpackReader(Trailers trailers, View listpack);  // checks all of it, and may throw Malformed

  bool more() const { return in_.rest().size() > 1; }
  // These throw Malformed at the end.
  void next(Visitor<void(View item)> visit);
  std::optional<int64_t> next_number();  // none if the item is some other text
  uint64_t skip(uint64_t items);         // returns their bytes as text

 private:
  Trailers trailers_;
  Decoder in_;
};

// Its trailers are the old ones.
class ListpackBuilder {
 public:
  void add(View text);
  void add(int64_t number);

  size_t bytes() const { return items_.size(); }
  // Gives the length of the listpack that has these items and then those of `rest`, and then its bytes in parts.
  void finish(const ListpackBuilder& rest, Visitor<void(size_t bytes)> begin, Visitor<void(View part)> put) const;

 private:
  void end_item(size_t start);

  Bytes items_;
  size_t count_ = 0;
};

}  // namespace lockstep::rdb
