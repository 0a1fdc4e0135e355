// `lockstep remove-node`, `replica add`, `replica remove` and `replica lead`: changes to a running cluster's members.
#include "log/replica/admin.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

constexpr Duration kProgressGap = 2s;

// `done` is what to print.
Result<int> command(Process& process, const log::AdminRequest& request, View done) {
  RETURN_IF_ERROR(process.open());
  io::Loop& loop = process.env().loop;
  log::Admin admin(loop, process.endpoint(), process.replicas());
  admin.beware_of_strangers();
  Instant quiet_until = loop.now() + kProgressGap;
  const auto progress = [&](View line) {
    if (loop.now() < quiet_until) return;
    quiet_until = loop.now() + kProgressGap;
    fmt::print(stderr, "waiting: {}\n", line);
  };
  RETURN_IF_ERROR(process.await<Status>([&](auto then) { admin.command(request, progress, std::move(then)); }));
  fmt::print("{}\n", done);
  return 0;
}

class RemoveNode final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags
        .address("peer-address", request_.address,
                 "The node, as `lockstep status` lists it. Stop it first: one that serves is refused.")
        .required();
    // Gains the removal of one of the last two nodes, which has no figure. Off, as one disk would then hold the only
    // copy. Turn it on when a dead one holds the other up (journal/bugs/node-skip-loses-other-writes.md).
    flags.toggle("--force", request_.force, "Even if fewer than two running nodes would be left with the data.");
    process_.declare(flags, Process::Role::kAdmin);
  }
  Result<int> run() override { return command(process_, request_, fmt::format("removed {}", request_.address)); }

 private:
  Process process_;
  log::RemoveNode request_;
};

template <bool kAdd>
class ChangeReplica final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.address("address", request_.address, "The replica, spelled as in its own --log.").required();
    process_.declare(flags, Process::Role::kAdmin);
  }
  Result<int> run() override {
    return command(process_, request_,
                   fmt::format("{} is {} a replica. Correct --log on each member before its next start.",
                               request_.address, kAdd ? "now" : "no longer"));
  }

 private:
  Process process_;
  log::ChangeReplica request_{.add = kAdd};
};

class MoveLeader final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.address("address", request_.address, "The replica, as `lockstep status` lists it.").required();
    process_.declare(flags, Process::Role::kAdmin);
  }
  Result<int> run() override { return command(process_, request_, fmt::format("{} leads", request_.address)); }

 private:
  Process process_;
  log::MoveLeader request_;
};

const Registration<RemoveNode> kRemoveNode(
    {.name = "remove-node",
     .summary = "Drop a data node from the cluster.",
     .example = "lockstep remove-node 127.0.0.1:6390 --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});
const Registration<Group> kReplica(
    {.name = "replica",
     .summary = "Change the set of log replicas, one at a time. To move one, add the new and remove the old.",
     .example = "lockstep replica add 127.0.0.1:7003 --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});
const Registration<ChangeReplica<true>> kAdd(
    {.name = "replica add",
     .summary = "Add a replica that is running on an empty directory. It votes once it has caught up.",
     .example = "lockstep replica add 127.0.0.1:7003 --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});
const Registration<ChangeReplica<false>> kRemove(
    {.name = "replica remove",
     .summary = "Remove a replica, running or not. A leader hands over first.",
     .example = "lockstep replica remove 127.0.0.1:7000 --log 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003"});
const Registration<MoveLeader> kLead(
    {.name = "replica lead",
     .summary = "Make a replica the leader. Writes wait for a moment, and none fails.",
     .example = "lockstep replica lead 127.0.0.1:7001 --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});

}  // namespace
}  // namespace lockstep::cli
