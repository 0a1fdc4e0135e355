// `lockstep recover` and `rebuild`: orders to a log that cannot find a leader by itself.
#include "log/replica/rebuild.h"

#include "log/replica/recover.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

class Order : public Verb {
 public:
  void declare(Flags& flags) override {
    // Gains the order itself (journal/bugs/former-set-takes-up-the-log.md). Off, as writes that only the lost replicas
    // held may be given up. Turn it on after reading the report, when those replicas cannot be brought back.
    flags.toggle("--yes", confirmed_, "Do it. Without this, it only says what would be kept and what may be lost.");
    process_.declare(flags, Process::Role::kAdmin);
  }

 protected:
  // `report` finds out what the order has achieved.
  template <typename Plan>
  Result<int> give(auto make_plan, auto report) {
    RETURN_IF_ERROR(process_.open());
    log::Admin admin(process_.env().loop, process_.endpoint(), process_.replicas());
    const auto plan =
        process_.await<Result<Plan>>([&](auto done) { make_plan(process_.env().loop, admin, std::move(done)); });
    if (!plan.ok()) return plan.status();
    fmt::print("{}", plan->account);
    std::ignore = std::fflush(stdout);
    if (!confirmed_) return failure("nothing was changed; add --yes to go ahead");
    RETURN_IF_ERROR(
        process_.await<Status>([&](auto done) { admin.found(plan->replica, plan->order, std::move(done)); }));
    const auto outcome =
        process_.await<Result<Bytes>>([&](auto done) { report(process_.env().loop, admin, std::move(done)); });
    if (!outcome.ok()) return outcome.status();
    fmt::print("{}\n", *outcome);
    return 0;
  }
  bool confirmed() const { return confirmed_; }

 private:
  Process process_;
  bool confirmed_ = false;
};

class Recover final : public Order {
 public:
  void declare(Flags& flags) override {
    // Gains service from nodes that had been dropped (journal/bugs/recover-has-no-way-out.md). Off, as silence does not
    // show that a node has ended. Turn it on once the absent machines are known to be off.
    flags.toggle("--absent-ended", absent_ended_,
                 "State that the data nodes which do not answer have ended, as when their machines are powered off. If "
                 "they are only paused or cut off, later writes can be lost.");
    Order::declare(flags);
  }
  Result<int> run() override {
    const auto plan = [&](io::Loop& loop, log::Admin& admin, auto done) {
      log::plan_recovery(loop, admin, absent_ended_, std::move(done));
    };
    return give<log::RecoveryPlan>(plan, log::await_service);
  }

 private:
  bool absent_ended_ = false;
};

class Rebuild final : public Order {
 public:
  Result<int> run() override {
    const auto plan = [&](io::Loop& loop, log::Admin& admin, auto done) {
      log::plan_rebuild(loop, admin, confirmed(), std::move(done));
    };
    return give<log::RebuildPlan>(plan, [](io::Loop&, log::Admin&, auto done) { done(Bytes("The log is rebuilt.")); });
  }
};

const Registration<Recover> kRecover(
    {.name = "recover",
     .summary = "Let the cluster go on without the absent members for which it waits after a restart. "
                "Each running member must be on the directory on which it last ran.",
     .example = "lockstep recover --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --secret-file secret"});
const Registration<Rebuild> kRebuild(
    {.name = "rebuild",
     .summary = "Rebuild the log after most replicas are gone for good. First start replacements on empty directories, "
                "and leave the data nodes running.",
     .example = "lockstep rebuild --log 10.0.0.1:7000,10.0.0.2:7000,10.0.0.3:7000 --secret-file secret"});

}  // namespace
}  // namespace lockstep::cli
