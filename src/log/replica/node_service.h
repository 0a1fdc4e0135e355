// Serves what a data node needs of a replica outside the tree: offers of a place, registration, being heard as a
// witness, old entries, and donors of a snapshot.
#pragma once

#include "log/feed/branches.h"
#include "log/raft/core.h"
#include "log/replica/admin_protocol.h"
#include "log/replica/census.h"
#include "log/replica/options.h"
#include "log/replica/storage.h"

namespace lockstep::log {

class NodeService {
 public:
  class Host {
   public:
    virtual ~Host() = default;
    virtual void wake() = 0;             // before the core is told anything
    virtual feed::Upward* upward() = 0;  // null while there is no way to a leader
    virtual void read(Position from, Callback<void(raft::Records)> done) = 0;
  };

  NodeService(io::Loop& loop, wire::Endpoint& endpoint, raft::Core& core, const feed::Branches& branches,
              Census& census, const Options& options, Host& host);
  ~NodeService();

  void offer_to_all();
  void summon_all();
  void on_controls_committed();
  std::vector<Waiter> waiters(ClusterId cluster) const;
  Position followed_through() const;  // by all who are reading the log without being members, as backups do

 private:
  enum class Farewell : bool { kClosed, kSilent };
  struct Guest final : feed::Channel::Handler {
    Guest(NodeService& owner, uint64_t guest_number, std::unique_ptr<wire::Link> link)
        : service(owner), number(guest_number), channel(std::move(link), *this), heard(owner.loop_.now()) {}
    void on_message(View head, raft::Slice bulk) override;
    void on_closed(const Status& /*cause*/) override { service.drop(*this, Farewell::kClosed); }
    void on_drained() override { service.finish_reading(*this); }
    void send(const feed::FromService& reply, std::vector<raft::Slice> bulk = {}) {
      channel.send(reply, std::move(bulk));
    }

    NodeService& service;
    uint64_t number;
    feed::Channel channel;
    Instant heard;
    feed::Caller caller;
    size_t backlog_before = 0;  // at the last check: a slow reader is not a dead one
    bool in_lobby = false;
    bool lacks_copy = false;  // by its own word
    Position checkpointed = 0;
    std::optional<Position> wants;  // a read that has not begun
    std::optional<uint64_t> wants_bytes;
    Position followed_through = UINT64_MAX;
    bool reading = false;   // until its reply has left
    size_t read_bytes = 0;  // that this holds in memory, or may come to
  };

  void on_hello(Guest& guest, feed::Hello hello);
  void on_register(Guest& guest, const feed::Register& registration);
  bool dismiss_stranger(Guest& guest);
  void offer(Guest& guest);
  Position readable(const Guest& guest) const;
  bool settle_membership(Guest& guest);
  void start_reads();
  struct Batch {
    Position next = 0;
    size_t bytes_left = 0;
    Instant due;
    raft::Records records;
  };
  void read_on(uint64_t guest, Batch batch);
  void reply_with_history(Guest& guest, raft::Records records);
  void hold_bytes(Guest& guest, size_t bytes);
  void finish_reading(Guest& guest);
  feed::Donors donors_for(const feed::Caller& caller);
  void drop(Guest& guest, Farewell farewell);
  void drop_silent_guests();

  io::Loop& loop_;
  wire::Endpoint& endpoint_;
  raft::Core& core_;
  const feed::Branches& branches_;
  Census& census_;
  const Options& options_;
  Host& host_;
  Rng rng_;
  std::map<uint64_t, Guest> guests_;
  std::multimap<Instant, Position> awaited_followers_;  // that have left: until when each counts, and how far it was
  uint64_t guests_seen_ = 0;
  std::deque<uint64_t> read_queue_;  // one item a guest
  size_t read_bytes_ = 0;            // of all guests
  std::unique_ptr<io::Alarm> silence_check_;
};

}  // namespace lockstep::log
