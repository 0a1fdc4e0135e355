// Which member a node's directory belongs to. It may return at another address, and so may copies of it, but to a
// recovery they are all one member's word (raft/succession.h).
#pragma once

#include "common/io/files.h"
#include "log/raft/succession.h"

namespace lockstep::feed {

class Origin {
 public:
  Origin() = default;  // which remembers nothing
  // This blocks. So does the write that `set` hands to `run`, after which this need not exist.
  Origin(io::Disk& disk, Bytes directory, Callback<void(Task)> run)
      : address_(io::read_sealed(disk, directory, kFileName).value_or("")),
        save_([&disk, directory = std::move(directory), run = std::move(run)](const raft::Address& address) mutable {
          // If it fails, the next start tries again.
          run([&disk, directory, address] { io::write_sealed(disk, directory, kFileName, address).IgnoreError(); });
        }) {}
  void set(View address) {
    if (address != address_ && save_) save_(address_ = address);
  }

  raft::AddressTag tag() const { return address_.empty() ? 0 : raft::tag_of(address_); }

 private:
  static constexpr View kFileName = "origin";

  raft::Address address_;
  Callback<void(const raft::Address&)> save_;
};

}  // namespace lockstep::feed
