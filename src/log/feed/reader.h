// Follows the log's entries without being a member, as a backup does. It sees only entries that some data node has
// seen, so no recovery drops one, and it runs up to half a second behind. The log does not wait for it before trimming.
#pragma once

#include "log/feed/backfill.h"

namespace lockstep::feed {

class Reader final : private Backfill::Listener {
 public:
  // None of these may destroy the reader.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_entry(Entry entry) = 0;       // in order and without gaps
    virtual void on_current() {}                  // every entry so far has been delivered; repeated while that holds
    virtual void on_trimmed(Position first) = 0;  // delivery has stopped
    virtual void on_refused(const Status& cause) = 0;
  };

  Reader(io::Loop& loop, wire::Endpoint& endpoint, std::vector<Bytes> replicas, Listener& listener);

  void read_from(Position next);
  void learn(const std::vector<Bytes>& replicas) { self_.learn(replicas); }  // as they are replaced
  void find_donors(Callback<void(std::vector<Bytes>)> done) { donors_.find(std::move(done)); }

  // Both are 0 until a replica has answered a read.
  ClusterId cluster() const { return cluster_; }
  Position commit() const { return commit_; }

 private:
  void on_history(const History& history, raft::Records records) override;
  bool on_nothing_new(const History& history) override;
  void on_gone(const History& history) override;
  void on_dismissed(const Dismissed& dismissed) override;
  void on_denied(const Status& cause) override;
  void note(const History& history);
  void fetch();

  Listener& listener_;
  Identity self_;
  Backfill backfill_;
  DonorSearch donors_;
  std::unique_ptr<io::Alarm> poll_;
  Position next_ = 0;
  ClusterId cluster_ = 0;
  Position commit_ = 0;
};

}  // namespace lockstep::feed
