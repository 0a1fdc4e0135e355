// The least data node that exercises the log: its state is a hash of all it has applied. Every node reports to one
// Ledger, which checks the log's promises across them.
#pragma once

#include "log/feed/log_client.h"
#include "log/feed/roster.h"
#include "sim/world.h"

namespace lockstep::testing {

class ToyNode;

inline Bytes on_any_host(View address) { return fmt::format("0.0.0.0{}", address.substr(address.rfind(':'))); }

struct Ledger {
  struct Shown {
    uint64_t hash = 0;  // of the state after it
    UnixMs time = 0;
    Duration at{};  // true time, when it first reached a node
    bool has_writes = false;
  };

  explicit Ledger(sim::World& simulated) : world(simulated) {}
  void violate(Bytes what) { violations.push_back(fmt::format("at {} ms: {}", world.now() / 1ms, what)); }

  sim::World& world;
  std::vector<Shown> history{{}};       // by position
  std::map<Position, UnixMs> promised;  // by barriers: no entry after the position has an earlier time
  std::map<Bytes, ToyNode*, std::less<>> nodes;
  std::vector<Bytes> violations;
  Duration apply_cost{};  // of each proposal, to each node's processor
  UnixMs wall_at_start = 0;
  UnixMs time_lead_max = 0;  // of log time over true time
  uint64_t snapshots = 0;
  uint64_t expulsions = 0;
  Duration visible_after_max{};  // from the first node to the last
};

class ToyNode final : private feed::LogClient::Listener {
 public:
  static constexpr View kDirectory = "/node";

  ToyNode(io::Env& env, Ledger& ledger, feed::ClientOptions options);
  ~ToyNode() override;

  bool write(size_t bytes);  // false if refused
  void read_strictly();
  void pause(bool paused);
  void refuse_checkpoints(bool refusing);
  void set_checkpoint_time(Duration time) { checkpoint_time_ = time; }  // none by default
  void checkpoint();
  void leave_service() { is_in_service_ = false; }  // it runs on, but reports that it does not serve

  bool serving() const;  // it holds a lease
  Position applied() const { return state_.applied; }
  uint64_t acknowledged() const { return acknowledged_; }
  bool idle() const { return unsettled_.empty() && strict_reads_.empty(); }
  UnixMs barrier_time() const { return barrier_time_; }
  const Status& refusal() const { return refusal_; }
  feed::LogClient& client() { return *client_; }
  std::vector<Duration> take_write_times() { return std::exchange(write_times_, {}); }
  Duration take_slowest_write() { return std::exchange(slowest_write_, {}); }

 private:
  struct State {
    ClusterId cluster = 0;
    Position applied = 0;
    uint64_t hash = 0;
    Bytes roster;
    FIELDS(cluster, applied, hash, roster)
  };

  void on_joined(ClusterId cluster, feed::Incarnation incarnation) override;
  void on_entry(feed::Entry entry) override;
  void on_barrier(const feed::Barrier& barrier) override;
  void on_trimmed(Position first) override;
  void on_checkpoint_wanted(Position position) override;
  void on_expelled() override;
  void on_refused(const Status& cause) override;
  const feed::Roster* roster() const override { return &roster_; }

  void connect();
  void install(State state);
  void save(const State& state);
  void copy_from(const std::vector<Bytes>& donors, Position first);
  void record(const feed::Entry& entry);
  void advance();

  io::Env& env_;
  Ledger& ledger_;
  feed::ClientOptions options_;
  std::unique_ptr<wire::Endpoint> endpoint_;
  std::unique_ptr<feed::LogClient> client_;
  std::unique_ptr<io::Alarm> reconnect_;
  std::unique_ptr<io::Alarm> retry_snapshot_;
  std::unique_ptr<io::Alarm> finish_checkpoint_;
  Duration checkpoint_time_{};
  State saving_;
  State state_;
  feed::Roster roster_;
  feed::Incarnation incarnation_ = 0;
  Position checkpointed_ = 0;
  Position checkpoint_wanted_ = 0;
  bool refuses_checkpoints_ = false;
  bool is_in_service_ = true;
  Status refusal_;

  std::deque<Duration> unsettled_;  // when each was proposed
  uint64_t settled_ = 0;
  uint64_t acknowledged_ = 0;
  Duration slowest_write_{};
  std::vector<Duration> write_times_;
  std::deque<std::pair<uint64_t, Position>> strict_reads_;  // a barrier's number, and what any node had seen by then
  std::deque<feed::Barrier> barriers_;
  std::optional<Instant> lease_from_;
  UnixMs barrier_time_ = 0;
};

}  // namespace lockstep::testing
