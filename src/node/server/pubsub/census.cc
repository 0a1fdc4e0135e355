#include "node/server/pubsub/census.h"

#include "node/data/keyspace/error.h"
#include "node/server/limits.h"

namespace lockstep::server {
namespace {

constexpr Duration kTick = 500ms;
constexpr int kTicksPerHeartbeat = 2;
constexpr int kSilentTicksMax = 5;  // then a node counts as dead
constexpr int kRecoveryTicks = 2 * kTicksPerHeartbeat;
constexpr Duration kPauseMin = 1s;
constexpr uint64_t kQuickSteps = 1 << 14;
constexpr size_t kNoteBytes = 64 * kKiB;
constexpr size_t kUnappliedBytesMax = 256 * kKiB;

}  // namespace

Census::Census(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const PubSub& local, size_t bytes_max)
    : loop_(loop),
      backend_(backend),
      announcer_(announcer),
      local_(local),
      bytes_max_(bytes_max),
      remote_(bytes_max),
      sender_(loop.alarm([this] { send(); })),
      ticker_(loop.alarm([this] { tick(); })) {
  sender_->this_turn();
}

uint64_t Census::subscribers(TopicKind kind, View topic) const {
  return local_.subscribers(kind, topic).size() + remote_.subscribers(kind, topic);
}

void Census::each_topic(TopicKind kind, Visitor<void(View)> visit) const {
  for (const auto& [topic, subscribers] : local_.topics(kind)) visit(topic);
  for (const auto& [topic, total] : remote_.totals(kind)) {
    if (!local_.topics(kind).contains(topic)) visit(topic);
  }
}

bool Census::Count::run(const Census& census, const machine::Step& publish, uint64_t& steps) {
  const View channel = publish.args[1];
  if (next_ == Next::kChannel) {
    const bool sharded = publish.command->name == "spublish";
    receivers_ = census.subscribers(sharded ? TopicKind::kShardChannel : TopicKind::kChannel, channel);
    next_ = sharded ? Next::kNothing : Next::kLocalPatterns;
  }
  while (next_ != Next::kNothing && steps < kMatchStepsMax) {
    const bool local = next_ == Next::kLocalPatterns;
    const auto add = [&](View pattern) {
      receivers_ += local ? census.local_.subscribers(TopicKind::kPattern, pattern).size()
                          : census.remote_.subscribers(TopicKind::kPattern, pattern);
    };
    if (search_.run(local ? census.local_.patterns() : census.remote_.patterns(), channel, steps, kMatchStepsMax, add))
      next_ = local ? Next::kRemotePatterns : Next::kNothing;
  }
  return next_ == Next::kNothing;
}

std::optional<uint32_t> Census::count_quickly(const commands::Command& publish, View channel) const {
  const std::array<View, 2> args{publish.name, channel};
  uint64_t steps = kMatchStepsMax - kQuickSteps;
  Count count;
  return is_complete() && count.run(*this, {&publish, args}, steps) ? std::optional(count.receivers()) : std::nullopt;
}

void Census::check_room(resp::Args topics) const {
  size_t bytes = local_.bytes();
  for (const View topic : topics) bytes += PubSub::cost_of(topic);
  if (bytes > bytes_max_ / 2 || changed_bytes_ > bytes_max_ / 2) {
    refuse("ERR this node holds too many subscriptions; use another node");
  }
  if (!remote_.has_room(bytes) || remote_.any_node_crowded()) {
    refuse("ERR the cluster holds too many subscriptions; give its nodes more --memory");
  }
}

Census::Advance::Advance(Census& census, TopicKind kind, std::vector<Bytes> topics)
    : census_(census), kind_(kind), topics_(std::move(topics)) {
  for (const Bytes& topic : topics_) {
    ++census_.advances_[{kind_, topic}];
    census_.on_local_change(kind_, topic);
  }
  census_.send();
}

Census::Advance::~Advance() {
  for (const Bytes& topic : topics_) {
    const auto found = census_.advances_.find({kind_, topic});
    if (--found->second == 0) census_.advances_.erase(found);
    census_.on_local_change(kind_, topic);
  }
}

void Census::on_local_change(TopicKind kind, View topic) {
  ++changes_;
  if (changed_.emplace(kind, topic).second) changed_bytes_ += PubSub::cost_of(topic);
  sender_->this_turn();
  keep_ticking();
}

// Or the log would count the subscribers of a node's earlier process beside those that subscribe again.
void Census::name_survivors() {
  Survivors note{backend_.incarnation()};
  for (const feed::Member& member : backend_.members()) {
    note.nodes.push_back(member.incarnation);
    note.newest = std::max(note.newest, member.incarnation);
  }
  announcer_.post_while_loading(note);
}

void Census::on_progress() {
  if (!has_named_survivors_ && can_post()) sender_->this_turn();
  if (backend_.incarnation() != incarnation_) sender_->this_turn();
  if (heartbeat_due_ && !sender_->pending() && can_post()) sender_->this_turn();
}

// The answers to its first question may have been among the notes skipped.
void Census::on_gap() {
  remote_.forget_nodes_if([](feed::Incarnation, const auto&) { return true; });
  recovering_ticks_ = kRecoveryTicks;
  must_ask_all_ = true;
  sender_->this_turn();
  keep_ticking();
}

void Census::on_subscriptions(feed::Incarnation origin, const Subscriptions& note, const machine::Outcome& outcome) {
  if (origin == backend_.incarnation()) {
    applied_ = note.number;
    // The records that scripts count from have forgotten this node.
    list_wanted_ = list_wanted_ || (outcome.failed && list_begun_ <= applied_);
    if (applied_ == sent_) unapplied_bytes_ = 0;
    if (has_news()) sender_->this_turn();
    return;
  }
  changes_ += note.counts.size();
  must_ask_ = remote_.on_note(origin, note, outcome.time) || must_ask_;
  if (must_ask_) sender_->this_turn();
  keep_ticking();
}

void Census::on_list_wanted(feed::Incarnation origin, const ListWanted& note, UnixMs time) {
  if (note.nodes.empty()) {  // a node has started, and may have replaced one
    must_check_members_ = true;
    sender_->this_turn();
  }
  if (origin == backend_.incarnation() && note.nodes.empty()) {
    // Replaying the log has brought back the subscribers of nodes that died long ago.
    remote_.forget_nodes_if([&](feed::Incarnation, const RemoteSubscriptions::Liveness& liveness) {
      return std::chrono::milliseconds(time - liveness.last_heard) > kSilentTicksMax * kTick;
    });
  }
  const bool meant = note.nodes.empty() || std::ranges::count(note.nodes, backend_.incarnation()) > 0;
  // A list that is on its way follows this note in the log, so it answers it.
  if (!meant || origin == backend_.incarnation() || silent_ || list_begun_ > applied_) return;
  list_wanted_ = true;
  sender_->this_turn();
}

// A node that was cut off cannot tell by itself whether the silent one could have reached the log.
void Census::on_silent(const Silent& note) {
  remote_.forget_nodes_if([&](feed::Incarnation node, const RemoteSubscriptions::Liveness& liveness) {
    return node == note.node && liveness.last_number <= note.last_number;
  });
}

void Census::send() {
  // A node that starts from a checkpoint has skipped notes too. The log's first entry holds none.
  if (!std::exchange(started_, true) && backend_.applied() > 1) on_gap();
  if (backend_.incarnation() == 0) return;
  if (std::exchange(incarnation_, backend_.incarnation()) != incarnation_) {
    must_ask_all_ = true;
    list_wanted_ = !silent_;
    applied_ = sent_;
    unapplied_bytes_ = 0;
  }
  if (can_post() && !std::exchange(has_named_survivors_, true) && backend_.has_restarted()) name_survivors();
  // Not waiting to serve, it has the answers by the time that it has caught up.
  if (std::exchange(must_ask_all_, false)) announcer_.post_while_loading(ListWanted{});
  if (std::exchange(must_check_members_, false) && remote_.any_node()) {
    std::set<feed::Incarnation> members;
    for (const feed::Member& member : backend_.members()) members.insert(member.incarnation);
    bool has_any_left = false;
    remote_.forget_nodes_if([&](feed::Incarnation node, const auto&) {
      has_any_left = has_any_left || !members.contains(node);
      return !members.contains(node);
    });
    if (has_any_left && can_post()) name_survivors();
  }
  if (std::exchange(must_ask_, false) && remote_.has_room(0)) {
    if (ListWanted note{remote_.incomplete()}; !note.nodes.empty()) announcer_.post(note);
  }
  if (has_news() && unapplied_bytes_ < kUnappliedBytesMax && can_post()) post(true);
  if (heartbeat_due_ && can_post()) post(false);
}

bool Census::can_post() const {
  return backend_.refusal().value_or(machine::Refusal::kTryAgain) == machine::Refusal::kTryAgain;
}

uint32_t Census::announced_count(const Topic& topic) const {
  const auto advance = advances_.find(topic);
  return local_.subscribers(topic.first, topic.second).size() + (advance == advances_.end() ? 0 : advance->second);
}

std::optional<Census::Topic> Census::next_to_list() {
  while (listing_) {
    const auto& [kind, from] = *listing_;
    const PubSub::Topics& topics = local_.topics(kind);
    if (const auto next = topics.lower_bound(from); next != topics.end()) {
      listing_->second = next->first + '\0';
      return Topic{kind, next->first};
    }
    if (kind == kTopicKinds.back()) break;
    listing_ = Topic{kTopicKinds.at(static_cast<size_t>(kind) + 1), {}};
  }
  listing_.reset();
  return std::nullopt;
}

void Census::post(bool with_counts) {
  heartbeat_due_ = false;
  Subscriptions note{.number = ++sent_, .crowded = !remote_.has_room(0), .sender = backend_.incarnation()};
  if (silent_ || (with_counts && list_wanted_ && !listing_)) {
    note.begins_list = true;
    list_begun_ = sent_;
    list_wanted_ = false;
    if (!std::exchange(silent_, false)) listing_ = Topic{kTopicKinds.front(), {}};
  }
  size_t bytes = 0;
  const auto add = [&](Topic topic) {
    bytes += topic.second.size() + sizeof(uint32_t);
    const uint32_t count = announced_count(topic);
    note.counts.push_back({topic.first, std::move(topic.second), count});
  };
  while (with_counts && bytes < kNoteBytes && !changed_.empty()) {
    changed_bytes_ -= PubSub::cost_of(changed_.begin()->second);
    add(std::move(changed_.extract(changed_.begin()).value()));
  }
  for (std::optional<Topic> topic; with_counts && bytes < kNoteBytes && (topic = next_to_list());) add(*topic);
  unapplied_bytes_ += bytes;
  announcer_.post_while_loading(note);
  if (with_counts && has_news()) sender_->next_turn();
}

bool Census::needs_heartbeat() const {
  return local_.any() || !advances_.empty() || has_news() || applied_ < sent_ || !remote_.has_room(0);
}

void Census::keep_ticking() {
  if (ticker_->pending()) return;
  ticker_->after(kTick);
  tick_due_at_ = loop_.now() + kTick;
}

void Census::tick() {
  // After a pause, the notes that it is about to apply do not show that their senders are still there.
  if (loop_.now() - tick_due_at_ >= kPauseMin) {
    heartbeat_due_ = !silent_;
    if (remote_.any_node()) on_gap();
  }
  if (!backend_.refusal()) {  // else the others may not get through either
    remote_.forget_nodes_if([&](feed::Incarnation node, RemoteSubscriptions::Liveness& liveness) {
      if (++liveness.silent_ticks <= kSilentTicksMax) return false;
      announcer_.post(Silent{node, liveness.last_number});
      return true;
    });
  }
  if (is_recovering() && backend_.state() == feed::NodeState::kServing) --recovering_ticks_;
  must_ask_ = true;
  send();
  if (!needs_heartbeat()) {
    silent_ = true;
    heartbeat_due_ = false;
  } else if (++ticks_ % kTicksPerHeartbeat == 0) {
    heartbeat_due_ = true;
    send();
  }
  if (needs_heartbeat() || !silent_ || remote_.any_node() || is_recovering()) keep_ticking();
}

}  // namespace lockstep::server
