// Which keys this node's clients name most, for OBJECT FREQ and so for `redis-cli --hotkeys`.
//
// A counter in every record would make each read a write. So a sample of the commands goes into a small table, where
// the keys that share a slot wear each other's count down: the commonest keeps it, and no key is given another's count.
#pragma once

#include <array>

#include "common/base/random.h"
#include "node/commands/command.h"

namespace lockstep::server {

class HotKeys {
 public:
  // Picks the sample, for one thread.
  class Sampler {
   public:
    void note(const commands::Command& command, resp::Args args, int database, Visitor<void(uint64_t key)> picked) {
      if (--until_sample_ == 0) pick(command, args, database, picked);
    }

   private:
    void pick(const commands::Command& command, resp::Args args, int database, Visitor<void(uint64_t key)> picked);

    uint64_t until_sample_ = 1;
    Rng rng_{0};
  };

  void note(const commands::Command& command, resp::Args args, int database) {
    sampler_.note(command, args, database, [this](uint64_t key) { count(key); });
  }
  void count(uint64_t key);
  int frequency(int database, View key) const;  // from 0 to 255, and 16 more for twice the uses

 private:
  static constexpr size_t kSlots = 4096;
  struct Slot {
    uint64_t tag : 48;
    uint64_t count : 16;
  };

  Sampler sampler_;
  uint32_t counted_ = 0;
  std::array<Slot, kSlots> slots_{};
};

}  // namespace lockstep::server
