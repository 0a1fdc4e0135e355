// A follower's copies of the data. An effect can be told only from the data before it, and nodes keep only their
// latest. So a follower saves its copy now and then, and a later one starts from the newest that is early enough.
//
// Copies share their files by hard links. Each follower works in a directory of its own, so several can run at once.
#pragma once

#include "common/base/serial.h"
#include "node/data/keyspace/catalog.h"
#include "tools/transfer/errand.h"

namespace lockstep::follow {

struct SavedCopy {
  Position position = 0;
  Position quiet_since = 0;  // no entry past this one, up to `position`, has had an effect
  // How much log has been applied since the last *lasting* copy, or 0 if this is one. Those are kept for as long as the
  // log continues them, and others only until the next save.
  uint64_t bytes_past_lasting = 0;
  std::vector<keyspace::Skips::Made> skips;  // which its catalog lacks, if a follower has made them
  FIELDS(position, quiet_since, bytes_past_lasting, skips)
};

class SavedCopies {
 public:
  SavedCopies(transfer::Errand& errand, View directory, ClusterId cluster);
  SavedCopies(const SavedCopies&) = delete;
  SavedCopies& operator=(const SavedCopies&) = delete;
  ~SavedCopies();

  const Bytes& directory() const { return directory_; }
  const Bytes& work_directory() const { return work_; }
  Bytes store_directory() const { return work_ + "/store"; }

  std::vector<SavedCopy> list() const;  // in order
  // The working store is closed during both.
  bool load(Position position) const;                          // false if another follower has just removed it
  void save(const SavedCopy& copy, Position log_first) const;  // and removes those that are no longer worth their disk

 private:
  Bytes path_of(Position position) const;

  io::Disk& disk_;
  Bytes directory_;
  Bytes work_;
};

std::vector<Position> needless_copies(std::span<const SavedCopy> saved, Position log_first);

}  // namespace lockstep::follow
