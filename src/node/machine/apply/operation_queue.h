// The operations that are in the log and have yet to be applied, in log order.
#pragma once

#include <boost/container/deque.hpp>
#include <deque>

#include "node/machine/checkpoint.h"
#include "node/machine/outbox.h"
#include "node/machine/skip/first_run.h"
#include "node/machine/vouchers.h"

namespace lockstep::machine {

struct QueuedOperation {
  View bytes;
  feed::Incarnation origin = 0;
  Submission* own = nullptr;  // if this node has sent it
  OperationId id;
  keyspace::Version version = 0;
  UnixMs time = 0;
  uint64_t seed = 0;
  std::unique_ptr<Operation> decoded;  // see OperationQueue::decode
  std::unique_ptr<cache::Hold> hold;   // once it has met a cold record
  struct {
    const commands::Command* command = nullptr;  // null unless it is a plain write of one key
    uint64_t key_hash = 0;
    int database = 0;
  } plain;
  bool is_announced = false;  // see Executor::announce
  bool is_long = false;       // a plain run of it has run out of patience

  // What the prepare stage has learned of it.
  uint64_t first_key = 0;  // in the list of KeyPrefetcher
  uint8_t key_count = 0;
  bool lists_all_keys = false;  // it is a request, and names no records but those
  bool was_cold = false;        // one of those
  uint16_t kind = 0;            // see Depths
  uint16_t pages = 0;           // 1 + their place in KeyPrefetcher, once a lookahead has found them
  uint16_t lookups = 0;         // of records, in its last dry or cold run
  uint8_t futile_runs = 0;      // dry ones in a row, which waited only for what others had asked for

  bool is_owed_reply() const { return own != nullptr && own->ticket; }
  bool waits_for_disk() const { return hold && hold->waiting(); }
  void set_lookups(uint64_t count) { lookups = static_cast<uint16_t>(std::min<uint64_t>(count, UINT16_MAX)); }
};

// Whether it is a request or a sweep. Of two nodes' proposals of the same sweep only the first is run, since the second
// would meet keys that nobody has read.
inline bool is_to_be_run(const Operation& operation, const Checkpoint& state) {
  if (operation.kind != Kind::kSweep) return operation.kind == Kind::kRequest;
  return operation.detail.empty() || operation.detail == serialize(state.last_sweep);
}

// As Runner::run takes it.
inline const Request* request_of(const Operation& operation) {
  return operation.kind == Kind::kSweep ? nullptr : &operation.request;
}

class OperationQueue {
 public:
  // `on_loaded` is called from the loop when the records that an operation's hold waited for have been read.
  OperationQueue(cache::Cache& cache, const Checkpoint& state, Callback<void(keyspace::Version)> on_loaded,
                 bool repeats_count)
      : cache_(cache), state_(state), on_loaded_(std::move(on_loaded)), repeats_count_(repeats_count) {}

  void add(feed::Entry entry, Outbox* outbox);

  size_t entry_count() const { return entries_.size(); }
  const feed::Entry& first_entry() const { return entries_.front().entry; }
  bool first_entry_is_applied() const { return state_.version == entries_.front().last_version; }
  void pop_entry();

  size_t size() const { return last_version_ - state_.version; }
  keyspace::Version last_version() const { return last_version_; }
  QueuedOperation& front() { return operations_.front(); }
  const QueuedOperation& front() const { return operations_.front(); }
  QueuedOperation& at(keyspace::Version version) { return operations_[version - state_.version - 1]; }
  void pop();  // once the state has its version

  // Null if this program does not know the operation. The result is kept with it if it is the first, or is small and
  // near the front, so that nearly all are decoded only once. Any other result ends with the next call.
  Operation* decode(QueuedOperation& queued) { return queued.decoded ? queued.decoded.get() : decode_anew(queued); }
  cache::Hold& hold_of(QueuedOperation& queued);  // makes it if need be

  Voucher voucher() const { return {state_.version, state_.position + entries_.size()}; }
  Vouchers vouchers(feed::Incarnation self) const;
  size_t memory_bytes() const { return entry_bytes_ + (size() * sizeof(QueuedOperation)); }

 private:
  struct QueuedEntry {
    feed::Entry entry;
    keyspace::Version last_version = 0;
  };

  Operation* decode_anew(QueuedOperation& queued);
  void note_if_plain(QueuedOperation& queued);

  cache::Cache& cache_;
  const Checkpoint& state_;
  Callback<void(keyspace::Version)> on_loaded_;
  const bool repeats_count_;  // a planted bug

  // Both as of the last entry that was added.
  feed::Roster roster_ = state_.roster;
  keyspace::Version last_version_ = state_.version;

  std::deque<QueuedEntry> entries_;
  size_t entry_bytes_ = 0;
  // A std::deque would allocate for every third.
  boost::container::deque<QueuedOperation, void, boost::container::deque_options_t<boost::container::block_size<64>>>
      operations_;
  std::vector<std::unique_ptr<Operation>> unused_;  // the last to be used is taken first, as the processor still has it
  Operation unkept_;
  PlainOperation plain_;
};

}  // namespace lockstep::machine
