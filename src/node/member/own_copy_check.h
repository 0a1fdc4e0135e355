// Finds out whether a node that doubts its own copy is left to itself: no other member has a copy to give, now or once
// it is back. It then says whether the node's files are intact.
#pragma once

#include "log/replica/admin.h"
#include "node/member/options.h"

namespace lockstep::node {

class OwnCopyCheck {
 public:
  OwnCopyCheck(io::Env& env, wire::Endpoint& endpoint, const Options& options, Bytes store_directory,
               Callback<void(bool)> on_yes);

  // A node that has closed a disputed, doubted or unreadable copy reports no checkpoint, only that it has diverged.
  // A sound node must wait for such a one. Those that have diverged themselves cannot, or all would wait for good.
  void consider(bool waits_for_diverged);  // does nothing while it is still at it

 private:
  void check_files();

  io::Disk& disk_;
  Bytes own_address_;
  Bytes store_directory_;
  Callback<void(bool)> on_yes_;
  log::Admin admin_;
  bool busy_ = false;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
