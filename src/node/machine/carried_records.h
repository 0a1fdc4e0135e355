// Lets a cluster read a write's cold record from the disk once, and not once on every node.
//
// The node that takes a write needs its records anyway. So it reads them before it proposes, and logs the small ones
// just ahead of the write. The others put them into their caches. That is only a hint: it changes no outcome, and a
// node that cannot use it reads its own disk. docs/formats/operations.md has the bytes.
//
// The nodes are at different places in the log. But a changed record never leaves a cache before the store has it, so
// on each node a record that is cold, or is as it came from the disk, has stayed the same over a known span of
// operations: from the last write to the store until now. If the sender's span overlaps the receiver's, their two
// copies of the record are equal.
#pragma once

#include <deque>
#include <list>

#include "node/machine/dry_run.h"
#include "node/machine/outbox.h"

namespace lockstep::machine {

// The sender's side.
class RecordCarrier {
 public:
  static constexpr size_t kRecordBytesMax = 2 * kKiB;

  explicit RecordCarrier(const DryRun::Ground& ground) : ground_(ground) {}

  // For a proposal with these operations, outside any transaction. Null if it needs none.
  std::shared_ptr<Outbox::Preface> preface_for(View payload);
  uint64_t carried() const { return carried_; }

 private:
  struct Reading {
    std::weak_ptr<Outbox::Preface> preface;
    Bytes footprint;
    std::optional<cache::Hold> hold;
  };

  Bytes footprint_of(View payload);  // of the records that the others may lack
  Bytes load(View footprint);        // the detail of a Kind::kPlace. Empty if none of them is worth it
  void finish(std::list<Reading>::iterator reading);

  const DryRun::Ground ground_;
  Operation operation_;
  std::list<Reading> readings_;
  size_t credit_bytes_ = 0;  // that writes have earned, so the log at most doubles
  uint64_t carried_ = 0;
};

// The receiver's side.
class CarriedRecords {
 public:
  explicit CarriedRecords(const DryRun::Ground& ground)
      : cache_(ground.cache), state_(ground.state), always_fit_(ground.env.chaos.planted("carried-records-always-fit")) {}

  // In log order. The bytes must last until the operation has been applied.
  void on_queued(keyspace::Version version, View operation);
  // Takes the records for the operations that are near their turn. Outside any transaction.
  void adopt_due();
  uint64_t adopted() const { return adopted_; }

 private:
  struct Queued {
    keyspace::Version version;
    keyspace::Version same_from;  // the sender's span, with both ends
    keyspace::Version same_through;
    View records;
  };

  void adopt(View records);

  cache::Cache& cache_;
  const Checkpoint& state_;
  const bool always_fit_;  // a planted bug
  std::deque<Queued> queued_;
  uint64_t adopted_ = 0;
};

}  // namespace lockstep::machine
