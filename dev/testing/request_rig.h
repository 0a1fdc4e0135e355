// A whole data node on two cores, with a client thread, and the `game`'s requests to it. It counts what those cost the
// node's loops, from a socket's bytes or the log's entry onward. A second node and a log replica run beside it, and are
// not counted; nor are the kernel and the background threads. Every reply is checked.
#pragma once

#include "log/replica/replica.h"
#include "testing/stepped_world.h"
#include "tools/bench/game.h"

namespace lockstep::testing {

struct RequestCase {
  enum class Keys : uint8_t {
    kHot,   // of a few players, and so in the cache
    kCold,  // of a new player each time
  };

  View name;
  View classes;  // one of the `game`'s; or "reads", "writes" or "sessions", for a mix of those
  Keys keys = Keys::kHot;
  bool on_other_node = false;
  bool is_multiplexed = false;  // a batch goes on one connection
};

constexpr auto kRequestCases = std::to_array<RequestCase>({
    {.name = "get", .classes = "get_session"},
    {.name = "hgetall", .classes = "get_profile"},
    {.name = "reads", .classes = "reads"},
    {.name = "cold-get", .classes = "get_session", .keys = RequestCase::Keys::kCold},
    {.name = "multiplexed", .classes = "sessions", .is_multiplexed = true},
    {.name = "own-set", .classes = "set_session"},
    {.name = "other-writes", .classes = "writes", .on_other_node = true},
    {.name = "other-set", .classes = "set_session", .on_other_node = true},
    {.name = "other-hincrby", .classes = "add_xp", .on_other_node = true},
    {.name = "other-zincrby", .classes = "add_score", .on_other_node = true},
    {.name = "other-cold-hincrby", .classes = "add_xp", .keys = RequestCase::Keys::kCold, .on_other_node = true},
});

class RequestRig {
 public:
  static constexpr size_t kBatchMax = 64;

  struct Costs {             // for each request
    double allocations = 0;  // 0 unless COSTS_ARE_REAL
    double clock_reads = 0;
    double disk_reads = 0;
    double turns = 0;
  };

  // Loads the data. The cache holds the board, and few of the players' other keys.
  explicit RequestRig(const bench::Dataset& data);
  ~RequestRig();

  // Warms the case's keys, its connections and the node's buffers. Then the calls below make its requests, `batch` at a
  // time and on as many connections, at 50,000 a second by the world's clock.
  void prepare(const RequestCase& wanted, size_t batch);
  Costs count(size_t requests);
  // `take_turn` is given each of the counted node's turns, and must call it.
  void run(size_t requests, Visitor<void(Visitor<void()> turn)> take_turn);

 private:
  struct DataNode;
  class Clients;

  void form_cluster();
  void load();
  void read_uncounted();
  void send(size_t requests);
  bench::Op next_op();

  const bench::Dataset data_;
  SteppedWorld world_;
  std::unique_ptr<wire::Endpoint> replica_endpoint_;
  std::unique_ptr<log::Replica> replica_;
  std::unique_ptr<DataNode> counted_;
  std::unique_ptr<DataNode> other_;
  std::unique_ptr<Clients> clients_;

  RequestCase case_;
  size_t batch_ = 1;
  std::optional<bench::Mix> mix_;
  std::optional<bench::Chooser> chooser_;
  bench::Player next_cold_ = data_.players / 3;  // the cache keeps some of the first and the last that were loaded
};

}  // namespace lockstep::testing
