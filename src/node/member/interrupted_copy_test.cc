// A node copies a peer while writes go on, and something goes wrong at a random step of that.
#include <gtest/gtest.h>

#include "common/base/logging.h"
#include "sim/cluster/connection.h"
#include "sim/cluster/invariants.h"
#include "testing/seeds.h"
#include "testing/store_driver.h"

namespace lockstep::node {
namespace {

class InterruptedCopy {
 public:
  explicit InterruptedCopy(uint64_t seed) : world_(seed) {}

  Bytes run() {
    if (cluster_.nodes().size() < 3) return {};
    if (!heals()) return "no start";
    const sim::Invariants invariants(cluster_, verdict_);
    sim::Member& node = cluster_.node(0);
    write(300);
    world_.run_for(3s);
    const sim::DiskImage old = node.machine.disk().copy();
    write(100);
    node.crash(false);
    write(700);
    world_.run_for(3s);
    if (rng_.chance(0.6)) node.lose_disk(false, rng_.chance(0.5) ? old : sim::DiskImage());
    for (sim::Member& each : cluster_.nodes()) {
      if (rng_.chance(0.5)) each.machine.disk().timing() = {{1ms, 3ms}, {1ms, 3ms}, {1ms, 20ms}};
    }
    for (uint64_t rounds = 1 + rng_.below(4); rounds > 0; --rounds) {
      for (sim::Member* member : cluster_.members()) member->start();
      const uint64_t step = node.machine.disk().changes() + rng_.below(rng_.chance(0.5) ? 20 : 400);
      for (int tries = 0; tries < 200 && node.machine.disk().changes() < step; ++tries) {
        write_without_waiting();
        world_.run_until([&] { return node.machine.disk().changes() >= step; }, 10ms);
      }
      strike(node);
      for (uint64_t tries = rng_.below(rng_.chance(0.2) ? 400 : 40); tries > 0; --tries) {
        write_without_waiting();
        world_.run_for(10ms);
      }
      mend();
    }
    const Duration mended = world_.now();
    while (world_.now() < mended + 15s && !cluster_.healthy()) {
      for (sim::Member* member : cluster_.members()) member->start();
      write_without_waiting();
      world_.run_for(20ms);
    }
    if (!cluster_.healthy()) return story_ + " did not heal" + cluster_.describe();
    world_.run_for(7s);
    for (sim::Member* member : cluster_.members()) member->start();
    if (!heals()) return story_ + " fell ill again" + cluster_.describe();
    if (damaged_) {  // a digest reads all, and so finds what is left of that
      digest_of(0);
      if (!heals()) return story_ + " was not repaired" + cluster_.describe();
    }
    const Bytes digest = digest_of(1);
    if (digest.size() != 32 || digest != digest_of(0) || digest != digest_of(2)) return story_ + " digests differ";
    if (!damaged_ && node.found_wrong()) return story_ + " found wrong";
    return verdict_.text().empty() ? "" : story_ + verdict_.text();
  }

 private:
  bool heals() {
    return world_.run_until([&] { return cluster_.healthy(); }, 15s);
  }

  void write_without_waiting() {
    if (!writer_ || !writer_->sound()) writer_.emplace(cluster_, verdict_, 1 + rng_.below(2));
    if (!writer_->idle()) return;
    const Bytes key = std::to_string(rng_.below(400));
    const Bytes value = testing::random_bytes(rng_, rng_.below(rng_.chance(0.01) ? 400'000 : 12'000));
    const uint64_t kind = rng_.below(1000);
    if (kind < 50) return writer_->send({"SELECT", std::to_string(rng_.below(3))});
    if (kind < 52) return writer_->send({"FLUSHDB"});
    if (kind < 56) return writer_->send({"SWAPDB", "0", "1"});
    if (kind < 150) return writer_->send({"DEL", key, "h" + key});
    if (kind < 400) return writer_->send({"HSET", "h" + key.substr(0, 1), key, value});
    writer_->send({"SET", key, value});
  }
  void write(int count) {
    while (count-- > 0) {
      write_without_waiting();
      world_.run_until([&] { return writer_->idle(); }, 5s);
    }
  }
  Bytes digest_of(size_t node) {
    sim::Connection connection(cluster_, verdict_, node);
    Bytes text;
    connection.send({"LOCKSTEP", "DIGEST"}, [&](const sim::Answer& answer) {
      text = answer.is(resp::Type::kArray) ? answer.value.items.back().text : answer.value.text;
    });
    world_.run_until([&] { return connection.idle(); }, 30s);
    return text;
  }

  void strike(sim::Member& node) {
    sim::Disk& disk = node.machine.disk();
    sim::Member& donor = cluster_.node(cluster_.node(1).figure("snapshot_bytes_sent") > 0 ? 1 : 2);
    const uint64_t kind = rng_.below(16);
    story_ += fmt::format(" {}", kind);
    if (kind < 2) node.crash(kind == 0);
    if (kind == 2) node.stop();
    if (kind == 3) disk.set_capacity(disk.used_bytes() + rng_.below(kMiB));
    if (kind == 4) disk.fail_at_random(0.02, true);
    if (kind == 5) disk.fail_reads(true);
    if (kind == 6) disk.hang(true);
    if (kind == 7) donor.crash(true);
    if (kind == 8) donor.stop();
    if (kind == 9) donor.pause();
    if (kind == 10) world_.network().isolate("node0");
    if (kind == 11) {
      for (sim::Member* member : cluster_.members()) member->crash(true);
    }
    if (kind == 12) remove();
    if (kind == 13 || kind == 14) {
      if (rng_.chance(0.5)) node.crash(true);
      const std::vector<Bytes> paths = disk.paths();
      for (int count = 0; count < 3 && !paths.empty(); ++count) {
        const Bytes& path = paths[rng_.below(paths.size())];
        const uint64_t size = (*disk.open(path, io::Access::kBuffered))->size();
        if (size > 0) kind == 13 ? disk.spoil_sector(path, rng_.below(size)) : disk.flip_bit(path, rng_.below(size));
      }
    }
    if (kind == 15) donor.machine.disk().hang(true);
    damaged_ = damaged_ || kind == 4 || kind == 5 || kind == 13 || kind == 14;
  }

  void remove() {
    const auto ended = std::make_shared<bool>();
    cluster_.admin().command(log::RemoveNode{"node0:7000"}, [](View) {}, [ended](const Status&) { *ended = true; });
    world_.run_until([&] { return *ended; }, 60s);
  }

  void mend() {
    world_.network().heal();
    for (sim::Member& member : cluster_.nodes()) {
      sim::Disk& disk = member.machine.disk();
      disk.set_capacity(UINT64_MAX);
      disk.fail_at_random(0);
      disk.fail_reads(false);
      disk.hang(false);
      member.resume();
    }
  }

  sim::World world_;
  Rng& rng_ = world_.rng();
  sim::Verdict verdict_{world_};
  sim::Cluster cluster_{world_};
  std::optional<sim::Connection> writer_;
  Bytes story_;
  bool damaged_ = false;
};

TEST(InterruptedCopy, EndsInTimeWithTheRightDataOnceTheFaultsDo) {
  set_least_severity(Severity::kFatal);
  const auto [first, count] = testing::seeds(2);
  for (uint64_t seed = first; seed < first + count; ++seed)
    EXPECT_EQ(InterruptedCopy(seed).run(), "") << "seed " << seed;
}

}  // namespace
}  // namespace lockstep::node
