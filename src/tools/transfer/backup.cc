#include "tools/transfer/backup.h"

#include <absl/cleanup/cleanup.h>

#include <atomic>

#include "common/base/logging.h"
#include "log/feed/reader.h"
#include "tools/transfer/archive.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kBetweenCommits = 500ms;
constexpr Duration kBetweenSurveys = 500ms;
constexpr Duration kSilenceTold = 5s;
constexpr Duration kPatience = 30s;  // twice what the cluster may take to recover
constexpr View kNeedsNode =
    "It gives out its newest only while a data node runs, which may be one on an empty directory";

Status forked() {
  return failure(
      "the log was rebuilt without some of the entries in this backup. It can still be restored as it is; start a new "
      "one in another directory");
}

// Appends the log to the archive whenever the loop runs, and so also while the snapshot is copied.
class Recorder final : private feed::Reader::Listener {
 public:
  Recorder(Origin& origin, Archive& archive)
      : origin_(origin),
        errand_(origin.errand),
        archive_(archive),
        reader_(errand_.env().loop, origin.endpoint, origin.replicas, *this),
        survey_(errand_.env().loop.alarm([this] { survey(); })),
        heard_at_(errand_.now()) {
    // A rebuilt log uses positions again, so the last entry that the backup has is read once more, and compared.
    // A new backup reads the one before its first, so that the log knows which history it follows.
    if (archive.whole()) end_ = archive.last_stamp();
    read_ = archive.whole() ? std::min(archive.contents().last, end_.position - 1) : archive.contents().last - 1;
    reader_.read_from(read_ + 1);
    survey_->after(kBetweenSurveys);
  }

  // The snapshot must be of the same history as the entries.
  void match(raft::Stamp snapshot) {
    if (snapshot.position > read_) return void(end_ = snapshot);
    const auto later = terms_.upper_bound(snapshot.position);
    if (later != terms_.begin() && std::prev(later)->second == snapshot.term) return;
    fail("the log was rebuilt while the snapshot was copied; run this again");
  }

  void record_for(Duration time) {
    errand_.sleep(time);
    must(write_status_);
    archive_.commit();  // also if the log has ended, whose error tells how far the backup reaches
    must(status_);
  }

  void reach(Position position) {
    while (read_ < position && status_.ok()) {
      const Position before = read_;
      const Instant deadline = errand_.now() + kPatience;
      errand_.wait([&] { return read_ > before || !status_.ok() || errand_.now() > deadline; });
      if (read_ == before) status_.Update(silent());
      errand_.progress([&] { return fmt::format("copying the log: at position {} of {}", before, position); });
    }
    record_for(0s);
  }

 private:
  // Replicas may be replaced, until none of those that were given is left.
  void survey() {
    admin_.emplace(errand_.env().loop, origin_.endpoint, origin_.replicas);
    admin_->survey([this](const log::Survey& survey) {
      if (const log::Standing* leader = origin_.learn_from(survey); leader != nullptr && read_ >= leader->commit)
        hear();
      reader_.learn(origin_.replicas);
      note_silence();
      survey_->after(kBetweenSurveys);
    });
  }

  void hear() {
    heard_at_ = errand_.now();
    silence_ = 0s;
  }

  // Time in which this process did not run is not the log's silence.
  void note_silence() {
    const Duration before = silence_;
    silence_ += std::min<Duration>(errand_.now() - std::exchange(heard_at_, errand_.now()), 4 * kBetweenSurveys);
    if (before < kSilenceTold && silence_ >= kSilenceTold)
      log_warning("the log gives no entries past {}. {}", read_, kNeedsNode);
    if (silence_ >= kPatience) status_.Update(silent());
  }

  Status silent() const {
    return failure(
        "the log gives no more entries, so this backup ends at position {}. {}. See `lockstep status`, and run this "
        "again "
        "with the replicas' present addresses",
        archive_.contents().last, kNeedsNode);
  }

