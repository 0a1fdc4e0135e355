#include "node/server/pubsub/delivery.h"

#include "node/server/clients.h"

namespace lockstep::server {
namespace {

// A step is one character tried against a pattern: about 2 ns.
constexpr uint64_t kSliceSteps = 1 << 20;
constexpr uint64_t kMessageSteps = 512;  // so that messages with few subscribers never queue
constexpr uint64_t kPushSteps = 64;
constexpr size_t kBytesPerStep = 16;
constexpr Duration kLagMax = 2s;
constexpr size_t kHarmlessPatternBytes = 1024;

}  // namespace

Delivery::Delivery(io::Loop& loop, PubSub& pubsub, size_t queue_bytes_max)
    : loop_(loop),
      pubsub_(pubsub),
      queue_bytes_max_(queue_bytes_max),
      alarm_(loop.alarm([this] { next_slice(); })),
      steps_max_(kSliceSteps) {}

void Delivery::on_events(std::span<const keyspace::Event> events, uint32_t notified, uint64_t barrier_passed) {
  barrier_passed_ = barrier_passed;
  for (const keyspace::Event& event : events) {
    if (event.kind == keyspace::kMessage) {
      publish(TopicKind::kChannel, event.subject, event.text);
    } else if (event.kind == keyspace::kShardMessage) {
      publish(TopicKind::kShardChannel, event.subject, event.text);
    } else if ((notified & event.kind) != 0) {
      if ((notified & keyspace::kKeyspaceChannel) != 0) {
        publish(TopicKind::kChannel, fmt::format("__keyspace@{}__:{}", event.database, event.subject), event.text);
      }
      if ((notified & keyspace::kKeyeventChannel) != 0) {
        publish(TopicKind::kChannel, fmt::format("__keyevent@{}__:{}", event.database, event.text), event.subject);
      }
    }
  }
}

void Delivery::publish(TopicKind kind, View channel, View text) {
  const bool may_match = kind == TopicKind::kChannel && !pubsub_.topics(TopicKind::kPattern).empty();
  if (!may_match && pubsub_.subscribers(kind, channel).empty()) return;
  if (!alarm_->pending()) alarm_->next_turn();
  steps_max_ += kMessageSteps;
  work_off_queue();
  const uint64_t number = next_number_++;
  if (queue_.empty() && deliver({number, kind, channel, text, barrier_passed_})) return;
  queue_bytes_ +=
      queue_.emplace_back(Queued{number, kind, Bytes(channel), Bytes(text), loop_.now(), barrier_passed_}).bytes();
  if (queue_bytes_ > queue_bytes_max_ && queue_.size() > 1) close_all_concerned();
}

bool Delivery::deliver(const Message& message) {
  if (steps_ >= steps_max_) return false;
  if (!search_.begun()) push(message, message.kind, message.channel);
  if (message.kind != TopicKind::kChannel) return true;
  return search_.run(pubsub_.patterns(), message.channel, steps_, steps_max_,
                     [&](View pattern) { push(message, TopicKind::kPattern, pattern); });
}

void Delivery::push(const Message& message, TopicKind kind, View topic) {
  const PubSub::Subscribers& subscribers = pubsub_.subscribers(kind, topic);
  steps_ += kPushSteps;
  if (subscribers.empty()) return;
  const bool by_pattern = kind == TopicKind::kPattern;
  Bytes bytes;
  resp::Reply writer(bytes, resp::Protocol::kResp2);
  writer.array(by_pattern ? 4 : 3);
  writer.bulk(by_pattern ? "pmessage" : kind == TopicKind::kShardChannel ? "smessage" : "message");
  if (by_pattern) writer.bulk(topic);
  writer.bulk(message.channel);
  writer.bulk(message.text);
  steps_ += subscribers.size() * (kPushSteps + bytes.size() / kBytesPerStep);
  Broadcast broadcast(std::move(bytes));
  for (const auto& [id, subscriber] : subscribers) {
    if (message.number < subscriber.first_message) continue;
    // It could be wrong to send this one, and wrong to leave it out.
    const bool doubtful = message.barrier < subscriber.connection->session().subscribed_by;
    doubtful ? subscriber.connection->leave() : subscriber.connection->push(broadcast);
  }
}

void Delivery::work_off_queue() {
  for (; !queue_.empty(); queue_.pop_front()) {
    const Queued& first = queue_.front();
    if (!deliver({first.number, first.kind, first.channel, first.text, first.barrier})) return;
    queue_bytes_ -= first.bytes();
  }
}

void Delivery::next_slice() {
  steps_ = 0;
  steps_max_ = kSliceSteps;
  if (queue_.empty()) return;
  if (queue_bytes_ > queue_bytes_max_ / 2 || loop_.now() - queue_.front().since > kLagMax) close_costliest();
  work_off_queue();
  alarm_->next_turn();
}

// One client's patterns must not cost the other subscribers their messages.
void Delivery::close_costliest() {
  if (queue_.front().kind != TopicKind::kChannel) return;
  std::map<uint64_t, size_t> bytes_by_client;
  Connection* costliest = nullptr;
  size_t most = kHarmlessPatternBytes;
  uint64_t steps = 0;
  pubsub_.patterns().each_candidate(queue_.front().channel, std::nullopt, steps, [&](View pattern) {
    for (const auto& [id, subscriber] : pubsub_.subscribers(TopicKind::kPattern, pattern)) {
      const size_t bytes = bytes_by_client[id] += pattern.size();
      if (bytes <= most) continue;
      most = bytes;
      costliest = subscriber.connection;
    }
    return true;
  });
  if (const std::optional<View> pattern = search_.stuck_on(); pattern && costliest == nullptr) {
    const PubSub::Subscribers& subscribers = pubsub_.subscribers(TopicKind::kPattern, *pattern);
    if (!subscribers.empty()) costliest = subscribers.begin()->second.connection;
  }
  if (costliest != nullptr) close(*costliest);
}

void Delivery::close_all_concerned() {
  const PubSub::Topics& patterns = pubsub_.topics(TopicKind::kPattern);
  while (!patterns.empty()) close(*patterns.begin()->second.begin()->second.connection);
  for (const Queued& queued : std::exchange(queue_, {})) {
    while (!pubsub_.subscribers(queued.kind, queued.channel).empty()) {
      close(*pubsub_.subscribers(queued.kind, queued.channel).begin()->second.connection);
    }
  }
  queue_bytes_ = 0;
  search_ = {};
}

void Delivery::close(Connection& connection) {
  ++connection.clients().counters.evicted;
  pubsub_.forget(connection);
  connection.leave();
}

}  // namespace lockstep::server
