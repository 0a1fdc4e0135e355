// What one connection's writes in the log may add to a read behind them, whose early read has not seen them. It does no
// I/O.
//
// Most writes add no more than their arguments. A removal may bring a huge element into a range. A script, or a command
// such as RENAME, may add anything. No write passes a read that is *unbounded* in one of those ways.
//
// So that scripts and reads of their keys need not take a round of the log each, a connection that has had such a read
// sends them as *modest* (machine::Request). One that proves large then bounces, and takes all later writes out of the
// log with it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/machine/reads/read_stamp.h"

namespace lockstep::server {

class PendingWrites {
 public:
  enum class Growth : uint8_t {
    kByArguments,
    kUncovers,  // it removes, which may bring other elements into a range
    kModest,    // it may uncover too, but else adds no more than a modest allowance covers
    kAny,
  };
  struct Effect {
    machine::KeyHashes keys;
    uint32_t bytes = 0;
    Growth growth = Growth::kByArguments;
    bool is_on_all_keys = false;
    bool is_added = false;
  };
  Effect effect_of(const machine::Request& write);  // which is about to be submitted

  void add(Effect& effect);
  void remove(const Effect& effect) {  // whether it was added or not
    if (effect.is_added) count(effect, -1);
  }

  // How a read's reply may outgrow that of its early read.
  struct Bound {
    Growth growth = Growth::kByArguments;  // never kUncovers
    size_t argument_bytes = 0;
  };
  Bound bound_of(const machine::Request& read, const machine::ReadStamp& stamp, View reply);

  void on_bounce() { modest_writes_left_ = 0; }

 private:
  struct Sum {
    void count(const Effect& effect, int sign);
    void add(const Sum& other);
    bool has(Growth growth) const { return writes[static_cast<size_t>(growth)] > 0; }

    int64_t bytes = 0;
    std::array<int32_t, 4> writes{};  // by growth
  };

  void count(const Effect& effect, int sign);

  absl::flat_hash_map<uint64_t, Sum> by_key_;
  Sum on_all_keys_;
  Sum total_;
  uint32_t modest_writes_left_ = 0;
};

}  // namespace lockstep::server
