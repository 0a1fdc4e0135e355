// Which operations a run makes, and to whom they go.
#pragma once

#include <boost/random/discrete_distribution.hpp>
#include <vector>

#include "tools/bench/ledger.h"
#include "tools/bench/template.h"

namespace lockstep::bench {

enum class Wrapping : uint8_t { kPlain, kMulti, kScript };

// The defaults are the `game` workload.
struct MixOptions {
  double write_share = 1.0 / 12;
  double skew = 0.99;
  uint32_t players = 0;  // the first so many of those loaded; 0 for all
  uint32_t active = 50'000;
  double cold_share = 0.1;
  std::optional<double> cold_write_share;
  double turnover_s = 180;  // 0: the active players stay
  double jump_s = 0;        // unless 0, all of them are also replaced at once, so often
  uint32_t counters = kCounters;
  uint32_t traders = 0;  // trades are among the first so many players; 0 for all
  uint32_t lifetime_s = 86'400;
  Wrapping wrapping = Wrapping::kPlain;
  Bytes after_write;           // a command sent behind every write, whose reply is part of its latency
  std::vector<Bytes> only;     // names of classes; `custom` stands for all the user's commands
  std::vector<Bytes> weights;  // name=weight
  std::vector<Bytes> reads;    // command templates
  std::vector<Bytes> writes;
};

struct Class {
  Bytes name;
  bool writes = false;
  double weight = 0;
  std::optional<Template> command;
};

// Immutable, and shared by all threads.
class Mix {
 public:
  static Result<Mix> make(const MixOptions& options);

  const MixOptions& options() const { return options_; }
  const std::vector<Class>& classes() const { return classes_; }  // in the order of `Kind`
  const Class& of(Kind kind) const { return classes_[index_of(kind)]; }
  const std::optional<Template>& after_write() const { return after_write_; }
  double write_share() const { return write_share_; }
  bool needs_game_data() const;

 private:
  friend class Chooser;
  using Table = boost::random::discrete_distribution<uint32_t, float>;

  Status add_commands(const std::vector<Bytes>& texts, bool writes);
  Status weigh();

  MixOptions options_;
  std::vector<Class> classes_;
  std::optional<Template> after_write_;
  double write_share_ = 0;
  Table ranks_, counters_;
};

// One thread's stream of operations.
class Chooser {
 public:
  // All threads of a run have the same `seed`, and so the same active players.
  Chooser(const Mix& mix, const Dataset& data, Share share, uint64_t seed);

  // Draws an operation for this time since the run began, or nothing. Every thread draws the whole run's writes to
  // players and keeps those to its own, which gives each player one writer and leaves the distribution exact.
  // So `draws_per_op` calls give one operation, on average over all threads.
  bool draw(Duration elapsed, Op& op);
  double draws_per_op() const { return draws_per_op_; }

  Op login_step(Kind kind, Player player) { return {.chance = rng_(), .player = player, .kind = kind}; }
  Player own_player() { return share_.at(rng_.below(share_.size(players_))); }
  Rng& rng() { return rng_; }

 private:
  Player anyone(uint32_t among, double cold_share, Duration elapsed);
  Player partner(Player player, Duration elapsed);
  bool is_partitioned(Kind kind) const;

  const Mix& mix_;
  Share share_;
  uint64_t seed_;
  uint32_t players_;
  uint32_t board_;
  Rng rng_;
  Mix::Table kinds_;
  double draws_per_op_ = 1;
  uint64_t counted_ = 0;
};

}  // namespace lockstep::bench
