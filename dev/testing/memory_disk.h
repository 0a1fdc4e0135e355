// Files in memory, which take no time and never fail. For faults, see sim::Disk.
#pragma once

#include <functional>
#include <map>

#include "common/io/disk.h"

namespace lockstep::testing {

class MemoryDisk final : public io::Disk {
 public:
  using MakeReader = std::function<std::unique_ptr<io::AsyncReader>(io::Loop&)>;
  explicit MemoryDisk(MakeReader make_reader) : make_reader_(std::move(make_reader)) {}

  Result<std::unique_ptr<io::File>> open(View path, io::Access access) override;
  Result<std::unique_ptr<io::File>> create(View path, io::Access access) override;
  Status rename(View from, View to) override;
  Status remove(View path) override;
  Result<std::vector<Bytes>> list(View directory) override;
  Status make_directory(View /*path*/) override { return {}; }
  Status sync_directory(View /*path*/) override { return {}; }
  Status lock_directory(View /*path*/) override { return {}; }
  void overlap(size_t count, Visitor<void(size_t)> call) override;
  std::unique_ptr<io::AsyncReader> reader(io::Loop& loop) override { return make_reader_(loop); }

 private:
  MakeReader make_reader_;
  std::map<Bytes, std::shared_ptr<Bytes>, std::less<>> files_;
};

}  // namespace lockstep::testing
