#include "node/storage/tree/pending.h"

#include "common/base/hash.h"
#include "node/storage/tree/page.h"

namespace lockstep::tree {
namespace {

constexpr size_t kFilterBitsPerKey = 6;  // one absent key in 18 passes
constexpr int kFilterProbes = 4;

size_t probed_bit(uint64_t hash, int probe, size_t filter_bytes) {
  return (hash >> (16 * probe) & UINT16_MAX) * filter_bytes * 8 >> 16;
}

// Copies a leaf around its changes. Only the first entry after a change is decoded, since it alone has a new neighbour.
class LeafMerge {
 public:
  LeafMerge(View leaf, size_t pending_bytes)
      : next_(leaf.data() + std::min(leaf.size(), kHeaderBytes)), end_(leaf.end()), count_(entries(leaf)) {
    page_.reserve(leaf.size() + 2 * pending_bytes + kHeaderBytes);
    page_.resize(kHeaderBytes);
  }

  void make(const Change& change) {
    const size_t common = common_prefix(last_, change.item);
    const LeafPlace place = search_leaf(next_, end_, change.item, std::min(shared_with_passed_, common));
    shared_with_written_ =
        place.passed > 0 ? (copy_up_to(place.entry), place.shared_before) : std::min(shared_with_written_, common);
    shared_with_passed_ = place.shared_before;
    last_ = change.item;
    if (change.adds) {
      write(shared_with_written_, last_.substr(shared_with_written_), {});
      shared_with_written_ = last_.size();
      ++count_;
    } else if (place.rest == View()) {  // it can be missing only in a cold transaction
      next_ = Entry::at(next_).end();
      shared_with_passed_ = last_.size();
      --count_;
    }
  }

  Bytes finish() {
    if (next_ != end_) copy_up_to(end_);
    std::memcpy(page_.data() + kEntriesOffset, &count_, sizeof count_);
    return std::move(page_);
  }

 private:
  void write(size_t shared, View head, View tail) {
    Encoder(page_).fixed(static_cast<uint8_t>(shared)).varint(head.size() + tail.size()).raw(head).raw(tail);
  }

  // What the first entry shares with its old neighbour, it also shares with the last change, which lies between them.
  void copy_up_to(const char* stop) {
    const Entry first = Entry::at(next_);
    const size_t shared =
        std::min(shared_with_written_, first.shared + common_prefix(last_.substr(first.shared), first.suffix));
    if (shared < first.shared) {
      write(shared, last_.substr(shared, first.shared - shared), first.suffix);
    } else {
      write(shared, {}, first.suffix.substr(shared - first.shared));
    }
    page_.append(first.end(), stop);
    next_ = stop;
  }

  const char* next_;
  const char* end_;
  uint16_t count_;
  Bytes page_;
  View last_;  // the last change's item, and what it has in common with the last items of the old and the new leaf
  size_t shared_with_passed_ = 0;
  size_t shared_with_written_ = 0;
};

}  // namespace

int combine(View pending, std::span<const Change> changes, Scratch& combined) {
  int gain = 0;
  PendingReader old(pending);
  for (const Change& change : changes) {
    const View start = old.rest();
    int order = 1;
    while (old.more() && (order = old.peek().item.compare(change.item)) < 0) old.next();
    combined.raw(start.substr(0, start.size() - old.rest().size()));
    if (order != 0) {
      combined.byte(change.item.size() << 1 | (change.adds ? 1 : 0)).raw(change.item);
    } else if (old.peek().adds != change.adds) {
      old.next();
    } else {
      continue;  // only in a cold transaction
    }
    gain += change.adds ? 1 : -1;
  }
  combined.raw(old.rest());
  return gain;
}

ChangeList changes_in(View pending) {
  ChangeList changes;
  for (PendingReader reader(pending); reader.more();) changes.push_back(reader.next());
  return changes;
}

Bytes with_pending(View page, View pending) {
  if (is_leaf(page)) {
    LeafMerge merge(page, pending.size());
    for (PendingReader changes(pending); changes.more();) merge.make(changes.next());
    return merge.finish();
  }
  const Branches branches(Inner(page), pending);
  std::vector<Child> children = children_of(page);
  std::vector<Scratch> notes(children.size());
  for (uint32_t index = 0; index < children.size(); ++index) {
    children[index].count = branches.count(index);
    children[index].pending = branches.pending(index, notes[index]);
  }
  return inner_page(page[0], children);
}

Branches::Branches(Inner inner, View pending) : inner_(inner) {
  if (pending.empty()) return;
  PendingReader changes(pending);
  for (uint32_t child = 0; child < inner.size(); ++child) {
    const View own = changes.take_below(child + 1 < inner.size() ? inner.separator(child + 1) : View());
    int64_t count = inner.count(child);
    for (PendingReader reader(own); reader.more();) count += reader.next().adds ? 1 : -1;
    shares_.push_back({own, static_cast<uint32_t>(std::max<int64_t>(count, 0))});
  }
}

uint64_t Branches::total() const {
  uint64_t sum = 0;
  for (uint32_t child = 0; child < inner_.size(); ++child) sum += count(child);
  return sum;
}

uint32_t Branches::holding(uint64_t rank, uint64_t& start) const {
  if (shares_.empty()) return inner_.child_holding(rank, start);
  uint32_t child = 0;
  for (start = 0; child + 1 < shares_.size() && start + count(child) <= rank; ++child) start += count(child);
  return child;
}

View Branches::pending(uint32_t child, Scratch& room) const {
  if (shares_.empty() || shares_[child].pending.empty()) return inner_.pending(child);
  combine(inner_.pending(child), changes_in(shares_[child].pending), room);
  return room.view();
}

Bytes filter_of(View leaf, KeyOf key_of) {
  Bytes filter((entries(leaf) * kFilterBitsPerKey + 7) / 8, '\0');
  if (entries(leaf) == 1) return {};  // it may be huge
  LeafReader reader(leaf);
  for (uint32_t left = entries(leaf); left > 0; --left) {
    const uint64_t hash = hash64(key_of(reader.next()));
    for (int probe = 0; probe < kFilterProbes; ++probe) {
      const size_t bit = probed_bit(hash, probe, filter.size());
      filter[bit / 8] = static_cast<char>(filter[bit / 8] | 1 << bit % 8);
    }
  }
  return filter;
}

bool may_hold(View filter, View key) {
  if (filter.empty()) return true;
  const uint64_t hash = hash64(key);
  int all = 1;
  for (int probe = 0; probe < kFilterProbes; ++probe) {
    const size_t bit = probed_bit(hash, probe, filter.size());
    all &= static_cast<uint8_t>(filter[bit / 8]) >> bit % 8;
  }
  return all != 0;
}

}  // namespace lockstep::tree
