// The store alone, under the traffic that a node's cache lets through: steady cold reads beside batches of changes.
// It loads the directory if that is empty, and otherwise measures. Every answer is checked.
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <deque>

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/random.h"
#include "common/io/system.h"
#include "node/storage/store/store.h"

namespace lockstep::store {
namespace {

struct Settings {
  Options store;
  Bytes shape = "game";
  uint64_t records = 9'000'000;
  double reads_per_s = 30'000;
  double writes_per_s = 60'000;  // before those of one record in one batch are folded
  double pages_per_s = 2'000;
  uint64_t batch_bytes = 7 * kMiB;
  int checkpoint_s = 5;
  int seconds = 120;
  uint64_t seed = 1;
};

// Records are numbered. Names, sizes and values follow from the number, so the data takes no memory.
class Dataset {
 public:
  static constexpr uint64_t kKinds = 9;  // of record that a player has
  static constexpr uint64_t kPages = 20'000;

  explicit Dataset(const Settings& settings) : settings_(settings) {
    Rng rng(1);
    while (text_.size() < 2 * kMiB) {
      Encoder(text_).fixed(rng()).fixed(rng()).fixed(rng()).raw(R"(","state":"active","token":")");
    }
  }

  bool has_players() const { return settings_.shape == "game"; }
  uint64_t count() const { return settings_.records + (has_players() ? kPages : 0); }
  Space space_of(uint64_t record) const { return record < settings_.records || record >= count() ? 1 : 2; }

  static Bytes name_of(uint64_t record) { return fmt::format("record:{}", record); }
  View value_of(uint64_t record) const {
    Rng rng(record);
    const uint64_t offset = rng.below(kMiB);
    return View(text_).substr(offset, size_of(record, rng));
  }

  // Nine in ten go to a twentieth of the players, by Zipf's law, and that group is replaced every three minutes.
  uint64_t draw_written(Rng& rng, double seconds) const {
    if (!has_players()) return rng.below(settings_.records);
    const uint64_t players = settings_.records / kKinds;
    const double active = static_cast<double>(players) / 20;
    const double rank = std::pow(active, rng.fraction());
    const auto generation = static_cast<uint64_t>((seconds / 180) + Rng(static_cast<uint64_t>(rank)).fraction());
    const uint64_t player =
        rng.chance(0.9) ? Rng((generation << 32) + static_cast<uint64_t>(rank)).below(players) : rng.below(players);
    constexpr std::array<uint64_t, 16> kKindsWritten = {0, 0, 0, 0, 1, 1, 1, 2, 2, 2, 2, 3, 4, 5, 7, 8};
    return (player * kKinds) + kKindsWritten[rng.below(kKindsWritten.size())];
  }

 private:
  size_t size_of(uint64_t record, Rng& rng) const {
    if (settings_.shape == "small") return 16 + rng.below(17);
    if (settings_.shape == "large") return (100 * kKiB) + rng.below(200 * kKiB);
    if (record >= settings_.records) return (2 * kKiB) + rng.below(2 * kKiB);
    constexpr std::array<size_t, kKinds> kMeanBytes = {400, 200, 1100, 1200, 16, 160, 80, 16, 16};
    const size_t mean = kMeanBytes[record % kKinds];
    if (record % kKinds != 3) return (mean / 2) + rng.below(mean);
    return std::min(256 * kKiB, static_cast<size_t>(400 / std::pow(1 - rng.fraction(), 1 / 1.45)));
  }

  const Settings& settings_;
  Bytes text_;
};

class NumberedBatch final : public Batch {
 public:
  explicit NumberedBatch(const Dataset& data) : data_(data) {}

  void add(uint64_t record) {
    if (!added_.insert(record).second) return;
    const Bytes name = Dataset::name_of(record);
    entries_.push_back({hash64(name), record, data_.value_of(record), name});
    bytes += name.size() + entries_.back().value.size();
  }
  uint64_t cached_bytes() const { return bytes + (48 * size()); }

  size_t size() const override { return entries_.size(); }
  Change at(size_t index) const override {
    const Entry& entry = entries_[index];
    return {{data_.space_of(entry.record), entry.hash, entry.name}, entry.value};
  }

  uint64_t bytes = 0;

 private:
  struct Entry {
    uint64_t hash;
    uint64_t record;
    View value;
    Bytes name;
  };

  const Dataset& data_;
  std::deque<Entry> entries_;
  absl::flat_hash_set<uint32_t> added_;
};

double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
double to_mb(uint64_t bytes) { return static_cast<double>(bytes) / kMiB; }
double ratio(uint64_t part, uint64_t whole) {
  return static_cast<double>(part) / std::max(1.0, static_cast<double>(whole));
}

double cpu_seconds(int who) {
  rusage usage{};
  getrusage(who, &usage);
  const auto seconds = [](timeval time) {
    return to_seconds(std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec));
  };
  return seconds(usage.ru_utime) + seconds(usage.ru_stime);
}

class Bench final : public Store::Reader {
 public:
  Bench(io::System& system, const Settings& settings, Store& store)
      : system_(system), loop_(system.env().loop), settings_(settings), store_(store), rng_(settings.seed) {
    store.start(*this);
  }

