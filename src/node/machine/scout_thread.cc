#include "node/machine/scout_thread.h"

#include <variant>

#include "common/io/mailbox.h"
#include "node/machine/applier.h"

namespace lockstep::machine {
namespace {

constexpr size_t kCoresMin = 3;
constexpr Duration kReviewPeriod = 50ms;
constexpr double kLoadToBegin = 0.5;  // of the loop
constexpr double kLoadToEnd = 0.2;
constexpr cache::WorkLimit kPatience{.units = 2048, .bytes = 256 * kKiB};

}  // namespace

// The thread's side, for one copy of the data. It is made and destroyed while the thread is held.
class ScoutThread::Scout {
 public:
  Scout(io::Loop& loop, io::Loop& own_loop, Source& source, ColdReads& cold_reads)
      : orders(loop, own_loop, [this](Order& order) { begin(std::move(order)); }),
        to_loop(own_loop, loop,
                [&source](auto& message) {
                  const auto* report = std::get_if<Report>(&message);
                  report != nullptr ? source.on_report(*report)
                                    : std::get<ColdReads::Offer>(message).give_to(source.cache);
                }),
        source_(source),
        cold_reads_(cold_reads),
        reporter_(own_loop.alarm([this] { send_reports(); })) {}

  io::Mailbox<Order> orders;
  io::Mailbox<std::variant<Report, ColdReads::Offer>> to_loop;

 private:
  struct Job {
    Scout* scout = nullptr;
    Order order;
    uint8_t waits = 0;
    Backend::Waiter waiter;
  };

  void begin(Order order) {
    if (idle_.empty()) idle_.push_back(&jobs_.emplace_back());
    Job& job = *idle_.back();
    idle_.pop_back();
    const auto run_again = [](void* same) { static_cast<Job*>(same)->scout->advance(*static_cast<Job*>(same)); };
    job = {.scout = this, .order = std::move(order), .waiter = {.wake = run_again, .owner = &job}};
    advance(job);
  }

  void advance(Job& job) {
    const Backend::Read end = cold_reads_.run(source_.store, job.waiter, [&] { return run_dry(job.order); });
    if (end == Backend::Read::kCold) {
      ++job.waits;
      return;
    }
    const cache::Txn& txn = runner_.txn();
    unsent_.push_back({job.order.version, end == Backend::Read::kDone, job.waits, static_cast<uint16_t>(txn.lookups()),
                       static_cast<uint32_t>(txn.bytes())});
    reporter_->this_turn();
    job.order.storage.reset();
    idle_.push_back(&job);
  }

  // Returns whether it was warm.
  bool run_dry(const Order& order) {
    const cache::Epochs::Guard guard(source_.cache.epochs(), cache::Epochs::kScoutThread);
    const Snapshot* snapshot = source_.publisher.latest(guard);
    if (snapshot == nullptr || snapshot->records.revoked() || !operation_.decode(order.operation)) return false;
    if (snapshot->records.number() != records_.number()) {
      catalog_ = snapshot->catalog;
      catalog_.removals.original = &no_removals_;
    }
    records_.read_from(&snapshot->records, &cold_reads_);
    runner_.read_from(records_, catalog_);
    const Runner::Run how{.purpose = Runner::Purpose::kScout,
                          .now = order.time,
                          .clock = order.time,
                          .version = order.version,
                          .seed = order.seed,
                          .allowance = order.allowance,
                          .patience = kPatience};
    resp::Reply unwritten(nullptr, nullptr);
    Outcome outcome;
    Applier::note_running(order.operation_id);
    const Runner::End end =
        runner_.run(&operation_.request, how, unwritten, outcome, []() -> cache::Hold& { DIE("a scout has no hold"); });
    Applier::note_running({});
    return end == Runner::End::kDone;
  }

  void send_reports() {
    cold_reads_.offer();  // so that the records reach the loop first
    for (const Report& report : unsent_) to_loop.add(report);
    unsent_.clear();
  }

  Source& source_;
  ColdReads& cold_reads_;
  cache::SharedSnapshot records_{source_.cache, true};
  Runner runner_{source_.cache, cache::Txn::Kind::kDry};
  keyspace::Catalog catalog_;  // a copy, since a run changes it for a moment
  const keyspace::Removals no_removals_;
  Operation operation_;
  std::deque<Job> jobs_;
  std::vector<Job*> idle_;
  std::vector<Report> unsent_;
  std::unique_ptr<io::Alarm> reporter_;
};

ScoutThread::ScoutThread(io::Env& env, std::shared_ptr<ColdReads::Shared> shared)
    : env_(env), shared_(std::move(shared)) {}

ScoutThread::~ScoutThread() {
  if (thread_) thread_->hold();
}

void ScoutThread::detach() {
  if (scout_) {
    thread_->hold();
    scout_.reset();
    thread_->release();
  }
  source_.reset();
}

bool ScoutThread::is_worthwhile(Instant now) {
  if (!source_ || env_.loop.cores() < kCoresMin) return false;
  if (now - reviewed_at_ < kReviewPeriod) return is_worthwhile_;
  const Duration idle_before = std::exchange(idle_time_, env_.loop.idle_time());
  const auto period = std::chrono::duration<double>(now - std::exchange(reviewed_at_, now));
  const double load = 1 - ((idle_time_ - idle_before) / period);
  is_worthwhile_ = load > (is_worthwhile_ ? kLoadToEnd : kLoadToBegin) || env_.chaos.sometimes("the loop seems busy");
  return is_worthwhile_;
}

void ScoutThread::scout(Order order) {
  if (!scout_) {
    if (!thread_) thread_ = env_.loop.start_thread("scout");
    thread_->hold();
    if (!cold_reads_) {
      cold_reads_.emplace(thread_->loop(), env_, shared_, [this](ColdReads::Offer offer) {
        if (scout_) scout_->to_loop.add(std::move(offer));
      });
    }
    scout_ = std::make_unique<Scout>(env_.loop, thread_->loop(), *source_, *cold_reads_);
    thread_->release();
  }
  source_->publisher.want();
  scout_->orders.add(std::move(order));
}

}  // namespace lockstep::machine
