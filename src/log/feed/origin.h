// Which member a node's directory belongs to. It may return at another address, and so may copies of it, but to a
// recovery they are all one member's word (raft/succession.h).
#pragma once

#include <atomic>

#include "common/io/disk.h"
#include "log/raft/succession.h"

namespace lockstep::feed {

class Origin {
 public:
  Origin() = default;  // which remembers nothing
  // This blocks. So do the writes that it hands to `run`, after which this need not exist.
  Origin(io::Disk& disk, Bytes directory, Callback<void(Task)> run);

  // An error, if a file could not be read that may well be sound. It would then be no member's word in a recovery.
  const Status& status() const { return status_; }
  void set(View address);
  void save_farewell(uint64_t nonce);  // that start will never bear witness again
  void repeat_failed_writes();         // call now and then

  raft::AddressTag tag() const { return address_.empty() ? 0 : raft::tag_of(address_); }
  uint64_t ended() const { return ended_; }  // the nonce of the last farewell, or 0

 private:
  Bytes read(View name);
  void save(View name, Bytes contents);

  io::Disk* disk_ = nullptr;
  Bytes directory_;
  Callback<void(Task)> run_;
  Status status_;
  raft::Address address_;
  uint64_t ended_ = 0;
  std::shared_ptr<std::atomic<bool>> write_failed_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace lockstep::feed
