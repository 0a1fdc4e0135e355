// The scripts and libraries that logged operations have lately used, and that fit in a node's cache of compiled ones.
//
// Whether a node has to compile a program depends on its past, so that cannot be charged. This list is the same on all
// nodes, and a call is paced for compiling unless its program is on it. It is emptied whenever it is full, so a cache
// of that size which drops the least recently used has all that are on it.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/serial.h"
#include "node/data/keyspace/assign.h"

namespace lockstep::keyspace {

class RecentPrograms {
 public:
  RecentPrograms() : RecentPrograms(kNamesMax) {}
  explicit RecentPrograms(size_t names_max) : names_(names_max) {}

  bool lists(uint64_t name) const {
    return std::find(names_.begin(), names_.begin() + count_, name) != names_.begin() + count_;
  }

  void add(cache::Txn& txn, uint64_t name, uint64_t bytes, uint64_t bytes_max) {
    const bool full = count_ == names_.size() || bytes_ + bytes > bytes_max;
    assign(txn, bytes_, (full ? 0 : bytes_) + bytes);
    assign(txn, count_, (full ? 0 : count_) + 1);
    assign(txn, names_[count_ - 1], name);
  }

 private:
  friend struct lockstep::Serial<RecentPrograms>;

  static constexpr size_t kNamesMax = 256;

  std::vector<uint64_t> names_;
  uint64_t count_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace lockstep::keyspace

template <>
struct lockstep::Serial<lockstep::keyspace::RecentPrograms> {
  static void put(Encoder& out, const keyspace::RecentPrograms& programs) {
    out.varint(programs.bytes_).varint(programs.count_);
    for (const uint64_t name : std::span(programs.names_).first(programs.count_)) out.fixed(name);
  }
  static void get(Decoder& in, keyspace::RecentPrograms& programs) {
    programs.bytes_ = in.varint();
    const uint64_t count = in.varint();
    if (count > programs.names_.size()) return in.fail();
    programs.count_ = count;
    for (uint64_t& name : std::span(programs.names_).first(count)) name = in.fixed<uint64_t>();
  }
};
