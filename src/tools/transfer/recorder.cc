#include "tools/transfer/recorder.h"

namespace lockstep::transfer {
namespace {

constexpr int kHeadTriesMax = 5;  // an election may replace the last entry

// A failure must not pass through the loop.
Status outcome_of(Visitor<void()> steps) {
  try {
    steps();
  } catch (const Failed& failed) {
    return failed.cause;
  }
  return {};
}

// A backup whose last entry cannot be read cannot go on.
raft::Stamp last_stamp_of(const Archive& archive) {
  raft::Stamp stamp;
  if (const Status damage = outcome_of([&] { stamp = archive.last_stamp(); }); !damage.ok()) must(as_final(damage));
  return stamp;
}

}  // namespace

Status as_final(Status cause) {
  cause.SetPayload("final", {});
  return cause;
}

bool is_final(const Status& cause) { return cause.GetPayload("final").has_value(); }

Status lost_history() {
  return as_final(failure(
      "the log was rebuilt without some of the entries in this backup. It can still be restored as it is; start "
      "a new one in another directory"));
}

// The last entry that the backup has is read once more, and compared. A new backup reads the one before its first, so
// that the log knows which history it follows.
Recorder::Recorder(Origin& origin, Archive& archive)
    : errand_(origin.errand),
      archive_(archive),
      tail_(origin,
            archive.whole() ? std::min(archive.contents().last, last_stamp_of(archive).position - 1)
                            : archive.contents().last - 1,
            *this) {
  if (archive.whole()) tail_.expect(last_stamp_of(archive));
}

void Recorder::match(raft::Stamp snapshot) {
  if (!tail_.expect(snapshot)) fail("the log was rebuilt while the snapshot was copied; run this again");
}

void Recorder::record_for(Duration time) {
  errand_.sleep(time);
  commit();  // also if the log has ended, whose error tells how far the backup reaches
  must(write_status_);
  must(tail_.status());
}

void Recorder::commit() {
  if (write_status_.ok()) write_status_ = outcome_of([&] { archive_.commit(); });
}

void Recorder::report(Origin& origin) {
  if (!write_status_.ok() || std::exchange(is_reporting_, true)) return;
  reporter_.emplace(errand_.env().loop, origin.endpoint, origin.replicas);
  if (goal_ && archive_.contents().last >= goal_->commit) {
    write_status_ = outcome_of([&] { note_idle(*goal_); });
    reporter_->tell_of_backup(std::exchange(goal_, std::nullopt)->time);
  }
  reporter_->survey([this](const log::Survey& survey) {
    is_reporting_ = false;
    const log::Standing* leader = log::leader_in(survey);
    if (leader != nullptr && log::is_followed(*leader, survey) && !goal_) goal_ = Origin::Head::of(*leader, survey);
  });
}

void Recorder::reach(Position position) {
  tail_.reach(position);
  record_for(0s);
}

// After an order, the log may end at a position that the backup has from another history.
void Recorder::reach_head(Origin& origin) {
  for (int tries = 0; tries < kHeadTriesMax; ++tries) {
    const Origin::Head head = origin.head();
    reach(std::max(head.commit, archive_.snapshot().position));
    if (tail_.expect({head.term, head.commit})) return note_idle(head);
  }
  must(lost_history());
}

void Recorder::note_idle(const Origin::Head& head) {
  if (tail_.read() >= head.commit && tail_.expect({head.term, head.commit}))
    archive_.note_idle({head.commit, head.idle_until});
}

Status Recorder::take(feed::Entry entry) {
  if (write_status_.ok() && entry.position > archive_.contents().last)
    write_status_ = outcome_of([&] { archive_.append(entry); });
  return write_status_;
}

Status Recorder::silent() const {
  return failure(
      "the log gives no more entries, so this backup ends at position {}. {}. See `lockstep status`, and run this "
      "again with the replicas' present addresses",
      archive_.contents().last, LogTail::kNeedsNode);
}

Status Recorder::trimmed(Position first) const {
  return as_final(
      failure("the log now starts at position {}, and this backup ends at {}. It can still be restored up to there; "
              "start a new one in another directory",
              first, archive_.contents().last));
}

}  // namespace lockstep::transfer
