// Finding places and walking ranges.
#include "node/storage/tree/page.h"
#include "node/storage/tree/pending.h"
#include "node/storage/tree/tree.h"

namespace lockstep::tree {
namespace {

constexpr uint64_t kItemsPassedPerUnit = 4;
constexpr uint64_t kReadAhead = 8;
constexpr uint32_t kStreamedPerLook = 16;
constexpr size_t kSmallLeafBytes = 32 * kKiB;

class Walk {
 public:
  Walk(const Home& home, Direction direction, bool may_stop, Visitor<bool(View)> visit, View ending = {})
      : home_(home), forward_(direction == Direction::kForward), may_stop_(may_stop), visit_(visit), ending_(ending) {}

  void run(Range range) {
    const View root = home_.root();
    const uint64_t size = items_below(root);
    if (range.first < size && range.count > 0)
      page(root, {}, range.first, range.first + std::min(range.count, size - range.first));
  }

 private:
  // The items from `first` up to `end` below this page, once it has had `pending`. Each returns whether to go on.
  bool page(View page, View pending, uint64_t first, uint64_t end) {
    if (!is_leaf(page)) {
      const Branches branches(Inner(page), pending);
      if (!pending.empty()) {
        home_.txn().charge(1);
        end = std::min(end, branches.total());  // it is less only in a cold transaction
      }
      return first >= end || inner(branches, first, end);
    }
    Bytes merged;
    if (!pending.empty()) {
      page = merged = with_pending(page, pending);
      home_.txn().charge(merged.size() / kBytesMergedPerUnit);
      end = std::min(end, items_below(merged));  // likewise
    }
    if (first >= end) return true;
    ++leaves_seen_;
    largest_leaf_bytes_ = std::max(largest_leaf_bytes_, page.size());
    home_.txn().charge_pass(page.size());
    home_.txn().charge((end - first) / kItemsPassedPerUnit);
    LeafReader reader(page);
    reader.skip(first);
    if (!forward_ && end - first > 1) return backward(reader, end - first);
    for (; (first += reader.skip_unlike(ending_, end - first)) < end; ++first) {
      if (!visit_(reader.next())) return false;
    }
    return true;
  }

  bool backward(LeafReader& reader, size_t count) {
    Scratch items;
    absl::InlinedVector<uint32_t, 64> starts;
    for (; count > 0; --count) {
      starts.push_back(items.view().size());
      items.raw(reader.next());
    }
    for (View rest = items.view(); !starts.empty(); starts.pop_back()) {
      if (!visit_(rest.substr(starts.back()))) return false;
      rest = rest.substr(0, starts.back());
    }
    return true;
  }

  bool inner(const Branches& branches, uint64_t first, uint64_t end) {
    uint64_t start = 0;
    if (forward_) {
      for (uint32_t index = branches.holding(first, start); start < end; start += branches.count(index++)) {
        if (!child(branches, index, start, first, end)) return false;
      }
      return true;
    }
    for (uint32_t index = branches.holding(end - 1, start);; start -= branches.count(--index)) {
      if (!child(branches, index, start, first, end)) return false;
      if (start <= first) return true;
    }
  }

  bool child(const Branches& branches, uint32_t index, uint64_t start, uint64_t first, uint64_t end) {
    const Inner inner = branches.inner();
    if (branches.count(index) == 0) return true;
    if (home_.txn().waits_at_misses() && (forward_ ? index : inner.size() - 1 - index) % kStreamedPerLook == 0)
      read_onward(inner, index);
    cache::Record record = open_child(home_, inner, index);
    // Reading ahead by a multiple of what was seen keeps both the rounds and the waste of a search small.
    if (!record.exists()) return !may_stop_ || (leaves_seen_ > 1 && ++pages_missed_ < kReadAhead * leaves_seen_);
    first = std::max(first, start) - start;
    end = std::min<uint64_t>(end - start, branches.count(index));
    Scratch combined;
    const bool goes_on = page(record.value(), branches.pending(index, combined), first, end);
    record.let_go();
    return goes_on;
  }

  void read_onward(Inner inner, uint32_t index) {
    for (uint32_t step = 1; step <= 2 * kStreamedPerLook; ++step) {
      const uint32_t child = forward_ ? index + step : index - step;
      if (child >= inner.size()) return;
      // A leaf with one item may be huge, which is judged by those that have been seen.
      const bool seems_small = inner.count(child) > 1 || (leaves_seen_ > 0 && largest_leaf_bytes_ <= kSmallLeafBytes);
      if (seems_small) home_.txn().read_ahead(home_.space(), inner.name(child));
    }
  }

