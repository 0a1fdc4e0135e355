#include "node/storage/store/snapshot.h"

#include <algorithm>
#include <mutex>

#include "node/storage/store/cursor.h"
#include "node/storage/store/outflow.h"
#include "node/storage/store/read_ahead.h"

namespace lockstep::store {
namespace {

constexpr size_t kParkedValueBytesMax = kMiB;
constexpr size_t kParkedWalksMax = 2;
constexpr size_t kReadsTogetherMax = 24;
constexpr size_t kBytesTogetherMax = 512 * kKiB;  // a walk of a tree holds so much at each level

class RunsSnapshot final : public Snapshot {
 public:
  RunsSnapshot(io::Disk& disk, Runs runs, SharedBytes checkpoint, ScanMemory memory, const History& history)
      : disk_(disk),
        runs_(std::move(runs)),
        checkpoint_(std::move(checkpoint)),
        memory_(std::move(memory)),
        history_(history) {}

  View checkpoint() const override { return *checkpoint_; }

  Result<std::optional<Bytes>> get(const Key& key) const override {
    Window window(0);
    return get_through(window, key);
  }

  Status get_each(std::span<const Key> keys, Visitor<bool(std::optional<Bytes>)> visit) const override {
    for (size_t next = 0; next < keys.size();) {
      for (Window& window : read_first_of(keys.subspan(next))) {
        Result<std::optional<Bytes>> value = get_through(window, keys[next++]);
        window = Window(0);
        if (!value.ok()) return value.status();
        if (!visit(*std::move(value))) return {};
      }
    }
    return {};
  }

  Status scan(Space space, uint64_t hash, Visitor<bool(const Key&, View)> visit) const override {
    const Point from{space, hash};
    Walk walk = resume(from);
    if (!walk.cursor) {
      walk.ahead = take_read_ahead();
      walk.cursor = std::make_unique<MergedCursor>(
          runs_, from,
          walk.ahead ? walk.ahead->windows(runs_) : windows_for(runs_, memory_.ahead_bytes / 4, io::kBlockBytes));
      walk.began = from;
      walk.at = walk.cursor->next();
    }
    Bytes scratch;
    for (; walk.at != nullptr; walk.at = walk.cursor->next()) {
      const Key& key = walk.at->key();
      if (!walk.at->record().erased() && Point::of(key) >= from) {
        const std::optional<View> value = walk.at->value(scratch);
        if (!value) break;
        if (!visit(key, *value)) {
          if (value->size() <= kParkedValueBytesMax) park(std::move(walk));
          return absl::OkStatus();
        }
      }
      walk.passed = Point::of(key);
    }
    return walk.cursor->status();
  }

  void end_scans() const override {
    const std::lock_guard lock(mutex_);
    parked_.clear();
  }

  Stock stock() const override {
    Stock stock{history_};
    for (const auto& run : runs_) {
      for (const auto& [table, segment] : run->parts())
        stock.space_bytes[segment->first().space] += segment->extent().bytes;
    }
    return stock;
  }

  std::unique_ptr<Outflow> changes(const Range& range, Since since) const override {
    return make_outflow(disk_, runs_, range, since, memory_.ahead_bytes / 2);
  }

 private:
  Result<std::optional<Bytes>> get_through(Window& window, const Key& key) const {
    Bytes scratch;
    RunSpan rest = runs_;
    while (const std::optional<Location> location = locate(rest, Point::of(key))) {
      const auto [table, extent] = *location;
      const Result<View> blocks = window.read(*table, extent);
      RETURN_IF_ERROR(blocks.status());
      const Search search = search_blocks(*blocks, {table->id().number, extent.offset}, key.name, scratch);
      if (search.outcome == Search::kDamaged) return table->damage(extent.offset);
      if (search.outcome == Search::kFound) return std::optional<Bytes>(search.value);
      if (search.outcome == Search::kErased) break;
    }
    return std::optional<Bytes>();
  }

  // A window for each of the first keys, on the blocks where it is likely to be. What fails is read again later.
  std::vector<Window> read_first_of(std::span<const Key> keys) const {
    std::vector<std::optional<Location>> locations;
    uint64_t bytes = 0;
    for (const Key& key : keys.first(std::min(keys.size(), kReadsTogetherMax))) {
      RunSpan runs = runs_;
      const std::optional<Location> location = locate(runs, Point::of(key));
      bytes += location ? location->blocks.bytes : 0;
      if (bytes > kBytesTogetherMax && !locations.empty()) break;
      locations.push_back(location);
    }
    std::vector<Window> windows;
    while (windows.size() < locations.size()) windows.emplace_back(0);
    disk_.overlap(locations.size(), [&](size_t index) {
      if (const auto& location = locations[index])
        windows[index].read(*location->table, location->blocks).IgnoreError();
    });
    return windows;
  }

  // Null while too many other scans have one.
  std::shared_ptr<ReadAhead> take_read_ahead() const {
    if (memory_.scans->fetch_add(1) >= memory_.scans_max) {
      --*memory_.scans;
      return nullptr;
    }
    return {new ReadAhead(disk_, runs_, memory_.ahead_bytes), [scans = memory_.scans](ReadAhead* ahead) {
              delete ahead;
              --*scans;
            }};
  }

  // A long scan comes in many calls. Going on from where the last one stopped saves a seek in every run, and keeps
  // what was read ahead.
  struct Walk {
    std::shared_ptr<ReadAhead> ahead;
    std::unique_ptr<MergedCursor> cursor;
    Point began;
    RunCursor* at = nullptr;
    std::optional<Point> passed;  // of the record before `at`

    bool leads_to(Point from) const {
      const Point here = Point::of(at->key());
      return (passed ? *passed < from : began <= from) &&
             (from <= here || (from.space == here.space && from.hash - here.hash == 1));
    }
  };

  Walk resume(Point from) const {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find_if(parked_, [&](const Walk& walk) { return walk.leads_to(from); });
    if (found == parked_.end()) {
      if (parked_.size() == kParkedWalksMax) parked_.erase(parked_.begin());  // before the new one takes memory
      return {};
    }
    Walk walk = std::move(*found);
    parked_.erase(found);
    return walk;
  }

  void park(Walk walk) const {
    const std::lock_guard lock(mutex_);
    if (parked_.size() == kParkedWalksMax) parked_.erase(parked_.begin());
    parked_.push_back(std::move(walk));
  }

  io::Disk& disk_;
  Runs runs_;
  SharedBytes checkpoint_;
  ScanMemory memory_;
  History history_;
  mutable std::mutex mutex_;
  mutable std::vector<Walk> parked_;
};

}  // namespace

std::shared_ptr<const Snapshot> make_snapshot(io::Disk& disk, Runs runs, SharedBytes checkpoint, ScanMemory memory,
                                              const History& history) {
  return std::make_shared<RunsSnapshot>(disk, std::move(runs), std::move(checkpoint), std::move(memory), history);
}

}  // namespace lockstep::store
