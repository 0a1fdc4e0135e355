#include "tools/transfer/backup.h"

#include <atomic>

#include "common/base/logging.h"
#include "tools/transfer/archive.h"
#include "tools/transfer/log_tail.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kBetweenCommits = 500ms;
constexpr Duration kBetweenChecksMin = 2s;
constexpr int kRestPerCheck = 20;     // so that reading the backup again takes little of its disk's time
constexpr Duration kRecheckFor = 5s;  // a disk may fail reads for a moment
constexpr int kHeadTriesMax = 5;      // an election may replace the last entry

Status lost_history() {
  return failure(
      "the log was rebuilt without some of the entries in this backup. It can still be restored as it is; start a new "
      "one in another directory");
}

// Appends the log to the archive, also while the snapshot is copied.
class Recorder final : private LogTail::Owner {
 public:
  // The last entry that the backup has is read once more, and compared. A new backup reads the one before its first, so
  // that the log knows which history it follows.
  Recorder(Origin& origin, Archive& archive)
      : errand_(origin.errand),
        archive_(archive),
        tail_(origin,
              archive.whole() ? std::min(archive.contents().last, archive.last_stamp().position - 1)
                              : archive.contents().last - 1,
              *this) {
    if (archive.whole()) tail_.expect(archive.last_stamp());
  }

  // The snapshot must be of the same history as the entries.
  void match(raft::Stamp snapshot) {
    if (!tail_.expect(snapshot)) fail("the log was rebuilt while the snapshot was copied; run this again");
  }

  void record_for(Duration time) {
    errand_.sleep(time);
    must(write_status_);
    archive_.commit();  // also if the log has ended, whose error tells how far the backup reaches
    must(tail_.status());
  }

  // Tells the replicas how recent the backup is, without waiting for them. Call it just after `record_for`.
  void report(Origin& origin) {
    if (std::exchange(is_reporting_, true)) return;
    reporter_.emplace(errand_.env().loop, origin.endpoint, origin.replicas);
    if (goal_ && archive_.contents().last >= goal_->commit) {
      note_idle(*goal_);
      reporter_->tell_of_backup(std::exchange(goal_, std::nullopt)->time);
    }
    reporter_->survey([this](const log::Survey& survey) {
      is_reporting_ = false;
      const log::Standing* leader = log::leader_in(survey);
      if (leader != nullptr && log::is_followed(*leader, survey) && !goal_) goal_ = Origin::Head::of(*leader, survey);
    });
  }

  void reach(Position position) {
    tail_.reach(position);
    record_for(0s);
  }

  // After an order, the log may end at a position that the backup has from another history.
  void reach_head(Origin& origin) {
    for (int tries = 0; tries < kHeadTriesMax; ++tries) {
      const Origin::Head head = origin.head();
      reach(std::max(head.commit, archive_.snapshot().position));
      if (tail_.expect({head.term, head.commit})) return note_idle(head);
    }
    must(lost_history());
  }

 private:
  void note_idle(const Origin::Head& head) {
    if (tail_.read() >= head.commit && tail_.expect({head.term, head.commit}))
      archive_.note_idle({head.commit, head.idle_until});
  }

  Status take(feed::Entry entry) override {
    try {
      if (entry.position > archive_.contents().last) archive_.append(entry);
    } catch (const Failed& failed) {  // which must not pass through the loop
      write_status_ = failed.cause;
    }
    return write_status_;
  }
  Status forked() const override { return lost_history(); }
  Status silent() const override {
    return failure(
        "the log gives no more entries, so this backup ends at position {}. {}. See `lockstep status`, and run this "
        "again with the replicas' present addresses",
        archive_.contents().last, LogTail::kNeedsNode);
  }
  Status trimmed(Position first) const override {
    return failure(
        "the log now starts at position {}, and this backup ends at {}. It can still be restored up to "
        "there; start a new one in another directory",
        first, archive_.contents().last);
  }

  Errand& errand_;
  Archive& archive_;
  LogTail tail_;
  Status write_status_;
  std::optional<log::Admin> reporter_;
  bool is_reporting_ = false;
  std::optional<Origin::Head> goal_;  // whose time is reported once the backup has reached it
};

// Reads all of the backup on a thread of its own, since that may take longer than the log keeps its entries. It leaves
// out what a recorder adds meanwhile.
class Check {
 public:
  Check(Errand& errand, const Bytes& directory)
      : archive_(Archive::open_whole(errand.env().disk, directory)),
        worker_(errand.env().loop.worker("check", io::Urgency::kPrompt)) {
    worker_->run([this] { read(); },
                 [this, &errand, start = errand.now()] {
                   next_due_ = errand.now() + std::max(kBetweenChecksMin, kRestPerCheck * (errand.now() - start));
                   errand.wake();
                 });
  }
  Check(const Check&) = delete;
  Check& operator=(const Check&) = delete;
  ~Check() { is_wanted_ = false; }

