#include "node/storage/store/merge_policy.h"

#include <algorithm>
#include <array>

#include "common/io/loop.h"

namespace lockstep::store {
namespace {

// A run that is a small part of all adds little to the error of their sum.
constexpr uint64_t kSamplesMin = 64;
constexpr uint64_t kSamplesMax = 256;
constexpr uint64_t kSamplesOfAll = 8192;
constexpr double kFanIn = 8;
constexpr size_t kRunsGoal = 12;
constexpr size_t kRoomyRunsGoal = 16;  // which forces fewer merges of little worth, and keeps more garbage
constexpr size_t kWideRunsGoal = 48;
// Spills leave out the records that keep changing, so a few neighbours have little in common, and merging those would
// only copy them. All of one checkpoint's have much in common, and are merged once it is made.
constexpr size_t kRoomySpillsGoal = 40;
constexpr size_t kInputsOfLongMergeMax = 20;

// Leaves those that the run lacks. Their loads from memory overlap.
void remove_held(std::vector<Point>& points, const Run& run) {
  std::array<const Run::Part*, kSamplesMax> parts{};
  for (size_t index = 0; index < points.size(); ++index) {
    parts[index] = run.part_at(points[index]);
    if (parts[index] != nullptr) parts[index]->segment->prefetch(points[index].hash);
  }
  size_t kept = 0;
  for (size_t index = 0; index < points.size(); ++index) {
    if (parts[index] == nullptr || !parts[index]->segment->may_hold(points[index].hash)) points[kept++] = points[index];
  }
  points.resize(kept);
}

uint64_t estimate_live_bytes(const Run& run, RunSpan newer, uint64_t sample_count) {
  uint64_t total_bytes = 0;
  for (const Run::Part& part : run.parts()) total_bytes += part.segment->extent().bytes;
  if (total_bytes == 0) return 0;

  std::vector<Point> live;
  uint64_t part_start = 0;
  const Run::Part* part = run.parts().data();
  for (uint64_t index = 0; index < sample_count; ++index) {
    const uint64_t byte = total_bytes * ((2 * index) + 1) / (2 * sample_count);
    for (; byte - part_start >= part->segment->extent().bytes; ++part) part_start += part->segment->extent().bytes;
    const Segment& segment = *part->segment;
    const size_t sample = (byte - part_start) * segment.samples().size() / segment.extent().bytes;
    const Point point{segment.first().space, segment.samples()[sample]};
    if (point >= run.floor()) live.push_back(point);
  }
  for (const auto& other : newer) {
    io::give_way();
    remove_held(live, *other);
  }
  return total_bytes * live.size() / sample_count;
}

// Frees the most for each byte that it copies, among merges that free a good part of the garbage.
size_t merge_for_space(std::span<const RunWeight> runs, const MergeLimits& limits) {
  const auto replaced_bytes = [](const RunWeight& run) { return run.data_bytes - run.live_bytes - run.erasure_bytes; };
  uint64_t all_garbage = 0;
  for (const RunWeight& run : runs)
    all_garbage += replaced_bytes(run) + (limits.includes_oldest ? run.erasure_bytes : 0);
  if (all_garbage <= limits.garbage_bytes) return 0;

  size_t best = 0;
  double best_yield = 0;
  uint64_t garbage = 0;
  uint64_t live = 1;
  uint64_t erasures = 0;
  for (size_t count = 1; count <= runs.size(); ++count) {
    const bool takes_all = count == runs.size();
    garbage = takes_all ? all_garbage : garbage + replaced_bytes(runs[count - 1]);
    live += runs[count - 1].live_bytes;
    erasures = takes_all && limits.includes_oldest ? 0 : erasures + runs[count - 1].erasure_bytes;
    const double yield = static_cast<double>(garbage) / static_cast<double>(live + erasures);
    if (garbage >= all_garbage / 4 && yield >= best_yield) std::tie(best, best_yield) = std::pair(count, yield);
  }
  return best;
}

size_t merge_for_memory(std::span<const RunWeight> runs, const MergeLimits& limits) {
  if (!limits.includes_oldest) return 0;
  uint64_t newer_bytes = 0;
  for (const RunWeight& run : runs.first(runs.size() - 1)) newer_bytes += run.index_bytes;
  return newer_bytes > std::max(limits.newer_index_bytes, runs.back().index_bytes / 4) ? runs.size() : 0;
}

// Tables that were made while the store was small are small, and each takes a descriptor.
size_t merge_for_files(std::span<const RunWeight> runs, const MergeLimits& limits) {
  size_t tables = 0;
  for (const RunWeight& run : runs) tables += run.tables;
  return limits.includes_oldest && tables > limits.tables ? runs.size() : 0;
}

// Waits until a merge replaces many times the bytes of its largest input, so that no byte is copied often.
size_t merge_for_count(std::span<const RunWeight> runs, const MergeLimits& limits) {
  if (limits.are_spills && limits.has_room && runs.size() <= kRoomySpillsGoal) return 0;
  const uint64_t small_run_bytes = limits.small_run_bytes;
  size_t best = 0;
  double best_fan_in = 1;
  uint64_t replaced = 0;
  uint64_t largest = small_run_bytes;
  for (size_t count = 1; count <= runs.size(); ++count) {
    replaced += std::max(runs[count - 1].data_bytes, small_run_bytes);
    largest = std::max(largest, runs[count - 1].live_bytes + runs[count - 1].erasure_bytes);
    const double fan_in = static_cast<double>(replaced) / static_cast<double>(largest);
    if (fan_in > best_fan_in) std::tie(best, best_fan_in) = std::pair(count, fan_in);
  }
  const size_t narrow_goal = limits.has_room ? kRoomyRunsGoal : kRunsGoal;
  const size_t goal = limits.width > 1 ? kWideRunsGoal : narrow_goal;
  return best_fan_in >= kFanIn * static_cast<double>(limits.width) || runs.size() > goal ? best : 0;
}

// A merge's inputs all stay until it ends. With dozens of them writes would wait, and scans crawl, for all that time,
// so the small ones are merged first.
size_t first_step_of(std::span<const RunWeight> inputs, size_t width) {
  if (inputs.size() <= kInputsOfLongMergeMax * width) return inputs.size();
  uint64_t all_bytes = 0;
  for (const RunWeight& run : inputs) all_bytes += run.data_bytes;
  size_t count = 0;
  for (uint64_t bytes = 0; count < inputs.size() && (bytes += inputs[count].data_bytes) <= all_bytes / 4;) ++count;
  return count > inputs.size() / 3 ? count : inputs.size();
}

}  // namespace

std::vector<RunWeight> weigh(RunSpan runs) {
  uint64_t all_bytes = 1;
  for (const auto& run : runs) all_bytes += run->data_bytes();
  std::vector<RunWeight> weights;
  for (size_t index = 0; index < runs.size(); ++index) {
    const Run& run = *runs[index];
    const uint64_t samples = std::clamp(kSamplesOfAll * run.data_bytes() / all_bytes, kSamplesMin, kSamplesMax);
    const uint64_t in_force = std::min(estimate_live_bytes(run, runs.first(index), samples), run.data_bytes());
    __uint128_t all_erasures = 0;
    for (const auto& table : run.contents().tables) all_erasures += table->id().erasure_bytes;
    const auto erasures = static_cast<uint64_t>(all_erasures * in_force / (run.data_bytes() + 1));
    weights.push_back(
        {run.data_bytes(), in_force - erasures, run.index_bytes(), run.contents().tables.size(), erasures});
  }
  return weights;
}

bool is_quiet(uint64_t recent_write_bytes, uint64_t garbage_bytes) {
  return recent_write_bytes < std::min(garbage_bytes / 100, 16 * kMiB);
}

size_t choose_merge(std::span<const RunWeight> runs, const MergeLimits& limits) {
  if (runs.empty()) return 0;
  return first_step_of(runs.first(std::max({merge_for_space(runs, limits), merge_for_memory(runs, limits),
                                            merge_for_files(runs, limits), merge_for_count(runs, limits)})),
                       limits.width);
}

}  // namespace lockstep::store
