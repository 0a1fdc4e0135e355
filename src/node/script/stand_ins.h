// Replies for a script's commands that meet cold records, so that the script goes on and meets its other ones too.
//
// Given the null that a cold key seems to hold, most scripts fail at once, and would so read their keys from the disk
// one at a time. A reply that a like command has just had is of the right shape. Nothing of a cold run is ever seen.
#pragma once

#include <map>

#include "node/commands/command.h"

namespace lockstep::script {

class StandIns {
 public:
  void note(const commands::Command& command, resp::Args args, View reply) {
    const bool is_null = reply.starts_with("$-1") || reply.starts_with('_');
    if (reply.size() > kReplyBytesMax || is_null || reply.starts_with('-')) return;
    const Likeness likeness = likeness_of(command, args);
    if (replies_.size() < kRepliesMax || replies_.contains(likeness)) replies_[likeness] = reply;
  }

  // Leaves `reply` alone if this command has had none.
  void replace(const commands::Command& command, resp::Args args, Bytes& reply) const {
    auto found = replies_.find(likeness_of(command, args));
    if (found == replies_.end()) found = replies_.lower_bound({command.name, 0});
    if (found != replies_.end() && found->first.first == command.name) reply = found->second;
  }

  void clear() { replies_.clear(); }

 private:
  static constexpr size_t kRepliesMax = 16;
  static constexpr size_t kReplyBytesMax = 16 * kKiB;

  using Likeness = std::pair<View, uint64_t>;  // the command, and its key up to what looks like an id
  static Likeness likeness_of(const commands::Command& command, resp::Args args) {
    const View key = args.size() > 1 ? args[1] : View();
    return {command.name, hash64(key.substr(0, key.find_first_of(":0123456789")))};
  }

  std::map<Likeness, Bytes> replies_;
};

}  // namespace lockstep::script
