#include "log/replica/replica.h"

#include "common/base/logging.h"
#include "common/base/throttled_warning.h"
#include "log/replica/driver.h"

namespace lockstep::log {
namespace {

constexpr Duration kHandoverPoll = 1ms;
constexpr Duration kDrainPatience = 2 * feed::kDialPatienceMax;  // a node dials the lobby, and then its new parent
constexpr Duration kBarrierPoll = 1ms;
constexpr Duration kRetentionPeriod = 1s;
constexpr Duration kReopenRetry = 1s;
constexpr Duration kNodesHeardAfter = 1s;     // a plan to rebuild takes longer than this
constexpr size_t kCallersMax = 2048;          // past it, the oldest is hung up on
constexpr size_t kUnsentBytesMax = 1 * kMiB;  // so is one that asks without reading

AdminReply outcome(const Status& status) { return Outcome{status.code(), Bytes(message_of(status))}; }

class LogReplica final : public Replica {
 public:
  LogReplica(io::Env& env, wire::Endpoint& endpoint, Options options)
      : env_(env),
        endpoint_(endpoint),
        given_(std::move(options)),
        options_(given_),
        resize_(env.loop.alarm([this] { fit_retention(); })),
        reopen_(env.loop.alarm([this] { reopen(); })),
        stop_(env.loop.alarm([this] { stop_when_done(); })) {
    endpoint_.set_name(options_.address);
    endpoint_.serve(wire::Service::kAdmin, [this](auto link) { take_call(std::move(link), &LogReplica::on_admin); });
  }
  ~LogReplica() override {
    endpoint_.serve(wire::Service::kAdmin, nullptr);
    endpoint_.serve(wire::Service::kRaft, nullptr);
    endpoint_.serve(wire::Service::kNodes, nullptr);
  }

  // Opening again is how damage is repaired: the log is cut there, and a new, untrusted incarnation copies the rest.
  Status open(Reading reading) {
    storage_.reset();  // first, since its callbacks refer to the driver
    driver_.reset();
    storage_.emplace(env_, options_.directory, options_.segment_bytes(),
                     [this](size_t writes) { driver_->on_synced(writes); });
    auto stored = storage_->open(reading);
    if (!stored.ok()) return stored.status();
    if (*stored) {
      drive(std::move(**stored));
    } else {
      log_info("{} is empty: waiting for `lockstep init`, or for the cluster to call", options_.directory);
      endpoint_.serve(wire::Service::kRaft,
                      [this](auto link) { take_call(std::move(link), &LogReplica::on_greeting); });
      endpoint_.serve(wire::Service::kNodes, [this](auto link) { take_call(std::move(link), &LogReplica::on_hello); });
    }
    return {};
  }

  void stop() override {
    if (driver_) driver_->drain();
    retire_at_ = std::min(retire_at_, env_.loop.now() + kDrainPatience);
    stop_->next_turn();
  }

  Standing standing(bool with_nodes) override {
    Standing standing{.address = options_.address,
                      .zone = options_.zone,
                      .replicas = options_.replicas,
                      .wall_time = env_.loop.wall_ms(),
                      .retain_bytes = options_.retain_bytes,
                      .counters = counters_,
                      .backed_up_to = backed_up_to_};
    if (driver_) driver_->describe(standing, with_nodes);
    for (const Caller& caller : callers_) {
      if (caller.waiter && with_nodes) standing.waiters.push_back(*caller.waiter);
    }
    return standing;
  }

  const raft::Core* consensus() const override { return driver_ ? &driver_->core() : nullptr; }
  Histogram sync_times() const override { return storage_ ? storage_->sync_times() : Histogram(); }

 private:
  struct Caller;
  using Serve = bool (LogReplica::*)(Caller&, View);  // false hangs up

  struct Caller final : feed::Channel::Handler {
    Caller(LogReplica& owner, std::unique_ptr<wire::Link> link, Serve how)
        : replica(owner), serve(how), channel(std::move(link), *this) {}
    void on_message(View head, raft::Slice /*bulk*/) override {
      if (channel.backlog() > kUnsentBytesMax || !(replica.*serve)(*this, head)) on_closed({});
    }
    void on_closed(const Status& /*cause*/) override {
      replica.callers_.remove_if([this](const Caller& other) { return &other == this; });
    }

