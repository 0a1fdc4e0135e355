// What clients know of one list that they only ever push to, each time a new token.
//
// A push replies with the list's length, which is its place in the order. So a lost, repeated, reordered or stale write
// shows as two tokens in one place, one token in two, or a length that is too short, with no search for an ordering.
#pragma once

#include <map>
#include <set>

#include "sim/cluster/verdict.h"

namespace lockstep::sim {

class Ledger {
 public:
  Ledger(Bytes key, Verdict& verdict) : key_(std::move(key)), verdict_(verdict) {}
  const Bytes& key() const { return key_; }

  void saw(int64_t length, uint64_t token) {
    const uint64_t known_token = tokens_.try_emplace(length, token).first->second;
    const int64_t known_length = lengths_.try_emplace(token, length).first->second;
    verdict_.require(known_token == token, "{} holds both {} and {} at {}", key_, known_token, token, length);
    verdict_.require(known_length == length, "{} holds {} at both {} and {}", key_, token, known_length, length);
    verdict_.require(!refused_.contains(token), "{} holds {}, which was refused", key_, token);
  }
  void refused(uint64_t token) {
    refused_.insert(token);
    verdict_.require(!lengths_.contains(token), "{} holds {}, which was refused", key_, token);
  }
  void acknowledged(int64_t length, uint64_t token, Duration now, size_t node) {
    saw(length, token);
    acknowledged_[now] = std::max(length, acknowledged_before(Duration::max()));
    acknowledged_by_[node] = std::max(acknowledged_by_[node], length);
  }

  int64_t acknowledged_before(Duration time) const {
    const auto after = acknowledged_.lower_bound(time);
    return after == acknowledged_.begin() ? 0 : std::prev(after)->second;
  }
  int64_t acknowledged_by(size_t node) { return acknowledged_by_[node]; }
  int64_t longest_seen() const { return tokens_.empty() ? 0 : tokens_.rbegin()->first; }

 private:
  Bytes key_;
  Verdict& verdict_;
  std::map<int64_t, uint64_t> tokens_;
  std::map<uint64_t, int64_t> lengths_;
  std::set<uint64_t> refused_;
  std::map<Duration, int64_t> acknowledged_;  // the greatest length so far
  std::map<size_t, int64_t> acknowledged_by_;
};

}  // namespace lockstep::sim
