// lockstep restore
#include "tools/transfer/restore.h"

#include <absl/time/time.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "common/base/logging.h"
#include "tools/cli/skipping.h"
#include "tools/cli/verb.h"
#include "tools/cli/watched_child.h"
#include "tools/transfer/examine.h"

namespace lockstep::cli {
namespace {

Result<UnixMs> parse_time(View text) {
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, to_absl(text), &time, nullptr)) return absl::ToUnixMillis(time);
  return failure("that is not a time with its zone, like 2031-05-17T09:30:00Z");
}

Result<machine::OperationId> parse_before(View text) {
  return parse_operation_id(fmt::format("{}{}", text, text.find('.') == View::npos ? ".0" : ""));
}

template <typename T>
Flags::Parse into(std::optional<T>& variable, Result<T> (*parse)(View)) {
  return [&variable, parse](View text) { return assign(variable.emplace(), parse(text)); };
}

// Under sudo, the files must end up with the user whose directory they are in, or the node could not open them.
Status hand_to_owner(const Bytes& directory) {
  struct stat owner{};
  if (geteuid() != 0 || stat(directory.c_str(), &owner) != 0) return {};
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (lchown(entry.path().c_str(), owner.st_uid, owner.st_gid) == 0) continue;
    return failure("cannot give {} to the owner of {}", entry.path().native(), directory);
  }
  return {};
}

class Restore final : public Verb, private transfer::Guard {
 public:
  void declare(Flags& flags) override {
    flags.path("--from", options_.backup, "The backup.").shown_as("DIR").required();
    flags.path("--dir", options_.directory, "An empty directory for a data node, on which to form a new cluster.");
    flags.text("--find", command_, "List each time that this command was sent, for --before.").shown_as("COMMAND");
    flags.texts("--find-key", options_.sought, "List each write that changed a key which matches.").shown_as("PATTERN");
    position_given_ = flags.integer("--position", position_, "Stop after this position, not at the backup's end.");
    flags.custom("--time", "TIME", "", "Stop after this time.", into(options_.time, parse_time));
    flags.custom("--before", "POSITION.INDEX", "", "Stop just before this command.",
                 into(options_.before, parse_before));
    // Gains a restore without some operations, which has no figure. Off, as a restore should keep every acknowledged
    // write. Turn it on for a mistaken command, or one that the nodes skipped
    // (journal/bugs/restore-skip-loses-other-writes.md).
    declare_skip(flags, options_.skipped, "Operations to leave out, such as those that the nodes were told to skip.");
    flags.path("--rdb", options_.rdb_path, "Write the result as an RDB file.");
    flags.texts("--match", options_.matched, "Put only the keys that match in that file.").shown_as("PATTERN");
    flags.path("--scratch-dir", options_.scratch_directory, "Holds the data during --find-key; $TMPDIR by default.");
    flags.size("--memory", options_.memory_bytes, "About how much to use.", 32 * kMiB);
  }

  Result<int> run() override {
    if (position_given_.given()) options_.position = position_;
    if (replays() && !command_.empty()) return misuse("--find only searches, so leave out --dir, --rdb and --find-key");
    if (!replays() && (options_.position || options_.time || options_.before || !options_.skipped.empty()))
      return misuse("--dir or --rdb is needed, to restore into");
    if (!options_.matched.empty() && options_.rdb_path.empty()) return misuse("--match needs --rdb, for those keys");
    if (options_.scratch_directory.empty() && !options_.sought.empty()) {
      std::error_code missing;
      options_.scratch_directory = std::filesystem::temp_directory_path(missing);
      if (missing) return failure("$TMPDIR is not a directory: give --scratch-dir");
    }
    if (options_.skipped.empty()) return restore(nullptr);
    const Result<WatchedChild::Side> side = child_.emplace().split();
    RETURN_IF_ERROR(side.status());
    if (*side == WatchedChild::Side::kChild) return restore(this);
    if (const std::optional<int> status = child_->status()) return *status;
    log_warning("what is to be skipped crashes or hangs here too, so the restore begins again without trying it");
    std::error_code error;
    if (!options_.directory.empty()) std::filesystem::remove_all(options_.directory + "/store", error);
    if (error) return failure("cannot empty {}: {}", options_.directory, error.message());
    return restore(nullptr);
  }

 private:
  bool replays() const { return !options_.directory.empty() || !options_.rdb_path.empty() || !options_.sought.empty(); }

  Result<int> restore(Guard* guard) {
    explain_crashes();
    Status verdict;
    RETURN_IF_ERROR(transfer::Errand::run(*io::make_system(), [&](transfer::Errand& errand) {
      if (!replays()) return search_backup(errand, options_.backup, command_);
      verdict = run_restore(errand, options_, guard);
    }));
    if (!options_.directory.empty()) RETURN_IF_ERROR(hand_to_owner(options_.directory));
    RETURN_IF_ERROR(verdict);
    return 0;
  }

  void set_at_risk(std::optional<machine::OperationId> cause) override { child_->set_at_risk(cause); }
  void set_timed(bool timed) override { WatchedChild::set_timed(timed); }

  transfer::RestoreOptions options_;
  std::optional<WatchedChild> child_;
  Bytes command_;
  Position position_ = 0;
  Flag position_given_;
};

const Registration<Restore> kRestore(
    {.name = "restore",
     .summary = "Search a backup, or get all of its data or some keys as of any moment in it.",
     .example = "lockstep restore --from backups/monday --find flushall\n"
                "lockstep restore --from backups/monday --before 81234.2 --dir data/node0\n"
                "lockstep restore --from backups/monday --find-key 'wallet:*'\n"
                "lockstep restore --from backups/monday --before 81234.2 --match wallet:7 'bag:7:*' --rdb old.rdb"});

}  // namespace
}  // namespace lockstep::cli
