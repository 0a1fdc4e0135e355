// What is kept of one ONCE id for good: which of its numbers have run, and the reply of the highest if that is small.
#pragma once

#include <bitset>
#include <variant>

#include "common/base/codec.h"
#include "common/base/strong_hash.h"
#include "node/data/keyspace/catalog.h"

namespace lockstep::machine {

constexpr uint64_t kOnceWindow = 1024;  // how far below an id's highest number another may still run

// Where an id's records lie. Two ids can be made to have the same first name, so one that finds it taken tries the
// next.
using OnceName = std::array<uint64_t, 2>;
OnceName once_name(View client);
OnceName next_once_name(const OnceName& taken, const StrongHash& identity);

struct KeptReply {
  std::variant<uint64_t, StrongHash> request;  // before behaviour 5, only its fingerprint
  View resp2;
  View resp3;

  Bytes encode() const;
  static KeptReply decode(View bytes);
};

class OnceId {
 public:
  OnceId() = default;
  // `record` is empty for a new id. It has no latest reply if that was kept before the last of so many purges.
  OnceId(View record, uint32_t purges);
  Bytes encode() const;

  uint64_t highest() const { return highest_; }
  bool in_window(uint64_t number) const { return number > highest_ || highest_ - number <= kOnceWindow; }
  bool may_run(uint64_t number) const;
  void mark_run(uint64_t number);

  std::optional<StrongHash> identity;  // of the id, from behaviour 5
  std::optional<uint64_t> owner;       // the first user that ran a number: see Once
  Bytes latest_reply;                  // of `highest()`, encoded; empty if it lies elsewhere

 private:
  uint32_t purges_ = 0;
  uint64_t highest_ = 0;
  std::bitset<kOnceWindow> gaps_;  // bit i: number `highest_ - 1 - i` has not run
};

}  // namespace lockstep::machine
