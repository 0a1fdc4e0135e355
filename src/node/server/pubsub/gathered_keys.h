// The changed keys that BCAST clients have yet to hear of, by prefix. They leave at the end of the turn. Telling many
// clients may take only a part of the node's time, so past that they leave less often, and then as "everything".
#pragma once

#include <map>
#include <span>

#include "common/io/loop.h"

namespace lockstep::server {

class GatheredKeys {
 public:
  struct Change {
    Bytes key;
    uint64_t author = 0;  // the client that need not be told

    bool operator==(const Change&) const = default;
  };
  using Send = Callback<void(View prefix, std::span<const Change> changes)>;  // none stands for all

  GatheredKeys(io::Loop& loop, size_t bytes_max, Send send);

  void add(View prefix, size_t listeners, View key, uint64_t author);

 private:
  struct Batch {
    std::vector<Change> changes;
    size_t bytes = 0;
    size_t listeners = 0;
    bool overflowed = false;
  };

  void send_all();

  io::Loop& loop_;
  const size_t bytes_max_;
  Send send_;
  std::unique_ptr<io::Alarm> alarm_;
  std::map<Bytes, Batch, std::less<>> batches_;
  size_t bytes_ = 0;
  Instant busy_until_;  // if all that was sent had been spread out over time
};

}  // namespace lockstep::server
