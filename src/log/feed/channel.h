// A link whose messages have a small head and perhaps bulk. Bulk is queued by reference and sent in pieces, so a huge
// entry is not copied for each receiver, and a message without bulk, such as a heartbeat, overtakes it.
#pragma once

#include "common/wire/link.h"
#include "log/raft/record.h"

namespace lockstep::feed {

constexpr int kTripsToDial = 4;  // until the first answer on a connection, at most
// Enough for that on a node that can still keep its lease.
constexpr Duration kDialPatienceMax = 2400ms;

using raft::Slice;

class Channel final : private wire::Link::Handler {
 public:
  // Each of these may destroy the channel.
  class Handler {
   public:
    virtual ~Handler() = default;
    virtual void on_message(View head, Slice bulk) = 0;
    virtual void on_closed(const Status& cause) = 0;
    virtual void on_piece() {}    // more of a long message has arrived
    virtual void on_drained() {}  // after `watch_drain`
  };

  Channel(std::unique_ptr<wire::Link> link, Handler& handler);

  template <typename Message>
  void send(const Message& head, std::vector<Slice> bulk = {}) {
    send_bytes(serialize(head), std::move(bulk));
  }
  size_t backlog() const { return queued_bytes_ + link_->unsent(); }  // the owner bounds it
  bool holds_bulk() const { return !queue_.empty(); }                 // all of a message's, until its last piece leaves
  void watch_drain();
  size_t incoming_bytes() const { return incoming_total_; }  // of the long message on its way, or 0
  wire::Link& link() { return *link_; }

 private:
  struct Outgoing {
    Bytes head;  // empty once its first piece has left
    std::vector<Slice> bulk;
    size_t next = 0;
    size_t bytes_left = 0;
  };

  void send_bytes(View head, std::vector<Slice> bulk);
  void pump();
  View take_piece(Outgoing& message, Bytes& scratch);
  void on_message(View piece) override;
  void on_drained() override;
  void on_closed(const Status& cause) override { handler_.on_closed(cause); }

  std::unique_ptr<wire::Link> link_;
  Channel::Handler& handler_;
  std::deque<Outgoing> queue_;
  size_t queued_bytes_ = 0;
  bool drain_watched_ = false;
  Bytes incoming_head_;
  Bytes incoming_;
  size_t incoming_total_ = 0;
};

inline Status garbled() { return absl::DataLossError("the peer sent a message that makes no sense"); }

}  // namespace lockstep::feed
