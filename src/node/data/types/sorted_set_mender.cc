#include "node/data/types/sorted_set_mender.h"

#include <map>
#include <set>

#include "node/data/types/sorted_set_shape.h"

namespace lockstep::types {
namespace {

constexpr size_t kHashBytes = 2;
constexpr View kPastShortKeys = "\xff\xff\xff";

Bytes key_for(View member) {
  tree::Scratch key;
  return Bytes(NameTree::write_key(key, member));
}

Bytes start_of(uint64_t cursor) { return Bytes(bytes_of(__builtin_bswap16(static_cast<uint16_t>(cursor)))); }

// Only a short member's item can have been cut off within its score.
bool reaches_past_key(View separator) {
  if (separator.size() <= NameTree::kKeyOverheadBytes) return false;
  const size_t key_bytes = NameTree::kKeyOverheadBytes + static_cast<uint8_t>(separator[kHashBytes]);
  return key_bytes <= tree::kShortKeyBytesMax && separator.size() > key_bytes;
}

double number(View score) { return Scored::unpack(score).score; }

}  // namespace

Mender::Mender(const keyspace::Database& db, keyspace::Object& object, Report report)
    : index_home_(db, object),
      order_home_(db, object, kIndexedOffset),
      index_(index_home_, shape_for(object, true)),
      order_(order_home_, shape_for(object, false)),
      report_(report) {}

// If the index was sound and has as many members as the order, there is nothing more to find in that.
bool Mender::step(Progress& progress, uint64_t& members_left) {
  if (progress.item) {
    progress.item = check_order(*progress.item, members_left);
    return !progress.item;
  }
  progress.cursor = check_index(progress.cursor, members_left);
  progress.damaged = progress.damaged || mended_;
  if (progress.cursor != 0) return false;
  if (progress.damaged || index_.size() != order_.size()) progress.item.emplace();
  return !progress.item;
}

uint64_t Mender::check_index(uint64_t cursor, uint64_t& members_left) {
  std::set<Bytes> faulty;  // keys
  Bytes previous;
  const uint64_t next = index_.scan(cursor, members_left, [&](View member, View score) {
    members_left -= std::min<uint64_t>(members_left, 1);
    if (!is_short(member)) return;
    Bytes key = key_for(member);
    const bool is_found = index_.get(member) == score;
    if (!order_.holds(Bytes(score).append(member)) || !is_found || key == previous) faulty.insert(key);
    previous = std::move(key);
  });
  index_.tree().each_separator(start_of(cursor), next == 0 ? kPastShortKeys : start_of(next), [&](View separator) {
    if (reaches_past_key(separator)) faulty.emplace(NameTree::key_of(separator));
  });
  std::map<View, Bytes> found;  // first, since mending one may join pages, and so change what is found of the next
  for (const Bytes& key : faulty) found[key] = index_.tree().get(key).rest.value_or(View());
  for (const auto& [key, score] : found) mend_member(key, score);
  return next;
}

// Takes all of the member's items out of the index, wherever they lie, and puts one back.
void Mender::mend_member(View key, const Bytes& found) {
  const cache::Txn& txn = index_home_.txn();
  if (txn.cold()) return;
  mended_ = true;
  tree::Tree& index = index_.tree();
  const View member = NameTree::name_of(key);
  const Bytes past = Bytes(key).append(ScoreBytes::kBytesMax + 1, '\xff');

  std::set<Bytes> places{Bytes(key)};
  index.each_separator(key, past, [&](View separator) { places.emplace(separator); });
  for (const Bytes& place : places) index.settle(place);
  const uint64_t first = index.seek(key).rank();
  const Range items{first, index.seek(past).rank() - first};
  if (txn.cold()) return;
  std::set<Bytes> listed;  // its scores in the order
  index.each(items, Direction::kForward, [&](View item) {
    if (const View score = item.substr(key.size()); order_.holds(Bytes(score).append(member))) listed.emplace(score);
  });
  if (txn.cold()) return;
  index.erase(items);
  if (txn.cold()) return;
  index.cut_separators(key, past);
  if (listed.empty()) {
    if (!found.empty()) report_(member, fmt::format("was not listed, so its score of {} is gone", number(found)));
    return;
  }
  const Bytes kept = listed.contains(found) ? found : *listed.rbegin();
  add_to_index(member, kept);
  listed.erase(kept);
  if (listed.empty() && found != kept) report_(member, fmt::format("is found again, with {}", number(kept)));
  for (const Bytes& score : listed) {
    erase_from_order(Bytes(score).append(member));
    report_(member, fmt::format("was listed twice: it keeps {} and loses {}", number(kept), number(score)));
  }
}

// By now each item of the index is in the order.
std::optional<Bytes> Mender::check_order(View from, uint64_t& members_left) {
  constexpr uint64_t kMembersMin = 16;
  const uint64_t count = std::max(members_left, kMembersMin);
  // A waiting erasure of an item that is not there makes counts too low, until it reaches its leaf.
  for (const Bytes& item : read_order(from, count)) order_.settle(item);
  const std::vector<Bytes> items = read_order(from, count);
  members_left -= std::min<uint64_t>(members_left, items.size());
  for (const Bytes& item : items) index_.get(Scored::unpack(item).member);  // so that their reads go side by side
  for (size_t at = 0; at < items.size() && !index_home_.txn().cold(); ++at) {
    const auto [score, member] = Scored::unpack(items[at]);
    if (!is_short(member)) continue;
    const std::optional<View> found = index_.get(member);
    if (!found) {
      add_to_index(member, ScoreBytes(score).view());
      report_(member, fmt::format("is found again, with {}", score));
    } else if (const double kept = number(*found); kept != score || (at > 0 && items[at] == items[at - 1])) {
      erase_from_order(items[at]);
      report_(member, fmt::format("was listed twice: it keeps {} and loses {}", kept, score));
    }
  }
  // The next step begins with the last item again, which may have a twin.
  return items.size() > 1 ? std::optional(items.back()) : std::nullopt;
}

std::vector<Bytes> Mender::read_order(View from, uint64_t count) const {
  std::vector<Bytes> items;
  size_t bytes = 0;
  const tree::Location start = order_.seek(from);
  if (!start.reached()) return items;
  order_.search({start.rank(), count}, Direction::kForward, [&](View item) {
    bytes += items.emplace_back(item).size();
    return items.size() < 2 || bytes < kMiB;
  });
  return items;
}

void Mender::erase_from_order(View item) {
  order_.settle(item);
  if (const tree::Location location = order_.seek(item); location.rest() == View()) order_.erase(location);
}

void Mender::add_to_index(View member, View score) {
  const Bytes item = key_for(member).append(score);
  const tree::Change change{item, true};
  index_.tree().apply({&change, 1}, tree::Writing::kWhileWarm);
}

}  // namespace lockstep::types
