// `lockstep purge`: see log/replica/purge.h.
#include "log/replica/purge.h"

#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

constexpr Duration kProgressGap = 5s;

class Purge final : public Verb {
 public:
  void declare(Flags& flags) override { process_.declare(flags, Process::Role::kAdmin); }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    io::Loop& loop = process_.env().loop;
    Instant quiet_until = loop.now() + kProgressGap;
    const auto progress = [&](View line) {
      if (loop.now() < quiet_until) return;
      quiet_until = loop.now() + kProgressGap;
      fmt::print(stderr, "waiting: {}\n", line);
    };
    std::optional<log::Purge> purge;
    const auto success = process_.await<Result<log::Purge::Success>>(
        [&](auto then) { purge.emplace(loop, process_.endpoint(), process_.replicas(), progress, std::move(then)); });
    RETURN_IF_ERROR(success.status());
    fmt::print("purged: no file of the {} members holds what was deleted or overwritten up to position {}\n",
               success->members.size(), success->after);
    return 0;
  }

 private:
  Process process_;
};

const Registration<Purge> kPurge(
    {.name = "purge",
     .summary = "Rid every member's files of deleted and overwritten values, and of the replies that ONCE has kept.",
     .example = "lockstep purge --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002"});

}  // namespace
}  // namespace lockstep::cli
