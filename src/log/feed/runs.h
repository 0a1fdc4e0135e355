// Proposals as bytes. A run is consecutive proposals of one node. Relays and the leader only join runs end to end, and
// an entry's body is the result.
#pragma once

#include "common/io/loop.h"
#include "log/feed/entry.h"
#include "log/raft/record.h"

namespace lockstep::feed {

// What comes before the run's payloads, each of which has its length in front.
inline void put_run_header(Encoder& out, Incarnation origin, uint64_t first_sequence, size_t count) {
  out.varint(origin).varint(first_sequence).varint(count);
}

// Compresses runs, which spares the leader's network and the replicas' disks, with time that the loop can spare: as
// much as it has been idle, and a small share besides. So it stops when the loop becomes the bottleneck.
class Packer {
 public:
  explicit Packer(io::Loop& loop);
  ~Packer();

  // The same run of `count` proposals, compressed, if that pays. To a replica it is a run like any other.
  std::optional<Bytes> pack(View header, View payloads, size_t count);

 private:
  std::optional<Bytes> compress(View header, View payloads, size_t count);

  io::Loop& loop_;
  Instant paid_at_;
  Duration paid_idle_;
  Duration credit_{0};
  Bytes plain_;  // kept, so that they stay in the processor's cache
  Bytes packed_;
  struct Stream;
  std::unique_ptr<Stream>
      stream_;  // made at the first use. Clearing its table for each run would take longer than most
};

std::optional<size_t> count_proposals(View runs);  // nothing if `runs` is malformed

void unpack(Entry& entry);  // replaces each packed run by its proposals

Entry to_entry(const raft::LogRecord& record);  // unpacked

}  // namespace lockstep::feed
