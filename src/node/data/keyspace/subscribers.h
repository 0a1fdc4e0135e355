// Every node's subscribers as replicated records, so that a script is told the same counts on all nodes. They follow
// from the notes in which nodes announce their counts. Each node has a tree in a space of its own, which is dropped
// whole when the node is gone.
#pragma once

#include "node/data/keyspace/context.h"

namespace lockstep::keyspace {

enum class TopicKind : uint8_t { kChannel, kPattern, kShardChannel };

// How many subscribers the sender has now, for some topics. With none, it says that the sender is still there.
struct Subscriptions {
  static constexpr char kNoteKind = 10;  // the byte in front of it in a note

  struct Count {
    TopicKind kind = TopicKind::kChannel;
    Bytes topic;
    uint32_t subscribers = 0;
    FIELDS(kind, topic, subscribers)
  };
  uint64_t number = 0;       // one more than the sender's last
  bool begins_list = false;  // this note and the next ones name all the sender's topics
  bool crowded = false;      // the sender has no room to count more
  std::vector<Count> counts;
  uint64_t sender = 0;  // its incarnation
  FIELDS(number, begins_list, crowded, counts, sender)
};

// From behaviour 5, sent when a node has restarted: any incarnation before the newest that is not listed is gone.
struct Survivors {
  static constexpr char kNoteKind = 25;

  uint64_t newest = 0;
  std::vector<uint64_t> nodes;
  FIELDS(newest, nodes)
};

void record_survivors(Context& context, View note);  // does nothing for a note of another kind

// Returns false if the sender has to list its subscriptions again. It does nothing for a note of another kind.
bool record_subscriptions(Context& context, View note);

// These leave out the nodes that have been silent for three seconds of log time.
uint64_t count_subscribers(Context& context, TopicKind kind, View topic);
uint64_t count_pattern_subscribers(Context& context, Visitor<bool(View pattern)> matches, View channel);
void each_topic(Context& context, TopicKind kind, Visitor<void(View topic)> visit);  // once for each node that has it

}  // namespace lockstep::keyspace
