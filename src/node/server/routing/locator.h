// Which node the sentinels and the cluster map name to each client address. Every address puts the nodes in an order of
// its own, by a rendezvous hash, and gets the first that is up. So a node's death moves only its own clients.
#pragma once

#include "common/io/address.h"
#include "common/io/network.h"
#include "node/server/routing/liveness.h"

namespace lockstep::server {

Bytes host_of(const io::Socket& client);  // its IP address, spelled alike on every node

class Locator {
 public:
  struct Query {
    View host;
    Port port = Port::kStrict;
    std::optional<size_t> preferred;  // a node of this zone, counted in the order of peer addresses, and round again
    size_t count = 1;
  };
  struct Location {
    feed::Incarnation node = 0;
    Bytes id;  // the same for each start of that node
    Bytes zone;
    io::Address address;
  };
  using Locations = std::vector<Location>;

  // One request's wait for the other nodes. Ask it again whenever the node makes progress.
  class Inquiry {
   public:
    explicit Inquiry(Locator& locator);

    // Whether every member's state is known, with all that any node had heard when the inquiry began.
    bool is_informed();
    // As `Locator::locate`, once it is informed, and the first of them has answered since it began, or within
    // `silence_max`.
    std::optional<Locations> locate(const Query& query, Duration silence_max = {});

   private:
    bool is_waiting() const;
    bool are_all_held_up();     // it goes by the clock, so two calls in a row may differ
    bool is_informed_by_log();  // then `began_at_` is set

    Locator& locator_;
    const uint64_t barrier_;
    std::optional<Position> began_at_;  // what lies past this in the log was committed after it began
    Position held_up_at_ = 0;           // what this node had received when the inquiry first found all held up
    feed::Incarnation awaited_ = 0;
    bool has_guessed_ = false;
  };

  Locator(machine::Backend& backend, Liveness& liveness) : backend_(backend), liveness_(liveness) {}

  // The first nodes that have such a port and were up when last heard of. Those of this node's zone come first.
  Locations locate(const Query& query);
  // The first node for an address, which may be one that nothing is known of yet.
  std::optional<feed::Incarnation> node_for(View host, Port port);
  bool is_named_here(View host, Port port) { return node_for(host, port) == backend_.incarnation(); }
  // The master of the cluster map for that address, if it is another node. Its address is empty until it has been
  // heard.
  std::optional<io::Address> master_elsewhere(View host);
  const feed::Member* own_member();  // null until this node has joined
  static Bytes id_of(const feed::Member& member);

  bool on_barrier(uint64_t number);  // returns whether an inquiry may have waited for it

 private:
  const std::vector<feed::Member>& members();
  std::vector<const feed::Member*> rank(const Query& query, bool with_unknown);
  void ask_likely_one(const Query& query);         // beside the barrier, which takes long between regions
  std::optional<feed::Incarnation> ask_unknown();  // returns one of them

  machine::Backend& backend_;
  Liveness& liveness_;
  std::vector<feed::Member> members_;  // by peer address
  std::optional<machine::Backend::MembersStamp> members_stamp_;
  uint64_t barrier_awaited_ = 0;
  uint64_t barrier_passed_ = 0;
};

}  // namespace lockstep::server
