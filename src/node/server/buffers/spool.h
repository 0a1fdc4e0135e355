// Keeps replies on disk that have no room in memory and cannot wait to be made: those to writes, and those to a client
// that reads nothing until it has sent its whole pipeline. The file has no name, and lasts only while it holds any.
#pragma once

#include <memory>

#include "common/io/env.h"

namespace lockstep::server {

class BufferPool;

class Spool {
 public:
  // Bytes on their way to the file and back, in order. The spool outlives it.
  class Run;

  // `bytes_max` may be 0. What waits to be written, or is being read, is charged to `memory`.
  Spool(io::Env& env, BufferPool& memory, Bytes path, uint64_t bytes_max);
  ~Spool();

  bool has_room(size_t bytes) const;
  size_t sure_room() const;  // however the bytes come in pieces
  // What is left is for the replies to writes.
  bool is_short() const { return used_slots() >= slots_max_ / 4 * 3; }
  size_t unwritten_bytes() const { return unwritten_bytes_; }
  uint64_t used_bytes() const;

  // Takes all of `bytes` from `from` on. `wake` is called when that is written, and after each read.
  std::shared_ptr<Run> put(Bytes bytes, size_t from, Task wake);

 private:
  size_t used_slots() const { return slots_ - free_slots_.size(); }
  size_t spare_slots() const;
  Status write(Run& run);
  Status read(Run& run, size_t bytes);
  size_t room_to_read_ahead() const;
  void release(const Run& run);

  io::Env& env_;
  BufferPool& memory_;
  const Bytes path_;
  const size_t slots_max_;
  size_t slots_ = 0;  // in the file
  std::vector<uint32_t> free_slots_;
  size_t unwritten_bytes_ = 0;
  size_t held_bytes_ = 0;  // those, and what is being read
  Instant failed_at_ = Instant::min();
  std::unique_ptr<io::File> file_;  // the writer opens and closes it, while no run is on disk
  // Most nodes never need these. They are two, so that a reply which is due does not wait behind those that are not.
  std::unique_ptr<io::Worker> writer_;
  std::unique_ptr<io::Worker> reader_;
};

class Spool::Run : public std::enable_shared_from_this<Run> {
 public:
  Run(Spool& spool, Bytes bytes, size_t from, Task wake);
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  ~Run();

  size_t left() const { return size_ - taken_; }
  bool damaged() const;
  bool busy() const;  // reading, or resting after a read has failed, at the end of which it wakes nobody
  // Gives the socket about `bytes` of what is left, or else starts to read them.
  void take(size_t bytes, io::Socket& socket);
  void drop_read_ahead();  // once the socket takes no more, so a client that does not read holds none of it

 private:
  friend class Spool;

  void on_written();
  void on_read();
  void charge(size_t bytes);

  Spool& spool_;
  Task wake_;
  const size_t size_;
  size_t taken_ = 0;
  size_t charged_bytes_ = 0;
  unsigned failed_reads_ = 0;  // in a row
  Instant reread_at_;
  bool busy_ = true;  // a worker has the fields below, though a write only looks at `bytes_`
  bool on_disk_ = false;

  size_t read_from_ = 0;
  Bytes bytes_;  // all of it, at the end, until it is on disk; then what has been read
  std::vector<uint32_t> slots_;
  std::vector<uint32_t> checksums_;  // of each block
  Status status_;
};

}  // namespace lockstep::server
