// What one connection's writes in the log may add to a read behind them, whose trial has not seen them. It does no I/O.
//
// Most writes add no more than their arguments. A script, or a command such as RENAME, may add anything, and no write
// passes a read behind one. A removal may bring a huge element into a range, and any change may send a script another
// way. That is seldom so, and such a read goes through the log as *tentative*. If it proves large there, it voids the
// writes behind it, and is handed back to run on this node alone.
//
// So that scripts and reads of their keys need not take a round of the log each, a connection that has had such a read
// sends them as *modest* (machine::Request). One that proves large then bounces, and takes all later writes out of the
// log with it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/machine/read_stamp.h"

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
    bool replaces = false;  // whatever it adds takes the place of a whole value
    bool is_on_all_keys = false;
    bool is_added = false;
  };
  Effect effect_of(const machine::Request& write);  // which is about to be submitted

  void add(Effect& effect);
  void remove(const Effect& effect) {  // whether it was added or not
    if (effect.is_added) count(effect, -1);
  }

  // How a read's reply may outgrow that of its trial.
  struct Bound {
    Growth growth = Growth::kByArguments;  // kUncovers if it may meet data that was there, but that its trial did not
    size_t argument_bytes = 0;
  };
  Bound bound_of(const machine::Request& read, const machine::ReadStamp& stamp, View reply);

  void on_bounce() { modest_writes_left_ = 0; }

 private:
  struct Sum {
    void count(const Effect& effect, int sign);
    void add(const Sum& other);  // of one key
    bool has(Growth growth) const { return writes[static_cast<size_t>(growth)] > 0; }
    int64_t added_bytes() const { return bytes - replacing_bytes + std::min(replacing_bytes, largest_replacement); }

    int64_t bytes = 0;
    int64_t replacing_bytes = 0;      // among those. On one key, only one such write counts at a time
    int64_t largest_replacement = 0;  // since there were none
    std::array<int32_t, 4> writes{};  // by growth
  };

  void count(const Effect& effect, int sign);

  absl::flat_hash_map<uint64_t, Sum> by_key_;
  Sum on_all_keys_;
  Sum total_;
  uint32_t modest_writes_left_ = 0;
};

}  // namespace lockstep::server
