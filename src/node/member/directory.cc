#include "node/member/directory.h"

#include <absl/strings/ascii.h>

#include "common/base/numbers.h"
#include "log/feed/lineage.h"
#include "node/machine/checkpoint.h"
#include "node/storage/store/manifest.h"

namespace lockstep::node {
namespace {

constexpr size_t kChoiceBytesMax = 64;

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

// A copy that was never disputed has no such file, and nor has one that 0.6.0 marked. If it is damaged, the choice is
// still held against the ties in the log.
Position read_tie(io::Disk& disk, View path) {
  return deserialize<Position>(io::read_sealed(disk, path, Identity::kTieFileName).value_or("")).value_or(0);
}

Result<Position> read_choice(io::Disk& disk, View path, Position own_tie) {
  const Bytes file = fmt::format("{}/{}", path, Identity::kChosenFileName);
  const Result<Bytes> text = io::read_file(disk, file, kChoiceBytesMax);
  const int64_t named = text.ok() ? parse_integer(from_absl(absl::StripAsciiWhitespace(*text))).value_or(-1) : -1;
  if (named >= 0 && static_cast<Position>(named) >= own_tie) return named;
  const Bytes fault = !text.ok()  ? fmt::format("cannot be read ({})", message_of(text.status()))
                      : named < 0 ? "must hold the position of a tie, and nothing else"
                                  : fmt::format("names position {}, which is before this copy's last tie", named);
  return failure("{} {}. Nothing was changed: delete it or, to choose this copy, write {} in it", file, fault,
                 own_tie != 0 ? std::to_string(own_tie) : "the position that the `diverged` nodes' logs give");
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
  Directory found{.identity = *saved};
  found.identity.tie = read_tie(disk, path);
  if (*is_chosen) {
    const Result<Position> choice = read_choice(disk, path, found.identity.tie);
    RETURN_IF_ERROR(choice.status());
    found.chosen_after = *choice;
  }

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