  const Home& home_;
  bool forward_;
  bool may_stop_;
  Visitor<bool(View)> visit_;
  View ending_;  // of the items that are wanted
  uint64_t leaves_seen_ = 0;
  uint64_t pages_missed_ = 0;
  size_t largest_leaf_bytes_ = 0;
};

// Each step of a search depends on the last, so the lines of a page would otherwise come from memory one by one. The
// pages further up are few, and so are near the processor already.
cache::Record find_child(const Home& home, Inner parent, uint32_t child) {
  if (parent.height() > 2) return home.txn().find(home.space(), parent.name(child));
  if (parent.height() == 2) {
    const cache::Record record = home.txn().find(home.space(), parent.name(child), kUsualHeadBytes);
    if (!parent.has_notes() && !is_leaf(record.value())) fetch_lines(Inner(record.value()).searched_bytes());
    return record;
  }
  if (parent.count(child) == 1) return home.txn().find_maybe_huge(home.space(), parent.name(child));
  const cache::Record record = home.txn().find(home.space(), parent.name(child), kUsualLeafBytes);
  const View page = record.value().substr(0, kInnerBytes);
  fetch_lines(page.substr(std::min(page.size(), kUsualLeafBytes - kLineBytes)));
  return record;
}

}  // namespace

cache::Record open_child(const Home& home, Inner parent, uint32_t child) {
  const uint64_t misses = home.txn().fetcher().misses_in_apply();
  const bool was_warm = !home.txn().cold();
  const cache::Record record = find_child(home, parent, child);
  if (home.txn().fetcher().misses_in_apply() != misses && parent.height() == 1)
    note_missed_leaf(home, parent, child, was_warm);
  return record;
}

bool Location::has_pending() const {
  return std::any_of(path_.begin(), path_.end(), [](const Step& step) {
    return !is_leaf(step.page) && !Inner(step.page).pending(step.index).empty();
  });
}

uint64_t Location::rank() const {
  uint64_t rank = 0;
  for (const Step& step : path_) {
    if (is_leaf(step.page)) return rank + step.index;
    const Inner inner(step.page);
    rank += inner.items_before(step.index);
    for (PendingReader changes(inner.pending(step.index)); changes.more() && changes.peek().item < key_;) {
      changes.next().adds ? ++rank : --rank;
    }
  }
  return rank;
}

uint64_t Tree::size_of(View root) { return items_below(root); }

bool Tree::paged() const { return !is_leaf(home_.root()); }

bool Tree::descend(Location& location, uint32_t child) const {
  location.path_.back().index = child;
  const cache::Record record = open_child(home_, Inner(location.path_.back().page), child);
  if (!record.exists()) return false;
  Location::Step& step = location.path_.emplace_back();
  step.record = record;
  step.page = record.value();
  return true;
}

// Whether `key` is at most the last item below the named page.
bool Tree::reaches(View name, View key) const {
  View page = home_.txn().find(home_.space(), name).value();
  while (!is_leaf(page)) page = home_.txn().find(home_.space(), Inner(page).name(entries(page) - 1)).value();
  if (page.empty()) return false;
  LeafReader reader(page);
  reader.skip(entries(page) - 1);
  return key <= reader.next();
}

uint32_t Tree::route(View page, View key) const {
  const Inner inner(page);
  return inner.route(key, [&](uint32_t child) { return reaches(inner.name(child), key); });
}

void Tree::begin(Location& location, View key) const {
  location.key_ = key;
  location.path_.emplace_back().page = home_.root();
}

void Tree::finish(Location& location) const {
  while (!is_leaf(location.path_.back().page)) {
    if (!descend(location, route(location.path_.back().page, location.key_))) return;
  }
  arrive(location, search_leaf(location.path_.back().page, location.key_));
}

void Tree::arrive(Location& location, const LeafPlace& place) const {
  Location::Step& leaf = location.path_.back();
  home_.txn().charge_pass(location.key_.size() + std::min(leaf.page.size(), location.key_.size()));
  leaf.index += place.passed;
  location.reached_ = true;
  location.rest_ = place.rest;
  location.offset_ = place.entry - leaf.page.data();
  location.shared_before_ = place.shared_before;
  location.shared_after_ = place.shared_after;
}

Location Tree::seek(View key) const {
  Location location;
  begin(location, key);
  finish(location);
  return location;
}

size_t Tree::seek_both(View first_key, View second_key, Location& first, Location& second) const {
  if (second_key < first_key) return seek_both(second_key, first_key, second, first);
  begin(first, first_key);
  second.key_ = second_key;
  while (!is_leaf(first.path_.back().page)) {
    const View page = first.path_.back().page;
    const Inner inner(page);
    const uint32_t child = route(page, first_key);
    const bool stays = child + 1 == inner.size() || second_key < inner.separator(child + 1);
    if (const uint32_t other = stays ? child : route(page, second_key); other != child) {
      second.path_ = first.path_;
      const size_t shared_pages = first.path_.size();
      const cache::HashIndex& table = home_.txn().table_of(home_.space());
      const uint64_t other_hash = hash64(inner.name(other));
      table.fetch_cell(hash64(inner.name(child)));
      table.fetch_item(other_hash, inner.height() == 1 ? kUsualLeafBytes : kLineBytes);
      if (descend(first, child)) finish(first);
      if (descend(second, other)) finish(second);
      return shared_pages;
    }
    if (!descend(first, child)) return first.path_.size();
  }
  const View leaf = first.path_.back().page;
  const LeafPlace place = search_leaf(leaf, first_key);
  arrive(first, place);
  second.path_ = first.path_;
  const size_t shared = std::min(place.shared_before, common_prefix(first_key, second_key));
  arrive(second, search_leaf(place.entry, leaf.end(), second_key, shared));
  return first.path_.size();
}

Found Tree::get(View key) const { return get(key, nullptr, false); }

Found Tree::get(View key, Trail* trail, bool glances) const {
  View page = home_.root();
  for (size_t depth = 0; !is_leaf(page); ++depth) {
    const Inner inner(page);
    const uint32_t child = route(page, key);
    if (inner.has_notes() && key.size() <= kShortKeyBytesMax) {
      bool erased = false;
      for (PendingReader changes(inner.pending(child)); changes.more();) {
        const Change change = changes.next();
        if (common_prefix(change.item, key) < key.size()) continue;
        if (change.adds) return {true, change.item.substr(key.size())};
        erased = true;
      }
      if (erased || !may_hold(inner.filter(child), key)) return {true};
    }
    if (glances) {
      const auto id = load<PageId>(inner.name(child).data());
      page = inner.height() > 1 ? home_.txn().glance(home_.space(), bytes_of(id))
                                : home_.txn().find(home_.space(), bytes_of(id), kUsualLeafBytes).value();
      if (page.empty()) return {};
      continue;
    }
    if (trail != nullptr && depth < trail->size() && (*trail)[depth].name() == inner.name(child)) {
      page = (*trail)[depth].value();
      continue;
    }
    const cache::Record record = open_child(home_, inner, child);
    if (!record.exists()) return {};
    if (trail != nullptr) trail->resize(depth), trail->push_back(record);
    page = record.value();
  }
  home_.txn().charge_pass(key.size() + std::min(page.size(), key.size()));
  return {true, search_leaf(page, key).rest};
}

void Tree::get_each(std::span<const View> keys, Visitor<void(size_t index, std::optional<View> rest)> visit) const {
  if (shape_.filter_by != nullptr) return get_each_filtered(keys, visit);
  const bool scattered = are_scattered(keys.size());
  Trail trail;
  for (size_t index = 0; index < keys.size(); ++index) {
    if (scattered && index % kPrefetchedMax == 0) {
      prefetch(keys.subspan(index, std::min(kPrefetchedMax, keys.size() - index)), Purpose::kGet);
    }
    visit(index, get(keys[index], &trail, false).rest);
  }
}

Location Tree::at(uint64_t rank) const {
  Location location;
  begin(location, {});
  while (!is_leaf(location.path_.back().page)) {
    uint64_t start = 0;
    if (!descend(location, Inner(location.path_.back().page).child_holding(rank, start))) return location;
    rank -= start;
  }
  location.reached_ = true;

  const View leaf = location.path_.back().page;
  location.path_.back().index = std::min<uint64_t>(rank, entries(leaf));
  location.offset_ = leaf.size();
  if (rank < entries(leaf)) {
    const char* start = skip_entries(leaf.data() + kHeaderBytes, rank);
    location.offset_ = start - leaf.data();
    if (!shape_.ordered) location.rest_ = Entry::at(start).suffix;
  }
  return location;
}

void Tree::each(Range range, Direction direction, Visitor<void(View item)> visit) const {
  const auto go_on = [&](View item) {
    visit(item);
    return true;
  };
  Walk(home_, direction, false, go_on).run(range);
}

void Tree::search(Range range, Direction direction, Visitor<bool(View item)> visit) const {
  Walk(home_, direction, true, visit).run(range);
}

void Tree::search_ending(View ending, Visitor<bool(View item)> visit) const {
  const auto visit_if_so = [&](View item) { return !item.ends_with(ending) || visit(item); };
  Walk(home_, Direction::kForward, true, visit_if_so, ending).run({});
}

}  // namespace lockstep::tree
