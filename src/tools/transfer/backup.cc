#include "tools/transfer/backup.h"

#include "common/base/logging.h"
#include "log/feed/reader.h"
#include "tools/transfer/archive.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kBetweenCommits = 500ms;
constexpr Duration kPatience = 30s;

Status forked() {
  return failure(
      "the log was rebuilt without some of the entries in this backup. It can still be restored as it is; start a new "
      "one in another directory");
}

// Appends the log to the archive whenever the loop runs, and so also while the snapshot is copied.
class Recorder final : private feed::Reader::Listener {
 public:
  Recorder(const Origin& origin, Archive& archive)
      : errand_(origin.errand),
        archive_(archive),
        reader_(errand_.env().loop, origin.endpoint, origin.replicas, *this) {
    // A rebuilt log uses positions again, so the last entry that the backup has is read once more, and compared.
    read_ = archive.contents().last;
    if (archive.whole()) {
      end_ = archive.last_stamp();
      read_ = std::min(read_, end_.position - 1);
    }
    reader_.read_from(read_ + 1);
  }

  void record_for(Duration time) {
    errand_.sleep(time);
    must(status_);
    archive_.commit();
  }

  void reach(Position position) {
    while (read_ < position) {
      const Position before = read_;
      const Instant deadline = errand_.now() + kPatience;
      errand_.wait([&] { return read_ > before || !status_.ok() || errand_.now() > deadline; });
      must(status_);
      if (read_ == before) fail("the log gives no more entries; see `lockstep status`");
      errand_.progress([&] { return fmt::format("copying the log: at position {} of {}", before, position); });
    }
    record_for(0s);
  }

 private:
  void on_entry(feed::Entry entry) override {
    read_ = entry.position;
    if (entry.position == end_.position && entry.term != end_.term) status_ = forked();
    try {
      if (status_.ok() && entry.position > archive_.contents().last) archive_.append(entry);
    } catch (const Failed& failed) {  // which must not pass through the loop
      status_ = failed.cause;
    }
  }
  void on_trimmed(Position first) override {
    status_ = failure(
        "the log now starts at position {}, and this backup ends at {}. It can still be restored up to "
        "there; start a new one in another directory",
        first, archive_.contents().last);
  }
  void on_refused(const Status& cause) override { status_ = cause; }

  Errand& errand_;
  Archive& archive_;
  feed::Reader reader_;
  raft::Stamp end_;  // as it was found
  Position read_ = 0;
  Status status_;
};

}  // namespace

void run_backup(const Origin& origin, const Bytes& directory, bool follow) {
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
  origin.endpoint.set_cluster(head.cluster);

  if (!archive.whole()) archive.begin(head.cluster, head.commit);
  Recorder recorder(origin, archive);
  if (!archive.whole()) {
    archive.set_snapshot(origin.fetch(archive.snapshot_directory(), head.commit));
    archive.commit();
  }
  recorder.reach(head.commit);
  if (follow) {
    log_info("following the log; the backup has {}", archive.describe());
    errand.stop_gently();
    while (!errand.asked_to_stop()) recorder.record_for(kBetweenCommits);
    recorder.reach(origin.head().commit);
  }
  fmt::print("{} can restore {}\n", directory, archive.describe());
}

}  // namespace lockstep::transfer
