// What is kept of one ONCE id for good: which of its numbers have run, and the reply of the highest if that is small.
#pragma once

#include <bitset>

#include "common/base/codec.h"
#include "node/data/keyspace/catalog.h"

namespace lockstep::machine {

constexpr uint64_t kOnceWindow = 1024;  // how far below an id's highest number another may still run

using OnceName = std::array<uint64_t, 2>;  // an id's 128-bit hash, which stands for it
OnceName once_name(View client);

struct KeptReply {
  uint64_t fingerprint = 0;  // of the request
  View resp2;
  View resp3;

  Bytes encode() const;
  static KeptReply decode(Decoder& in);
};

class OnceId {
 public:
  OnceId() = default;
  explicit OnceId(View record);  // empty for a new id
  Bytes encode() const;

  uint64_t highest() const { return highest_; }
  bool in_window(uint64_t number) const { return number > highest_ || highest_ - number <= kOnceWindow; }
  bool may_run(uint64_t number) const;
  void mark_run(uint64_t number);

  std::optional<uint64_t> owner;  // the first user that ran a number: see Once
  Bytes latest_reply;             // of `highest()`, encoded; empty if it lies elsewhere

 private:
  uint64_t highest_ = 0;
  std::bitset<kOnceWindow> gaps_;  // bit i: number `highest_ - 1 - i` has not run
};

}  // namespace lockstep::machine
