// Many strings in one buffer, for a command that gathers a collection before it stores it.
#pragma once

#include <vector>

#include "node/storage/cache/txn.h"

namespace lockstep::types {

class Strings {
 public:
  explicit Strings(cache::Txn& txn) : txn_(txn) {}

  void add(View head, View tail = {}) {
    txn_.charge_bytes(head.size() + tail.size() + sizeof(View));
    ends_.push_back(bytes_.append(head).append(tail).size());
  }
  size_t size() const { return ends_.size(); }
  size_t charged_bytes() const { return bytes_.size() + size() * sizeof(View); }
  void free() {  // so that they no longer count toward the work limit
    txn_.refund_bytes(charged_bytes());
    Bytes().swap(bytes_);
    ends_ = std::vector<size_t>();
  }
  cache::Txn& txn() const { return txn_; }
  // Views end with the next `add`.
  View operator[](size_t index) const {
    const size_t start = index == 0 ? 0 : ends_[index - 1];
    return {bytes_.data() + start, ends_[index] - start};
  }
  std::vector<uint32_t> order() const;  // their indexes in byte order; equal ones stay as they came
  std::vector<View> sorted() const;

 private:
  cache::Txn& txn_;
  Bytes bytes_;
  std::vector<size_t> ends_;
};

}  // namespace lockstep::types
