// What sockets cost: a server that answers each small request after a set amount of work, and a load from a second
// process. Prints requests a second, the server's CPU time for each, and latency.
//
//   socket_bench --server_cores=0,1 --load_cores=2,3,4,5 --work_ns=4000 --rate=100000
#include <absl/flags/flag.h>
#include <absl/flags/parse.h>
#include <sys/wait.h>

#include <deque>
#include <list>
#include <thread>

#include "common/base/check.h"
#include "common/base/random.h"
#include "common/io/system.h"

ABSL_FLAG(std::vector<std::string>, server_cores, {"0"}, "where the server runs");
ABSL_FLAG(std::vector<std::string>, load_cores, {"1"}, "where the load runs, a thread on each");
ABSL_FLAG(int, port, 7379, "on 127.0.0.1");
ABSL_FLAG(int, connections, 128, "in all");
ABSL_FLAG(int, pipeline, 1, "requests sent together");
ABSL_FLAG(int, reply_bytes, 400, "of each reply");
ABSL_FLAG(int, work_ns, 0, "that each request takes");
ABSL_FLAG(int, rate, 0, "requests a second, at random moments; 0 sends the next on each reply");
// Gains the cost of connecting: 14,000 requests a second, against 232,000 (journal/sockets.md). Off, as most clients
// keep their connections. Turn it on to measure accepting.
ABSL_FLAG(bool, churn, false, "a new connection for each request");
ABSL_FLAG(int, seconds, 2, "measured, after half a second");

namespace lockstep::io {
namespace {

using absl::GetFlag;
using Clock = std::chrono::steady_clock;

constexpr size_t kRequestBytes = 48;
constexpr Duration kWarmUp = 500ms;

void pin(const std::vector<std::string>& cores) {
  cpu_set_t set{};
  for (const std::string& core : cores) CPU_SET(std::stoi(core), &set);
  CHECK(sched_setaffinity(0, sizeof set, &set) == 0);
}

double cpu_us(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return (static_cast<double>(time.tv_sec) * 1e6) + (static_cast<double>(time.tv_nsec) / 1e3);
}

class Server {
 public:
  explicit Server(const Bytes& address)
      : listener_(*system_->env().network.listen(address, Traffic::kClients, [this](std::unique_ptr<Socket> socket) {
          Peer& peer = peers_.emplace_front(*this, std::move(socket));
          peer.place = peers_.begin();
          peer.socket->start(peer);
        })) {}

  void measure() {
    run_for(kWarmUp);
    answered_ = 0;
    const double all_before = cpu_us(CLOCK_PROCESS_CPUTIME_ID);
    run_for(std::chrono::seconds(GetFlag(FLAGS_seconds)));
    const auto answered = static_cast<double>(answered_);
    fmt::print("{:8.0f} /s  cpu {:5.2f} us", answered / GetFlag(FLAGS_seconds),
               (cpu_us(CLOCK_PROCESS_CPUTIME_ID) - all_before) / answered);
    std::ignore = std::fflush(stdout);
    run_for(kWarmUp);
  }

 private:
  struct Peer final : Socket::Handler {
    Peer(Server& server, std::unique_ptr<Socket> socket) : server(server), socket(std::move(socket)) {}

    void on_data(View bytes) override {
      for (received += bytes.size(); received >= kRequestBytes; received -= kRequestBytes) {
        if (server.work_ > 0ns) {
          for (const auto end = Clock::now() + server.work_; Clock::now() < end;) continue;
        }
        socket->output() += server.reply_;
        ++server.answered_;
      }
    }
    void on_closed(const Status& /*cause*/) override { server.peers_.erase(place); }

    Server& server;
    std::unique_ptr<Socket> socket;
    std::list<Peer>::iterator place;
    size_t received = 0;
  };

  void run_for(Duration length) {
    const auto end = system_->env().loop.alarm([this] { system_->env().loop.stop(0); });
    end->after(length);
    system_->run();
  }

