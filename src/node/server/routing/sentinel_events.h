// Tells the subscribers of the Sentinel port when another node is named to their address. They hear nothing that
// clients publish.
//
// At that news some libraries close their connections, and send what was unanswered again. So it comes a moment late,
// and the old node holds their writes meanwhile, as a Valkey does before a planned failover.
#pragma once

#include <deque>

#include "node/server/pubsub/pubsub.h"
#include "node/server/routing/master_name.h"

namespace lockstep::server {

class Clients;

class SentinelEvents {
 public:
  explicit SentinelEvents(Clients& clients);

  PubSub subscriptions{[](TopicKind, View) {}};

  void check_room(resp::Args topics) const;  // refuses the command if there is none
  void on_subscribed(const Connection& connection);
  // A subscriber does not say which master name it follows. So it hears of those that its address has asked for here.
  void on_named(View host, const MasterName& name, const Locator::Location& location);
  void on_handover(const Handover& handover);
  void on_progress();

 private:
  struct Naming {
    std::optional<Locator::Location> location;  // that the address is taken to use
    std::optional<Locator::Inquiry> inquiry;    // into whether that is still named
    Instant asked_at;
    Locator::Locations formers;  // nodes that were left while they were up, where some libraries stay
  };
  struct Audience {
    std::set<uint64_t> subscribers;
    std::map<MasterName, Naming> namings;
  };

  struct Switch {
    Bytes host;
    MasterName name;
    Locator::Location from;
    Locator::Location to;
    Instant due;
  };

  void tick();
  void inquire(Naming& naming);
  void settle(View host, const MasterName& name, Naming& naming);
  void check_nodes(const Audience& audience, const MasterName& name, Naming& naming);
  void announce(const Switch& change);
  void publish(const Audience& audience, View channel, View message);

  Clients& clients_;
  std::unique_ptr<io::Alarm> alarm_;
  std::map<Bytes, Audience, std::less<>> audiences_;  // by address
  std::deque<Switch> switches_;                       // yet to be announced
  uint64_t changes_seen_ = 0;
  bool is_inquiring_ = false;
  Instant served_at_;
};

}  // namespace lockstep::server
