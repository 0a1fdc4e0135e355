#include "testing/request_rig.h"

#include <fmt/core.h>

#include "common/base/check.h"
#include "common/base/logging.h"
#include "log/replica/admin.h"
#include "node/machine/behaviour.h"
#include "node/member/node.h"
#include "node/server/server.h"
#include "testing/allocation_counter.h"
#include "tools/bench/loader.h"

namespace lockstep::testing {
namespace {

constexpr View kReplica = "127.0.0.1:7000";
constexpr Duration kRequestGap = 20us;
constexpr uint32_t kHotPlayers = 100;
constexpr size_t kWarmingRequests = 2048;

void require(const Status& status) {
  if (!status.ok()) log_error("{}", message_of(status));
  CHECK(status.ok());
}

bench::Mix mix_for(View classes) {
  bench::MixOptions options{.active = kHotPlayers, .cold_share = 0, .turnover_s = 0};
  if (classes == "reads" || classes == "writes") {
    options.write_share = classes == "writes" ? 1 : 0;
  } else if (classes == "sessions") {
    options.only = {"get_session", "set_session"};
  } else {
    options.only = {Bytes(classes)};
  }
  return bench::Mix::make(options).value();
}

}  // namespace

struct RequestRig::DataNode {
  DataNode(SteppedWorld& world, int number, size_t cores, uint64_t cache_bytes)
      : env(world.add_process(cores)),
        address(fmt::format("127.0.0.1:{}", 6000 + number)),
        peer_address(fmt::format("127.0.0.1:{}", 7100 + number)),
        node(env, *endpoint,
             {.directory = "/node",
              .replicas = {Bytes(kReplica)},
              .self = {.peer_address = peer_address, .client_address = address, .disk_bytes = 10 * kGiB},
              .cache_bytes_max = cache_bytes},
             require),
        server(env, node,
               {.listen = {.plain = address}, .advertised = {.plain = address}, .spool_path = "/node/spool"}) {
    require(endpoint->listen(peer_address));
    require(server.start());
    require(node.start());
  }
  ~DataNode() { node.detach(); }

  io::Env& env;
  const Bytes address;
  const Bytes peer_address;
  std::unique_ptr<wire::Endpoint> endpoint = wire::make_endpoint(env.loop, env.network);
  node::Node node;
  server::Server server;
};

// `kBatchMax` connections to each node, and one more to the first that takes as many requests at once.
class RequestRig::Clients final : bench::Connection::Owner {
 public:
  Clients(SteppedWorld& world, const bench::Dataset& data, std::vector<Bytes> nodes)
      : world_(world),
        data_(data),
        target_{.endpoints = std::move(nodes)},
        ledger_({}, data.board_size(), stamp(), 24h) {
    io::Env& env = world.add_process();
    for (size_t index = 0; index < 2 * kBatchMax; ++index) {
      connections_.emplace_back(env, target_, index / kBatchMax, 1, static_cast<Owner&>(*this));
    }
    connections_.emplace_back(env, target_, 0, kBatchMax, static_cast<Owner&>(*this));
    await_replies();
  }

  void play(const bench::Mix& mix, bool is_multiplexed) {
    game_.emplace(data_, mix, ledger_, /*strict=*/false);
    is_multiplexed_ = is_multiplexed;
  }

  // Goes round the node's connections, so no more than `kBatchMax` may be sent before `await_replies`.
  template <typename Write>
  void send(size_t node, bench::Op op, Write write) {
    bench::Connection& connection =
        is_multiplexed_ ? connections_.back() : connections_[(node * kBatchMax) + (sent_++ % kBatchMax)];
    connection.send(op, world_.now(), [&](bench::Request& request) { write(op, request); });
  }
  void send(size_t node, const bench::Op& op) {
    send(node, op, [this](bench::Op& own, bench::Request& request) { game_->write(own, stamp(), request); });
  }
  void await_replies() {
    const auto is_ready = [](const bench::Connection& connection) {
      return connection.has_room() && connection.idle();
    };
    world_.run_until([&] { return std::ranges::all_of(connections_, is_ready); });
  }

 private:
  bench::Stamp stamp() const { return world_.now().time_since_epoch() / 1us; }

  void on_replies(bench::Connection& connection, bench::Op& op, const bench::Replies& replies) override {
    if (!game_) return require(replies.error != nullptr ? failure("{}", replies.error->text) : Status());
    const bench::Verdict verdict = game_->judge(op, replies, stamp());
    if (!verdict.complaint.empty()) require(failure("{}", verdict.complaint));
    if (!verdict.again) return;
    connection.send(op, world_.now(), [&](bench::Request& request) { game_->write(op, stamp(), request); });
  }
  void on_room(bench::Connection& /*connection*/) override {}
  void on_down(bench::Connection& /*connection*/, View cause, bool /*lasting*/) override {
    require(failure("{}", cause));
  }
  void on_lost(bench::Connection& /*connection*/, bench::Op& /*op*/) override {}

