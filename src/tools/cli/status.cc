// `lockstep status`: the cluster at a glance.
#include <unistd.h>

#include "log/replica/overview.h"
#include "tools/cli/process.h"
#include "tools/cli/verb.h"

namespace lockstep::cli {
namespace {

constexpr size_t kNodesShown = 20;
constexpr Duration kWatchInterval = 1s;

class ShowStatus final : public Verb {
 public:
  void declare(Flags& flags) override {
    // These gain a form for programs, rates, and the healthy nodes of a large cluster; none was measured or has a
    // journal entry. Off, as a person wants one short report that ends. Turn on --json in scripts, --watch during a
    // change, and --all to find a node that is not among the worst.
    flags.toggle("--json", json_, "Print one line of JSON.");
    flags.toggle("--watch", watch_, "Print again every second, with rates.");
    flags.toggle("--all", all_, "List every data node, not only the worst 20.");
    process_.declare(flags, Process::Role::kAdmin);
  }

  Result<int> run() override {
    RETURN_IF_ERROR(process_.open());
    io::Loop& loop = process_.env().loop;
    log::Admin admin(loop, process_.endpoint(), process_.replicas());
    admin.beware_of_strangers();
    std::unique_ptr<log::Overview> latest;
    Instant latest_at;
    std::unique_ptr<io::Alarm> look;
    int awaited = 0;
    const auto on_answer = [&] {
      if (--awaited > 0) return;
      latest->set_releases(admin.releases());
      if (!print(*latest) || !watch_) return loop.stop(latest->has_leader() ? 0 : 1);
      look->after(kWatchInterval);
    };
    look = loop.alarm([&] {
      admin.survey([&, asked_at = loop.now()](log::Survey survey) {
        auto overview = std::make_unique<log::Overview>(std::move(survey));
        if (latest) overview->take_rates_from(*latest, asked_at - latest_at);
        latest = std::move(overview);
        latest_at = asked_at;
        awaited = 2;
        admin.greet(latest->nodes_to_greet(nodes_shown()), on_answer);
        admin.ask_room(latest->nodes_to_ask(), [&](std::optional<log::Room> room) {
          latest->set_room(std::move(room));
          on_answer();
        });
      });
    });
    look->next_turn();
    return process_.run();
  }

 private:
  size_t nodes_shown() const { return all_ || json_ ? SIZE_MAX : kNodesShown; }

  bool print(const log::Overview& overview) const {
    const View clear = isatty(STDOUT_FILENO) != 0 ? "\x1b[H\x1b[2J" : "\n";
    const Bytes text = json_ ? overview.json() : fmt::format("{}{}", watch_ ? clear : "", overview.text(nodes_shown()));
    return std::fwrite(text.data(), 1, text.size(), stdout) == text.size() && std::fflush(stdout) == 0;
  }

  Process process_;
  bool json_ = false;
  bool watch_ = false;
  bool all_ = false;
};

const Registration<ShowStatus> kStatus(
    {.name = "status",
     .summary = "Show the cluster at a glance, and what is wrong. Exits 0 when there is a leader.",
     .example = "lockstep status --log 127.0.0.1:7000,127.0.0.1:7001,127.0.0.1:7002 --watch"});

}  // namespace
}  // namespace lockstep::cli
