#include "tools/follow/large_stream.h"

#include "node/data/streams/spelling.h"
#include "node/storage/tree/whole.h"

namespace lockstep::follow {
namespace {

using streams::id_text;
using transfer::parse;

resp::Token field_in(const resp::Value& info, View name) {
  for (size_t index = 0; index + 1 < info.items.size(); index += 2) {
    if (info.items[index].text == name) return resp::Token(info.items[index + 1]);
  }
  return {};
}

// The pieces show that the target has all that the copy has, and the counts that it has no more.
class LargeStream : Examination {
 public:
  LargeStream(const Sides& sides, View key, View record) : Examination(sides, key, record) {}

  Verdict compare() {
    const View body = record_.substr(header_.size());
    const store::Space pages = sides_.copy.state.catalog.databases[sides_.database].pages;
    transfer::must(tree::walk(*sides_.copy.records, pages, body.substr(sizeof(streams::Totals)),
                              [&](View item) { add(Decoder(item)); }));
    compare_piece();
    compare_totals(load<streams::Totals>(body.data()));
    compare_groups();
    return conclude();
  }

 private:
  struct Group {
    streams::Id last_delivered;
    int64_t pending = 0;
  };
  struct Item {
    streams::Id id;
    Bytes detail;  // an entry's encoded strings, or a pending entry's consumer
  };

  void add(Decoder in) {
    const auto section = in.fixed<streams::Section>();
    if (section == streams::Section::kEntry) {
      const streams::Id id = streams::read_id(in);
      return add_to_piece(std::nullopt, {id, Bytes(in.rest())});
    }
    const Bytes group = streams::read_name(in);
    if (section == streams::Section::kGroup) {
      groups_[group].last_delivered = in.fixed<streams::Progress>().last_delivered;
    } else if (in.fixed<streams::Part>() == streams::Part::kPending) {
      ++groups_[group].pending;
      const streams::Id id = streams::read_id(in);
      add_to_piece(group, {id, streams::read_pending(id, in).consumer});
    }
  }

  void add_to_piece(std::optional<Bytes> group, Item item) {
    if (group != group_ || bytes_ >= kBytesPerRound) compare_piece();
    group_ = std::move(group);
    bytes_ += kBytesPerElement + item.detail.size();
    piece_.push_back(std::move(item));
  }

  void compare_piece() {
    if (piece_.empty()) return;
    const Bytes first = id_text(piece_.front().id);
    const Bytes last = id_text(piece_.back().id);
    const Bytes count = std::to_string(piece_.size());
    for (const Bytes& answer : ask({group_ ? Target::Question{"XPENDING", key_, *group_, first, last, count}
                                           : Target::Question{"XRANGE", key_, first, last, "COUNT", count}}))
      expect(std::ranges::equal(piece_, parse(answer).items, std::bind_front(&LargeStream::matches, this)));
    piece_.clear();
    bytes_ = 0;
  }

  bool matches(const Item& item, const resp::Value& found) const {
    if (found.items.size() < 2 || found.items[0].text != id_text(item.id)) return false;
    if (group_) return found.items[1].text == item.detail;
    std::vector<View> strings;
    streams::Entry{item.id, item.detail}.each_string([&](View string) { strings.push_back(string); });
    return std::ranges::equal(strings, found.items[1].items, {}, {}, &resp::Value::text);
  }

  void compare_totals(const streams::Totals& totals) {
    for (const Bytes& answer : ask({{"XINFO", "STREAM", key_}})) {
      const resp::Value info = parse(answer);
      expect(std::cmp_equal(field_in(info, "length").number, totals.length));
      expect(field_in(info, "last-generated-id").text == id_text(totals.last));
    }
  }

  void compare_groups() {
    for (const Bytes& answer : ask({{"XINFO", "GROUPS", key_}})) {
      const std::vector<resp::Value> found = parse(answer).items;
      expect(found.size() == groups_.size());
      for (const resp::Value& info : found) {
        const auto group = groups_.find(Bytes(field_in(info, "name").text));
        expect(group != groups_.end() && field_in(info, "pending").number == group->second.pending &&
               field_in(info, "last-delivered-id").text == id_text(group->second.last_delivered));
      }
    }
  }

  std::map<Bytes, Group> groups_;
  std::optional<Bytes> group_;  // whose pending entries the piece has; none if it has the stream's entries
  std::vector<Item> piece_;
  size_t bytes_ = 0;
};

}  // namespace

Verdict compare_large_stream(const Sides& sides, View key, View record) {
  return LargeStream(sides, key, record).compare();
}

}  // namespace lockstep::follow
