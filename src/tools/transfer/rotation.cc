#include "tools/transfer/rotation.h"

#include <absl/time/time.h>

#include <filesystem>

#include "common/base/logging.h"
#include "tools/transfer/backup.h"

namespace lockstep::transfer {
namespace {

constexpr auto kNameFormat = "%Y-%m-%dT%H%M%SZ";

struct Folder {
  Bytes path;
  absl::Time began;
  bool is_whole = false;
  bool is_damaged = false;  // so it is not known what it holds
};

class Rotator {
 public:
  Rotator(Origin& origin, const Rotation& rotation)
      : origin_(origin),
        errand_(origin.errand),
        disk_(errand_.env().disk),
        rotation_(rotation),
        keeper_(errand_.env().loop.alarm([this] { keep_current(); })) {}

  void run() {
    origin_.head();
    must(disk_.make_directory(rotation_.directory));
    must(disk_.lock_directory(rotation_.directory));
    if (Archive(disk_, rotation_.directory).exists())
      fail("{} is itself a backup: give --rotate another directory", rotation_.directory);
    resume();
    while (!errand_.asked_to_stop()) {
      if (current_) unless_final([&] { current_->follow(due_); });
      if (!errand_.asked_to_stop()) begin_next();
    }
    if (current_) current_->finish_after_a_signal();
  }

 private:
  absl::Time wall_time() const { return absl::FromUnixMillis(errand_.env().loop.wall_ms()); }

  std::vector<Folder> list() const {  // oldest first
    std::vector<Folder> folders;
    for (const Bytes& name : must(disk_.list(rotation_.directory))) {
      Folder folder{.path = fmt::format("{}/{}", rotation_.directory, name)};
      if (!absl::ParseTime(kNameFormat, name, &folder.began, nullptr) || name != name_at(folder.began)) continue;
      ClusterId cluster = origin_.cluster;
      try {
        const Archive archive(disk_, folder.path);
        folder.is_whole = archive.whole();
        if (archive.exists()) cluster = archive.contents().cluster;
        folder.is_damaged = !archive.exists() && disk_.list(archive.snapshot_directory()).ok();
      } catch (const Failed& failed) {
        log_warning("{}", message_of(failed.cause));
        folder.is_damaged = true;
      }
      // After a restore those may be all that is left of the earlier data.
      if (cluster != origin_.cluster)
        fail("{} is a backup of another cluster. Move those away, or give another --dir", folder.path);
      folders.push_back(std::move(folder));
    }
    return folders;
  }

  static Bytes name_at(absl::Time time) { return absl::FormatTime(kNameFormat, time, absl::UTCTimeZone()); }

  // A kill may have come just before the last backup but one had reached the last, or the oldest had gone.
  void resume() {
    std::vector<Folder> whole = list();
    std::erase_if(whole, [](const Folder& folder) { return !folder.is_whole; });
    if (whole.empty()) return;
    if (whole.size() > 1) {
      const Bytes& earlier = whole[whole.size() - 2].path;
      if (Archive(disk_, earlier).end().position < Archive(disk_, whole.back().path).snapshot().position)
        unless_final([&] { Backup(origin_, earlier); });
    }
    unless_final([&] {
      current_ = std::make_unique<Backup>(origin_, whole.back().path);
      current_->check();
      on_whole(whole.back().began);
    });
  }

  // One that was interrupted goes on with what it has copied, but begins now.
  Folder next_folder() const {
    const std::vector<Folder> folders = list();
    Folder next{.began = wall_time()};
    if (!folders.empty()) next.began = std::max(next.began, folders.back().began + absl::Seconds(1));
    next.path = fmt::format("{}/{}", rotation_.directory, name_at(next.began));
    if (folders.empty() || folders.back().is_whole || folders.back().is_damaged) return next;
    std::error_code error;
    std::filesystem::rename(folders.back().path, next.path, error);
    if (error) fail("cannot rename {}: {}", folders.back().path, error.message());
    return next;
  }

  void begin_next() {
    const Folder next = next_folder();
    log_info("beginning a backup in {}", next.path);
    keep_current();
    errand_.carry_on();
    std::unique_ptr<Backup> backup;
    try {
      backup = std::make_unique<Backup>(origin_, next.path);
      must(disk_.sync_directory(rotation_.directory));
      backup->check();
      if (current_) unless_final([&] { current_->recorder().reach(backup->archive().snapshot().position); });
    } catch (const Failed& failed) {
      if (!absl::IsCancelled(failed.cause) || !current_) throw;
      errand_.carry_on();
      backup.reset();
      // The newest that is whole must have the last write.
      if (Archive(disk_, next.path).whole()) Backup(origin_, next.path).finish_after_a_signal();
      return;
    }
    keeper_->cancel();
    current_ = std::move(backup);
    on_whole(next.began);
  }

  // Copying a snapshot can take hours.
  void keep_current() {
    if (!current_) return;
    current_->recorder().commit();
    current_->recorder().report(origin_);
    keeper_->after(Backup::kBetweenCommits);
  }

  void on_whole(absl::Time began) {
    const absl::Duration age = std::max(wall_time() - began, absl::ZeroDuration());
    due_ = errand_.now() + rotation_.span - absl::ToChronoMicroseconds(age);
    size_t newer = 0;
    for (const std::vector<Folder> folders = list(); const Folder& folder : folders | std::views::reverse) {
      if (newer >= rotation_.kept) remove(folder.path);
      newer += folder.is_whole ? 1 : 0;
    }
  }

  // Without its contents, what a kill leaves of it passes for no backup.
  void remove(const Bytes& path) {
    log_info("deleting the backup in {}", path);
    std::error_code error;
    std::filesystem::remove(std::filesystem::path(path) / Contents::kFileName, error);
    if (!error) must(disk_.sync_directory(path));
    if (!error) std::filesystem::remove_all(path, error);
    if (error) fail("cannot delete {}: {}", path, error.message());
  }

  // To end there would leave the cluster with no backup of what it writes from now on.
  void unless_final(Visitor<void()> steps) {
    try {
      steps();
    } catch (const Failed& failed) {
      if (!is_final(failed.cause)) throw;
      log_warning("some moments will be in no backup, since the last cannot go on: {}", message_of(failed.cause));
      current_.reset();
    }
  }

  Origin& origin_;
  Errand& errand_;
  io::Disk& disk_;
  const Rotation& rotation_;
  std::unique_ptr<Backup> current_;  // the newest that is whole, if it can go on
  Instant due_;                      // of the next
  std::unique_ptr<io::Alarm> keeper_;
};

}  // namespace

void run_rotation(Origin origin, const Rotation& rotation) { Rotator(origin, rotation).run(); }

}  // namespace lockstep::transfer
