// The file by which a node remembers, across restarts, that it owes a size check: see Copy::owes_size_check.
#pragma once

#include "node/member/file_jobs.h"
#include "node/member/options.h"

namespace lockstep::node {

class SizeCheckMark {
 public:
  // `on_updated` is told whenever the file has been written or removed, or could not be written.
  SizeCheckMark(io::Disk& disk, FileJobs& file_jobs, const Options& options, Callback<void(const Status&)> on_updated)
      : disk_(disk), file_jobs_(file_jobs), options_(options), on_updated_(std::move(on_updated)) {}

  void read();             // at the start. It blocks
  void update(bool owed);  // call it often: it does nothing while the last update is under way
  bool is_on_disk() const { return is_on_disk_.value_or(false); }

 private:
  io::Disk& disk_;
  FileJobs& file_jobs_;
  const Options& options_;
  Callback<void(const Status&)> on_updated_;
  std::optional<bool> is_on_disk_;  // none while it is being written or removed
};

}  // namespace lockstep::node
