#include "node/server/pubsub/pubsub.h"

#include "node/server/connection/connection.h"

namespace lockstep::server {

const PubSub::Subscribers& PubSub::subscribers(TopicKind kind, View topic) const {
  static const Subscribers none;
  const auto found = topics_[kind].find(topic);
  return found == topics_[kind].end() ? none : found->second;
}

const std::set<View>& PubSub::topics_of(uint64_t client, TopicKind kind) const {
  static const std::set<View> none;
  const auto found = by_client_.find(client);
  return found == by_client_.end() ? none : found->second[kind];
}

void PubSub::subscribe(Connection& connection, TopicKind kind, View topic, uint64_t first_message) {
  Session& session = connection.session();
  auto& [name, subscribers] = *topics_[kind].try_emplace(Bytes(topic)).first;
  if (!subscribers.emplace(session.id, Subscriber{&connection, first_message}).second) return;
  if (kind == TopicKind::kPattern) patterns_.insert(name);
  by_client_[session.id][kind].insert(name);
  bytes_ += cost_of(topic);
  session.subscribed = true;
  on_change_(kind, topic);
}

void PubSub::unsubscribe(Connection& connection, TopicKind kind, View topic) {
  Session& session = connection.session();
  const auto client = by_client_.find(session.id);
  if (client == by_client_.end() || client->second[kind].erase(topic) == 0) return;
  bytes_ -= cost_of(topic);
  const auto found = topics_[kind].find(topic);
  found->second.erase(session.id);
  on_change_(kind, topic);
  if (found->second.empty()) {
    if (kind == TopicKind::kPattern) patterns_.erase(topic);
    topics_[kind].erase(found);
  }
  session.subscribed = std::ranges::any_of(kTopicKinds, [&](TopicKind of) { return !client->second[of].empty(); });
  if (!session.subscribed) by_client_.erase(client);
}

void PubSub::forget(Connection& connection) {
  const Session& session = connection.session();
  for (const TopicKind kind : kTopicKinds) {
    while (session.subscribed && !topics_of(session.id, kind).empty()) {
      unsubscribe(connection, kind, *topics_of(session.id, kind).begin());
    }
  }
}

}  // namespace lockstep::server