  void load() {
    for (uint64_t record = 0; record < data_.count(); ++record) {
      gathering_->add(record);
      const bool last = record + 1 == data_.count();
      if (gathering_->cached_bytes() < settings_.batch_bytes && !last) continue;
      write(last || store_.wants_checkpoint(), [this] { loop_.stop(0); });
      system_.run();
    }
    fmt::print("loaded {:.0f} MB in {:.1f} s with {:.1f} s of CPU; wrote {:.0f} MB\n", to_mb(batch_bytes_), elapsed(),
               cpu_seconds(RUSAGE_SELF), to_mb(store_.usage().bytes_written));
  }

  void measure() {
    uint64_t live_bytes = 0;
    for (uint64_t record = 0; record < data_.count(); ++record) live_bytes += data_.value_of(record).size() + 14;
    uint64_t passed = 0;
    constexpr uint64_t kAbsentKeys = 200'000;
    const Instant probes_began = loop_.now();
    for (uint64_t index = 0; index < kAbsentKeys; ++index) {
      passed += store_.may_hold(Key::of(1, Dataset::name_of(data_.count() + index))) ? 1 : 0;
    }
    fmt::print("absent keys: {:.2f}% pass the filters, {:.2f} us each\n", 100 * ratio(passed, kAbsentKeys),
               ratio((loop_.now() - probes_began).count(), kAbsentKeys));

    time_listings();

    began_ = last_checkpoint_ = loop_.now();
    const double cpu_before = cpu_seconds(RUSAGE_SELF);
    const double loop_cpu_before = cpu_seconds(RUSAGE_THREAD);
    const uint64_t disk_before = store_.usage().disk_bytes;
    tick_->after(0s);
    system_.run();

    const double loop_cpu = cpu_seconds(RUSAGE_THREAD) - loop_cpu_before;
    const double other_cpu = cpu_seconds(RUSAGE_SELF) - cpu_before - loop_cpu;
    const Usage usage = store_.usage();
    fmt::print("cores: {:.3f} on the loop, making the traffic included, and {:.3f} on other threads\n",
               loop_cpu / elapsed(), other_cpu / elapsed());
    fmt::print("reads: {:.0f}/s, {:.3f} disk reads each; p50 {} us, p99 {} us, p99.9 {} us\n",
               static_cast<double>(answers_) / elapsed(), ratio(usage.disk_reads, answers_), percentile_us(0.5),
               percentile_us(0.99), percentile_us(0.999));
    fmt::print(
        "writes: {:.0f} records/s, {:.1f} MB/s, {:.1f} MB/s to the disk; longest batch {:.0f} ms; {:.1f} s held up\n",
        static_cast<double>(batch_records_) / elapsed(), to_mb(batch_bytes_) / elapsed(),
        to_mb(usage.bytes_written) / elapsed(), 1000 * to_seconds(longest_write_), to_seconds(held_up_));
    fmt::print("disk: {:.0f} MB live; {:.0f} MB at first, {:.0f} MB at most. memory: {:.1f} MB at most\n",
               to_mb(live_bytes), to_mb(disk_before), to_mb(peak_.disk_bytes), to_mb(peak_.memory_bytes));
  }

 private:
  static constexpr Duration kTick = 250us;
  static constexpr size_t kLatencyStepUs = 10;
  static constexpr size_t kReadsUnderWayMax = 10'000;

  struct Read {
    Bytes name;
    uint64_t record = 0;
    Instant issued;
  };

  double elapsed() const { return to_seconds(loop_.now() - began_); }

  void time_listings() {
    constexpr uint64_t kListings = 2000;
    const Instant began = loop_.now();
    const double cpu_before = cpu_seconds(RUSAGE_SELF);
    for (uint64_t index = 0; index < kListings; ++index) {
      store_.list(1, rng_(), 32, [this](const Listing&) { loop_.stop(0); });
      system_.run();
    }
    fmt::print("listings of 32: {:.0f} us each, {:.0f} us of CPU\n", ratio((loop_.now() - began).count(), kListings),
               1e6 * (cpu_seconds(RUSAGE_SELF) - cpu_before) / kListings);
  }

