// The one RDB file that a node may be sending. The client's connection owns it, and the node may have to abandon it.
#pragma once

#include "node/machine/reads/dump.h"
#include "node/member/copy.h"

namespace lockstep::node {

class DumpSlot {
 public:
  Result<std::shared_ptr<machine::Dump>> begin(io::Loop& loop, Copy& copy, Task wake,
                                               Callback<void(const Status&)> on_damage) {
    if (!dump_.expired()) return failure("this node is sending an RDB file already");
    auto made = std::make_shared<machine::Dump>(loop, copy.dump_worker(), std::move(wake), std::move(on_damage));
    copy.machine().checkpoint([weak = dump_ = made](machine::Machine::SnapshotPtr snapshot) {
      if (const auto alive = weak.lock()) alive->begin(std::move(snapshot));
    });
    return made;
  }
  std::shared_ptr<machine::Dump> current() const { return dump_.lock(); }  // may be null
  void abandon(View cause) {
    if (const auto alive = std::exchange(dump_, {}).lock()) alive->abandon(failure("{}", cause));
  }

 private:
  std::weak_ptr<machine::Dump> dump_;
};

}  // namespace lockstep::node
