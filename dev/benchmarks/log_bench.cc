// Measures a running log alone. Each client is a data node that applies nothing, on a thread of its own.
//
//   log_bench --log LIST --clients 12 --rate 100000     open loop
//   log_bench --log LIST --clients 1 --depth 1          one write at a time
#include <CLI/CLI.hpp>
#include <algorithm>
#include <barrier>
#include <deque>
#include <thread>

#include "common/base/check.h"
#include "common/io/system.h"
#include "log/feed/log_client.h"
#include "log/feed/roster.h"

namespace lockstep::log {
namespace {

struct Setup {
  std::vector<Bytes> replicas;
  size_t clients = 3;
  Bytes host = "127.0.0.1";
  size_t port = 7100;
  size_t bytes = 200;
  size_t rate = 0;
  size_t depth = 0;
  size_t seconds = 5;
  size_t warm_up = 0;
};

struct Tally {
  std::vector<Duration> latencies;
  std::vector<Duration> slowest;  // in each second
  size_t entries = 0;
  size_t refused = 0;
};

class Client final : feed::LogClient::Listener {
 public:
  Client(const Setup& setup, size_t number, Tally& tally) : setup_(setup), tally_(tally) {
    const Bytes address = fmt::format("{}:{}", setup.host, setup.port + number);
    CHECK(endpoint_->listen(address).ok());
    client_ = feed::make_log_client(system_->env(), *endpoint_, {setup.replicas, {.peer_address = address}}, *this);
    system_->run();
  }

  void measure() {
    began_ = loop_.now();
    tally_.slowest.resize(setup_.seconds);
    measuring_ = true;
    offer();
    const auto end = loop_.alarm([this] { loop_.stop(0); });
    end->after(std::chrono::seconds(setup_.seconds));
    system_->run();
  }

 private:
  static constexpr Duration kOfferInterval = 100us;
  static constexpr Duration kCheckpointInterval = 200ms;

  bool warm(Instant now) const { return now - began_ >= std::chrono::seconds(setup_.warm_up); }

  void offer() {
    const Instant now = loop_.now();
    const size_t due = (now - began_) * setup_.rate / setup_.clients / 1s;
    for (; offered_ < due || sent_.size() < setup_.depth; ++offered_) {
      if (client_->intake() != feed::LogClient::Intake::kOpen) {
        tally_.refused += due - std::min(due, std::exchange(offered_, std::max(due, offered_)));
        break;
      }
      client_->propose(Bytes(setup_.bytes, 'x'));
      sent_.push_back(now);
    }
    if (setup_.rate > 0 || sent_.size() < setup_.depth)
      offer_->after(std::max(kOfferInterval, setup_.rate == 0 ? 0us
                                                              : Duration(1s) * static_cast<int64_t>(setup_.clients) /
                                                                    static_cast<int64_t>(setup_.rate)));
  }

  void on_joined(ClusterId /*cluster*/, feed::Incarnation incarnation) override {
    incarnation_ = incarnation;
    client_->read_from(incarnation);
  }
  void on_entry(feed::Entry entry) override {
    const Instant now = loop_.now();
    roster_.observe(entry);
    tally_.entries += measuring_ && warm(now) ? 1 : 0;
    for (const feed::Proposal& proposal : entry.proposals) {
      if (proposal.origin != incarnation_ || !roster_.accept(proposal)) continue;
      if (warm(now)) tally_.latencies.push_back(now - sent_.front());
      Duration& slowest = tally_.slowest.at(std::min<size_t>((now - began_) / 1s, setup_.seconds - 1));
      slowest = std::max(slowest, now - sent_.front());
      sent_.pop_front();
      client_->settle(proposal.sequence);
    }
    report_.applied = entry.position;
    if (now > std::max(checkpoint_at_, began_)) {
      checkpoint_at_ = now + kCheckpointInterval;
      report_.checkpointed = entry.position;
    }
    client_->report(report_);
    if (measuring_ && setup_.rate == 0) offer();
  }
  void on_barrier(const feed::Barrier& /*barrier*/) override {
    if (std::exchange(report_.state, feed::NodeState::kServing) != feed::NodeState::kServing) loop_.stop(0);
  }
  void on_checkpoint_wanted(Position /*position*/) override {}
  void on_trimmed(Position /*first*/) override { DIE("fell behind the log's start"); }
  void on_expelled() override { DIE("expelled"); }
  void on_refused(const Status& cause) override { DIE(message_of(cause)); }

