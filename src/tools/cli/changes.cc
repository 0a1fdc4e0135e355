// lockstep changes
#include "tools/follow/changes.h"

#include "common/base/numbers.h"
#include "tools/cli/following.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Changes final : public Verb {
 public:
  void declare(Flags& flags) override {
    const auto parse_position = [this](View text) {
      const int64_t position = parse_integer(text).value_or(-1);
      from_ = position;
      return position < 0 ? failure("that is not a position") : Status();
    };
    flags.custom("--from", "POSITION", "the present", "Print the writes past this position.", parse_position);
    declare_following(flags, options_);
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    RETURN_IF_ERROR(transfer::Errand::run(process_.system(), [&](transfer::Errand& errand) {
      follow::run_changes({errand, process_.endpoint(), process_.replicas()}, options_, from_);
    }));
    return 0;
  }

 private:
  Process process_;
  follow::Options options_;
  std::optional<Position> from_;
};

const Registration<Changes> kChanges(
    {.name = "changes",
     .summary = "Print what each write does, as lines of JSON.",
     .example = "lockstep changes --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --from 51200"});

}  // namespace
}  // namespace lockstep::cli
