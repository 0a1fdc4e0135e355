// How much one operation may do and change, and the errors that it gets past that.
#pragma once

#include "node/data/keyspace/context.h"

namespace lockstep::machine {

struct Request;

// The limit is the same on every node, and every node has room for an operation that keeps to it.
cache::WorkLimit work_limit_of(const keyspace::Context& context);
// What the settings come to for a short command that writes. `total` is the data's size.
cache::WorkLimit usual_work_limit(const keyspace::Catalog& catalog, cache::SpaceSize total);
// What a write without a script gets on top of the default, so that data can be loaded in requests of any size.
uint64_t units_for_data_of(const Request& request);
// Says how a transaction that has just begun counts a request's bytes. One that may give up does so in a quicker way.
void choose_accounting(const keyspace::Context& context, bool may_give_up);
Bytes over_limit_error(const keyspace::Context& context);

// Returns the error of an operation that has added or changed more than the cluster has room for, given the size of the
// data before it. It goes by what the operation has done, so no command can add to the data unnoticed.
std::optional<Bytes> lack_of_room(cache::SpaceSize before, keyspace::Context& context);

// A quick test for a write that has left the cluster with room to spare, so that `lack_of_room` would find nothing.
inline bool surely_has_room(const keyspace::Context& context) {
  const keyspace::Capacity& capacity = context.catalog.capacity;
  return capacity.holds(context.txn.total()) &&
         context.txn.bytes() <= capacity.share(keyspace::Share::kOneWrite).stored_bytes;
}

inline cache::WorkLimit within(const cache::WorkLimit& limit, const cache::WorkLimit& allowance) {
  return {std::min(limit.units, allowance.units), std::min(limit.bytes, allowance.bytes), allowance.records,
          allowance.disk_units};
}

inline cache::WorkMeter::Prices prices_in(uint32_t behaviour) {
  return {.passes = has_feature(behaviour, Feature::kPassesCharged),
          .huge_records = has_feature(behaviour, Feature::kHugeRecordsCharged),
          .large_jobs = has_feature(behaviour, Feature::kLargeJobs),
          .searches = has_feature(behaviour, Feature::kSearchesCharged)};
}

// For that many bytes more of one that is large already.
inline void make_room_for_reply(cache::Txn& txn, size_t bytes) {
  txn.expect_growth(2 * bytes);       // its buffer doubles
  if (bytes > 4 * kMiB) txn.pause();  // until the cache has written what it must evict
}

inline uint64_t reply_weight_max(const cache::Txn& txn) {
  constexpr uint64_t kBriefBytesMax = 512 * kKiB;  // a client thread cannot have the cache make room
  constexpr uint64_t kBytesMax = kGiB;             // places in a reply are counted in 32 bits
  return std::min(txn.kind() == cache::Txn::Kind::kShared ? kBriefBytesMax : kBytesMax, txn.limit().bytes / 2);
}

}  // namespace lockstep::machine
