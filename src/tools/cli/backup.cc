// lockstep backup
#include "tools/transfer/backup.h"

#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Backup final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--dir", directory_, "Empty for a new backup; an earlier one is extended with the log since.")
        .required();
    // Gains a restore to any moment, up to about a second before a disaster. Off, as it never ends, and its directory
    // grows with the log. Turn it on for a standing backup. Only a plain one was timed (journal/migration.md).
    flags.toggle("--follow", follow_, "Keep adding the log until Ctrl-C, so that any moment can be restored.");
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    RETURN_IF_ERROR(transfer::Errand::run(process_.system(), [&](transfer::Errand& errand) {
      transfer::run_backup({errand, process_.endpoint(), process_.replicas()}, directory_, follow_);
    }));
    return 0;
  }

 private:
  Process process_;
  Bytes directory_;
  bool follow_ = false;
};

const Registration<Backup> kBackup(
    {.name = "backup",
     .summary = "Copy a running cluster's data, and the log that follows it, into a directory.",
     .example = "lockstep backup --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --dir backups/monday --follow"});

}  // namespace
}  // namespace lockstep::cli
