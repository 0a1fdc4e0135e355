// Hands published messages to this node's subscribers, in the log's order. Applying the log pays for a fixed amount of
// this work for each message and each turn. What takes more waits in a bounded queue, and is done a slice at a time.
//
// A subscriber never silently misses a message here: if the queue falls too far behind, subscribers are closed.
#pragma once

#include <deque>

#include "node/data/keyspace/context.h"
#include "node/server/pubsub/pubsub.h"

namespace lockstep::server {

class Delivery {
 public:
  Delivery(io::Loop& loop, PubSub& pubsub, size_t queue_bytes_max);

  // Publishes the messages among them, and the keyspace notifications that `notified` selects.
  void on_events(std::span<const keyspace::Event> events, uint32_t notified, uint64_t barrier_passed);
  uint64_t next_message() const { return next_number_; }
  bool has_delivered_before(uint64_t number) const { return queue_.empty() || queue_.front().number >= number; }

 private:
  struct Message {
    uint64_t number = 0;
    TopicKind kind = TopicKind::kChannel;
    View channel;
    View text;
    uint64_t barrier = 0;  // that had passed when it was applied
  };
  struct Queued {
    uint64_t number = 0;
    TopicKind kind = TopicKind::kChannel;
    Bytes channel;
    Bytes text;
    Instant since;
    uint64_t barrier = 0;

    size_t bytes() const { return sizeof(Queued) + channel.size() + text.size(); }
  };

  void publish(TopicKind kind, View channel, View text);
  bool deliver(const Message& message);  // false if the steps ran out before its end
  void push(const Message& message, TopicKind kind, View topic);
  void work_off_queue();
  void next_slice();
  void close_costliest();
  void close_all_concerned();
  void close(Connection& connection);

  io::Loop& loop_;
  PubSub& pubsub_;
  const size_t queue_bytes_max_;
  std::unique_ptr<io::Alarm> alarm_;
  std::deque<Queued> queue_;
  size_t queue_bytes_ = 0;
  PatternSearch search_;  // for the first queued message
  uint64_t next_number_ = 0;
  uint64_t barrier_passed_ = 0;
  uint64_t steps_ = 0;  // in this slice
  uint64_t steps_max_;
};

}  // namespace lockstep::server
