// What a node's directory says of itself, apart from the store, which may be damaged or half replaced.
#pragma once

#include "common/base/serial.h"
#include "common/io/files.h"

namespace lockstep::node {

struct Identity {
  static constexpr uint32_t kFormat = 1;
  static constexpr View kFileName = "node";
  // What `init --from` needs. It is there only until a node joins, for no log may begin there again.
  static constexpr View kRestoredFileName = "restored";
  // It is there while the node owes a size check: see Copy::owes_size_check.
  static constexpr View kUncheckedFileName = "unchecked";
  // In the store's directory, from the beginning of a restore until the store belongs to the new cluster.
  static constexpr View kRestoringFileName = "restoring";
  // An operator writes a tie's position in it. The node removes it once the log has the choice.
  static constexpr View kChosenFileName = "chosen";
  // Holds `tie`. It stays when that is settled.
  static constexpr View kTieFileName = "tie";

  // Kept on disk so that a restart does not serve what was found to be wrong.
  enum class Health : uint8_t {
    kSound,
    kDoubted,     // by the node's own check. Releases up to 0.3.0 also write this for kOutvoted
    kUnreadable,  // a checksum failed, or the disk gave an error
    kOutvoted,    // in an audit
    kDisputed,    // an audit ended in a tie, so this may be the only right copy. It is neither served nor replaced
  };

  uint32_t format = kFormat;
  ClusterId cluster = 0;
  Health health = Health::kSound;
  FIELDS(format, cluster, health)
  Position tie = 0;  // the audit at which the copy last became disputed. `read` leaves it out

  static Health health_after(const Status& damage) {
    return absl::IsDataLoss(damage) ? Health::kUnreadable : Health::kDoubted;
  }

  static Result<Identity> read(io::Disk& disk, View directory) {
    const Result<Bytes> bytes = io::read_sealed(disk, directory, kFileName);
    if (absl::IsNotFound(bytes.status())) return Identity{};
    if (absl::IsDataLoss(bytes.status())) return Identity{.health = Health::kDoubted};  // it may have said so
    RETURN_IF_ERROR(bytes.status());
    const std::optional<Identity> identity = deserialize<Identity>(*bytes);
    if (identity && identity->format == kFormat) return *identity;
    return failure("{} was written by a newer release than this program: upgrade it", directory);
  }
  // It takes the place of a choice. After a crash between the two steps, the choice is only made once more.
  Status write(io::Disk& disk, View directory) const {
    if (health == Health::kDisputed) RETURN_IF_ERROR(io::write_sealed(disk, directory, kTieFileName, serialize(tie)));
    RETURN_IF_ERROR(io::write_sealed(disk, directory, kFileName, serialize(*this)));
    const Status removed = disk.remove(fmt::format("{}/{}", directory, kChosenFileName));
    if (!removed.ok()) return absl::IsNotFound(removed) ? Status() : removed;
    return disk.sync_directory(directory);
  }
};

}  // namespace lockstep::node