  void on_entry(feed::Entry entry) override {
    hear();
    read_ = entry.position;
    if (terms_.empty() || terms_.rbegin()->second != entry.term) terms_[entry.position] = entry.term;
    if (entry.position == end_.position && entry.term != end_.term) status_ = forked();
    try {
      if (status_.ok() && entry.position > archive_.contents().last) archive_.append(entry);
    } catch (const Failed& failed) {  // which must not pass through the loop
      status_ = write_status_ = failed.cause;
    }
  }
  void on_trimmed(Position first) override {
    status_ = failure(
        "the log now starts at position {}, and this backup ends at {}. It can still be restored up to "
        "there; start a new one in another directory",
        first, archive_.contents().last);
  }
  void on_refused(const Status& cause) override { status_ = cause; }

  Origin& origin_;
  Errand& errand_;
  Archive& archive_;
  feed::Reader reader_;
  std::optional<log::Admin> admin_;
  std::unique_ptr<io::Alarm> survey_;
  Instant heard_at_;  // or counted in `silence_`
  Duration silence_{0};
  raft::Stamp end_;  // as it was found
  Position read_ = 0;
  std::map<Position, raft::Term> terms_;  // by the first entry that was read of each
  Status status_;
  Status write_status_;
};

// Reads all of the backup on a thread of its own, since that may take longer than the log keeps its entries.
void check_while_recording(Errand& errand, const Bytes& directory, Recorder& recorder) {
  const Archive archive = Archive::open_whole(errand.env().disk, directory);
  std::atomic<bool> wanted = true;
  Status damage;
  bool done = false;
  const std::unique_ptr<io::Worker> worker = errand.env().loop.worker("check", io::Urgency::kPrompt);
  const absl::Cleanup give_up = [&] { wanted = false; };
  worker->run(
      [&] {
        try {
          archive.check_snapshot(archive.snapshot_directory());
          archive.replay([&](const feed::Entry& /*entry*/) { return wanted.load(); });
        } catch (const Failed& failed) {
          damage = failed.cause;
        }
      },
      [&] {
        done = true;
        errand.wake();
      });
  while (!done) {
    const Instant commit_due = errand.now() + kBetweenCommits;
    errand.wait([&] { return done || errand.now() >= commit_due; });
    recorder.record_for(0s);
    errand.progress([] { return "checking the backup"; });
  }
  if (!damage.ok()) fail("{}. Start a new backup in another directory", message_of(damage));
}

}  // namespace

void run_backup(Origin origin, const Bytes& directory, bool follow) {
  Errand& errand = origin.errand;
  io::Disk& disk = errand.env().disk;
  const Origin::Head head = origin.head();
  must(disk.make_directory(directory));
  must(disk.lock_directory(directory));
  Archive archive(disk, directory);
  if (!archive.exists() && !must(disk.list(directory)).empty()) fail("{} is not empty, and is not a backup", directory);
  if (archive.exists() && archive.contents().cluster != head.cluster)
    fail("{} is a backup of another cluster", directory);
  if (archive.whole() && archive.end().position > head.commit) must(forked());

  if (!archive.whole()) archive.begin(head.cluster, head.commit);
  Recorder recorder(origin, archive);
  if (!archive.whole()) {
    const machine::Checkpoint snapshot = origin.fetch(archive.snapshot_directory(), head.commit);
    recorder.match(snapshot.roster.bookmark().stamp);
    archive.set_snapshot(snapshot);
    archive.commit();
  }
  recorder.reach(head.commit);
  check_while_recording(errand, directory, recorder);
  if (follow) {
    const std::vector<Bytes> snapshot_files = must(disk.list(archive.snapshot_directory()));
    log_info("following the log; the backup has {}", archive.describe());
    errand.stop_gently();
    while (!errand.asked_to_stop()) {
      recorder.record_for(kBetweenCommits);
      archive.check_presence(snapshot_files);
    }
    recorder.reach(std::max(origin.head().commit, archive.snapshot().position));  // a rebuilt log may be shorter
  }
  fmt::print("{} can restore {}\n", directory, archive.describe());
}

}  // namespace lockstep::transfer
