#include "node/member/directory.h"

#include "log/feed/lineage.h"
#include "node/machine/checkpoint.h"
#include "node/storage/store/manifest.h"

namespace lockstep::node {
namespace {

Result<bool> has_file(io::Disk& disk, View directory, View name) {
  const Result<std::vector<Bytes>> names = disk.list(directory);
  if (absl::IsNotFound(names.status())) return false;
  RETURN_IF_ERROR(names.status());
  return std::ranges::binary_search(*names, name);
}

Result<Identity> read_identity(io::Disk& disk, View path) {
  Result<Identity> identity = Identity::read(disk, path);
  if (identity.ok() || io::read_sealed(disk, path, Identity::kFileName).ok()) return identity;
  if (!io::is_to_blame(disk, fmt::format("{}/{}", path, Identity::kFileName))) return identity;
  return Identity{.health = Identity::Health::kDoubted};
}

}  // namespace

Result<Directory> Directory::examine(io::Disk& disk, View path) {
  const Bytes store_path = fmt::format("{}/store", path);
  const Result<bool> is_being_restored = has_file(disk, store_path, Identity::kRestoringFileName);
  RETURN_IF_ERROR(is_being_restored.status());
  if (*is_being_restored) return failure("a restore into {} has not finished. Empty that directory", path);
  const Result<bool> is_chosen = has_file(disk, path, Identity::kChosenFileName);
  RETURN_IF_ERROR(is_chosen.status());
  const Result<Identity> saved = read_identity(disk, path);
  RETURN_IF_ERROR(saved.status());
  Directory found{*saved, *is_chosen};

  const Result<store::Manifest> manifest = store::load_manifest(disk, store_path);
  if (absl::IsNotFound(manifest.status()) || (manifest.ok() && manifest->checkpoint.empty())) return found;
  if (!manifest.ok()) {
    if (!absl::IsDataLoss(manifest.status())) return manifest.status();
    if (saved->cluster == 0 && saved->health < Identity::Health::kOutvoted)
      found.identity.health = Identity::Health::kDoubted;
    return found;
  }
  const Result<machine::Checkpoint> state = machine::Checkpoint::decode(manifest->checkpoint);
  const ClusterId stored = state.ok() ? state->cluster : manifest->history.mark.cluster;
  // A node that stops before it has joined saves the state before the first entry, which is that of every cluster.
  if (state.ok() && state->position == 0 && stored == 0) return found;
  if (saved->cluster == 0) {
    found.identity.cluster = stored;
    if (saved->health < Identity::Health::kOutvoted) found.identity.health = Identity::Health::kDoubted;
    found.has_foundling = stored == 0 && manifest->checkpoint == store::kUnfinished;
    return found;
  }
  const bool is_as_restored = state.ok() && state->roster.bookmark().stamp.position == 0;
  if (stored == 0 || stored == saved->cluster || (is_as_restored && feed::descends_from(saved->cluster, stored)))
    return found;
  return failure("{} is of cluster {:016x}, but its store is of cluster {:016x}. Start this node on an empty directory",
                 path, saved->cluster, stored);
}

}  // namespace lockstep::node