  void tick() {
    const double now_s = elapsed();
    if (now_s >= settings_.seconds) return loop_.stop(0);
    tick_->after(kTick);
    for (; reads_ < now_s * settings_.reads_per_s && under_way_.size() < kReadsUnderWayMax; ++reads_) read();

    if (gathering_->cached_bytes() < settings_.batch_bytes) {
      for (; writes_ < now_s * settings_.writes_per_s && gathering_->cached_bytes() < settings_.batch_bytes;
           ++writes_) {
        gathering_->add(data_.draw_written(rng_, now_s));
      }
      for (; data_.has_players() && pages_ < now_s * settings_.pages_per_s; ++pages_) {
        gathering_->add(settings_.records + rng_.below(Dataset::kPages));
      }
    } else if (writing_) {
      held_up_ += kTick;
    }
    const bool due =
        loop_.now() - last_checkpoint_ >= std::chrono::seconds(settings_.checkpoint_s) || store_.wants_checkpoint();
    if (!writing_ && (due || gathering_->cached_bytes() >= settings_.batch_bytes)) {
      write(due, [] {});
    }
    const Usage usage = store_.usage();
    peak_.disk_bytes = std::max(peak_.disk_bytes, usage.disk_bytes);
    peak_.memory_bytes = std::max(peak_.memory_bytes, usage.memory_bytes);
  }

  void read() {
    const uint64_t record = rng_.below(data_.count());
    auto read = std::make_unique<Read>(Read{Dataset::name_of(record), record, loop_.now()});
    const Key key = Key::of(data_.space_of(record), read->name);
    CHECK(store_.may_hold(key));
    store_.read(key);
    under_way_.emplace(key.name.data(), std::move(read));
  }

  void on_read(const Key& key, std::optional<View> value) override {
    const std::unique_ptr<Read> read = std::move(under_way_.extract(key.name.data()).mapped());
    CHECK(value == data_.value_of(read->record));
    ++latencies_[std::min<size_t>((loop_.now() - read->issued).count() / kLatencyStepUs, latencies_.size() - 1)];
    ++answers_;
  }
  void on_damage(const Status& cause) override { DIE(message_of(cause)); }

  void write(bool checkpoint, Task done) {
    writing_ = std::exchange(gathering_, std::make_unique<NumberedBatch>(data_));
    if (checkpoint) {
      writing_->checkpoint = Bytes(64 * kKiB, 'c');
      last_checkpoint_ = loop_.now();
    }
    batch_bytes_ += writing_->bytes;
    batch_records_ += writing_->size();
    store_.write(*writing_, [this, issued = loop_.now(), done = std::move(done)]() mutable {
      longest_write_ = std::max(longest_write_, loop_.now() - issued);
      writing_.reset();
      done();
    });
  }

  size_t percentile_us(double fraction) const {
    size_t step = 0;
    for (uint64_t seen = latencies_[0]; ratio(seen, answers_) < fraction && seen < answers_;)
      seen += latencies_[++step];
    return (step + 1) * kLatencyStepUs;
  }

  io::System& system_;
  io::Loop& loop_;
  const Settings& settings_;
  Store& store_;
  Dataset data_{settings_};
  Rng rng_;
  std::unique_ptr<io::Alarm> tick_ = loop_.alarm([this] { tick(); });
  Instant began_ = loop_.now();
  Instant last_checkpoint_;

  double reads_ = 0;
  double writes_ = 0;
  double pages_ = 0;
  std::unique_ptr<NumberedBatch> gathering_ = std::make_unique<NumberedBatch>(data_);
  std::unique_ptr<NumberedBatch> writing_;
  absl::flat_hash_map<const void*, std::unique_ptr<Read>> under_way_;

  std::vector<uint32_t> latencies_ = std::vector<uint32_t>(100'000);
  uint64_t answers_ = 0;
  uint64_t batch_bytes_ = 0;
  uint64_t batch_records_ = 0;
  Duration longest_write_{0};
  Duration held_up_{0};
  Usage peak_;
};

int run(const Settings& settings) {
  const std::unique_ptr<io::System> system = io::make_system();
  io::Env& env = system->env();
  const Instant began = env.loop.now();
  auto store = open(env, settings.store);
  if (!store.ok()) DIE(message_of(store.status()));
  fmt::print("opened in {:.3f} s\n", to_seconds(env.loop.now() - began));

  const bool empty = (*store)->snapshot()->checkpoint().empty();
  Bench bench(*system, settings, **store);
  empty ? bench.load() : bench.measure();
  store->reset();
  return 0;
}

}  // namespace
}  // namespace lockstep::store

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  lockstep::store::Settings settings;
  CLI::App app("Loads a store, or measures one that is loaded.");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", settings.store.directory)->required();
  app.add_option("--memory", settings.store.memory_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--disk", settings.store.disk_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--shape", settings.shape)->check(CLI::IsMember({"game", "small", "large"}));
  app.add_option("--records", settings.records);
  app.add_option("--reads", settings.reads_per_s, "a second");
  app.add_option("--writes", settings.writes_per_s, "a second");
  app.add_option("--pages", settings.pages_per_s, "tree pages written a second");
  app.add_option("--batch", settings.batch_bytes)->transform(CLI::AsSizeValue(false));
  app.add_option("--checkpoint-s", settings.checkpoint_s);
  app.add_option("--seconds", settings.seconds);
  app.add_option("--seed", settings.seed);
  CLI11_PARSE(app, argc, argv);
  return lockstep::store::run(settings);
}
