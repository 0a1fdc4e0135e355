#include "tools/transfer/export.h"

#include <filesystem>

#include "common/base/size.h"
#include "node/rdb/snapshot_file.h"

namespace lockstep::transfer {
namespace {

namespace fs = std::filesystem;

// A directory and a partial file beside the file, which no other export uses. The directory is locked, so those that a
// killed export left are known.
class Scratch {
 public:
  Scratch(Errand& errand, View path) : path_(path), id_(fmt::format("{:016x}", errand.env().loop.entropy())) {
    io::Disk& disk = errand.env().disk;
    remove_abandoned(disk);
    must(disk.make_directory(directory(id_)));
    must(disk.lock_directory(directory(id_)));
    must(disk.make_directory(store_directory()));
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { remove(id_); }

  Bytes store_directory() const { return directory(id_) + "/store"; }
  Bytes partial_file() const { return partial_file(id_); }

 private:
  Bytes directory(View id) const { return fmt::format("{}.copy-{}", path_, id); }
  Bytes partial_file(View id) const { return fmt::format("{}.partial-{}", path_, id); }

  void remove(View id) const {
    std::error_code ignored;
    fs::remove(partial_file(id), ignored);
    fs::remove_all(directory(id), ignored);
  }

  // One that has no store yet may be about to be locked.
  void remove_abandoned(io::Disk& disk) const {
    const fs::path prefix = fs::path(".") / directory("");
    for (const Bytes& name : disk.list(prefix.parent_path().native()).value_or(std::vector<Bytes>())) {
      if (!name.starts_with(prefix.filename().native())) continue;
      const View id = View(name).substr(prefix.filename().native().size());
      if (id.size() != id_.size() || id.find_first_not_of("0123456789abcdef") != View::npos) continue;
      if (disk.list(directory(id) + "/store").ok() && disk.lock_directory(directory(id)).ok()) remove(id);
    }
  }

  Bytes path_;
  Bytes id_;
};

void write_through(Errand& errand, const Scratch& scratch, View store_directory, View path) {
  io::Disk& disk = errand.env().disk;
  const std::unique_ptr<store::Store> store = must(store::open(errand.env(), store_in(store_directory)));
  const std::shared_ptr<const store::Snapshot> snapshot = store->snapshot();
  const auto state = must(machine::Checkpoint::decode(snapshot->checkpoint()));

  const Bytes partial = scratch.partial_file();
  const std::unique_ptr<io::File> file = must(disk.create(partial, io::Access::kBuffered));
  std::error_code absent;
  if (const fs::file_status old = fs::status(path, absent); !absent)
    fs::permissions(partial, old.permissions(), absent);
  const auto go_on = [&](uint64_t keys) {
    errand.progress([&] { return fmt::format("writing: {} keys, {}", keys, rough_size(file->size())); });
    return Status();
  };
  const uint64_t keys = must(rdb::write_snapshot({*snapshot, state.catalog, state.time, go_on}, *file));
  must(disk.rename(partial, path));
  must(disk.sync_directory((fs::path(".") / path).parent_path().native()));
  fmt::print("wrote {} keys as of position {} to {} ({})\n", keys, state.position, path, rough_size(file->size()));
}

}  // namespace

Bytes file_to_replace(View path) {
  std::error_code error;
  const fs::file_status found = fs::status(path, error);
  if (path.ends_with('/') || fs::is_directory(found)) fail("{} is a directory; name a file", path);
  if (!fs::exists(found)) return Bytes(path);
  if (!fs::is_regular_file(found)) fail("{} is a pipe or a device; name a file", path);
  if (!fs::is_symlink(path, error)) return Bytes(path);
  Bytes target = fs::canonical(path, error);
  if (error) fail("cannot follow the link {}: {}", path, error.message());
  return target;
}

void write_rdb(Errand& errand, View store_directory, View path) {
  write_through(errand, Scratch(errand, path), store_directory, path);
}

void run_export(Origin origin, View to) {
  const Bytes path = file_to_replace(to);
  const Origin::Head head = origin.head();
  const Scratch scratch(origin.errand, path);
  origin.fetch(scratch.store_directory(), head.commit);
  write_through(origin.errand, scratch, scratch.store_directory(), path);
}

}  // namespace lockstep::transfer
