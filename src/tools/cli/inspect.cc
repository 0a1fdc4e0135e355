// lockstep inspect
#include "node/member/inspect.h"

#include <algorithm>

#include "common/io/system.h"
#include "log/replica/inspect.h"
#include "node/member/identity.h"
#include "tools/cli/verb.h"
#include "tools/transfer/archive.h"
#include "tools/transfer/examine.h"

namespace lockstep::cli {
namespace {

class Inspect final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--dir", directory_, "A stopped member's directory, or a backup.").required();
    // These gain detail; neither was measured or has a journal entry. Off, as they print a line for each of very many
    // things. Turn them on to find which file or entry is damaged.
    flags.toggle("--files", each_file_, "Print a line for each file.");
    flags.toggle("--entries", each_entry_, "Print a line for each entry in a replica's log.");
  }

  Result<int> run() override {
    RETURN_IF_ERROR(inspect(*io::make_system()));
    fmt::print("all checksums match\n");
    return 0;
  }

 private:
  static void print(View line) { fmt::print("{}\n", line); }
  static void ignore(View /*line*/) {}

  Status inspect(io::System& system) const {
    io::Disk& disk = system.env().disk;
    const Result<std::vector<Bytes>> names = disk.list(directory_);
    RETURN_IF_ERROR(names.status());
    const bool of_node = std::ranges::binary_search(*names, node::Identity::kFileName);
    if (!of_node && std::ranges::binary_search(*names, transfer::Contents::kFileName)) {
      return transfer::Errand::run(system, [&](transfer::Errand& errand) { check_backup(errand, directory_); });
    }
    RETURN_IF_ERROR(disk.lock_directory(directory_));
    const bool has_store = std::ranges::binary_search(*names, View("store"));  // `node` may be lost
    return of_node || has_store ? inspect_node(disk) : inspect_replica(disk);
  }

  Status inspect_replica(io::Disk& disk) const {
    const Result<log::Description> found = log::inspect(disk, directory_, each_file_, each_entry_ ? print : ignore);
    if (absl::IsNotFound(found.status()))
      return failure("{} is not the directory of a data node, a log replica or a backup", directory_);
    RETURN_IF_ERROR(found.status());
    fmt::print("{}", found->text);
    if (found->damage.empty()) return {};
    return failure("{}; start the replica, and it repairs itself from its peers", found->damage);
  }

  Status inspect_node(io::Disk& disk) const {
    const Result<node::Description> found = node::inspect(disk, directory_, each_file_);
    RETURN_IF_ERROR(found.status());
    fmt::print("{}", found->text);
    return found->damaged ? failure("the data is damaged; start the node, and it repairs itself from a peer")
                          : Status();
  }

  Bytes directory_;
  bool each_file_ = false;
  bool each_entry_ = false;
};

const Registration<Inspect> kInspect({.name = "inspect",
                                      .summary = "Print and check the files of a stopped member, or of a backup.",
                                      .example = "lockstep inspect --dir data/node0"});

}  // namespace
}  // namespace lockstep::cli
