// How much of its --disk a node can really have. A store lets garbage grow to twice its data if it believes that there
// is room, so on a smaller disk it would end long before the data is too much.
//
// This binds only the node's own files. The cluster's capacity follows the size of a file system, and never what is
// free: one disk that others have filled for a while must not stop all writes.
#pragma once

#include "node/member/options.h"

namespace lockstep::node {

class DiskRoom {
 public:
  DiskRoom(io::Loop& loop, const Options& options);

  void measure(const Bytes& store_directory);  // at the start. It blocks. Later it looks only for more room
  uint64_t bytes() const { return bytes_; }
  bool is_short() const { return bytes_ < options_.self.disk_bytes; }
  void disregard() { bytes_ = options_.self.disk_bytes; }  // since the data needs more, and the disk may yet give it

 private:
  Result<uint64_t> look() const;
  void look_again();

  io::Loop& loop_;
  const Options& options_;
  Bytes store_directory_;
  uint64_t bytes_ = options_.self.disk_bytes;
  std::unique_ptr<io::Alarm> next_look_;
  std::unique_ptr<io::Worker> worker_;  // only if there is too little
};

}  // namespace lockstep::node
