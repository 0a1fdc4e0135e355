#include "tools/transfer/import_list.h"

#include <absl/strings/str_join.h>

#include <ranges>

#include "common/base/numbers.h"

namespace lockstep::transfer {
namespace {

using Slots = Source::Slots;

constexpr View kName = "slots ";
constexpr View kFlushed = "flushed:";
constexpr View kFilled = "filled:";
constexpr View kLoading = "loading:";
constexpr View kGivenName = "named:";
constexpr View kShard = "shard:";
constexpr View kEmptied = "emptied";
constexpr View kFirst = "first";  // no import came before
constexpr View kKept = "kept";    // any default name that was added later is of release 0.5.0

Bytes ranges_of(const Slots& slots) {
  std::vector<Bytes> ranges;
  for (size_t first = 0, end = 0; first < slots.size(); first = end + 1) {
    for (end = first; end < slots.size() && slots[end];) ++end;
    if (end > first) ranges.push_back(fmt::format("{}-{}", first, end - 1));
  }
  return absl::StrJoin(ranges, ",");
}

Slots slots_in(View ranges) {
  Slots slots;
  for (const auto part : ranges | std::views::split(',')) {
    const View range(part.begin(), part.end());
    const size_t dash = range.find('-');
    const auto last = static_cast<size_t>(parse_integer(range.substr(dash + 1)).value_or(0));
    auto slot = static_cast<size_t>(parse_integer(range.substr(0, dash)).value_or(-1));
    for (; slot <= last && slot < slots.size(); ++slot) slots.set(slot);
  }
  return slots;
}

bool overlaps(View ranges, const Slots& slots) { return (slots_in(ranges) & slots).any(); }

// A file's slots are scattered, so ranges would be long. This is a bitmap, without the zeros at its ends.
void encode_bitmap(const Slots& slots, Encoder& out) {
  Bytes bitmap(slots.size() / 8, '\0');
  for (size_t slot = 0; slot < slots.size(); ++slot) {
    if (slots[slot]) bitmap[slot / 8] = static_cast<char>(bitmap[slot / 8] | 1 << slot % 8);
  }
  bitmap.resize(bitmap.find_last_not_of('\0') + 1);
  const size_t skipped = std::min(bitmap.size(), bitmap.find_first_not_of('\0'));
  out.varint(skipped).raw(View(bitmap).substr(skipped));
}

Slots decode_bitmap(Decoder in) {
  Slots slots;
  size_t slot = 8 * in.varint();
  for (const char byte : in.rest()) {
    for (int bit = 0; bit < 8 && slot < slots.size(); ++bit) slots[slot++] = (byte >> bit & 1) != 0;
  }
  return slots;
}

}  // namespace

Bytes default_name(const Slots& slots) { return Bytes(kName) + ranges_of(slots); }

Bytes loading_mark_of(View name) { return fmt::format("{}{:016x}", kLoading, hash64(name)); }

std::vector<ImportList::Name> ImportList::default_names(const Slots& slots, View mark) {
  std::vector<Name> names;
  bool is_later = true;
  for (const Bytes& entry : read()) {
    if (entry == mark) {
      is_later = false;
    } else if (entry.starts_with(kName) && overlaps(View(entry).substr(kName.size()), slots)) {
      names.push_back({entry, is_later});
    }
  }
  return names;
}

std::vector<Bytes> ImportList::read_since(View mark) {
  std::vector<Bytes> entries = read();
  entries.erase(std::ranges::find(entries, mark), entries.end());
  return entries;
}

void ImportList::add_default_name(View name) {
  add(name);
  add(kKept);
}

void ImportList::add_given_name(View name, const Slots& filled) {
  add(fmt::format("{}{} {}", kGivenName, ranges_of(filled), name));
}

std::vector<Bytes> ImportList::given_names(const Slots& slots) {
  std::vector<Bytes> names;
  for (const View entry : read_since(kEmptied)) {
    if (!entry.starts_with(kGivenName)) continue;
    const View rest = entry.substr(kGivenName.size());
    const size_t space = rest.find(' ');
    if (overlaps(rest.substr(0, space), slots)) names.emplace_back(rest.substr(space + 1));
  }
  return names;
}

void ImportList::add_emptied() { add(kEmptied); }

void ImportList::add_shard(const Slots& slots) { add(Bytes(kShard) + ranges_of(slots)); }

void ImportList::keep_older_imports() {
  if (!uploader_.limits().has_once_ids) add(kFirst);  // each import of any release leaves some for good
  for (const View entry : read_since(kKept)) {
    if (entry.starts_with(kName)) add_shard(slots_in(entry.substr(kName.size())));
  }
  add(kKept);
}

// Release 0.5.0 named the import of a file by all slots, though the file may have been any shard's. A list that does
// not go back to an empty cluster may lack any import.
Slots ImportList::slots_of_other_shards(const Slots& slots) {
  Slots others;
  bool is_whole = !uploader_.limits().has_once_ids;
  for (const View entry : read()) {
    is_whole = is_whole || entry == kFirst || entry == kEmptied;
    if (entry == kEmptied) break;
    Slots shard;
    if (entry.starts_with(kShard)) shard = slots_in(entry.substr(kShard.size()));
    if (entry.starts_with(kFilled)) shard = decode_bitmap(Decoder(entry.substr(kFilled.size())));
    if (shard.all() || (shard & slots).none()) others |= shard;
  }
  return is_whole ? others & ~slots : ~slots;
}

void ImportList::add_flush(const Slots& slots) { add(Bytes(kFlushed) + ranges_of(slots)); }

bool ImportList::has_flush_since(View mark, const Slots& slots) {
  for (const View entry : read()) {
    if (entry == mark) break;
    if (entry.starts_with(kFlushed) && overlaps(entry.substr(kFlushed.size()), slots)) return true;
  }
  return false;
}

bool ImportList::has_load_since(View mark) {
  return std::ranges::any_of(read_since(mark), [](View entry) { return entry.starts_with(kLoading); });
}

void ImportList::add_filled(const Slots& slots) {
  Bytes entry(kFilled);
  Encoder out(entry);
  encode_bitmap(slots, out);
  add(entry);
}

}  // namespace lockstep::transfer
