#include "tools/bench/mix.h"

#include <cmath>

#include "common/base/logging.h"
#include "common/base/numbers.h"

namespace lockstep::bench {
namespace {

constexpr double kCounterSkew = 1.1;
constexpr double kWeightMax = 1e9;
constexpr size_t kCustomMax = 200;
constexpr int kPartnerTriesMax = 16;  // for each thread that shares the players

std::vector<double> zipf(uint32_t size, double skew) {
  std::vector<double> weights(size);
  for (uint32_t rank = 0; rank < size; ++rank) weights[rank] = std::pow(rank + 1, -skew);
  return weights;
}

}  // namespace

Result<Mix> Mix::make(const MixOptions& options) {
  Mix mix;
  mix.options_ = options;
  for (const KindInfo& kind : kKinds) mix.classes_.push_back({Bytes(kind.name), kind.writes, kind.weight});
  mix.classes_.resize(index_of(Kind::kCustom));
  if (options.reads.size() + options.writes.size() > kCustomMax) return failure("at most {} commands fit", kCustomMax);
  RETURN_IF_ERROR(mix.add_commands(options.reads, false));
  RETURN_IF_ERROR(mix.add_commands(options.writes, true));
  if (!options.after_write.empty()) {
    Result<Template> command = Template::parse(options.after_write);
    RETURN_IF_ERROR(command.status());
    mix.after_write_ = *std::move(command);
  }
  RETURN_IF_ERROR(mix.weigh());
  mix.ranks_ = Table(zipf(options.active, options.skew));
  mix.counters_ = Table(zipf(options.counters, kCounterSkew));
  return mix;
}

Status Mix::add_commands(const std::vector<Bytes>& texts, bool writes) {
  for (size_t i = 0; i < texts.size(); ++i) {
    Result<Template> command = Template::parse(texts[i]);
    RETURN_IF_ERROR(command.status());
    classes_.push_back({fmt::format("{}{}", writes ? "write" : "read", i + 1), writes, 100, *std::move(command)});
  }
  return {};
}

// Leaves each class's weight as its share of all operations.
Status Mix::weigh() {
  const auto named = [](const Class& kind, View name) {
    return !name.empty() && (kind.name == name || (kind.command && name == "custom"));
  };
  const auto unknown = [](View name) {
    return failure("no class of operation is called {}; `lockstep bench run --help` lists them", quoted(name));
  };
  for (const Bytes& name : options_.only) {
    if (std::ranges::none_of(classes_, [&](const Class& kind) { return named(kind, name); })) return unknown(name);
  }
  for (Class& kind : classes_) {
    const bool chosen = std::ranges::any_of(options_.only, [&](View name) { return named(kind, name); });
    if (!options_.only.empty()) kind.weight = chosen ? std::max(kind.weight, 1.0) : 0;
  }
  for (const View setting : options_.weights) {
    const View name = setting.substr(0, setting.find('='));
    const auto kind = std::ranges::find_if(classes_, [&](const Class& each) { return named(each, name); });
    if (kind == classes_.end()) return unknown(name);
    const View number = setting.substr(std::min(name.size() + 1, setting.size()));
    kind->weight = parse_double(number).value_or(-1);
    if (kind->weight < 0 || kind->weight > kWeightMax) {
      return failure("{} should be a class, `=` and a weight from 0 to {}", quoted(setting), kWeightMax);
    }
  }
  double reads = 0;
  double writes = 0;
  for (const Class& kind : classes_) (kind.writes ? writes : reads) += kind.weight;
  if (reads + writes == 0) return failure("every class of operation has a weight of 0");
  write_share_ = reads == 0 || writes == 0 ? writes / (reads + writes) : options_.write_share;
  for (Class& kind : classes_) {
    if (kind.weight > 0) kind.weight *= kind.writes ? write_share_ / writes : (1 - write_share_) / reads;
  }
  return {};
}

bool Mix::needs_game_data() const {
  return std::ranges::any_of(classes_, [](const Class& kind) { return kind.weight > 0 && !kind.command; });
}

Chooser::Chooser(const Mix& mix, const Dataset& data, Share share, uint64_t seed)
    : mix_(mix),
      share_(share),
      seed_(seed),
      players_(mix.options().players == 0 ? data.players : mix.options().players),
      board_(mix.options().players == 0 ? data.board_size() : players_),
      rng_(scramble(seed, share.index)) {
  std::vector<double> weights;
  for (const Class& kind : mix.classes()) {
    weights.push_back(kind.weight * (is_partitioned(static_cast<Kind>(weights.size())) ? share.count : 1));
  }
  draws_per_op_ = std::reduce(weights.begin(), weights.end());
  kinds_ = Mix::Table(weights);
}

bool Chooser::is_partitioned(Kind kind) const {
  return index_of(kind) < kGameKinds && info_of(kind).writes && kind != Kind::kAddCounter;
}

// Each rank of the active group passes to a new player once a turnover, at a moment of its own.
Player Chooser::anyone(uint32_t among, double cold_share, Duration elapsed) {
  if (rng_.chance(cold_share)) return rng_.below(among);
  Rng holder(seed_ ^ (uint64_t{mix_.ranks_(rng_)} << 32));
  const auto periods = [&](double period_s) {
    return period_s == 0 ? 0 : std::chrono::duration<double>(elapsed).count() / period_s;
  };
  const auto generation = static_cast<uint64_t>(periods(mix_.options().turnover_s) + holder.fraction());
  const auto jumps = static_cast<uint64_t>(periods(mix_.options().jump_s));
  return Rng(holder() + generation + (jumps << 32)).below(among);
}

Player Chooser::partner(Player player, Duration elapsed) {
  const MixOptions& options = mix_.options();
  for (uint32_t tries = 0; tries < kPartnerTriesMax * share_.count; ++tries) {
    const Player other = options.traders != 0 ? rng_.below(std::min(options.traders, players_))
                                              : anyone(players_, options.cold_share, elapsed);
    if (other != player && share_.owns(other)) return other;
  }
  return player >= share_.count ? player - share_.count : player + share_.count;
}

bool Chooser::draw(Duration elapsed, Op& op) {
  const MixOptions& options = mix_.options();
  op.kind = static_cast<Kind>(kinds_(rng_));
  op.chance = rng_();
  const Class& kind = mix_.of(op.kind);
  const double cold_share = kind.writes ? options.cold_write_share.value_or(options.cold_share) : options.cold_share;
  if (kind.command) {
    if (const auto range = kind.command->skewed_range()) op.player = anyone(*range, cold_share, elapsed);
    if (kind.command->counts()) op.ticket = share_.at(counted_++);
    return true;
  }
  const Aspect aspect = info_of(op.kind).aspect;
  if (aspect == Aspect::kCounter) {
    op.player = mix_.counters_(rng_);
  } else if (is_trade(op.kind) && options.traders != 0) {
    op.player = rng_.below(std::min(options.traders, players_));
  } else {
    op.player = anyone(aspect == Aspect::kBoard ? board_ : players_, cold_share, elapsed);
  }
  if (is_partitioned(op.kind) && !share_.owns(op.player)) return false;
  if (is_trade(op.kind)) op.other = partner(op.player, elapsed);
  return true;
}

}  // namespace lockstep::bench