  SteppedWorld& world_;
  const bench::Dataset& data_;
  bench::Target target_;
  bench::Ledger ledger_;
  std::optional<bench::Game> game_;  // none while loading
  std::deque<bench::Connection> connections_;
  size_t sent_ = 0;
  bool is_multiplexed_ = false;
};

RequestRig::RequestRig(const bench::Dataset& data) : data_(data) {
  constexpr uint64_t kCacheBytesPerPlayer = 100;  // of about 3,000
  constexpr uint64_t kCacheBytesPerMember = 60;
  form_cluster();
  const uint64_t cache_bytes =
      (2 * kMiB) + (kCacheBytesPerPlayer * data.players) + (kCacheBytesPerMember * data.board_size());
  counted_ = std::make_unique<DataNode>(world_, 0, 2, cache_bytes);
  other_ = std::make_unique<DataNode>(world_, 1, 1, cache_bytes);
  world_.run_until([this] {
    return std::ranges::all_of(std::array{&counted_->node, &other_->node}, [](node::Node* node) {
      return node->state() == feed::NodeState::kServing && node->behaviour() == machine::kBehaviourVersion;
    });
  });
  clients_ = std::make_unique<Clients>(world_, data_, std::vector{counted_->address, other_->address});
  load();
}

RequestRig::~RequestRig() = default;

void RequestRig::form_cluster() {
  io::Env& env = world_.add_process();
  replica_endpoint_ = wire::make_endpoint(env.loop, env.network);
  const std::vector<Bytes> replicas = {Bytes(kReplica)};
  replica_ =
      log::open_replica(env, *replica_endpoint_, {.directory = "/log", .address = replicas[0], .replicas = replicas})
          .value();
  require(replica_endpoint_->listen(kReplica));

  io::Env& operators = world_.add_process();
  const auto endpoint = wire::make_endpoint(operators.loop, operators.network);
  log::Admin admin(operators.loop, *endpoint, replicas);
  std::optional<Status> formed;
  admin.init([&](const Result<ClusterId>& cluster) { formed = cluster.status(); });
  world_.run_until([&] { return formed.has_value(); });
  require(*formed);
}

void RequestRig::load() {
  bench::Loader loader(data_, {});
  bench::Op op;
  for (size_t sent = 1; loader.next(op); ++sent) {
    clients_->send(1, op, [&](const bench::Op& own, bench::Request& request) { loader.write(own, request); });
    if (sent % kBatchMax != 0) continue;
    clients_->await_replies();
    world_.run_for(5ms);
  }
  clients_->await_replies();
  world_.run_for(25s);  // for a checkpoint and an audit, so that neither is owed
}

void RequestRig::prepare(const RequestCase& wanted, size_t batch) {
  case_ = wanted;
  mix_ = mix_for(wanted.classes);
  chooser_.emplace(*mix_, data_, bench::Share{}, /*seed=*/1);
  clients_->play(*mix_, wanted.is_multiplexed);
  for (size_t sent = 0; sent < kWarmingRequests; ++sent) read_uncounted();  // so the connections leave the loop
  batch_ = kBatchMax;
  send(wanted.keys == RequestCase::Keys::kHot ? kWarmingRequests : 4 * kBatchMax);
  batch_ = batch;
  send(4 * kBatchMax);
}

bench::Op RequestRig::next_op() {
  bench::Op op;
  CHECK(chooser_->draw(0us, op));
  if (case_.keys == RequestCase::Keys::kCold) op.player = next_cold_++ % data_.players;
  return op;
}

// A node shares its writes with a client thread only while that reads, as it always does in the `game`.
void RequestRig::read_uncounted() {
  SteppedWorld::Meter& meter = SteppedWorld::meter_of(counted_->env);
  SteppedWorld::Meter counting = std::exchange(meter, {});
  clients_->send(0, {.kind = bench::Kind::kGetCounter});
  clients_->await_replies();
  meter = std::move(counting);
}

void RequestRig::send(size_t requests) {
  for (size_t sent = 0; sent < requests; sent += batch_) {
    if (mix_->write_share() > 0) read_uncounted();
    const Instant next_at = world_.now() + (kRequestGap * batch_);
    for (size_t index = sent; index < std::min(sent + batch_, requests); ++index) {
      clients_->send(case_.on_other_node ? 1 : 0, next_op());
    }
    clients_->await_replies();
    world_.run_until([this] { return counted_->node.applied() >= other_->node.applied(); });
    world_.run_for(next_at - world_.now());
  }
}

void RequestRig::run(size_t requests, Visitor<void(Visitor<void()>)> take_turn) {
  SteppedWorld::Meter& meter = SteppedWorld::meter_of(counted_->env);
  meter = {.take_turn = take_turn};
  send(requests);
  meter = {.counts = meter.counts};
}

RequestRig::Costs RequestRig::count(size_t requests) {
  AllocationCounter counter;
  uint64_t allocations = 0;
  run(requests, [&](Visitor<void()> turn) {
    const uint64_t before = counter.count();
    turn();
    allocations += counter.count() - before;
  });
  const SteppedWorld::Counts& counts = SteppedWorld::meter_of(counted_->env).counts;
  const auto each = [&](uint64_t total) { return static_cast<double>(total) / static_cast<double>(requests); };
  return {each(allocations), each(counts.clock_reads), each(counts.disk_reads), each(counts.turns)};
}

}  // namespace lockstep::testing
