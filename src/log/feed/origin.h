// Which member a node's directory belongs to. It may return at another address, and so may copies of it, but to a
// recovery they are all one member's word (raft/succession.h).
#pragma once

#include "common/io/files.h"
#include "log/raft/succession.h"

namespace lockstep::feed {

class Origin {
 public:
  // Without a directory it remembers nothing. Both calls may block.
  Origin(io::Disk& disk, Bytes directory) : disk_(disk), directory_(std::move(directory)) {
    if (!directory_.empty()) address_ = io::read_sealed(disk_, directory_, kFileName).value_or("");
  }
  void set(View address) {
    if (address == address_ || directory_.empty()) return;
    address_ = address;
    io::write_sealed(disk_, directory_, kFileName, address_).IgnoreError();  // the next start tries again
  }

  raft::AddressTag tag() const { return address_.empty() ? 0 : raft::tag_of(address_); }

 private:
  static constexpr View kFileName = "origin";

  io::Disk& disk_;
  Bytes directory_;
  raft::Address address_;
};

}  // namespace lockstep::feed
