// A connection to a Redis or Valkey as its replica: first a snapshot, and then every write that follows it. Both are
// kept in files that have no names, so the source never has to hold anything back for a slow cluster.
#pragma once

#include "tools/transfer/client.h"

namespace lockstep::transfer {

class ReplicaLink {
 public:
  // Returns once the snapshot is here.
  ReplicaLink(Errand& errand, const Bytes& address, const Login& login, View directory);

  io::File& snapshot() { return *snapshot_; }
  void drop_snapshot() { snapshot_.reset(); }
  uint64_t snapshot_offset() const { return snapshot_offset_; }  // in the source's stream of writes
  const Bytes& stream_id() const { return stream_id_; }
  void hang_up();

  Bytes take();  // the next bytes of that stream; none if all that has arrived has been taken
  uint64_t backlog_bytes() const { return spooled_ - taken_; }
  void acknowledge(uint64_t offset);  // is what WAIT on the source counts
  Status status();

 private:
  enum class Phase : uint8_t { kGreeting, kSnapshot, kWrites };

  void on_bytes(View bytes);
  void on_line(View line);
  void on_snapshot(View& bytes);
  void beat();

  std::optional<Client> client_;
  Phase phase_ = Phase::kGreeting;
  Status status_;
  Bytes line_;

  std::unique_ptr<io::File> snapshot_;
  Bytes stream_id_;
  uint64_t snapshot_offset_ = 0;
  uint64_t received_ = 0;
  // The snapshot has a known size, or else ends with a mark.
  uint64_t size_ = UINT64_MAX;
  Bytes end_mark_;
  Bytes last_bytes_;

  std::unique_ptr<io::File> spool_;
  uint64_t spooled_ = 0;
  uint64_t taken_ = 0;
  uint64_t acknowledged_ = 0;
  std::unique_ptr<io::Alarm> heart_;
};

}  // namespace lockstep::transfer
