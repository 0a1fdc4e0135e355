#include "tools/transfer/backup.h"

#include <fcntl.h>
#include <sys/file.h>

#include <atomic>

#include "common/base/logging.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kBetweenChecksMin = 2s;
constexpr int kRestPerCheck = 20;     // so that reading the backup again takes little of its disk's time
constexpr Duration kRecheckFor = 5s;  // a disk may fail reads for a moment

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
    if (has_failed()) must(as_final(failure("{}. Start a new backup in another directory", message_of(damage_))));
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
Bytes read_back(Errand& errand, const Bytes& directory, Recorder* recorder) {
  Check reading(errand, directory);  // NOLINT(misc-const-correctness): its worker changes it
  while (!reading.has_passed()) {
    const Instant commit_due = errand.now() + Backup::kBetweenCommits;
    errand.wait([&] { return reading.has_passed() || errand.now() >= commit_due; });
    if (recorder != nullptr) recorder->record_for(0s);
    errand.progress([] { return "checking the backup"; });
  }
  return reading.restorable();
}

// Unlike the disk's own locks, it can be given up before the process ends.
io::Descriptor make_and_lock(io::Disk& disk, const Bytes& directory) {
  must(disk.make_directory(directory));
  io::Descriptor lock(open(directory.c_str(), O_RDONLY | O_CLOEXEC));  // NOLINT(cppcoreguidelines-pro-type-vararg)
  if (lock && flock(*lock, LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno == EWOULDBLOCK) fail("{} is in use by another process", directory);
  throw Failed{io::system_error("lock", directory)};
}

}  // namespace

Backup::Backup(Origin& origin, Bytes directory)
    : origin_(origin),
      directory_(std::move(directory)),
      lock_(make_and_lock(origin.errand.env().disk, directory_)),
      archive_(origin.errand.env().disk, directory_) {
  const Origin::Head head = origin.head();
  std::vector<Bytes> names = must(origin.errand.env().disk.list(directory_));
  std::erase(names, fmt::format("{}.new", Contents::kFileName));  // of a first run that failed at once
  std::erase(names, "lost+found");
  if (!archive_.exists() && !names.empty()) fail("{} is not empty, and is not a backup", directory_);
  if (archive_.exists() && archive_.contents().cluster != head.cluster)
    fail("{} is a backup of another cluster", directory_);
  if (archive_.whole() && archive_.end().position > head.commit) must(lost_history());

  if (!archive_.whole()) archive_.begin(head.cluster, head.commit);
  recorder_.emplace(origin, archive_);
  if (!archive_.whole()) {
    const machine::Checkpoint snapshot = origin.fetch(archive_.snapshot_directory(), head.commit);
    recorder_->match(snapshot.roster.bookmark().stamp);
    archive_.set_snapshot(snapshot);
    recorder_->record_for(0s);
  }
  recorder_->reach(head.commit);
}

Bytes Backup::check() { return read_back(origin_.errand, directory_, &*recorder_); }

void Backup::follow(Instant until) {
  Errand& errand = origin_.errand;
  const std::vector<Bytes> snapshot_files = must(errand.env().disk.list(archive_.snapshot_directory()));
  errand.stop_gently();
  log_info("following the log; the backup has {}", archive_.describe());
  std::optional<Check> reading;
  std::optional<Instant> failing_since;
  while (!errand.asked_to_stop() && (errand.now() < until || failing_since)) {
    recorder_->record_for(kBetweenCommits);
    try {
      archive_.check_presence(snapshot_files);
      if (reading && reading->has_passed()) failing_since.reset();
      if (!reading || errand.now() >= reading->next_due()) reading.emplace(errand, directory_);
    } catch (const Failed& failed) {
      if (!failing_since) log_warning("the backup could not be read back whole; checking it again");
      failing_since = failing_since.value_or(errand.now());
      if (errand.now() - *failing_since >= kRecheckFor) must(as_final(failed.cause));
      if (reading && reading->has_failed()) reading.reset();
    }
    if (!failing_since) recorder_->report(origin_);
  }
  if (errand.asked_to_stop()) reach_last_write();  // before a check that is under way is waited for
}

// The log may be down, and then this is the last word on how far the backup reaches.
void Backup::reach_last_write() {
  if (std::exchange(has_last_write_, true)) return;
  log_info("stopping once the latest writes are copied; the backup has {}", archive_.describe());
  recorder_->reach_head(origin_);
}

void Backup::finish_after_a_signal() {
  reach_last_write();
  fmt::print("{} can restore {}\n", directory_, read_back(origin_.errand, directory_, nullptr));
}

void run_backup(Origin origin, const Bytes& directory, bool follow) {
  const Origin::Head head = origin.head();
  Backup backup(origin, directory);
  const Bytes restorable = backup.check();
  if (follow) {
    backup.follow(Instant::max());
    return backup.finish_after_a_signal();
  }
  origin.tell_of_backup(head.time);
  fmt::print("{} can restore {}\n", directory, restorable);
}

}  // namespace lockstep::transfer
