#include "tools/transfer/export.h"

#include <filesystem>

#include "common/base/size.h"
#include "node/rdb/snapshot_file.h"

namespace lockstep::transfer {
namespace {

namespace fs = std::filesystem;

}  // namespace

void write_rdb(Errand& errand, const Scratch& scratch, View store_directory, View path, std::span<const Bytes> patterns,
               std::optional<Bytes> moment) {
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
  const uint64_t keys = must(rdb::write_snapshot({*snapshot, state.catalog, state.time, go_on, patterns}, *file));
  must(disk.rename(partial, path));
  must(disk.sync_directory((fs::path(".") / path).parent_path().native()));
  fmt::print("wrote {} keys as of {} to {} ({})\n", keys, moment.value_or(fmt::format("position {}", state.position)),
             path, rough_size(file->size()));
}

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

void run_export(Origin origin, View to) {
  const Bytes path = file_to_replace(to);
  const Origin::Head head = origin.head();
  const Scratch scratch(origin.errand, path);
  origin.fetch(scratch.store_directory(), head.commit);
  write_rdb(origin.errand, scratch, scratch.store_directory(), path);
}

}  // namespace lockstep::transfer
