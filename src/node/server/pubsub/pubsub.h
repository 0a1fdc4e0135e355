// This node's subscribers.
#pragma once

#include <map>
#include <set>

#include "node/resp/request_parser.h"
#include "node/server/notes.h"
#include "node/server/pubsub/pattern_index.h"

namespace lockstep::server {

class Connection;

// One T for each kind of topic.
template <typename T>
class ByKind {
 public:
  T& operator[](TopicKind kind) { return items_[static_cast<size_t>(kind)]; }
  const T& operator[](TopicKind kind) const { return items_[static_cast<size_t>(kind)]; }

 private:
  std::array<T, kTopicKinds.size()> items_;
};

class PubSub {
 public:
  struct Subscriber {
    Connection* connection = nullptr;
    uint64_t first_message = 0;  // earlier ones may still be waiting for delivery
  };
  using Subscribers = std::map<uint64_t, Subscriber>;  // by id
  using Topics = std::map<Bytes, Subscribers, std::less<>>;

  // `on_change` is told of each topic that has gained or lost a subscriber.
  explicit PubSub(Callback<void(TopicKind, View)> on_change) : on_change_(std::move(on_change)) {}

  static size_t cost_of(View topic) { return topic.size() + 160; }
  size_t bytes() const { return bytes_; }
  bool any() const { return !by_client_.empty(); }
  size_t clients() const { return by_client_.size(); }
  const Topics& topics(TopicKind kind) const { return topics_[kind]; }
  const Subscribers& subscribers(TopicKind kind, View topic) const;
  const PatternIndex& patterns() const { return patterns_; }
  const std::set<View>& topics_of(uint64_t client, TopicKind kind) const;

  void subscribe(Connection& connection, TopicKind kind, View topic, uint64_t first_message);
  void unsubscribe(Connection& connection, TopicKind kind, View topic);
  void forget(Connection& connection);

 private:
  Callback<void(TopicKind, View)> on_change_;
  ByKind<Topics> topics_;
  PatternIndex patterns_;
  std::map<uint64_t, ByKind<std::set<View>>> by_client_;  // the views are of keys in `topics_`
  size_t bytes_ = 0;
};

}  // namespace lockstep::server
