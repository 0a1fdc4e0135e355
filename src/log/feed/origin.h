// Which member a node's directory belongs to. It may return at another address, and so may copies of it, but to a
// recovery they are all one member's word (raft/succession.h). Its random label tells it from other directories that
// have had the same address, and from copies of it.
#pragma once

#include <atomic>

#include "common/io/disk.h"
#include "log/raft/succession.h"

namespace lockstep::feed {

class Origin {
 public:
  Origin() = default;  // which remembers nothing
  // This blocks. So do the writes that it hands to `run`, after which this need not exist.
  // `birth` is as io::directory_birth gives it.
  Origin(io::Disk& disk, Bytes directory, uint64_t birth, uint64_t random, Callback<void(Task)> run);

  // An error, if a file could not be read that may well be sound. The node would then join as a stranger.
  const Status& status() const { return status_; }
  void save_label();
  void set(View address);
  void save_farewell(uint64_t nonce);  // that start will never bear witness again
  void repeat_failed_writes();         // call now and then

  raft::AddressTag tag() const { return address_.empty() ? 0 : raft::tag_of(address_); }
  uint64_t ended() const { return ended_; }           // the nonce of the last farewell, or 0
  uint32_t label() const { return label_ ^ birth_; }  // 31 bits, and odd

 private:
  Bytes read(View name);
  void save(View name, Bytes contents);

  io::Disk* disk_ = nullptr;
  Bytes directory_;
  Callback<void(Task)> run_;
  Status status_;
  raft::Address address_;
  uint32_t label_ = 0;
  uint32_t birth_ = 0;
  uint64_t ended_ = 0;
  bool is_label_saved_ = false;
  std::shared_ptr<std::atomic<bool>> write_failed_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace lockstep::feed
