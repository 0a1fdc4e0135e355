// lockstep import
#include "tools/transfer/import.h"

#include <filesystem>

#include "tools/cli/access.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Import final : public Verb {
 public:
  void declare(Flags& flags) override {
    options_.destination.nodes = {"127.0.0.1:6379"};
    flags.path("--from", options_.source, "An RDB file, or the HOST:PORT of a Redis or Valkey.")
        .shown_as("SOURCE")
        .required();
    flags.addresses("--to", options_.destination.nodes,
                    "Client addresses of the cluster; the others stand in for the first.");
    // Gains a move during which the source goes on taking writes; the pause saved was not measured. Off, as it never
    // ends by itself. Turn it on for a live source (journal/bugs/import-drops-late-writes.md).
    flags.toggle("--follow", options_.follow, "Then repeat the server's writes, until Ctrl-C.");
    // Gains the list of what would be refused, with no cluster. Off, as it imports nothing, and an import checks first
    // anyway: 11 of its 38 s in one run (journal/bugs/import-fails-late-on-small-nodes.md). Turn it on to plan a move.
    flags.toggle("--check", options_.check_only, "Only read the source, and name what a cluster cannot take.");
    // These two gain an import into a cluster that has keys, which has no figure. Off, as a run by mistake would
    // destroy live data. Turn on --flush to start over, and --replace to add to other keys (journal/migration.md).
    flags.toggle("--flush", options_.flush, "First delete all the cluster's keys and functions. Not with a file.");
    flags.toggle("--replace", options_.replace,
                 "Overwrite the keys and libraries that the cluster has already, and keep its others.");
    // Gains the rest of a source that holds something unsupported, which has no figure. Off, as data is left behind.
    // Turn it on once nothing that --check names is needed (journal/migration.md).
    flags.toggle("--skip-unsupported", options_.skip_unsupported, "Leave out what a cluster cannot take.");
    flags
        .text(
            "--name", options_.name,
            "An import ends every earlier one of its name. By default, and with --follow, that is the source's slots.")
        .shown_as("NAME");
    to_.declare(flags, "", "the cluster");
    from_.declare(flags, "from-", "the source");
    from_.declare_certificate(flags, "the source");
    flags.path("--scratch-dir", options_.scratch_directory, "Holds a server's snapshot meanwhile; $TMPDIR by default.")
        .shown_as("DIR");
  }

  Result<int> run() override {
    const std::unique_ptr<io::System> system = io::make_system();
    transfer::ImportOptions options = options_;
    RETURN_IF_ERROR(assign(options.destination.login, to_.open(system->env())));
    RETURN_IF_ERROR(assign(options.source_login, from_.open(system->env())));
    std::error_code missing;
    if (options.scratch_directory.empty()) options.scratch_directory = std::filesystem::temp_directory_path(missing);
    if (missing) return failure("$TMPDIR is not a directory: give --scratch-dir");
    RETURN_IF_ERROR(transfer::Errand::run(*system, [&](transfer::Errand& errand) { run_import(errand, options); }));
    return 0;
  }

 private:
  transfer::ImportOptions options_;
  Access to_;
  Access from_;
};

const Registration<Import> kImport(
    {.name = "import",
     .summary = "Copy an RDB file, or a live Redis or Valkey, into a running cluster.",
     .example = "lockstep import --from dump.rdb --to 127.0.0.1:6379\n"
                "lockstep import --from redis.internal:6379 --to 127.0.0.1:6379 --follow"});

}  // namespace
}  // namespace lockstep::cli
