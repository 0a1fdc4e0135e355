// Where a node waits while it has no good place in the tree: in touch with every replica, so that it hears of a leader
// at once, can register, and can be called as a witness.
#pragma once

#include "common/base/throttled_warning.h"
#include "log/feed/identity.h"
#include "log/feed/promise.h"
#include "log/feed/service_call.h"

namespace lockstep::feed {

class Lobby final : private ServiceCall::Listener {
 public:
  // None of these may destroy the lobby.
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void on_offers() = 0;
    virtual void on_registered(ClusterId cluster) = 0;
    virtual void on_dismissed(const Dismissed& dismissed) = 0;
    virtual void on_denied(const Status& cause) = 0;
    virtual void on_summoned() = 0;  // so earlier epochs are over
  };

  Lobby(Identity& self, const ClientOptions& options, Listener& listener);
  ~Lobby() override;

  void set_open(bool open);
  // From the replicas that have a way to the leader.
  std::map<Address, Offer>& offers() { return offers_; }
  bool all_heard() const;
  Duration dial_time(const Address& replica) const;  // 0 if it is not known

 private:
  struct Line {
    std::unique_ptr<ServiceCall> call;
    bool heard = false;  // an offer or a failure
    bool denied = false;
    bool forked = false;  // its last word was that its log lacks entries which this node has
    ClusterId cluster = 0;
    std::unique_ptr<ServiceCall> next_call;  // replaces `call` once it is answered
    Instant redial_at;
  };

  void on_reply(ServiceCall& call, FromService reply, Slice bulk) override;
  void on_hung_up(ServiceCall& call, const Status& cause) override;
  bool is_misled(ServiceCall& call, const Offer* offer) const;
  void learn_if_leaderless(ServiceCall& call, const Offer& offer);
  void on_offer(ServiceCall& call, Offer offer);
  void on_registered(ServiceCall& call, const Registered& registered);
  void on_forked(const Address& replica);
  bool is_own_cluster(ClusterId cluster, const Offer& offer);
  bool has_heard_enough() const;
  void enter_cluster(ClusterId cluster);
  void on_summon(ServiceCall& call, const Summon& summon);
  void testify();
  std::unique_ptr<ServiceCall> dial(const Address& replica);
  void say_hello(ServiceCall& call);
  void greet();
  void redial_alias(Line& line);

  Identity& self_;
  ClusterId cluster_ = 0;  // 0 until a node on an empty or restored directory has chosen one
  ClusterId restored_as_;
  Bytes description_;
  std::shared_ptr<Promise> promise_;
  Listener& listener_;
  std::unique_ptr<io::Alarm> greet_;
  bool open_ = false;
  Instant opened_at_;
  Duration interval_{};
  std::map<Address, Line> lines_;
  std::map<Address, Offer> offers_;
  Instant register_at_;
  Summon summon_;  // the last that it has accepted
  Address summoner_;
  ThrottledWarning warning_;
};

}  // namespace lockstep::feed
