// One attempt to make the local store equal to a new checkpoint of a peer.
#pragma once

#include "node/storage/store/store.h"

namespace lockstep::catchup {

class Fetch {
 public:
  struct Progress {
    uint64_t bytes = 0;
    uint64_t chunks = 0;
    size_t first_donor = 0;  // to offer, by its place among them
    size_t donors_used = 0;
    std::optional<store::Usage> usage;  // once the store is open
    bool keeps_old_checkpoint = false;
  };

  virtual ~Fetch() = default;

  virtual void abandon() = 0;  // hangs up, and no outcome follows
  virtual bool offered() const = 0;
  virtual View offer() const = 0;               // the first checkpoint that was offered
  virtual void limit_chunks(size_t bytes) = 0;  // a larger one ends it with OutOfRange
  // A donor that owes a message for so long is given up, with DeadlineExceeded. It may only have a hung disk.
  virtual void set_patience(Duration patience) = 0;
  virtual Progress progress() const = 0;
};

}  // namespace lockstep::catchup