    LogReplica& replica;
    Serve serve;
    feed::Channel channel;
    std::optional<Waiter> waiter;
    UnixMs time = 0;  // of the waiter's last barrier
    std::unique_ptr<io::Alarm> held_answer;
  };

  void take_call(std::unique_ptr<wire::Link> link, Serve serve) {
    if (callers_.size() == kCallersMax) callers_.pop_front();
    callers_.emplace_back(*this, std::move(link), serve);
  }

  // Until its disk works again, the replica takes no part in the log, and tells operators why.
  void reopen() {
    opened_ = open(Reading::kAll);
    if (opened_.ok()) return;
    storage_.reset();
    unopened_.warn(env_.loop.now(), "this replica waits for its disk: {}", message_of(opened_));
    reopen_->after(kReopenRetry);
  }

  void drive(Storage::Stored stored) {
    log_info("cluster {:016x}: positions {} to {} are here", storage_->cluster(), stored.log.base().stamp.position + 1,
             stored.log.last().position);
    endpoint_.set_cluster(storage_->cluster());
    callers_.remove_if([](const Caller& caller) { return caller.serve == &LogReplica::on_hello; });
    driver_.emplace(env_, endpoint_, options_, *storage_, std::move(stored), counters_, started_,
                    [this] { reopen_->next_turn(); });
    if (given_.retain_bytes_max > given_.retain_bytes) fit_retention();
  }

  void fit_retention() {
    resize_->after(kRetentionPeriod);
    if (!driver_) return;
    std::optional<uint64_t> smallest;
    for (const auto& [address, seat] : driver_->core().log().latest().seats) {
      const uint64_t disk_bytes = deserialize<feed::Member>(seat.description).value_or(feed::Member{}).disk_bytes;
      smallest = std::min(smallest.value_or(disk_bytes), disk_bytes);
    }
    if (smallest) options_.retain_bytes = given_.retain_bytes_for(*smallest);
  }

  Status form(const Form& request, bool is_new = false) {
    if (request.cluster == 0) return feed::garbled();
    if (driver_) {
      return absl::AlreadyExistsError(
          fmt::format("{} already belongs to cluster {:016x}", options_.address, storage_->cluster()));
    }
    auto stored = storage_->format(request.cluster, request.base, is_new);
    if (!stored.ok()) return stored.status();
    drive(std::move(*stored));
    return {};
  }

  // The peer dials again at once, and then meets the driver.
  bool on_greeting(Caller& caller, View head) {
    const auto packet = deserialize<Packet>(head);
    const auto* greeting = packet ? std::get_if<Greeting>(&*packet) : nullptr;
    const wire::Link& link = caller.channel.link();
    const ClusterId cluster = link.peer_cluster();
    if (greeting != nullptr && cluster != 0 && !driver_ && !is_misdialled(link, options_.address))
      stop_unless(form({cluster, {.membership = {greeting->replicas}}}));
    return false;
  }

  // An empty replica has nothing to offer a node, but `rebuild` needs to know who is waiting.
  bool on_hello(Caller& caller, View head) {
    const auto request = deserialize<feed::ToService>(head);
    const auto* hello = request ? std::get_if<feed::Hello>(&*request) : nullptr;
    if (hello == nullptr) return false;
    caller.waiter = {hello->caller.address, caller.channel.link().peer_cluster(), hello->caller.epoch_as_member(),
                     hello->caller.bookmark, hello->vitals.report.checkpointed};
    caller.time = hello->caller.time;
    caller.channel.send(feed::FromService(feed::Offer{.replicas = options_.replicas}));
    return true;
  }

  Status restart(Restart request) {
    if (env_.loop.now() - started_ < kNodesHeardAfter)
      return absl::FailedPreconditionError(fmt::format("{} has restarted meanwhile; try again", options_.address));
    for (const Caller& caller : callers_) {
      if (request.base && caller.waiter && caller.waiter->cluster == request.cluster)
        request.base->time = std::max(request.base->time, caller.time);
    }
    std::set<raft::Address> crew;
    for (const Waiter& node : standing(true).waiters) {
      if (node.cluster == request.cluster) crew.insert(node.address);
    }
    if (!driver_) RETURN_IF_ERROR(form({request.cluster}));
    return driver_->restart(request, {crew.begin(), crew.end()});
  }

