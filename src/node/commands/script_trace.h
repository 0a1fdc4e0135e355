// The commands that an operation's scripts ran, for MONITOR and CLIENT TRACKING. It has no bearing on any outcome.
#pragma once

#include <vector>

#include "node/resp/reply.h"

namespace lockstep::commands {

struct Command;

class ScriptTrace {
 public:
  struct Entry {
    const Command* command = nullptr;
    int database = 0;
    std::vector<Bytes> args;
  };

  void add(const Command& command, int database, resp::Args args) {
    bytes_ += sizeof(Entry);
    for (const View arg : args) bytes_ += sizeof(Bytes) + arg.size();
    if (complete()) entries_.push_back({&command, database, {args.begin(), args.end()}});
  }
  const std::vector<Entry>& entries() const { return entries_; }
  bool complete() const { return bytes_ <= kBytesMax; }  // else the later commands are missing

 private:
  static constexpr size_t kBytesMax = kMiB;

  std::vector<Entry> entries_;
  size_t bytes_ = 0;
};

}  // namespace lockstep::commands