  const Setup& setup_;
  Tally& tally_;
  std::unique_ptr<io::System> system_ = io::make_system();
  io::Loop& loop_ = system_->env().loop;
  std::unique_ptr<wire::Endpoint> endpoint_ = wire::make_endpoint(loop_, system_->env().network);
  std::unique_ptr<io::Alarm> offer_ = loop_.alarm([this] { offer(); });
  std::unique_ptr<feed::LogClient> client_;
  feed::Roster roster_;
  feed::Report report_;
  feed::Incarnation incarnation_ = 0;
  bool measuring_ = false;
  Instant began_;
  Instant checkpoint_at_;

  size_t offered_ = 0;
  std::deque<Instant> sent_;
};

void run(const Setup& setup) {
  std::vector<Tally> tallies(setup.clients);
  {
    std::barrier joined(static_cast<ptrdiff_t>(setup.clients));
    std::vector<std::jthread> threads;
    threads.reserve(setup.clients);
    for (size_t i = 0; i < setup.clients; ++i) {
      threads.emplace_back([&, i] {
        Client client(setup, i, tallies[i]);
        joined.arrive_and_wait();
        client.measure();
      });
    }
  }
  std::vector<Duration> all;
  size_t refused = 0;
  for (const Tally& tally : tallies) {
    all.insert(all.end(), tally.latencies.begin(), tally.latencies.end());
    refused += tally.refused;
  }
  std::ranges::sort(all);
  const size_t seconds = setup.seconds - setup.warm_up;
  const auto at = [&](double share) { return all.empty() ? 0 : all[share * (all.size() - 1)].count(); };
  fmt::print("{} writes/s in {} entries/s, {} refused; latency in us: p50 {}, p99 {}, p99.9 {}, max {}\n",
             all.size() / seconds, tallies[0].entries / seconds, refused, at(0.5), at(0.99), at(0.999), at(1));
  fmt::print("each second's slowest write in ms:");
  for (size_t second = 0; second < setup.seconds; ++second) {
    fmt::print(
        " {}",
        std::ranges::max(tallies, {}, [&](const Tally& tally) { return tally.slowest[second]; }).slowest[second] / 1ms);
  }
  fmt::print("\n");
}

}  // namespace
}  // namespace lockstep::log

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): std::terminate names it
  lockstep::log::Setup setup;
  CLI::App app("Measures a running log alone.");
  app.add_option("--log", setup.replicas, "The replicas.")->required()->delimiter(',');
  app.add_option("--clients", setup.clients)->check(CLI::PositiveNumber);
  app.add_option("--host", setup.host, "By which other machines reach these clients.");
  app.add_option("--port", setup.port, "The first client's; the others follow.");
  app.add_option("--bytes", setup.bytes, "In each write.");
  app.add_option("--rate", setup.rate, "Writes a second, from all clients.");
  app.add_option("--depth", setup.depth, "Instead: writes in flight from each client.");
  app.add_option("--seconds", setup.seconds)->check(CLI::PositiveNumber);
  app.add_option("--warm-up", setup.warm_up, "Leave so many of the seconds out of the totals.");
  CLI11_PARSE(app, argc, argv);
  if (setup.warm_up >= setup.seconds) return app.exit(CLI::ValidationError("--warm-up must be less than --seconds"));
  lockstep::log::run(setup);
  return 0;
}
