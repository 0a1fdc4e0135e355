#include "tools/transfer/export.h"

#include <filesystem>

#include "common/base/size.h"
#include "node/rdb/snapshot_file.h"

namespace lockstep::transfer {
namespace {

namespace fs = std::filesystem;

// A directory beside the file, which no other export uses. It is locked, so one that a killed export left is known.
class Scratch {
 public:
  Scratch(Errand& errand, View path)
      : directory_(fmt::format("{}{}{:016x}", path, kInfix, errand.env().loop.entropy())) {
    remove_abandoned(errand.env().disk, fs::path(".") / path);
    must(errand.env().disk.make_directory(directory_));
    must(errand.env().disk.lock_directory(directory_));
  }
  Scratch(const Scratch&) = delete;
  Scratch& operator=(const Scratch&) = delete;
  ~Scratch() { remove(directory_); }

  Bytes path_of(View name) const { return fmt::format("{}/{}", directory_, name); }

 private:
  static constexpr View kInfix = ".partial-";
  static constexpr size_t kDigits = 16;

  static void remove(const fs::path& directory) {
    std::error_code ignored;
    fs::remove_all(directory, ignored);
  }

  // An empty one may be about to be locked.
  static void remove_abandoned(io::Disk& disk, const fs::path& file) {
    const Bytes prefix = file.filename().native() + Bytes(kInfix);
    for (const Bytes& name : disk.list(file.parent_path().native()).value_or(std::vector<Bytes>())) {
      if (!name.starts_with(prefix) || name.size() != prefix.size() + kDigits) continue;
      if (name.find_first_not_of("0123456789abcdef", prefix.size()) != Bytes::npos) continue;
      const Bytes other = file.parent_path() / name;
      if (!disk.list(other).value_or(std::vector<Bytes>()).empty() && disk.lock_directory(other).ok()) remove(other);
    }
  }

  Bytes directory_;
};

void write_through(Errand& errand, const Scratch& scratch, View store_directory, View path) {
  io::Disk& disk = errand.env().disk;
  const std::unique_ptr<store::Store> store = must(store::open(errand.env(), store_in(store_directory)));
  const std::shared_ptr<const store::Snapshot> snapshot = store->snapshot();
  const auto state = must(machine::Checkpoint::decode(snapshot->checkpoint()));

  const Bytes partial = scratch.path_of("file");
  const std::unique_ptr<io::File> file = must(disk.create(partial, io::Access::kBuffered));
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
  io::Disk& disk = origin.errand.env().disk;
  const Bytes path = file_to_replace(to);
  const Origin::Head head = origin.head();
  const Scratch scratch(origin.errand, path);
  const Bytes copy = scratch.path_of("copy");
  must(disk.make_directory(copy));
  origin.fetch(copy, head.commit);
  write_through(origin.errand, scratch, copy, path);
}

}  // namespace lockstep::transfer
