#include "tools/transfer/scratch.h"

#include <filesystem>

namespace lockstep::transfer {

namespace fs = std::filesystem;

Scratch::Scratch(Errand& errand, View path) : path_(path), id_(fmt::format("{:016x}", errand.env().loop.entropy())) {
  io::Disk& disk = errand.env().disk;
  remove_abandoned(disk);
  must(disk.make_directory(directory()));
  must(disk.lock_directory(directory()));
  must(disk.make_directory(store_directory()));
}

void Scratch::remove(View id) const {
  std::error_code ignored;
  fs::remove(partial_file(id), ignored);
  fs::remove_all(directory(id), ignored);
}

// One that has no store yet may be about to be locked.
void Scratch::remove_abandoned(io::Disk& disk) const {
  const fs::path prefix = fs::path(".") / directory("");
  for (const Bytes& name : disk.list(prefix.parent_path().native()).value_or(std::vector<Bytes>())) {
    if (!name.starts_with(prefix.filename().native())) continue;
    const View id = View(name).substr(prefix.filename().native().size());
    if (id.size() != id_.size() || id.find_first_not_of("0123456789abcdef") != View::npos) continue;
    if (disk.list(directory(id) + "/store").ok() && disk.lock_directory(directory(id)).ok()) remove(id);
  }
}

}  // namespace lockstep::transfer
