// Which member a node's directory belongs to. It may return at another address, and so may copies of it, but to a
// recovery they are all one member's word (raft/succession.h). Its random label tells it from other directories that
// have had the same address, and from copies of it.
#pragma once

#include "common/io/files.h"
#include "log/raft/succession.h"

namespace lockstep::feed {

class Origin {
 public:
  Origin() = default;  // which remembers nothing
  // This blocks. So do the writes that it hands to `run`, after which this need not exist.
  // `birth` is as io::directory_birth gives it.
  Origin(io::Disk& disk, Bytes directory, uint64_t birth, uint64_t random, Callback<void(Task)> run)
      : address_(io::read_sealed(disk, directory, kFileName).value_or("")),
        label_(deserialize<uint32_t>(io::read_sealed(disk, directory, kLabelFileName).value_or("")).value_or(0)),
        birth_(static_cast<uint32_t>(birth >> 34) << 1),
        save_([&disk, directory = std::move(directory), run = std::move(run)](View name,
                                                                              const Bytes& contents) mutable {
          // If it fails, the next start tries again.
          run([&disk, directory, name, contents] { io::write_sealed(disk, directory, name, contents).IgnoreError(); });
        }) {
    if (label_ == 0)
      label_ = static_cast<uint32_t>(random >> 33) | 1;
    else
      is_label_saved_ = true;
  }
  void save_label() {
    if (save_ && !std::exchange(is_label_saved_, true)) save_(kLabelFileName, serialize(label_));
  }
  void set(View address) {
    if (address != address_ && save_) save_(kFileName, address_ = address);
  }

  raft::AddressTag tag() const { return address_.empty() ? 0 : raft::tag_of(address_); }
  uint32_t label() const { return label_ ^ birth_; }  // 31 bits, and odd

 private:
  static constexpr View kFileName = "origin";
  static constexpr View kLabelFileName = "label";

  raft::Address address_;
  uint32_t label_ = 0;
  uint32_t birth_ = 0;
  bool is_label_saved_ = false;
  Callback<void(View name, const Bytes& contents)> save_;
};

}  // namespace lockstep::feed
