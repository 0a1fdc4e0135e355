#pragma once

#include <functional>
#include <set>

#include "log/feed/log_client.h"
#include "log/feed/promise.h"
#include "node/machine/apply/applier.h"

namespace lockstep::node {

// A start of a node that ended without having got past an operation.
struct Crash {
  ClusterId cluster = 0;
  feed::Incarnation incarnation = 0;
  machine::OperationId operation;
};

// See skipper.h.
struct SkipOptions {
  std::set<machine::OperationId> wanted;
  std::set<machine::OperationId> crashed;            // those of them that have crashed this node as suspects
  std::vector<Crash> earlier_crashes;                // on this directory
  std::set<std::pair<Position, Position>> given_up;  // the first and last of positions that may have been answered
  // For whoever watches the process. The first is told whenever the crash suspect starts or stops running.
  std::function<void(machine::OperationId, bool running)> on_suspect = [](machine::OperationId, bool) {};
  std::function<void()> on_nothing_to_try = [] {};
  std::function<void(ClusterId, feed::Incarnation)> on_joined = [](ClusterId, feed::Incarnation) {};
  std::function<void(Position applied)> on_copy_closed = [](Position) {};
};

struct Options {
  Bytes directory;
  uint64_t directory_id = 0;                  // no copy of the directory has the same
  feed::Promise::Memento* memento = nullptr;  // the same for each start with that `directory_id`
  std::vector<Bytes> replicas;
  feed::Member self;  // with the size of its disk
  uint64_t memory_bytes = 256 * kMiB;
  uint64_t cache_bytes_max = 0;  // 0: whatever the memory leaves
  Duration read_delay{0};
  Duration audit_interval = 10s;  // every member makes a checkpoint then, too
  SkipOptions skips;

  // All the memory that the process is charged for. Without it, `memory_bytes` bounds just the cache and the store.
  std::function<size_t(size_t wanted_bytes)> memory_in_use;
  // What the files in a directory may come to on its disk. It blocks. Without it, the disk is taken to be as large as
  // said.
  std::function<Result<uint64_t>(View directory)> room_for;
  bool (*allocated_much)() = nullptr;  // says when to measure again
};

}  // namespace lockstep::node
