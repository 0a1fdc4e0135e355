#include "node/data/keyspace/subscribers.h"

#include "common/base/glob.h"
#include "node/storage/tree/tree.h"

namespace lockstep::keyspace {
namespace {

constexpr UnixMs kCountedWhileSilentMs = 3000;
constexpr UnixMs kKeptWhileSilentMs = 60'000;  // so that a short outage needs no new lists
constexpr size_t kLiteralBytesMax = 64;
constexpr View kNodesName = "nodes";
constexpr View kRootName = "root";

struct Node {
  uint64_t incarnation = 0;
  uint64_t space = 0;
  uint64_t last_number = 0;
  UnixMs last_heard = 0;
};

std::vector<Node> nodes_in(View record) {
  std::vector<Node> nodes;
  for (Decoder in(record); !in.empty();) nodes.push_back(in.fixed<Node>());
  return nodes;
}

Bytes record_of(const std::vector<Node>& nodes) {
  Bytes record;
  for (const Node& node : nodes) record += bytes_of(node);
  return record;
}

// The first three bytes of a key: the topic's kind, and the sizes of the literal text at a pattern's ends.
struct Shape {
  TopicKind kind = TopicKind::kChannel;
  uint8_t prefix_bytes = 0;
  uint8_t suffix_bytes = 0;
};

// What the keys of all patterns of that shape which may match the text begin with.
Bytes key_start(Shape shape, View text) {
  return Bytes(bytes_of(shape))
      .append(text.substr(0, shape.prefix_bytes))
      .append(text.substr(text.size() - shape.suffix_bytes));
}

Bytes key_of(TopicKind kind, View topic) {
  const LiteralEnds ends = kind == TopicKind::kPattern ? literal_ends(topic) : LiteralEnds();
  const auto capped = [](View text) { return static_cast<uint8_t>(std::min(text.size(), kLiteralBytesMax)); };
  Bytes key = key_start({kind, capped(ends.prefix), capped(ends.suffix)}, topic);
  Encoder(key).string(topic);
  return key;
}

// One node's topics: each item is a key and then a count.
class Topics final : private tree::Home {
 public:
  Topics(Context& context, const Node& node)
      : Home(context.txn, static_cast<Space>(node.space)),
        catalog_(context.catalog),
        root_(context.txn.find(space(), kRootName)) {}

  uint32_t count(TopicKind kind, View topic) const {
    const std::optional<View> rest = tree_.get(key_of(kind, topic)).rest;
    return rest ? load<uint32_t>(rest->data()) : 0;
  }

  void set(const Subscriptions::Count& count) {
    const Bytes key = key_of(count.kind, count.topic);
    const tree::Location location = tree_.seek(key);
    if (count.subscribers > 0) {
      location.rest() ? tree_.replace(location, bytes_of(count.subscribers))
                      : tree_.insert(location, bytes_of(count.subscribers));
    } else if (location.rest()) {
      tree_.erase(location);
    }
  }

  void each(View start, Visitor<void(View topic, uint32_t subscribers)> visit) const {
    search_from(start, [&](View item) {
      if (!item.starts_with(start)) return false;
      Decoder in(item);
      const auto shape = in.fixed<Shape>();
      in.raw(shape.prefix_bytes + shape.suffix_bytes);
      const View topic = in.string();
      visit(topic, in.fixed<uint32_t>());
      return true;
    });
  }

  std::optional<Shape> first_shape_from(Shape least) const {
    std::optional<Shape> found;
    search_from(bytes_of(least), [&](View item) {
      if (load<Shape>(item.data()).kind == least.kind) found = load<Shape>(item.data());
      return false;
    });
    return found;
  }

 private:
  void search_from(View key, Visitor<bool(View item)> visit) const {
    const tree::Location location = tree_.seek(key);
    if (location.reached()) tree_.search({.first = location.rank()}, tree::Direction::kForward, visit);
  }

  View root() const override { return root_.value(); }
  void splice_root(size_t offset, size_t removed, View inserted) override {
    root_.exists() ? root_.splice(offset, removed, inserted) : root_.assign(inserted);
  }
  tree::PageId new_id() override {
    assign(txn(), catalog_.last_id, catalog_.last_id + 1);
    return catalog_.last_id;
  }
  void discard(View /*garbage*/) override {}  // they go with the space

