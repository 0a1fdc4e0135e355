#include "tools/transfer/import_list.h"

#include <absl/strings/str_join.h>

#include <ranges>

#include "common/base/numbers.h"

namespace lockstep::transfer {
namespace {

using Slots = Source::Slots;

constexpr View kName = "slots ";
constexpr View kFlushed = "flushed:";
constexpr View kLoading = "loading:";
constexpr View kFollowing = "following:";
constexpr View kEnded = "ended:";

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

}  // namespace

Bytes default_name(const Slots& slots) { return Bytes(kName) + ranges_of(slots); }

Bytes loading_mark_of(View name) { return fmt::format("{}{:016x}", kLoading, hash64(name)); }

std::vector<Bytes> ImportList::add(View entry) {
  const Bytes reply = uploader_.ask({"LOCKSTEP", "IMPORTS", entry});
  const resp::Value listed = parse(reply);
  if (listed.type == resp::Type::kError) fail("the cluster refused LOCKSTEP IMPORTS: {}", listed.text);
  std::vector<Bytes> entries;
  entries.reserve(listed.items.size());
  for (const resp::Value& item : listed.items) entries.emplace_back(item.text);
  return entries;
}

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

void ImportList::add_flush(const Slots& slots) { add(Bytes(kFlushed) + ranges_of(slots)); }

bool ImportList::has_flush_since(View mark, const Slots& slots) {
  return std::ranges::any_of(read_since(mark), [&](View entry) {
    return entry.starts_with(kFlushed) && overlaps(entry.substr(kFlushed.size()), slots);
  });
}

bool ImportList::has_load_since(View mark) {
  return std::ranges::any_of(read_since(mark), [](View entry) { return entry.starts_with(kLoading); });
}

void ImportList::add_follower(const Follower& follower) {
  add(fmt::format("{}{} {}", kFollowing, follower.run, follower.name));
}

void ImportList::add_end_of(const Follower& follower) { add(Bytes(kEnded) + follower.run); }

std::vector<ImportList::Follower> ImportList::followers() {
  const std::vector<Bytes> entries = read();
  std::vector<Follower> followers;
  for (const View entry : entries) {
    const size_t space = entry.find(' ');
    if (!entry.starts_with(kFollowing) || space == View::npos) continue;
    Follower follower{Bytes(entry.substr(kFollowing.size(), space - kFollowing.size())),
                      Bytes(entry.substr(space + 1))};
    if (std::ranges::count(entries, Bytes(kEnded) + follower.run) == 0) followers.push_back(std::move(follower));
  }
  return followers;
}

}  // namespace lockstep::transfer
