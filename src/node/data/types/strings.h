// Many strings that count toward the work limit, for a command that gathers a collection before it stores it.
#pragma once

#include <vector>

#include "node/data/types/string_queue.h"
#include "node/storage/cache/txn.h"

namespace lockstep::types {

class Strings {
 public:
  explicit Strings(cache::Txn& txn) : txn_(txn) {}

  void add(View head, View tail = {}) {
    txn_.charge_bytes(head.size() + tail.size() + sizeof(View));
    strings_.push_back(head, tail);
    bytes_ += head.size() + tail.size();
  }
  size_t size() const { return strings_.size(); }
  size_t charged_bytes() const { return bytes_ + size() * sizeof(View); }
  void free() {  // so that they no longer count toward the work limit
    txn_.refund_bytes(charged_bytes());
    strings_ = {};
    bytes_ = 0;
  }
  cache::Txn& txn() const { return txn_; }
  // Views end with the next `add`.
  View operator[](size_t index) const { return strings_[index]; }
  std::vector<uint32_t> order() const;  // their indexes in byte order; equal ones stay as they came
  std::vector<View> sorted() const;

 private:
  cache::Txn& txn_;
  StringQueue strings_;
  size_t bytes_ = 0;
};

}  // namespace lockstep::types
