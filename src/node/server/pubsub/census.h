// Counts the whole cluster's subscribers. Each node tells the others, through the log, how its own counts change, and
// once a second that it is still there. A node that has just joined, or has missed a note, asks for the full lists.
// A node without subscribers sends nothing.
#pragma once

#include "node/server/pubsub/remote_subscriptions.h"

namespace lockstep::server {

class Census {
 public:
  // `bytes_max` is for the whole cluster's subscriptions, and this node's may take half of it.
  Census(io::Loop& loop, machine::Backend& backend, Announcer& announcer, const PubSub& local, size_t bytes_max);

  // After the node has skipped notes, until every node with subscribers must have been heard.
  bool is_recovering() const { return recovering_ticks_ > 0; }
  bool is_complete() const { return !is_recovering() && remote_.is_complete(); }

  uint64_t subscribers(TopicKind kind, View topic) const;
  void each_topic(TopicKind kind, Visitor<void(View)> visit) const;  // that has subscribers, once each

  // The receivers of a PUBLISH or SPUBLISH, which are counted a slice at a time.
  class Count {
   public:
    // Adds its work to `steps`, and returns false if that came to kMatchStepsMax before the end.
    bool run(const Census& census, const machine::Step& publish, uint64_t& steps);
    uint32_t receivers() const { return receivers_; }  // so far

   private:
    enum class Next : uint8_t { kChannel, kLocalPatterns, kRemotePatterns, kNothing };

    Next next_ = Next::kChannel;
    PatternSearch search_;
    uint32_t receivers_ = 0;
  };

  uint64_t changes() const { return changes_; }  // rises with each change of a count, and more
  std::optional<uint32_t> count_quickly(const commands::Command& publish, View channel) const;

  void check_room(resp::Args topics) const;  // throws CommandError

  // While it exists, the other nodes count one more subscriber of these topics. Its note is submitted at once.
  class Advance {
   public:
    Advance(Census& census, TopicKind kind, std::vector<Bytes> topics);
    Advance(const Advance&) = delete;
    Advance& operator=(const Advance&) = delete;
    ~Advance();

   private:
    Census& census_;
    TopicKind kind_;
    std::vector<Bytes> topics_;
  };

  // So that the log counts this node's subscribers as they are now.
  void announce_changes() {
    if (!changed_.empty()) send();
  }

  void on_local_change(TopicKind kind, View topic);
  void on_progress();
  void on_gap();
  void on_subscriptions(feed::Incarnation origin, const Subscriptions& note, const machine::Outcome& outcome);
  void on_list_wanted(feed::Incarnation origin, const ListWanted& note, UnixMs time);
  void on_silent(const Silent& note);

 private:
  using Topic = std::pair<TopicKind, Bytes>;

  bool has_news() const { return !changed_.empty() || listing_ || list_wanted_; }
  bool needs_heartbeat() const;
  bool can_post() const;
  uint32_t announced_count(const Topic& topic) const;
  void name_survivors();
  void send();
  void post(bool with_counts);
  std::optional<Topic> next_to_list();
  void tick();
  void keep_ticking();

  io::Loop& loop_;
  machine::Backend& backend_;
  Announcer& announcer_;
  const PubSub& local_;
  const size_t bytes_max_;
  RemoteSubscriptions remote_;
  std::unique_ptr<io::Alarm> sender_;
  std::unique_ptr<io::Alarm> ticker_;

  feed::Incarnation incarnation_ = 0;  // the last one for which it has asked for all lists
  bool must_ask_ = false;              // for the lists of the nodes whose notes it has missed
  bool started_ = false;
  bool has_named_survivors_ = false;  // since its own start
  bool must_ask_all_ = false;
  bool must_check_members_ = false;
  uint64_t changes_ = 0;
  uint64_t ticks_ = 0;
  Instant tick_due_at_;
  int recovering_ticks_ = 0;
  bool heartbeat_due_ = false;  // after an outage it goes at once, as the records count no silent node

  std::map<Topic, uint32_t> advances_;
  std::set<Topic> changed_;  // since it was last announced
  size_t changed_bytes_ = 0;
  bool list_wanted_ = false;
  std::optional<Topic> listing_;  // the next topic of a full list is this one or a later
  bool silent_ = true;            // the others know of no subscriber here, and may have forgotten this node
  uint64_t sent_ = 0;
  uint64_t applied_ = 0;     // of its own notes
  uint64_t list_begun_ = 0;  // the number of the note that began the last list
  size_t unapplied_bytes_ = 0;
};

}  // namespace lockstep::server