  void answer_as_leader(Caller& caller, const Status& status) {
    if (absl::IsUnavailable(status)) return caller.channel.send(outcome(status));
    caller.held_answer = env_.loop.alarm([this, &caller, status, barrier = driver_->begin_barrier()] {
      const std::optional<Status> led = driver_ ? driver_->outcome_of(barrier) : not_the_leader();
      if (!led) return caller.held_answer->after(kBarrierPoll);
      caller.channel.send(outcome(led->ok() ? status : *led));
    });
    caller.held_answer->after(kBarrierPoll);
  }

  bool on_admin(Caller& caller, View head) {
    const auto request = deserialize<AdminRequest>(head);
    if (!request || (caller.held_answer && caller.held_answer->pending())) return false;
    const auto answer = [&](const Status& status) { caller.channel.send(outcome(status)); };
    if (!opened_.ok()) {  // it must not pass for empty
      answer(absl::UnavailableError(fmt::format("its disk fails: {}", message_of(opened_))));
      return true;
    }
    std::visit(Cases{
                   [&](const Inquire& inquire) {
                     if (driver_ && driver_->disk_hangs()) return answer(absl::UnavailableError("its disk hangs"));
                     backed_up_to_ = std::max(backed_up_to_, inquire.backed_up_to.value_or(0));
                     Standing own = standing(inquire.with_nodes);
                     if (driver_) driver_->describe_former_members(own);
                     caller.channel.send(AdminReply(std::move(own)));
                   },
                   [&](const Form& order) { answer(form(order, true)); },
                   [&](const Restart& order) { answer(restart(order)); },
                   [&](const Recover& order) {
                     answer(driver_ ? driver_->recover(order) : absl::UnavailableError("this replica is empty"));
                   },
                   [&](const RemoveNode& order) {
                     answer_as_leader(caller, driver_ ? driver_->remove_node(order) : not_the_leader());
                   },
                   [&](const ChangeReplica& order) {
                     answer_as_leader(caller, driver_ ? driver_->change_replica(order) : not_the_leader());
                   },
                   [&](const MoveLeader& order) {
                     answer_as_leader(caller, driver_ ? driver_->move_leader(order) : not_the_leader());
                   },
               },
               *request);
    return true;
  }

  void stop_unless(const Status& status) {
    if (status.ok()) return;
    log_error("this replica stops: {}", message_of(status));
    env_.loop.stop(1);
  }

  void stop_when_done() {
    if (driver_ && !stop_at_) {
      if (!driver_->is_drained() && env_.loop.now() < retire_at_) return stop_->after(kHandoverPoll);
      driver_->retire();
      stop_at_ = env_.loop.now() + raft::kHandoverPatience;
    }
    if (driver_ && driver_->still_needed() && env_.loop.now() < stop_at_) return stop_->after(kHandoverPoll);
    env_.loop.stop(0);
  }

  io::Env& env_;
  wire::Endpoint& endpoint_;
  const Options given_;
  Options options_;  // with the retention in force
  std::unique_ptr<io::Alarm> resize_;
  Counters counters_;
  UnixMs backed_up_to_ = 0;
  std::optional<Storage> storage_;
  std::optional<Driver> driver_;
  std::list<Caller> callers_;
  std::unique_ptr<io::Alarm> reopen_;
  Status opened_;
  ThrottledWarning unopened_;
  std::unique_ptr<io::Alarm> stop_;
  const Instant started_ = env_.loop.now();
  Instant retire_at_ = Instant::max();
  std::optional<Instant> stop_at_;
};

}  // namespace

Result<std::unique_ptr<Replica>> open_replica(io::Env& env, wire::Endpoint& endpoint, Options options) {
  RETURN_IF_ERROR(env.disk.make_directory(options.directory));
  RETURN_IF_ERROR(env.disk.lock_directory(options.directory));
  auto replica = std::make_unique<LogReplica>(env, endpoint, std::move(options));
  RETURN_IF_ERROR(replica->open(Reading::kAfterOutline));
  return replica;
}

}  // namespace lockstep::log
