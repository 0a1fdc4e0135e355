// A directory and a partial file beside a path, which no other process uses, and which go with this object. The
// directory is locked, so those that a killed process has left are known, and are removed by the next.
#pragma once

#include "tools/transfer/errand.h"

namespace lockstep::transfer {

class Scratch {
 public:
  Scratch(Errand& errand, View path);
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { remove(id_); }

  Bytes directory() const { return directory(id_); }
  Bytes store_directory() const { return directory() + "/store"; }
  Bytes partial_file() const { return partial_file(id_); }

 private:
  Bytes directory(View id) const { return fmt::format("{}.copy-{}", path_, id); }
  Bytes partial_file(View id) const { return fmt::format("{}.partial-{}", path_, id); }
  void remove(View id) const;
  void remove_abandoned(io::Disk& disk) const;

  Bytes path_;
  Bytes id_;
};

}  // namespace lockstep::transfer
