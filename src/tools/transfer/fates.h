// What became of each request, in log order. There are as many as the log has requests, so they go through a file,
// which has no name.
#pragma once

#include "node/machine/skip/first_run.h"

namespace lockstep::transfer {

class Fates {
 public:
  struct Record {
    keyspace::Version version = 0;
    machine::FirstRun::Fate fate = machine::FirstRun::Fate::kRan;
    std::vector<machine::NoEffect> no_effects;
    keyspace::ToldTime told;
    FIELDS(version, fate, no_effects, told)
  };

  void open(io::Disk& disk, View directory);  // throws. Several may share it
  void add(const Record& record);
  void end_adding();
  const Record* find(keyspace::Version version);  // never below one that was asked for. It lasts until a higher one is
  const Status& status() const { return status_; }

 private:
  View take(size_t bytes);

  std::unique_ptr<io::File> file_;
  uint64_t offset_ = 0;  // of the buffer's start while adding, and then of its end
  Bytes buffer_;
  size_t taken_ = 0;
  Record current_;
  Status status_;
};

}  // namespace lockstep::transfer
