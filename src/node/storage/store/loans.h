// The tables of closed stores that snapshots still read. The next store in that directory opens them too, sharing their
// indexes, and so counts them and keeps their files just as it does those that its own snapshots hold.
#pragma once

#include <map>
#include <mutex>

#include "node/storage/store/run.h"

namespace lockstep::store {

class Loans {
 public:
  void add(const Table& table);
  // Those that are still read, and on the disk. It blocks.
  OpenTables open(io::Disk& disk, View directory);

 private:
  struct Loan {
    TableId id;
    std::weak_ptr<const Table::Index> index;  // which lasts as long as any store or snapshot has the table
  };

  std::mutex mutex_;
  std::map<uint64_t, Loan> loans_;
};

inline OpenTables open_lent(io::Disk& disk, const Options& options) {
  return options.loans ? options.loans->open(disk, options.directory) : OpenTables();
}

}  // namespace lockstep::store
