// SLOWLOG, LATENCY and MONITOR, for the commands of this node's clients. A read is timed while it runs, and a request
// that goes through the log from its arrival to its reply.
#pragma once

#include <array>
#include <deque>
#include <map>
#include <mutex>

#include "common/base/relaxed.h"
#include "common/io/loop.h"
#include "node/machine/request.h"
#include "node/server/tally.h"

namespace lockstep::server {

class Connection;
struct Call;
struct InFlight;

// As much of a request as is worth keeping while it is in flight, in case it turns out slow.
class Brief {
 public:
  Brief() = default;
  Brief(const machine::Request& request, bool whole);
  std::vector<Bytes> words() const;

 private:
  View name_;
  uint32_t arguments_ = 0;
  uint32_t first_bytes_ = 0;
  std::array<char, 40> first_;
  std::unique_ptr<std::vector<Bytes>> whole_;
};

class Diagnostics {
 public:
  static constexpr int64_t kSlowEntriesMax = 1024;
  static constexpr size_t kSamplesMax = 160;
  static constexpr View kLocalEvent = "command";
  static constexpr View kLoggedEvent = "logged-command";

  struct Settings {
    int64_t slower_than_us = 10'000;  // negative: never
    int64_t slow_entries = 128;
    int64_t latency_threshold_ms = 0;  // 0: never
  };
  struct SlowEntry {
    int64_t id = 0;
    int64_t unix_seconds = 0;
    Duration duration{};
    std::vector<Bytes> words;
    Bytes address;
    Bytes client_name;
    keyspace::Version stalled_at = 0;  // for `note_stall`
  };
  struct Spikes {
    std::deque<std::pair<int64_t, int64_t>> samples;  // the worst of each second, in milliseconds
    int64_t worst_ms = 0;
  };

  struct Batch {  // of one thread's replies from the log
    std::optional<Instant> time;
    bool noted = false;
  };

  // Commands that take constant time are only sampled, unless the threshold is low enough to catch them.
  class Stopwatch {
   public:
    Stopwatch(Diagnostics& diagnostics, Tally& tally, bool fast)
        : diagnostics_(diagnostics),
          tally_(tally),
          weight_(fast && !diagnostics.notes_fast_commands() ? tally.next_sample_weight() : 1) {
      if (weight_ > 0) started_ = diagnostics.loop_.now();
    }
    void count_wait_since(Instant arrival) { waited_ = std::max(started_, arrival) - arrival; }  // not in the slow log
    void stop(const Connection& connection, const machine::Request& request) {
      if (weight_ > 0) diagnostics_.note_read(connection, request, elapsed());
    }
    void stop(const Call& call, bool secret) {
      if (weight_ > 0) note_call(call, secret);
    }

   private:
    void note_call(const Call& call, bool secret);
    Duration elapsed();

    Diagnostics& diagnostics_;
    Tally& tally_;
    uint32_t weight_;
    Instant started_;
    Duration waited_{};
  };

  explicit Diagnostics(io::Loop& loop) : loop_(loop) {}

  // For a read that has run for so long. The caller sees to its tally.
  void note_read(const Connection& connection, const machine::Request& request, Duration duration);
  // The requests of one batch share a clock read, and only its first slow one is noted: when the log is slow all are,
  // and noting them would add to the load. A try that has blocked is not noted. Gives how long it took.
  Duration note_applied(const Connection& connection, const InFlight& request, const machine::Outcome& outcome);
  // A request from that node has held up all behind it. The slow log names it, and not those that only waited for it.
  void note_stall(View node, const machine::Request& request, const machine::Outcome& outcome, Duration length);
  bool is_slow(Duration duration) const {
    return settings.slower_than_us >= 0 && duration.count() >= settings.slower_than_us;
  }

  bool notes_fast_commands() const { return settings.slower_than_us >= 0 && settings.slower_than_us < 1000; }
  bool monitored() const { return monitored_; }
  void set_monitoring(Connection& connection, bool on);
  void show(const Call& call, bool secret);
  void show(const Connection& connection, const commands::ScriptTrace& trace);

  // Only under a ClientThreads::Hold.
  Settings settings;
  std::deque<SlowEntry> slow_log;  // the newest first
  std::map<View, Spikes> spikes;

 private:
  void show_line(const Connection& sender, int database, View origin, resp::Args args, bool secret);
  void note_local(const Connection& connection, Duration duration, Visitor<std::vector<Bytes>()> words);
  void note_spike(View event, Duration duration);
  void add_slow(Duration duration, std::vector<Bytes> words, Bytes address, Bytes client_name,
                keyspace::Version stalled_at = 0);

  io::Loop& loop_;
  std::mutex mutex_;  // among the threads that note something
  Relaxed<Instant> stall_ended_at_;
  int64_t slow_count_ = 0;
  std::map<uint64_t, Connection*> monitors_;
  Relaxed<bool> monitored_;
};

}  // namespace lockstep::server
