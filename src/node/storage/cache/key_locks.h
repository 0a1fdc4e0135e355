// Lets client threads read the latest state while the writer edits it in place. The writer never waits for them.
//
// Each key has a lock, which it shares with others of a like hash, and which covers its pages too. A reader holds the
// locks of its keys until it ends. The writer takes them before it changes anything, and readers stay out meanwhile. If
// it finds a reader there, it *overtakes* it: it changes only copies until that reader has gone, so what the reader has
// opened stays as it is. An overtaken reader cannot open anything more, and has to begin again.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <vector>

#include "common/base/prefetch.h"
#include "common/io/env.h"
#include "node/storage/cache/epochs.h"

namespace lockstep::cache {

class KeyLocks {
  struct Lock {
    std::atomic<uint32_t> readers = 0;
    std::atomic<uint32_t> writes = 0;   // counts up as the writer comes, and again as it goes
    std::atomic<uint64_t> version = 0;  // of the last operation that has changed one of its keys
  };

 public:
  // For one thread, which makes one run of a read at a time, from inside an epoch.
  class Reader {
   public:
    explicit Reader(KeyLocks& locks) : locks_(locks) {}

    // Each of these three returns false if the run has to begin again.
    bool begin(uint64_t generation);
    bool lock(uint64_t hash);
    bool is_current() {  // after a record has been found, and before it is looked at
      return locks_.alerts_.load(std::memory_order_acquire) == alerts_ || recheck();
    }
    void end();

    uint64_t version() const { return version_; }  // of the last operation that any of its runs may have seen

   private:
    struct Held {
      Lock* lock;
      uint32_t writes;
    };

    bool recheck();

    KeyLocks& locks_;
    uint64_t generation_ = 0;
    uint64_t alerts_ = 0;
    uint64_t version_ = 0;
    absl::InlinedVector<Held, 8> held_;
  };

  KeyLocks(Epochs& epochs, io::Chaos& chaos);

  void fetch(uint64_t hash) const { prefetch_to_write(&locks_[hash % kLocks]); }  // on any thread

  // The rest is for the writer. Readers may come only between these two, and locks cost nothing otherwise.
  void open() { is_open_ = true; }
  void close();
  bool is_open() const { return is_open_; }

  // Readers go by one state of all that is not in records, such as which spaces there are. This stops those that have
  // an earlier one, and comes before any record shows the change.
  void begin_generation();
  uint64_t generation() const { return generation_.load(std::memory_order_relaxed); }

  // A transaction notes each key that it opens, locks them before each change, and ends with `unlock`.
  void note_opened(uint64_t hash) { opened_.push_back(hash); }
  void lock_opened() {
    while (locked_ < opened_.size()) lock(locks_[opened_[locked_++] % kLocks]);
  }
  bool allows_edits() { return overtaken_before_ == 0 || have_overtaken_gone(); }  // in place, once they are locked
  void set_version(uint64_t version) { version_ = version; }                       // of the operation that commits
  void unlock() {
    if (locked_ > 0) unlock_all();
    opened_.clear();
  }

 private:
  static constexpr size_t kLocks = 1024;

  void lock(Lock& lock);
  void unlock_all();
  void overtake();
  bool have_overtaken_gone();

  alignas(64) std::array<Lock, kLocks> locks_;
  alignas(64) std::atomic<uint64_t> alerts_ = 0;  // counts overtakings and generations
  std::atomic<uint64_t> generation_ = 0;
  const bool overtaken_go_on_;  // a planted bug

  alignas(64) Epochs& epochs_;
  bool is_open_ = false;
  std::vector<uint64_t> opened_;
  size_t locked_ = 0;  // of those
  uint64_t version_ = 0;
  uint64_t overtaken_before_ = 0;   // the first epoch with no overtaken reader, or 0 if none is left
  const bool edits_under_readers_;  // a planted bug
};

}  // namespace lockstep::cache
