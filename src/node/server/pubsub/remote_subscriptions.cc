#include "node/server/pubsub/remote_subscriptions.h"

namespace lockstep::server {
namespace {

constexpr size_t kCountBytes = 32;  // one node's count of one topic

size_t cost_of(TopicKind kind, View topic) { return topic.size() + (kind == TopicKind::kPattern ? 176 : 80); }

}  // namespace

uint64_t RemoteSubscriptions::subscribers(TopicKind kind, View topic) const {
  const auto found = totals_[kind].find(topic);
  return found == totals_[kind].end() ? 0 : found->second;
}

bool RemoteSubscriptions::on_note(feed::Incarnation origin, const Subscriptions& note, UnixMs time) {
  const auto [place, is_new] = nodes_.try_emplace(origin);
  Node& node = place->second;
  const bool was_complete = node.complete;
  node.complete = node.complete && note.number == node.liveness.last_number + 1;
  if (note.begins_list && !node.complete) {
    clear(node);
    node.complete = true;
  }
  const bool missed = !node.complete && (was_complete || is_new);
  node.liveness = {time, note.number};
  crowded_nodes_ += static_cast<size_t>(note.crowded) - static_cast<size_t>(std::exchange(node.crowded, note.crowded));
  for (const Subscriptions::Count& count : note.counts) {
    if (count.kind <= kTopicKinds.back()) set(node, count);
  }
  complete_nodes_ += static_cast<size_t>(node.complete) - static_cast<size_t>(was_complete);
  return missed;
}

void RemoteSubscriptions::set(Node& node, const Subscriptions::Count& count) {
  Totals& totals = totals_[count.kind];
  auto& counts = node.counts[count.kind];
  auto total = totals.find(count.topic);
  const auto own = total == totals.end() ? counts.end() : counts.find(&*total);
  if (own != counts.end() && count.subscribers == 0) {
    return subtract(count.kind, *total, counts.extract(own).mapped());
  }
  if (own != counts.end()) {
    total->second = total->second - std::exchange(own->second, count.subscribers) + count.subscribers;
    return;
  }
  if (count.subscribers == 0) return;
  const size_t cost = kCountBytes + (total == totals.end() ? cost_of(count.kind, count.topic) : 0);
  if (bytes_ + cost > bytes_max_ + bytes_max_ / 2) {
    node.complete = false;
    return;
  }
  if (total == totals.end()) {
    total = totals.emplace(count.topic, 0).first;
    if (count.kind == TopicKind::kPattern) patterns_.insert(total->first);
  }
  bytes_ += cost;
  total->second += count.subscribers;
  counts.emplace(&*total, count.subscribers);
}

void RemoteSubscriptions::subtract(TopicKind kind, Totals::value_type& total, uint32_t subscribers) {
  bytes_ -= kCountBytes;
  total.second -= subscribers;
  if (total.second > 0) return;
  bytes_ -= cost_of(kind, total.first);
  if (kind == TopicKind::kPattern) patterns_.erase(total.first);
  totals_[kind].erase(totals_[kind].find(total.first));
}

void RemoteSubscriptions::clear(Node& node) {
  for (const TopicKind kind : kTopicKinds) {
    for (const auto& [total, subscribers] : std::exchange(node.counts[kind], {})) subtract(kind, *total, subscribers);
  }
}

std::vector<feed::Incarnation> RemoteSubscriptions::incomplete() const {
  std::vector<feed::Incarnation> found;
  for (const auto& [incarnation, node] : nodes_) {
    if (!node.complete) found.push_back(incarnation);
  }
  return found;
}

void RemoteSubscriptions::forget_nodes_if(Visitor<bool(feed::Incarnation, Liveness&)> gone) {
  for (auto next = nodes_.begin(); next != nodes_.end();) {
    auto& [incarnation, node] = *next;
    if (!gone(incarnation, node.liveness)) {
      ++next;
      continue;
    }
    clear(node);
    crowded_nodes_ -= node.crowded ? 1 : 0;
    complete_nodes_ -= node.complete ? 1 : 0;
    next = nodes_.erase(next);
  }
}

}  // namespace lockstep::server