  bool has_failed() const { return next_due_ && !damage_.ok(); }
  bool has_passed() const {  // fails if it has found damage
    if (has_failed()) fail("{}. Start a new backup in another directory", message_of(damage_));
    return next_due_.has_value();
  }
  Instant next_due() const { return next_due_.value_or(Instant::max()); }
  Bytes restorable() const { return archive_.describe(); }

 private:
  void read() {
    try {
      archive_.check_snapshot(archive_.snapshot_directory());
      archive_.replay([&](const feed::Entry& /*entry*/) { return is_wanted_.load(); });
    } catch (const Failed& failed) {
      damage_ = failed.cause;
    }
  }

  Archive archive_;
  std::atomic<bool> is_wanted_ = true;
  Status damage_;
  std::optional<Instant> next_due_;  // once it has ended
  std::unique_ptr<io::Worker> worker_;
};

// Returns what is restorable.
Bytes check(Errand& errand, const Bytes& directory, Recorder* recorder) {
  Check reading(errand, directory);  // NOLINT(misc-const-correctness): its worker changes it
  while (!reading.has_passed()) {
    const Instant commit_due = errand.now() + kBetweenCommits;
    errand.wait([&] { return reading.has_passed() || errand.now() >= commit_due; });
    if (recorder != nullptr) recorder->record_for(0s);
    errand.progress([] { return "checking the backup"; });
  }
  return reading.restorable();
}

void follow_log(Origin& origin, const Bytes& directory, const Archive& archive, Recorder& recorder) {
  Errand& errand = origin.errand;
  const std::vector<Bytes> snapshot_files = must(errand.env().disk.list(archive.snapshot_directory()));
  errand.stop_gently();
  log_info("following the log; the backup has {}", archive.describe());
  std::optional<Check> reading;
  std::optional<Instant> failing_since;
  while (!errand.asked_to_stop()) {
    recorder.record_for(kBetweenCommits);
    try {
      archive.check_presence(snapshot_files);
      if (reading && reading->has_passed()) failing_since.reset();
      if (!reading || errand.now() >= reading->next_due()) reading.emplace(errand, directory);
    } catch (const Failed&) {
      if (!failing_since) log_warning("the backup could not be read back whole; checking it again");
      failing_since = failing_since.value_or(errand.now());
      if (errand.now() - *failing_since >= kRecheckFor) throw;
      if (reading && reading->has_failed()) reading.reset();
    }
    if (!failing_since) recorder.report(origin);
  }
  // The log may be down, and then this is the last word on how far the backup reaches.
  log_info("stopping once the latest writes are copied; the backup has {}", archive.describe());
  recorder.reach_head(origin);  // before a check that is under way is waited for
}

}  // namespace

void run_backup(Origin origin, const Bytes& directory, bool follow) {
  Errand& errand = origin.errand;
  io::Disk& disk = errand.env().disk;
  const Origin::Head head = origin.head();
  must(disk.make_directory(directory));
  must(disk.lock_directory(directory));
  Archive archive(disk, directory);
  std::vector<Bytes> names = must(disk.list(directory));
  std::erase(names, fmt::format("{}.new", Contents::kFileName));  // of a first run that failed at once
  std::erase(names, "lost+found");
  if (!archive.exists() && !names.empty()) fail("{} is not empty, and is not a backup", directory);
  if (archive.exists() && archive.contents().cluster != head.cluster)
    fail("{} is a backup of another cluster", directory);
  if (archive.whole() && archive.end().position > head.commit) must(lost_history());

  if (!archive.whole()) archive.begin(head.cluster, head.commit);
  Recorder recorder(origin, archive);
  if (!archive.whole()) {
    const machine::Checkpoint snapshot = origin.fetch(archive.snapshot_directory(), head.commit);
    recorder.match(snapshot.roster.bookmark().stamp);
    archive.set_snapshot(snapshot);
    recorder.record_for(0s);
  }
  recorder.reach(head.commit);
  Bytes restorable = check(errand, directory, &recorder);
  if (follow) {
    follow_log(origin, directory, archive, recorder);
    restorable = check(errand, directory, nullptr);
  } else {
    origin.tell_of_backup(head.time);
  }
  fmt::print("{} can restore {}\n", directory, restorable);
}

}  // namespace lockstep::transfer