  const Bytes reply_ = Bytes(GetFlag(FLAGS_reply_bytes), 'r');
  const std::chrono::nanoseconds work_{GetFlag(FLAGS_work_ns)};
  std::unique_ptr<System> system_ = make_system();
  std::list<Peer> peers_;
  std::unique_ptr<Listener> listener_;
  uint64_t answered_ = 0;
};

// One thread's share of the load. It never sleeps, so that the server does not pay for waking it.
class Load {
 public:
  Load(const Bytes& address, int shares, uint64_t seed)
      : address_(address), rate_(static_cast<double>(GetFlag(FLAGS_rate)) / shares), rng_(seed) {
    for (int count = GetFlag(FLAGS_connections) / shares; count > 0; --count) callers_.emplace_back(*this);
  }

  std::vector<Duration> run() {
    const Instant end = measured_from_ + std::chrono::seconds(GetFlag(FLAGS_seconds));
    std::chrono::duration<double, std::micro> next_due = loop_.now().time_since_epoch();
    std::unique_ptr<Alarm> spin;
    spin = loop_.alarm([&] {
      const Instant now = loop_.now();
      for (; rate_ > 0 && next_due <= now.time_since_epoch(); next_due += -std::log(1 - rng_.fraction()) / rate_ * 1s) {
        callers_[rng_.below(callers_.size())].call(Instant(std::chrono::duration_cast<Duration>(next_due)));
      }
      now < end + (kWarmUp / 2) ? spin->next_turn() : loop_.stop(0);
    });
    spin->next_turn();
    system_->run();
    return std::move(latencies_);
  }

 private:
  struct Caller final : Socket::Handler {
    explicit Caller(Load& load) : load(load) {
      connect();
      if (load.rate_ == 0) call(load.loop_.now());
    }
    void connect() { (socket = load.system_->env().network.connect(load.address_))->start(*this); }
    void call(Instant when) {
      socket->output() += load.requests_;
      due.push_back(when);
    }
    void on_data(View bytes) override {
      const Instant now = load.loop_.now();
      for (received += bytes.size(); received >= load.replies_bytes_; received -= load.replies_bytes_) {
        if (now > load.measured_from_) load.latencies_.push_back(now - due.front());
        due.pop_front();
        if (load.churn_ && due.empty()) connect();
        if (load.rate_ == 0) call(now);
      }
    }
    void on_closed(const Status& /*cause*/) override {}

    Load& load;
    std::unique_ptr<Socket> socket;
    std::deque<Instant> due;
    size_t received = 0;
  };

  const Bytes address_;
  const double rate_;
  const bool churn_ = GetFlag(FLAGS_churn);
  const Bytes requests_ = Bytes(kRequestBytes * GetFlag(FLAGS_pipeline), 'q');
  const size_t replies_bytes_ = GetFlag(FLAGS_reply_bytes) * GetFlag(FLAGS_pipeline);
  Rng rng_;
  std::unique_ptr<System> system_ = make_system();
  Loop& loop_ = system_->env().loop;
  const Instant measured_from_ = loop_.now() + kWarmUp;
  std::deque<Caller> callers_;
  std::vector<Duration> latencies_;
};

void offer_load(const Bytes& address) {
  std::this_thread::sleep_for(50ms);  // while the server starts to listen
  const std::vector<std::string> cores = GetFlag(FLAGS_load_cores);
  std::vector<std::vector<Duration>> shares(cores.size());
  std::vector<std::jthread> threads;
  threads.reserve(cores.size());
  for (size_t share = 0; share < cores.size(); ++share) {
    threads.emplace_back([&, share] {
      pin({cores[share]});
      shares[share] = Load(address, static_cast<int>(cores.size()), share).run();
    });
  }
  threads.clear();
  std::vector<Duration> all;
  for (const std::vector<Duration>& share : shares) all.insert(all.end(), share.begin(), share.end());
  std::ranges::sort(all);
  fmt::print("  p50 {:5} us  p99 {:5} us\n", all.at(all.size() / 2).count(), all.at(all.size() * 99 / 100).count());
}

}  // namespace
}  // namespace lockstep::io

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  using namespace lockstep::io;
  absl::ParseCommandLine(argc, argv);
  const std::string address = fmt::format("127.0.0.1:{}", GetFlag(FLAGS_port));
  if (fork() == 0) {
    offer_load(address);
    return 0;
  }
  pin(GetFlag(FLAGS_server_cores));
  Server(address).measure();
  wait(nullptr);
  return 0;
}
