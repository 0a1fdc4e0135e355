// Carries consensus messages between replicas. Each dials the others for its own requests, and replies on the link by
// which a request came; so a link that stays silent is known to be stuck, and is dialled again.
#pragma once

#include <list>

#include "log/feed/channel.h"
#include "log/raft/core.h"

namespace lockstep::log {

// Opens a link. It tells a replica on an empty directory who its peers are.
struct Greeting {
  raft::Address address;
  std::vector<raft::Address> replicas;
  FIELDS(address, replicas)
};
// Shows that the link works, to a sender that might otherwise hear nothing for long.
struct Progress {};
using Packet = std::variant<Greeting, raft::Message, Progress>;

// Whether the peer has another name than this for the end that was dialled. One process could then count as two.
inline bool is_misdialled(const wire::Link& link, View callee) {
  return !link.callee_name().empty() && link.callee_name() != callee;
}

class Peers {
 public:
  // `wake` is called before each event is passed to the core.
  Peers(io::Loop& loop, wire::Endpoint& endpoint, raft::Core& core, Task wake);
  ~Peers();

  void send(raft::Envelope envelope);
  void dial_ahead();  // so that an election need not wait for greetings, which take several round trips
  // The name of the other replica that answered when this address was last dialled, if one did.
  raft::Address take_stranger(const raft::Address& address);
  void set_silent(bool silent);  // to the others, it is then as if this replica were dead
  uint64_t bytes_sent() const { return bytes_sent_; }

 private:
  struct Line final : feed::Channel::Handler {
    Line(Peers& owner, std::unique_ptr<wire::Link> link, raft::Address peer, bool ours)
        : peers(owner), address(std::move(peer)), dialled(ours), channel(std::move(link), *this) {}
    void on_message(View head, raft::Slice bulk) override;
    void on_closed(const Status& cause) override { peers.close(*this, cause); }
    void on_piece() override;

    Peers& peers;
    raft::Address address;  // empty until an accepted link has greeted
    bool dialled;
    feed::Channel channel;
    std::optional<Instant> unanswered_since;
    bool heard = false;
    Instant opened_at = peers.loop_.now();
  };

  Line* find(View address, bool dialled);
  Line& open_line(const raft::Address& address);
  Line* dial(const raft::Address& address);
  void close(Line& line, const Status& cause);
  void complain(View what);

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  raft::Core& core_;
  Task wake_;
  std::list<Line> lines_;
  std::map<raft::Address, Instant> redial_at_;
  std::map<raft::Address, raft::Address> strangers_;
  Instant complain_at_;
  Instant dial_ahead_at_;
  uint64_t bytes_sent_ = 0;
  bool silent_ = false;
};

}  // namespace lockstep::log
