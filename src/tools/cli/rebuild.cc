// `lockstep rebuild`: goes on after most replicas are gone for good.
#include "log/replica/rebuild.h"

#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Rebuild final : public Verb {
 public:
  void declare(Flags& flags) override {
    // Gains the rebuild itself, which waits 8 s (journal/former-set-takes-up-the-log.md). Off, as writes that only the
    // lost replicas held are given up. Turn it on after reading the report, when those replicas are gone for good.
    flags.toggle("--yes", confirmed_, "Do it. Without this, it only says what would be kept and what may be lost.");
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    log::Admin admin(process_.env().loop, process_.endpoint(), process_.replicas());
    const auto plan = process_.await<Result<log::RebuildPlan>>(
        [&](auto done) { log::plan_rebuild(process_.env().loop, admin, confirmed_, std::move(done)); });
    if (!plan.ok()) return plan.status();
    fmt::print("{}", plan->account);
    std::ignore = std::fflush(stdout);
    if (!confirmed_) return failure("nothing was changed; add --yes to go ahead");
    RETURN_IF_ERROR(
        process_.await<Status>([&](auto done) { admin.found(plan->replica, plan->order, std::move(done)); }));
    fmt::print("The log is rebuilt.\n");
    return 0;
  }

 private:
  Process process_;
  bool confirmed_ = false;
};

const Registration<Rebuild> kRebuild(
    {.name = "rebuild",
     .summary = "Rebuild the log after most replicas are gone for good. First start replacements on empty directories, "
                "and leave the data nodes running.",
     .example = "lockstep rebuild --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --secret-file secret"});

}  // namespace
}  // namespace lockstep::cli
