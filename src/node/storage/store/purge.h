// The store's part of `lockstep purge`: it sees off every file that may hold a record which is no longer in force.
//
// Those are all that there were at its start. A merge of all runs replaces the tables, and since a file that is written
// over keeps its old end, no spare is used meanwhile. It goes by what the directory shows, so a file that a snapshot
// holds, or that cannot be removed, keeps it waiting. It is not resumed after a restart.
#pragma once

#include <set>

#include "node/storage/store/merger.h"

namespace lockstep::store {

class Purge {
 public:
  Purge(io::Env& env, TableFactory& factory, Merger& merger) : env_(env), factory_(factory), merger_(merger) {}

  void begin(Position tag);  // see Store::purge
  const PurgeProgress& progress() const { return progress_; }

 private:
  void look();
  void judge(const std::vector<Bytes>& names);

  io::Env& env_;
  TableFactory& factory_;
  Merger& merger_;
  PurgeProgress progress_;
  uint64_t first_new_number_ = 0;
  // The tables that the merge takes, once it has begun. Earlier merges have made some of them since the start.
  std::optional<std::set<uint64_t>> inputs_;
  std::optional<std::vector<Bytes>> first_names_;
  std::unique_ptr<io::Alarm> next_look_ = env_.loop.alarm([this] { look(); });
  std::unique_ptr<io::Worker> worker_;  // most stores never need it
};

}  // namespace lockstep::store
