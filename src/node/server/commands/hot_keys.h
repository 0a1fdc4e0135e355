// Which keys this node's clients read most, and the whole cluster writes most: for LOCKSTEP HOTKEYS, and for OBJECT
// FREQ and so `redis-cli --hotkeys`.
//
// A counter in every record would make each read a write. So a sample of the commands goes into a small table, where
// the keys that share a slot wear down each other's lead: the commonest keeps it, and no key is given another's counts.
// Reads are sampled as they are served, and writes as they come from the log.
#pragma once

#include <array>

#include "common/io/loop.h"
#include "node/commands/command.h"
#include "node/machine/instruments/sample_gaps.h"

namespace lockstep::server {

class HotKeys {
 public:
  static constexpr size_t kNameBytesMax = 256;

  struct Key {
    static Key of(int database, View name);

    uint64_t hash = 0;
    int database = 0;
    View name;  // no more than one byte past kNameBytesMax, which shows that it was cut
  };

  // Picks the sample of reads, for one thread.
  class Sampler {
   public:
    void note(const commands::Command& command, resp::Args args, int database, Visitor<void(const Key&)> picked) {
      if (--until_sample_ == 0) pick(command, args, database, picked);
    }

   private:
    void pick(const commands::Command& command, resp::Args args, int database, Visitor<void(const Key&)> picked);

    uint64_t until_sample_ = 1;
    machine::SampleGaps gaps_;
  };

  // Sampled reads on their way from a client thread.
  class Reads {
   public:
    void add(const Key& key);

   private:
    friend HotKeys;
    Bytes encoded_;
  };

  struct Rates {  // a second
    View name;    // as in Key. It ends with the next count
    double reads = 0;
    double writes = 0;
  };

  explicit HotKeys(io::Loop& loop) : loop_(loop), halving_(loop.alarm([this] { halve(); })) {}

  void count_read(const Key& key) { count(key, &Slot::reads); }
  void count_reads(const Reads& reads);
  void count_writes(View operation);  // as it is in the log

  std::vector<Rates> busiest_first(int database) const;
  int frequency(int database, View name) const;  // from 0 to 255, and 16 more for twice the uses

 private:
  static constexpr size_t kSlots = 4096;
  struct Named {
    int database = 0;
    Bytes name;
  };
  struct Slot {
    uint32_t tag = 0;
    float lead = 0;
    float reads = 0;
    float writes = 0;
    std::unique_ptr<Named> key;  // from its second sample on. A single one says nothing, and most keys get no more
  };

  void count(const Key& key, float Slot::* uses);
  void halve();

  io::Loop& loop_;
  std::unique_ptr<io::Alarm> halving_;  // pending unless the table is empty
  Instant since_;                       // at an even rate, the counts are those of the time from then on
  std::array<Slot, kSlots> slots_;
};

}  // namespace lockstep::server
