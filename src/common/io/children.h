// Further processes of this same program. They are told to stop if this one dies, and a terminal's signals pass them
// by.
#pragma once

#include <map>

#include "common/io/system.h"

namespace lockstep::io {

class Children {
 public:
  using Id = int;
  struct Ending {
    Id id;
    bool succeeded;
    Bytes how;  // "exited with status 1"
  };
  using Ended = Callback<void(const Ending&)>;

  explicit Children(System& system);  // takes SIGCHLD

  // Its output is appended to the file at `output`.
  Result<Id> start(const std::vector<Bytes>& arguments, View output, Ended ended);
  void signal(Id id, int signal) const;

 private:
  void reap();

  std::map<Id, Ended> running_;
};

}  // namespace lockstep::io
