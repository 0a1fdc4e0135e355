// Tells whether a command, or the calls of a script, came to anything, and to what. Only a restore that skips an
// operation asks.
//
// Most writes promise a state, whatever they found: after DEL the key is gone. But a *try*, such as a pop or SETNX, may
// tell its client that nothing was done.
#pragma once

#include <map>
#include <set>

#include "node/commands/command.h"

namespace lockstep::commands {

bool is_pop(const Command& command);

class EffectDetector {
 public:
  // Each of these pops, if it comes again and finds something, is undone once and says that it found nothing.
  // Those conditions stay unmet. Both are as an earlier run gave them.
  explicit EffectDetector(std::span<const uint64_t> pops_to_empty = {}, std::span<const uint64_t> to_deny = {})
      : to_empty_(pops_to_empty.begin(), pops_to_empty.end()), to_deny_(to_deny) {}

  // Asked for each key that a pop looks at. Returns whether it is to take from this one.
  bool lets_take(const Call& call, View key, View group, bool has_any);
  // After each command that has succeeded, with where it began. The reply of a write must have been written.
  void note(const Command& command, const Call& call, cache::Txn::Savepoint before, resp::Reply::Mark start);
  void note_unmet(const Call& call, View element);  // a condition has kept it from writing that, or its whole key
  bool lets_hold(const Call& call, View element, bool holds);  // see told_condition
  void note_failed_script() { has_failed_ = true; }            // which keeps its writes

  bool has_effect() const { return has_effect_; }
  bool has_failed() const { return has_failed_; }
  bool has_emptied() const { return has_emptied_; }
  std::vector<uint64_t> vain_pops() const;  // but not those that found something at another time
  std::vector<uint64_t> unmet() const { return {unmet_.begin(), unmet_.end()}; }  // hashes, in order
  std::vector<uint64_t> denied() const;  // those among them of which the client was told, and which never held
  // A hash of the calls that had an effect, in order: all their words, the told conditions that held, the shapes of
  // their replies, and what they took. It leaves out the counts and sums in replies, which follow the data.
  uint64_t course() const { return course_; }

 private:
  bool comes_to_something(const Command& command, const Call& call, cache::Txn::Savepoint before,
                          resp::Reply::Mark start);

  std::multiset<uint64_t> to_empty_;
  std::span<const uint64_t> to_deny_;
  std::map<uint64_t, bool> told_;  // whether each condition has ever held
  uint64_t course_ = 0;
  std::vector<uint64_t> vain_;  // hashes of their keys
  std::set<uint64_t> fruitful_;
  std::set<uint64_t> unmet_;
  bool has_effect_ = false;
  bool has_failed_ = false;
  bool has_emptied_ = false;
};

inline bool may_take(const Call& call, View key, bool has_any, View group = {}) {
  EffectDetector* detector = call.context().detector;
  return detector != nullptr ? detector->lets_take(call, key, group, has_any) : has_any;
}

// A command passes here the verdict of each NX, XX, GT or LT, and gets it back.
inline bool condition(const Call& call, bool holds, View element = {}) {
  if (EffectDetector* detector = call.context().detector; !holds && detector != nullptr)
    detector->note_unmet(call, element);
  return holds;
}

// The same, if the reply tells the verdict. What a client was told had not been done is not done in a replay either.
inline bool told_condition(const Call& call, bool holds, View element = {}) {
  EffectDetector* detector = call.context().detector;
  return detector != nullptr ? detector->lets_hold(call, element, holds) : holds;
}

}  // namespace lockstep::commands
