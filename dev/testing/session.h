// Commands run as a node runs them, without a log or a socket.
//
//   testing::Session redis({.all_cold = true});
//   EXPECT_EQ(redis("SET k v"), "OK");            // words split at spaces; the reply as resp::describe prints it
//   EXPECT_EQ(redis({"SET", "k", "a b"}), "OK");
#pragma once

#include "node/machine/run/runner.h"
#include "sim/world.h"
#include "testing/memory_store.h"

namespace lockstep::testing {

class Session {
 public:
  struct Options {
    bool all_cold = false;  // every record leaves memory before every command
    size_t cache_bytes = kGiB;
    uint64_t seed = 1;
    resp::Protocol protocol = resp::Protocol::kResp2;
  };

  Session() : Session(Options{}) {}
  explicit Session(Options options);

  Bytes operator()(View words);
  Bytes operator()(const char* words) { return (*this)(View(words)); }
  Bytes operator()(std::initializer_list<View> args) { return (*this)(resp::Args(args)); }
  Bytes operator()(const std::vector<Bytes>& args);
  Bytes operator()(resp::Args args);
  Bytes raw(resp::Args args);                  // the reply's own bytes
  Bytes run(const machine::Request& request);  // likewise, for transactions, watches and ONCE

  // Runs `body` as a write until it is not cold, so it must bear being run several times.
  void transact(Visitor<void(keyspace::Context&)> body);
  void sweep();  // until nothing is due
  void sweep_once();
  void go_cold();
  std::shared_ptr<const store::Snapshot> checkpoint();

  cache::Cache& cache() { return cache_; }
  MemoryStore& store() { return store_; }
  uint64_t fingerprint() const { return runner_.fingerprint(); }
  uint64_t units() { return runner_.txn().units(); }                 // that the last command was charged
  uint64_t allowance_units() { return runner_.txn().disk_units(); }  // and toward its allowance alone
  uint64_t peak_bytes() { return runner_.txn().peak_bytes(); }

  Options options;
  keyspace::Catalog catalog;
  UnixMs now = 1'700'000'000'000;  // log time; tests move it
  bool full = false;
  bool is_dry = false;              // commands are undone, as in a preflight
  uint64_t allowance = UINT64_MAX;  // in units
  int database = 0;
  keyspace::Effects* effects = nullptr;
  const machine::Rerun* rerun = nullptr;
  bool lists_no_effects = false;
  keyspace::Version version = 0;
  // Of the last command.
  machine::Outcome outcome;
  std::vector<keyspace::Event> events;
  int restarts = 0;

 private:
  void list_events();

  keyspace::Events emitted_;
  Bytes run(const machine::Request* request, uint32_t sweep_pass = 0);
  void before_command();
  void write(std::optional<Bytes> checkpoint);
  void await(const cache::Hold& hold);

  sim::World world_;
  io::Env& env_;
  MemoryStore store_;
  cache::Cache cache_;
  machine::Runner runner_;
  uint64_t commands_ = 0;
  std::shared_ptr<const store::Snapshot> snapshot_;
};

}  // namespace lockstep::testing