  Catalog& catalog_;
  cache::Record root_;
  tree::Tree tree_{*this, {}};
};

void each_live_node(Context& context, Visitor<void(const Topics&)> visit) {
  const auto space = static_cast<Space>(context.catalog.since2.subscribers);
  if (space == 0) return;
  for (const Node& node : nodes_in(context.txn.find(space, kNodesName).value())) {
    if (context.now - node.last_heard <= kCountedWhileSilentMs) visit(Topics(context, node));
  }
}

}  // namespace

void record_survivors(Context& context, View bytes) {
  const auto space = static_cast<Space>(context.catalog.since2.subscribers);
  if (!context.catalog.has(Feature::kSurvivorNotes) || !bytes.starts_with(Survivors::kNoteKind) || space == 0) return;
  const std::optional<Survivors> note = deserialize<Survivors>(bytes.substr(1));
  if (!note) return;
  cache::Txn& txn = context.txn;
  txn.lift_limit();
  cache::Record record = txn.find(space, kNodesName);
  if (txn.cold()) return;
  std::vector<Node> nodes = nodes_in(record.value());
  const size_t gone = std::erase_if(nodes, [&](const Node& node) {
    const bool is_gone = node.incarnation < note->newest && std::ranges::count(note->nodes, node.incarnation) == 0;
    if (is_gone) txn.drop(static_cast<Space>(node.space));
    return is_gone;
  });
  if (gone > 0) record.assign(record_of(nodes));
}

bool record_subscriptions(Context& context, View bytes) {
  if (!context.catalog.has(Feature::kReceiverCounts) || !bytes.starts_with(Subscriptions::kNoteKind)) return true;
  const std::optional<Subscriptions> note = deserialize<Subscriptions>(bytes.substr(1));
  if (!note) return true;
  cache::Txn& txn = context.txn;
  txn.lift_limit();  // a note is small, and a low limit must not stop the counting
  uint64_t& space = context.catalog.since2.subscribers;
  if (space == 0) assign(txn, space, context.catalog.new_space(txn));
  cache::Record record = txn.find(static_cast<Space>(space), kNodesName);
  if (txn.cold()) return true;

  std::vector<Node> nodes = nodes_in(record.value());
  std::erase_if(nodes, [&](const Node& node) {
    const bool outdated = node.incarnation == note->sender ? note->number != node.last_number + 1
                                                           : context.now - node.last_heard > kKeptWhileSilentMs;
    if (outdated) txn.drop(static_cast<Space>(node.space));
    return outdated;
  });
  auto sender = std::ranges::find(nodes, note->sender, &Node::incarnation);
  if (sender == nodes.end() && note->begins_list) {
    sender = nodes.insert(sender, {note->sender, context.catalog.new_space(txn)});
  }
  const bool known = sender != nodes.end();
  if (known) {
    sender->last_number = note->number;
    sender->last_heard = context.now;
    Topics topics(context, *sender);
    for (const Subscriptions::Count& count : note->counts) topics.set(count);
  }
  record.assign(record_of(nodes));
  return known;
}

uint64_t count_subscribers(Context& context, TopicKind kind, View topic) {
  uint64_t count = 0;
  each_live_node(context, [&](const Topics& topics) { count += topics.count(kind, topic); });
  return count;
}

uint64_t count_pattern_subscribers(Context& context, Visitor<bool(View pattern)> matches, View channel) {
  uint64_t count = 0;
  each_live_node(context, [&](const Topics& topics) {
    for (auto shape = topics.first_shape_from({TopicKind::kPattern}); shape && shape->prefix_bytes <= channel.size();
         ++shape->suffix_bytes, shape = topics.first_shape_from(*shape)) {
      if (size_t{shape->prefix_bytes} + shape->suffix_bytes > channel.size()) continue;
      topics.each(key_start(*shape, channel),
                  [&](View pattern, uint32_t subscribers) { count += matches(pattern) ? subscribers : 0; });
    }
  });
  return count;
}

void each_topic(Context& context, TopicKind kind, Visitor<void(View topic)> visit) {
  each_live_node(context, [&](const Topics& topics) {
    topics.each(bytes_of(kind), [&](View topic, uint32_t /*subscribers*/) { visit(topic); });
  });
}

}  // namespace lockstep::keyspace
