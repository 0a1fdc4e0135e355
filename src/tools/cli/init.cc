// `lockstep init`: forms a cluster.
#include "log/feed/lineage.h"
#include "log/replica/admin.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"
#include "tools/transfer/restore.h"

namespace lockstep::cli {
namespace {

class Init final : public Verb {
 public:
  void declare(Flags& flags) override {
    flags.path("--from", restored_, "Start from the data in this directory, which `lockstep restore` made.")
        .shown_as("DIR");
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    log::Admin admin(process_.env().loop, process_.endpoint(), process_.replicas());
    const Result<ClusterId> cluster = restored_.empty() ? form_empty(admin) : form_restored(admin);
    if (!cluster.ok()) return cluster.status();
    fmt::print("formed cluster {:016x}\n", *cluster);
    return 0;
  }

 private:
  Result<ClusterId> form_empty(log::Admin& admin) {
    return process_.await<Result<ClusterId>>([&](auto done) { admin.init(std::move(done)); });
  }

  Result<ClusterId> form_restored(log::Admin& admin) {
    const Result<transfer::Restored> data = transfer::Restored::read(process_.env().disk, restored_);
    RETURN_IF_ERROR(data.status());
    const log::Form form{.cluster = feed::descendant_of(data->cluster, process_.env().loop.entropy()),
                         .base = {.stamp = {.position = data->position}, .time = data->time}};
    RETURN_IF_ERROR(process_.await<Status>([&](auto done) { admin.form(form, std::move(done)); }));
    return form.cluster;
  }

  Process process_;
  Bytes restored_;
};

const Registration<Init> kInit({.name = "init",
                                .summary = "Form a new cluster, once. Every replica must answer and be empty.",
                                .example = "lockstep init --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});

}  // namespace
}  // namespace lockstep::cli
