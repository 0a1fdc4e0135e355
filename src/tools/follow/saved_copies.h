// A follower's copies of the data. An effect can be told only from the data before it, and nodes keep only their
// latest. So a follower saves its copy now and then, and a later one starts from the newest that is early enough.
//
// Copies share their files by hard links. Each follower works in a directory of its own, so several can run at once.
#pragma once

#include "tools/transfer/errand.h"

namespace lockstep::follow {

class SavedCopies {
 public:
  SavedCopies(transfer::Errand& errand, View directory, ClusterId cluster);
  SavedCopies(const SavedCopies&) = delete;
  SavedCopies& operator=(const SavedCopies&) = delete;
  ~SavedCopies();

  const Bytes& work_directory() const { return work_; }
  Bytes store_directory() const { return work_ + "/store"; }

  std::vector<Position> positions() const;  // in order
  // The working store is closed during both.
  void load(Position position) const;
  void save(Position position, Position log_first) const;  // and removes those that are no longer worth their disk

 private:
  Bytes path_of(Position position) const;

  io::Disk& disk_;
  Bytes directory_;
  Bytes work_;
};

// Those that the log no longer continues, and as many others as leave no gap of over a third of the log.
std::vector<Position> needless_copies(std::span<const Position> saved, Position log_first);

}  // namespace lockstep::follow
