#include "tools/bench/stats.h"

#include <algorithm>
#include <numeric>

namespace lockstep::bench {
namespace {

template <typename T, typename Combine>
void merge_each(std::vector<T>& into, const std::vector<T>& from, Combine combine) {
  into.resize(std::max(into.size(), from.size()));
  for (size_t i = 0; i < from.size(); ++i) std::invoke(combine, into[i], from[i]);
}

}  // namespace

void Findings::add(Bytes text) {
  ++count;
  if (examples.size() < kExamplesMax && std::ranges::count(examples, text) == 0) examples.push_back(std::move(text));
}

void Findings::merge(const Findings& other) {
  for (const Bytes& text : other.examples) add(text);
  count += other.count - other.examples.size();
}

Stats Stats::sized(size_t kinds, size_t nodes) {
  Stats stats;
  stats.kinds.resize(kinds);
  stats.nodes.resize(nodes);
  stats.outcomes.resize(kOutcomeNames.size());
  return stats;
}

void Stats::merge(const Stats& other) {
  merge_each(kinds, other.kinds, &Latencies::merge);
  merge_each(nodes, other.nodes, &Portion<Latencies>::merge);
  merge_each(series, other.series, &Slice::merge);
  merge_each(outcomes, other.outcomes, [](uint64_t& sum, uint64_t more) { sum += more; });
  merge_each(write_beat, other.write_beat, [](uint64_t& bits, uint64_t more) { bits |= more; });
  for (const auto& [cause, count] : other.failures) failures[cause] += count;
  finished_in_time += other.finished_in_time;
  busy_us = std::max(busy_us, other.busy_us);
  visibility.merge(other.visibility);
  lag.merge(other.lag);
  wrong.merge(other.wrong);
  errors.merge(other.errors);
}

void Stats::mark_write(Duration since_start) {
  const auto ms = static_cast<size_t>(since_start / 1ms);
  if (ms / 64 >= write_beat.size()) write_beat.resize((ms / 64) + 1);
  write_beat[ms / 64] |= uint64_t{1} << (ms % 64);
}

Duration Stats::longest_write_pause(Duration length) const {
  Duration longest{};
  Duration pause{};
  for (size_t ms = 0; ms < static_cast<size_t>(length / 1ms); ++ms) {
    const bool wrote = ms / 64 < write_beat.size() && (write_beat[ms / 64] >> (ms % 64) & 1) != 0;
    pause = wrote ? 0ms : pause + 1ms;
    longest = std::max(longest, pause);
  }
  return longest;
}

uint64_t Stats::total() const { return std::reduce(outcomes.begin(), outcomes.end()); }

uint64_t Stats::failed() const {
  return std::reduce(outcomes.begin() + static_cast<size_t>(Outcome::kRefused), outcomes.end());
}

}  // namespace lockstep::bench
