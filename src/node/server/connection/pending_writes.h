// What one connection's writes in the log may add to a read behind them, whose trial has not seen them. It does no I/O.
//
// Most writes add no more than their arguments. Others may add anything: RENAME, a script, or a pop that uncovers a
// huge element. A read of their keys is *unbounded*, and so is one that does not name its keys. The first such read
// waits for the writes ahead of it. For each that proves small, one more at a time need not.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/machine/sight.h"

namespace lockstep::server {

class PendingWrites {
 public:
  enum class Growth : uint8_t {
    kByArguments,
    kUncovers,  // it removes, which may bring other elements into a range
    kAny,
  };
  struct Effect {
    machine::KeyHashes keys;
    uint32_t bytes = 0;
    Growth growth = Growth::kByArguments;
    bool is_on_all_keys = false;
    bool is_added = false;
  };
  static Effect effect_of(const machine::Request& write);

  void add(Effect& effect);
  void remove(const Effect& effect) {  // whether it was added or not
    if (effect.is_added) count(effect, -1);
  }

  // By how many bytes the read's reply may outgrow that of its trial. Nothing if it is unbounded.
  std::optional<size_t> growth_of(const machine::Request& read, const machine::Sight& sight, View reply) const;

  size_t unbounded_reads_max() const { return unbounded_reads_max_; }
  void on_unbounded_read(bool was_small);

 private:
  struct Sum {
    int64_t bytes = 0;
    int32_t writes = 0;
    int32_t uncovering = 0;
    int32_t unbounded = 0;
  };

  void count(const Effect& effect, int sign);

  absl::flat_hash_map<uint64_t, Sum> by_key_;
  Sum on_all_keys_;
  uint32_t bytes_ = 0;
  uint32_t unbounded_reads_max_ = 0;
};

}  // namespace lockstep::server
