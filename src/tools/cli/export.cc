// lockstep export
#include "tools/transfer/export.h"

#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Export final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--to", path_, "The RDB file to write. A node's copy of the data lies beside it meanwhile.").required();
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    RETURN_IF_ERROR(transfer::Errand::run(process_.system(), [&](transfer::Errand& errand) {
      transfer::run_export({errand, process_.endpoint(), process_.replicas()}, path_);
    }));
    return 0;
  }

 private:
  Process process_;
  Bytes path_;
};

const Registration<Export> kExport(
    {.name = "export",
     .summary = "Write the data, as of one position, to a file that Redis loads.",
     .example = "lockstep export --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --to dump.rdb"});

}  // namespace
}  // namespace lockstep::cli
