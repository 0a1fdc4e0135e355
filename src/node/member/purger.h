// A data node's answers to `lockstep purge` (log/replica/purge.h). Each takes the next step, if one is due.
//
// It logs the order, waits for the sweeps that carry it out (machine/purge.h), makes a checkpoint, has the store see
// off its files (store/purge.h), and then removes its own. A copy that is opened anew takes the last steps again.
#pragma once

#include "log/replica/purge_service.h"
#include "node/machine/machine.h"
#include "node/member/file_jobs.h"
#include "node/member/hot_keys.h"

namespace lockstep::node {

class Purger {
 public:
  struct Ground {
    machine::Machine* machine = nullptr;  // null without a sound copy
    machine::Outbox* outbox = nullptr;    // null unless that is current, and no tail of the log is kept
    uint64_t disk_bytes = 0;              // in use
  };

  Purger(io::Disk& disk, wire::Endpoint& endpoint, const Options& options, HotKeys& hot_keys, FileJobs& file_jobs,
         Callback<Ground()> ground);

  static Bytes activity_of(machine::Machine& machine);  // for a purge. Empty if it does nothing for one

 private:
  log::PurgeReport answer(const log::PurgeOrder& order);
  Bytes take_step(machine::Machine& machine, machine::Outbox& outbox, Position after);  // empty once it is done
  void purge_store(machine::Machine& machine);
  void remove_own_files(Position purge);
  std::shared_ptr<bool> begin_work();

  io::Disk& disk_;
  const Options& options_;
  HotKeys& hot_keys_;
  FileJobs& file_jobs_;
  Callback<Ground()> ground_;
  std::weak_ptr<bool> work_;  // lasts as long as the callback that waits for it, which a copy may take along
  Position own_files_purged_ = 0;
  log::PurgeService service_;
};

}  // namespace lockstep::node
