#include "tools/transfer/export.h"

#include <absl/cleanup/cleanup.h>

#include <filesystem>

#include "common/base/size.h"
#include "node/rdb/snapshot_file.h"

namespace lockstep::transfer {
namespace {

// One that no other export to that path uses.
Bytes name_beside(Errand& errand, View path, View use) {
  return fmt::format("{}.{}-{:016x}", path, use, errand.env().loop.entropy());
}

}  // namespace

void write_rdb(Errand& errand, View store_directory, View path) {
  io::Disk& disk = errand.env().disk;
  const std::unique_ptr<store::Store> store = must(store::open(errand.env(), store_in(store_directory)));
  const std::shared_ptr<const store::Snapshot> snapshot = store->snapshot();
  const auto state = must(machine::Checkpoint::decode(snapshot->checkpoint()));

  const Bytes partial = name_beside(errand, path, "partial");
  const std::unique_ptr<io::File> file = must(disk.create(partial, io::Access::kBuffered));
  absl::Cleanup remove = [&] { disk.remove(partial).IgnoreError(); };
  const auto go_on = [&](uint64_t keys) {
    errand.progress([&] { return fmt::format("writing: {} keys, {}", keys, rough_size(file->size())); });
    return Status();
  };
  const uint64_t keys = must(rdb::write_snapshot({*snapshot, state.catalog, state.time, go_on}, *file));
  must(disk.rename(partial, path));
  std::move(remove).Cancel();
  must(disk.sync_directory((std::filesystem::path(".") / path).parent_path().native()));
  fmt::print("wrote {} keys as of position {} to {} ({})\n", keys, state.position, path, rough_size(file->size()));
}

void run_export(Origin origin, View path) {
  io::Disk& disk = origin.errand.env().disk;
  if (disk.list(path).ok()) fail("{} is a directory; name a file", path);
  const Origin::Head head = origin.head();
  origin.endpoint.set_cluster(head.cluster);
  const Bytes scratch = name_beside(origin.errand, path, "copy");
  must(disk.make_directory(scratch));
  const absl::Cleanup remove = [&] {
    for (const Bytes& name : disk.list(scratch).value_or(std::vector<Bytes>())) {
      disk.remove(fmt::format("{}/{}", scratch, name)).IgnoreError();
    }
    disk.remove(scratch).IgnoreError();
  };
  origin.fetch(scratch, head.commit);
  write_rdb(origin.errand, scratch, path);
}

}  // namespace lockstep::transfer
