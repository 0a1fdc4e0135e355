// Small files that an operator may change while the process runs, such as secrets and certificates.
#pragma once

#include "common/io/env.h"

namespace lockstep::io {

class FileWatch {
 public:
  // Gets the files' contents, in the order of their paths. If it fails, it must leave the earlier ones in force.
  using Take = Callback<Status(const std::vector<Bytes>& contents)>;

  FileWatch(Env& env, std::vector<Bytes> paths, Take take);

  // Reads them now, blocking, and from then on whenever they change; a later failure is only logged.
  Status start();

 private:
  using Contents = Result<std::vector<Bytes>>;
  Contents read() const;
  void compare();

  Disk& disk_;
  const std::vector<Bytes> paths_;
  Take take_;
  Contents taken_;
  Contents previous_;
  Contents latest_;  // the worker's, while it reads
  std::unique_ptr<Alarm> look_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace lockstep::io
