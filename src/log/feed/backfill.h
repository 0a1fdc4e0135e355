// Reads committed entries from the replicas, a batch at a time, for a reader that the tree's stream has left behind.
#pragma once

#include <set>

#include "log/feed/identity.h"
#include "log/feed/service_call.h"

namespace lockstep::feed {

class Backfill final : private ServiceCall::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_history(const History& history, raft::Records records) = 0;  // at least one
    // The replica has a leader, and nothing new. Returns whether that is expected: if so the fetch ends.
    virtual bool on_nothing_new(const History& /*history*/) { return false; }
    virtual void on_gone(const History& history) = 0;
    virtual void on_dismissed(const Dismissed& dismissed) = 0;
    virtual void on_denied(const Status& /*cause*/) {}
  };

  Backfill(Identity& self, Listener& listener);

  void fetch(Position from);  // tries each replica in turn until one answers; a second call changes nothing
  void cancel();
  bool fetching() const { return from_ != 0; }
  ClusterId cluster() { return call_ ? call_->cluster() : 0; }

 private:
  void on_reply(ServiceCall& call, FromService reply, Slice bulk) override;
  void on_hung_up(ServiceCall& call, const Status& cause) override;
  const Address& choose();
  void request();
  void try_another();
  void check();

  Identity& self_;
  Listener& listener_;
  std::unique_ptr<io::Alarm> check_;
  std::unique_ptr<ServiceCall> call_;
  Position from_ = 0;
  Instant asked_at_;
  std::optional<Duration> quickest_;  // of this call's replies
  size_t turn_;
  size_t failures_ = 0;
  size_t denials_ = 0;         // in a row
  std::set<Address> trimmed_;  // the replicas that no longer have `from_`
};

// Asks every replica for donors until it has some. The leader's answer is preferred.
class DonorSearch final : private ServiceCall::Listener {
 public:
  explicit DonorSearch(Identity& self);
  void find(Callback<void(std::vector<Bytes>)> done);

 private:
  void on_reply(ServiceCall& call, FromService reply, Slice bulk) override;
  void on_hung_up(ServiceCall& call, const Status& cause) override;
  void round();

  Identity& self_;
  std::unique_ptr<io::Alarm> round_;
  std::map<Address, std::unique_ptr<ServiceCall>> calls_;
  std::vector<Callback<void(std::vector<Bytes>)>> waiting_;
  Donors best_;
};

}  // namespace lockstep::feed
