// How a node copies a peer's checkpoint. There is one request: give this range of keys, as changed since that position.
//
// The receiver asks several donors for a checkpoint, and each offers a new one of its own. It then wants one range
// after another from each, and the donor streams the records in chunks. Since position 0 means all of them, the same
// request serves for a first copy, an old one, a damaged one and one that was interrupted.
#pragma once

#include "common/wire/link.h"
#include "node/storage/store/store.h"

namespace lockstep::catchup {

// Less must be copied within the 15 seconds of a recovery, so it is given at full speed.
constexpr uint64_t kLargeDataBytes = 512 * kMiB;
constexpr size_t kChunkBytesMax = 256 * kKiB;  // unless it has only one record

struct Ask {
  Position at_least = 0;
  Bytes zone;  // a donor in another declines
  FIELDS(at_least, zone)
};
struct Offer {
  Bytes checkpoint;
  store::Stock stock;
  FIELDS(checkpoint, stock)
};
struct Want {
  store::Range range;
  store::Since since;
  uint64_t window_bytes = 0;  // of chunks that may be on their way to the receiver's disk
  FIELDS(range, since, window_bytes)
};
struct Written {};  // one more chunk
struct Alive {};
// Keeps the place of a kind that only earlier releases send.
template <int Kind>
struct Retired {};
using Message = std::variant<Retired<0>, Retired<1>, Retired<2>, Retired<3>, Retired<4>, Alive, Offer, Ask, Want,
                             store::Chunk, Written>;

// One end of the exchange. It ends itself if the other end falls silent, and keeps from seeming silent.
class Conversation : private wire::Link::Handler {
 public:
  Conversation(io::Loop& loop, std::unique_ptr<wire::Link> link);

 protected:
  virtual void on_received(Message message) = 0;
  virtual void on_ended(const Status& cause) = 0;  // once; it may destroy this

  size_t send(Message message);  // returns its size
  size_t unsent() const { return link_ ? link_->unsent() : 0; }
  void end(const Status& cause);

 private:
  void on_message(View bytes) override;
  void on_closed(const Status& cause) override;
  void beat();

  std::unique_ptr<wire::Link> link_;
  std::unique_ptr<io::Alarm> heart_;
  int silent_beats_ = 0;
};

}  // namespace lockstep::catchup
