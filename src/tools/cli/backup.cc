// lockstep backup
#include "tools/transfer/backup.h"

#include "tools/cli/process.h"
#include "tools/cli/verb.h"
#include "tools/transfer/rotation.h"

namespace lockstep::cli {
namespace {

class Backup final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--dir", rotation_.directory, "Empty for a new backup; an earlier one is extended with the log since.")
        .required();
    // Gains a restore to any moment, up to about a second before a disaster. Off, as it never ends, and its directory
    // grows with the log. Turn it on for a standing backup. Only a plain one was timed (journal/migration.md).
    flags.toggle("--follow", follow_, "Keep adding the log until Ctrl-C, so that any moment can be restored.");
    flags.span("--rotate", rotation_.span, "Begin a new backup in a subfolder after each such span, like 12h or 1d.");
    flags.integer("--keep", rotation_.kept, "How many of those to keep. The oldest goes once a new one is whole.", 1);
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    const bool rotates = rotation_.span > 0s;
    if (rotates != (rotation_.kept > 0) || (rotates && !follow_))
      return misuse("--rotate and --keep go together, and with --follow");
    RETURN_IF_ERROR(process_.open());
    RETURN_IF_ERROR(transfer::Errand::run(process_.system(), [&](transfer::Errand& errand) {
      const transfer::Origin origin{errand, process_.endpoint(), process_.replicas()};
      rotates ? run_rotation(origin, rotation_) : run_backup(origin, rotation_.directory, follow_);
    }));
    return 0;
  }

 private:
  Process process_;
  transfer::Rotation rotation_;
  bool follow_ = false;
};

const Registration<Backup> kBackup(
    {.name = "backup",
     .summary = "Copy a running cluster's data, and the log that follows it, into a directory.",
     .example = "lockstep backup --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --dir backups/monday\n"
                "lockstep backup --config /etc/lockstep/lockstep.conf --dir backups --follow --rotate 1d --keep 3"});

}  // namespace
}  // namespace lockstep::cli
