#include "tools/follow/live_export.h"

#include <sstream>

#include "common/base/logging.h"
#include "tools/follow/comparison.h"
#include "tools/follow/differences.h"
#include "tools/follow/key_commands.h"
#include "tools/follow/stale_keys.h"
#include "tools/follow/target.h"
#include "tools/transfer/staged.h"

namespace lockstep::follow {
namespace {

using transfer::fail;
using transfer::must;

constexpr size_t kQuickTransactionBytes = 64 * kKiB;
constexpr size_t kSureTransactionBytes = kMiB;  // the least client-query-buffer-limit
constexpr Duration kBetweenBookmarks = 1s;      // while nothing is written
constexpr Duration kBetweenVitals = 10s;
constexpr int64_t kKeysScannedAtEndMax = 100'000;  // the application's writers are waiting then
constexpr Duration kBetweenRepairsMin = 100ms;
constexpr Duration kBetweenRepairsMax = 60s;  // while it is far behind, when most would have to be repeated
constexpr int kRestPerRepair = 4;
// So many attempts in a row have not got through, each followed by an empty transaction that did.
constexpr int kAbortsBeforeHalving = 2;
constexpr int kAbortsBeforeCutting = 4;

// Release 0.5.0 counts a write's commands another way. With this before their number, it refuses the bookmark.
constexpr char kPartMark = '#';
// The notes of a bookmark that are no Progress.
constexpr View kCopying = "copying";
constexpr View kDiffers = "differs";

struct Progress {
  // Up to here every reply was seen, and no key was stale. A later run sends the keys of the writes since again.
  Position exact = 0;
  raft::Stamp entry;  // the last that was passed on. It is never before `exact`, so a later run reads and checks it
  keyspace::Version version = 0;  // of the last write that was sent whole
  size_t commands_of_next = 0;    // that were sent, if the next write goes in parts
  int staged_in = -1;             // the database that has the staging key, if any has
  Vitals vitals;                  // the target's, from before any write past `exact` was sent
  size_t skips = SIZE_MAX;        // how many operations up to `entry` were left out, if that is known
  OtherWriters others;
  bool lacks_expired = false;  // import mode has been off, and what expired then is not yet back
  uint64_t history = 0;        // the target's, when it last had all that is overdue; 0 if that is not known

  Position last() const { return std::max(exact, entry.position); }  // the target has no write past it

  Bytes note() const {
    const Bytes part = commands_of_next > 0 ? fmt::format("{}{}", kPartMark, commands_of_next) : "0";
    return fmt::format("{} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {} {}", exact, entry.position, entry.term.epoch,
                       entry.term.round, version, part, staged_in, vitals.evicted_keys, vitals.run,
                       int{vitals.may_evict}, vitals.sets, vitals.failed_writes, skips, others.run, others.writes,
                       static_cast<int>(others.sign), int{lacks_expired}, history);
  }
  static std::optional<Progress> parse(const Bytes& note) {
    Progress read;
    std::istringstream in(note);
    in >> read.exact >> read.entry.position >> read.entry.term.epoch >> read.entry.term.round >> read.version;
    if ((in >> std::ws).peek() == kPartMark) in.ignore();
    in >> read.commands_of_next;
    const bool is_of_first_format = in.eof();
    if (!is_of_first_format) in >> read.staged_in >> read.vitals.evicted_keys;
    if (!in.eof()) in >> read.vitals.run >> read.vitals.may_evict >> read.vitals.sets >> read.vitals.failed_writes;
    if (!in.eof()) in >> read.skips;
    int sign = 0;
    if (!in.eof()) in >> read.others.run >> read.others.writes >> sign;
    if (!in.eof()) in >> read.lacks_expired;
    if (!in.eof()) in >> read.history;
    read.others.sign = static_cast<OtherWriters::Sign>(sign);
    if (is_of_first_format && read.commands_of_next > 0)  // it counted a write's commands another way
      fail("an export of release 0.5.0 stopped in the middle of a write. Let that release send the rest of it first");
    return in ? std::optional(read) : std::nullopt;
  }
};

// One transaction is in flight, so it has to hold what is written during a round trip.
size_t transaction_bytes_for(Duration round_trip, uint64_t memory_bytes) {
  constexpr uint64_t kBytesPerMs = 128 * kKiB;
  return std::clamp(std::min(kBytesPerMs * (round_trip / 1ms), memory_bytes / 32), 2 * kMiB, 8 * kMiB);
}

// It is measured, since the size of a write on disk, and of each part of one that was cut, is only a guess.
bool may_be_too_large(Batch batch) {
  size_t bytes = 0;
  batch.each([&](const Effects::Command& command, size_t /*place*/) {
    return (bytes += keyspace::memory_bytes({&command, 1})) <= kSureTransactionBytes;
  });
  return bytes > kSureTransactionBytes;
}

// Whether a command has met a limit of the target's. Any other failure shows that its data was not the cluster's.
bool has_met_limit(const Effects::Command& command, View error) {
  if (!may_fail_alone(command)) return false;  // a later run would not send its key again
  constexpr auto kErrors = std::to_array<View>({"OOM ", "ERR string exceeds", "ERR bit offset"});
  return (command.words[0] == "FUNCTION" && command.words[1] == "LOAD") ||
         std::ranges::any_of(kErrors, [&](View start) { return error.starts_with(start); });
}

class LiveExport {
 public:
  LiveExport(transfer::Origin& origin, const Options& options, const transfer::Destination& destination)
      : errand_(origin.errand),
        target_(errand_, destination, origin.head().cluster),
        sent_(find_progress()),
        follower_(origin, options, sent_ ? std::optional(sent_->exact) : std::nullopt),
        transaction_bytes_max_(transaction_bytes_for(target_.round_trip(), options.memory_bytes)) {
    sent_ ? resume() : copy_all();
  }

  Position position() const { return follower_.position(); }

  void step() {
    gather_writes(UINT64_MAX);
    const Instant due = follower_.is_near_end() ? repair_allowed_ : repair_allowed_ + kBetweenRepairsMax;
    pass_on();
    if (has_doubts() && errand_.now() >= due && position() >= sent_->entry.position) repair();
    if (errand_.now() >= vitals_due_) read_vitals();
    follower_.save_if_due();
  }

  void finish(Position end) {
    while (position() < std::max(end, sent_->entry.position)) step();
    while (!settle()) continue;
    fmt::print("{} has every write up to position {}\n", target_.address(), position());
    follower_.save();
  }

 private:
  // Commands that must run at once, such as those of one write.
  struct Whole {
    size_t end = 0;  // among the gathered commands
    size_t bytes = 0;
    raft::Stamp entry;
    keyspace::Version version = 0;
    bool goes_on = false;      // the next has more of the same write, or of the same key
    bool begins_anew = false;  // a later run sends all of this write again, unless its last part has run
  };

  // Whether the target has forgotten its counts, and with them any evictions since they were last read.
  enum class Gap : uint8_t { kNone, kUnwatched, kMayHaveEvicted };

  // An export that is following is not ended before this one knows that it can go on from there. Nor is a standby
  // written to before it is known not to be exported here, which would end that export.
  std::optional<Progress> find_progress() {
    const Bytes note = target_.last_note();
    if (const std::optional<Progress> progress = Progress::parse(note)) return progress;
    if (!note.empty() || !target_.is_standby()) return take_over();
    target_.expect_empty();
    return std::nullopt;
  }

  // An export from the target has left its bookmark here, and writes it every second if it still runs.
  void watch_for_loop() {
    if (!has_key(follower_.copy(), 0, target_.reverse_key())) return;
    for (const Instant end = errand_.now() + 3 * kBetweenBookmarks; errand_.now() < end; follower_.save_if_due()) {
      follower_.wait();
      while (const std::optional<Follower::Applied> applied = follower_.next()) {
        for (const Effects::Write& write : applied->writes) target_.expect_no_loop({&write, 0, write.size()});
      }
    }
  }

  void resume() {
    const Progress found = *sent_;
    follower_.pause_at(found.last());
    sent_ = take_over();
    if (!sent_ || sent_->exact < found.exact || sent_->last() < found.last())
      fail("{} has just lost writes. Run this again", target_.address());
    follower_.pause_at(sent_->last());
    follower_.expect(sent_->entry);
    if (follower_.skips_up_to(sent_->entry.position).size() > sent_->skips)
      fail("{} has the effect of an operation that is now skipped. Empty it, and run this again", target_.address());
    vitals_ = sent_->vitals;
    others_ = sent_->others;
    earlier_failures_ = read_vitals();
    if (target_.is_standby()) target_.drop_staged(sent_->note());
    if (sent_->staged_in >= 0 && sent_->commands_of_next == 0) {  // of a repair, which begins anew
      gather({{sent_->staged_in, {"DEL", target_.staging_key()}}});
      send_gathered();
    }
    const bool is_source = target_.enter_import_mode([&] {
      sent_->lacks_expired = true;
      send_gathered();  // for a later run, which will find the mode on
    });
    const bool has_failed_over = sent_->history != 0 && sent_->history != target_.history();
    if (is_source && (sent_->lacks_expired || has_failed_over || target_.vitals().run != sent_->vitals.run))
      send_expired_again();
    sent_->lacks_expired = false;
    sent_->history = target_.history();
  }

  // The target has expired keys and fields while the mode was off, or as it restarted or failed over, and the writes to
  // come may build on them. They go back as they were after the bookmark's entry, and only this export finds them.
  void send_expired_again() {
    const Position last = sent_->last();
    for (; follower_.applied() < last; follower_.save_if_due()) gather_writes(last - 1);
    const Copy copy = follower_.copy();
    while (std::optional<Follower::Applied> applied = follower_.next(last)) {
      mend_late_writes(applied->writes, copy);
      gather_entry(*applied);
    }
    if (!wholes_.empty()) send_gathered();
    spell_expiring(copy, target_.take_expired(),
                   [&](std::vector<Effects::Command> part, bool goes_on) { gather(std::move(part), goes_on); });
    send_gathered();
  }

  // The bookmark may lie inside its entry, and no copy shows the data there. So if the entry's other writes build on
  // what has expired, they become one write that ends by replacing those keys.
  void mend_late_writes(std::vector<Effects::Write>& writes, const Copy& after) const {
    const auto unsent = std::ranges::upper_bound(writes, sent_->version, {}, &Effects::Write::version);
    StaleKeys late;
    for (const Effects::Write& write : std::span(unsent, writes.end())) {
      Batch{&write, 0, write.size()}.each([&](const Effects::Command& command, size_t /*place*/) {
        late.note(command, target_.expired_until());
        return true;
      });
    }
    if (late.empty()) return;
    const auto append = [&](std::span<const Effects::Command> commands, bool /*goes_on*/ = false) {
      unsent->commands.insert(unsent->commands.end(), commands.begin(), commands.end());
      return true;
    };
    for (const Effects::Write& write : std::span(unsent + 1, writes.end())) write.visit(0, write.size(), append);
    for (const auto& [database, key] : late.take()) spell_key(after, database, key, append);
    unsent->version = writes.back().version;
    writes.erase(unsent + 1, writes.end());
  }

  std::optional<Progress> take_over() {
    const Bytes note = target_.take_over(kCopying);
    const std::optional<Progress> progress = Progress::parse(note);
    if (!progress && note != kCopying)
      fail("{} has differed from the cluster since an earlier run failed. Empty it, and run this again",
           target_.address());
    return progress;
  }

  void copy_all() {
    const Position present = position();
    for (; follower_.applied() < present; follower_.save_if_due()) follower_.wait();
    if (!target_.is_taken()) {
      watch_for_loop();
      if (take_over()) fail("another export has begun to follow into {}. To end it, run this again", target_.address());
    }
    target_.enter_import_mode([] {});
    target_.take_expired();  // it gets every key
    const Copy copy = follower_.copy();
    others_ = target_.other_writers();
    read_vitals();
    if (!target_.was_empty()) gather({{.words = {"FLUSHALL"}}});  // of what an interrupted copy has left
    if (target_.has_libraries()) gather({{.words = {"FUNCTION", "FLUSH"}}});
    uint64_t parts = 0;
    const uint64_t keys = spell_all(copy, [&](std::vector<Effects::Command> part, bool /*goes_on*/) {
      gather(std::move(part));
      ++parts;
      errand_.progress([&] { return fmt::format("copying to {}: about {} keys", target_.address(), parts); });
    });
    send_gathered();
    while (has_doubts()) send_stale(copy);
    while (follower_.next(copy.state.position)) continue;
    sent_ = {copy.state.position, copy.state.roster.bookmark().stamp, copy.state.version};
    sent_->vitals = vitals_;
    sent_->history = target_.history();
    send_gathered();
    log_info("copied {} keys", keys);
  }

  // Fails if the target has evicted keys. Returns which writes may have failed since the last reading.
  Failures read_vitals() {
    vitals_due_ = errand_.now() + kBetweenVitals;
    Vitals before = std::exchange(vitals_, target_.vitals());
    const OtherWriters others = target_.other_writers();
    if (others.has_fallen_since(others_)) before.note_reset();
    if (sent_ && vitals_.counts_anew_since(before)) sent_->vitals.note_reset();  // for a later run
    if (vitals_.has_evicted_since(before)) {
      if (sent_) target_.condemn(kDiffers);  // or else a later run copies anew
      fail(
          "{} has evicted keys, so it differs from the cluster. Set its maxmemory-policy to noeviction, empty it, and "
          "run this again",
          target_.address());
    }
    if (vitals_.counts_anew_since(before))
      gap_ = std::max(gap_, before.may_evict || vitals_.may_evict ? Gap::kMayHaveEvicted : Gap::kUnwatched);
    const bool was_alone = others_.sign == OtherWriters::Sign::kNone;
    others_.note(others);
    if (was_alone && others_.sign != OtherWriters::Sign::kNone)
      log_warning("another client may have written to {}, so every key will be compared at the end", target_.address());
    return target_.is_standby() ? Failures::kOfLibraries : vitals_.failures_since(before);
  }

  // Returns whether no key is in doubt any more, and then fails unless the target is known to have them all.
  bool settle() {
    const Copy copy = repair();
    const int64_t missing = count_missing_keys(target_, copy, kKeysScannedAtEndMax);
    send_gathered();
    read_vitals();
    if (has_doubts()) return false;
    target_.leave_import_mode();
    if (missing > 0)
      fail("{} lacks at least {} of the cluster's keys. Let nobody else write there, empty it, and run this again",
           target_.address(), missing);
    if (others_.sign != OtherWriters::Sign::kNone) expect_equal_values(copy);
    return true;
  }

  // What differs is not overwritten, since the application may have moved there.
  void expect_equal_values(const Copy& copy) {
    const Differences found = compare_values(errand_, target_, copy);
    if (found.changed > 0 || (found.unread > 0 && others_.sign == OtherWriters::Sign::kSeen)) {
      send_gathered();
      fail(
          "{} of the keys and libraries in {} {}, such as {}. Let nobody else write there, empty it, and run this "
          "again",
          found.changed > 0 ? found.changed : found.unread, target_.address(),
          found.changed > 0 ? "differ from the cluster's" : "may have been changed, and cannot be compared",
          quoted(View(found.first)));
    }
    if (found.unread > 0)
      log_warning("{} keys could not be compared, such as {}", found.unread, quoted(View(found.first)));
    others_.sign = OtherWriters::Sign::kNone;
    send_gathered();
  }

  bool has_doubts() const { return !stale_.empty() || !unconfirmed_.empty() || gap_ != Gap::kNone; }

  bool is_full() const { return gathered_bytes_ >= transaction_bytes_; }

  void gather_writes(Position at_most) {
    follower_.wait();
    while (!is_full()) {
      std::optional<Follower::Applied> applied = follower_.next(at_most);
      if (!applied) break;
      gather_entry(*applied);
    }
  }

  void gather_entry(Follower::Applied& entry) {
    reached_ = entry.stamp;
    for (Effects::Write& write : entry.writes) {
      const size_t first = pass_over_sent(write);
      if (first == write.size()) continue;
      if (write.shelved.empty()) {
        write.commands.erase(write.commands.begin(), write.commands.begin() + static_cast<ptrdiff_t>(first));
        add(std::move(write.commands), reached_, write.version);
      } else {
        send_alone(std::move(write), first, reached_);
      }
    }
  }

  void pass_on() {
    if (!wholes_.empty() || errand_.now() >= bookmark_due_) send_gathered();
    if (reached_.position > sent_->entry.position) sent_->entry = reached_;
    note_if_exact();
  }

  void note_if_exact() {
    if (has_doubts()) return;
    sent_->exact = position();
    if (position() >= sent_->entry.position) sent_->vitals = vitals_;
    quick_bytes_ = SIZE_MAX;
  }

  // Returns how many commands an earlier run sent, at some time before this one took over.
  size_t pass_over_sent(const Effects::Write& write) {
    size_t count = write.size();
    if (write.version > sent_->version) count = wholes_.empty() ? std::min(count, sent_->commands_of_next) : 0;
    if (count == 0) return 0;
    note_unanswered({&write, 0, count}, earlier_failures_);
    if (count < write.size() && sent_->staged_in >= 0) staged_ = Staging::of({&write, 0, count}, {}, true).open;
    return count;
  }

  void send_alone(Effects::Write write, size_t first_command, raft::Stamp entry) {
    if (!wholes_.empty()) send_gathered();
    wholes_.push_back({write.size(), transaction_bytes_max_, entry, write.version});
    gathered_ = std::move(write);
    send_gathered(first_command);
  }

  // The target is brought to the position of a copy, and then gets the stale keys from that.
  Copy repair() {
    const Instant start = errand_.now();
    Copy copy = follower_.copy();
    while (position() < copy.state.position) {
      gather_writes(copy.state.position);
      if (is_full()) pass_on();
    }
    pass_on();
    send_stale(copy);
    note_if_exact();
    const Duration work = errand_.now() - start - 2 * target_.round_trip();  // a far target is no cause to rest
    repair_allowed_ = errand_.now() + std::max(kBetweenRepairsMin, kRestPerRepair * work);
    return copy;
  }

  void send_stale(const Copy& copy) {
    const auto take = [&](std::vector<Effects::Command> part, bool goes_on) { gather(std::move(part), goes_on); };
    StaleKeys::Keys keys = stale_.take();
    keys.merge(keys_of_other_types(target_, copy, unconfirmed_.take()));
    if (stale_.take_libraries()) spell_libraries(copy, take);
    for (const auto& [database, key] : keys) spell_key(copy, database, key, take);
    send_gathered();
    const Gap gap = std::exchange(gap_, Gap::kNone);
    if (gap == Gap::kNone || (gap == Gap::kUnwatched && count_missing_keys(target_, copy) == 0)) return;
    log_warning("{} may have evicted keys before it restarted, so every key is sent again", target_.address());
    for (int database = 0; database < copy.state.catalog.database_count(); ++database) {
      scan(copy, copy.state.catalog.databases[database].keys,
           [&](View key, View /*record*/) { spell_key(copy, database, key, take); });
    }
    send_gathered();
  }

  void gather(std::vector<Effects::Command> part, bool goes_on = false) {
    add(std::move(part), {}, 0);
    wholes_.back().goes_on = goes_on;
    if (is_full()) send_gathered();
  }

  void add(std::vector<Effects::Command> commands, raft::Stamp entry, keyspace::Version version) {
    const size_t bytes = keyspace::memory_bytes(commands);
    std::ranges::move(commands, std::back_inserter(gathered_.commands));
    gathered_bytes_ += bytes;
    wholes_.push_back({gathered_.size(), bytes, entry, version});
  }

  // A target that refuses a transaction may take a smaller one, as a Lockstep cluster with small nodes does. The
  // refusal may not be seen: a cluster answers INDOUBT before it has reached its work limit, and Redis hangs up.
  void send_gathered(size_t first_command = 0) {
    if (wholes_.empty()) must(send({}, {}, Target::Retry::kYes));
    int aborts = 0;
    for (size_t first = 0; first < wholes_.size();) {
      size_t last = first;
      size_t bytes = wholes_[first].bytes;
      while (last + 1 < wholes_.size() && bytes < transaction_bytes_) bytes += wholes_[++last].bytes;
      const Batch batch{&gathered_, first_command, wholes_[last].end};
      const bool may_shrink = last > first || (target_.is_standby() ? batch.size() > 1 : may_be_too_large(batch));
      const std::span<const Whole> wholes = std::span(wholes_).subspan(first, last + 1 - first);
      Status status = send(batch, wholes, may_shrink ? Target::Retry::kNo : Target::Retry::kYes);
      aborts = absl::IsAborted(status) ? aborts + 1 : 0;
      if (aborts > 0 && aborts < (last > first ? kAbortsBeforeHalving : kAbortsBeforeCutting)) continue;
      const bool is_too_much = aborts > 0 || absl::IsOutOfRange(status);
      if (last == first && !is_too_much) must(status);
      if (last == first && is_too_much) {
        const bool may_cut = batch.size() > 1 && (wholes[0].version == 0 || Staging::is_one_value(batch, staged_) ||
                                                  stage_new_key(batch, wholes_[first]));
        may_cut ? cut(first, batch.size() / 2) : send_staged(batch, wholes[0], std::exchange(status, {}));
        aborts = may_cut ? aborts : 0;
      }
      transaction_bytes_ = status.ok()
                               ? std::min({transaction_bytes_max_, quick_bytes_, transaction_bytes_ / 64 * 65 + 64})
                               : std::min(bytes, transaction_bytes_) / 2;
      if (!status.ok()) continue;
      first_command = wholes_[last].end;
      first = last + 1;
    }
    gathered_.commands.clear();
    gathered_.shelved.clear();
    wholes_.clear();
    gathered_bytes_ = 0;
    bookmark_due_ = errand_.now() + kBetweenBookmarks;
  }

  // No reader may see a part of a write, nor may a lost region leave one.
  void send_staged(Batch batch, const Whole& whole, const Status& refusal) {
    if (!target_.is_standby()) {
      fail(
          "{} hangs up on a large write, so it has none of it. Raise its client-query-buffer-limit and "
          "proto-max-bulk-len, and run this again",
          target_.address());
    }
    if (batch.size() == 1) transfer::fail_for_large_write(target_.address(), message_of(refusal));
    const Bytes note = sent_ ? sent_->note() : Bytes(kCopying);
    target_.stage(batch, Staging::of(batch, staged_, false), note);
    batch.is_staged = true;
    if (const Status status = send(batch, {&whole, 1}, Target::Retry::kYes); !status.ok())
      target_.give_up_staged(status, note);
  }

  // The value of a key that was not there begins with no DEL, so only the target can tell that it is a new one.
  bool stage_new_key(Batch batch, Whole& write) {
    if (staged_ || sent_->commands_of_next > 0) return false;
    const std::optional<Staging::Key> key = Staging::only_key(batch);
    if (!key || target_.types_of({&*key, 1}).front() != "none") return false;
    staged_ = key;
    write.begins_anew = true;
    return true;
  }

  // An effect can be far larger than its write: one ZUNIONSTORE gives a ZADD of every member.
  void cut(size_t index, size_t later_commands) {
    Whole front = wholes_[index];
    front.end -= later_commands;
    front.bytes -= wholes_[index].bytes /= 2;
    front.goes_on = true;
    if (front.begins_anew) front.version = 0;  // like a part of a repair
    wholes_.insert(wholes_.begin() + static_cast<ptrdiff_t>(index), front);
  }

  Status send(Batch batch, std::span<const Whole> wholes, Target::Retry retry) {
    const Whole* write = !wholes.empty() && wholes.back().version != 0 ? &wholes.back() : nullptr;
    if (write != nullptr) target_.expect_no_loop(batch);
    const Staging staging = Staging::of(batch, staged_, !wholes.empty() && wholes.back().goes_on);
    std::optional<Progress> after = sent_;
    if (after && batch.size() > 0) after->staged_in = staging.open ? staging.open->first : -1;
    if (after && write != nullptr) {
      after->entry = write->entry;
      after->commands_of_next = write->goes_on ? after->commands_of_next + batch.size() : 0;
      if (!write->goes_on) after->version = write->version;
    }
    if (after) after->others = others_;
    if (after) after->skips = follower_.skips_up_to(after->entry.position).size();
    const Result<Target::Outcome> outcome = target_.run(batch, staging, after ? after->note() : Bytes(kCopying), retry);
    if (!outcome.ok() && !absl::IsAborted(outcome.status())) read_vitals();  // it may have evicted first
    RETURN_IF_ERROR(outcome.status());
    sent_ = after;
    staged_ = staging.open;
    outcome->is_known ? judge(batch, outcome->errors) : doubt(batch);
    return {};
  }

  void note_unanswered(Batch batch, Failures failures) {
    batch.each([&](const Effects::Command& command, size_t /*place*/) {
      const bool is_stale = may_have_failed(command, failures);
      is_stale ? stale_.add(command) : void(stale_.note(command, target_.expired_until()));
      is_stale || failures == Failures::kNone ? void(unconfirmed_.note(command, target_.expired_until()))
                                              : unconfirmed_.add(command);
      return true;
    });
  }

  // The transaction may have taken too long for its reply, and so would those that repair it, without end.
  void doubt(Batch batch) {
    note_unanswered(batch, read_vitals());
    quick_bytes_ = std::max(transaction_bytes_ / 2, kQuickTransactionBytes);
  }

  void judge(Batch batch, const std::map<size_t, Bytes>& errors) {
    Bytes past_limit;
    Bytes unexplained;
    if (const auto own = errors.lower_bound(batch.size()); own != errors.end())
      unexplained = fmt::format("a command: {}", quoted(View(own->second)));
    batch.each([&](const Effects::Command& command, size_t place) {
      const auto error = errors.find(place);
      unconfirmed_.note(command, target_.expired_until());
      if (stale_.note(command, target_.expired_until()) || error == errors.end()) return true;
      stale_.add(command);
      Bytes& first = has_met_limit(command, error->second) ? past_limit : unexplained;
      const View subject = command.words.size() > 1 ? command.words[1] : View();
      if (first.empty())
        first = fmt::format("{} {}: {}", command.words[0], quoted(subject), quoted(View(error->second)));
      return true;
    });
    if (!unexplained.empty()) {
      if (sent_) target_.condemn(kDiffers);
      fail("{} failed {}. It now differs from the cluster. Mend the cause, empty it, and run this again",
           target_.address(), unexplained);
    }
    if (past_limit.empty()) return;
    read_vitals();
    fail("{} failed {}. Mend the cause, and run this again", target_.address(), past_limit);
  }

  transfer::Errand& errand_;
  Target target_;
  std::optional<Progress> sent_;  // none until the first copy is whole
  Follower follower_;
  StaleKeys stale_;
  StaleKeys unconfirmed_;  // a write to them has failed unseen only if somebody else has given them another type
  Vitals vitals_;
  OtherWriters others_;
  Gap gap_ = Gap::kNone;
  Failures earlier_failures_ = Failures::kAtLimits;  // among the writes of the run before this one
  std::optional<Staging::Key> staged_;
  Instant repair_allowed_ = errand_.now();
  Instant bookmark_due_;
  Instant vitals_due_;

  Effects::Write gathered_;  // of several small writes, or of one large one
  std::vector<Whole> wholes_;
  size_t gathered_bytes_ = 0;
  raft::Stamp reached_;  // the last entry whose writes were gathered
  size_t transaction_bytes_max_;
  size_t quick_bytes_ = SIZE_MAX;  // a tighter limit, from a lost reply until its keys have been sent again
  size_t transaction_bytes_ = transaction_bytes_max_;
};

}  // namespace

void run_live_export(transfer::Origin origin, const Options& options, const transfer::Destination& destination) {
  while (true) {
    try {
      LiveExport live(origin, options, destination);
      origin.errand.stop_gently();
      fmt::print("following the log from position {}\n", live.position());
      std::ignore = std::fflush(stdout);
      while (!origin.errand.asked_to_stop()) live.step();
      return live.finish(origin.head().commit);
    } catch (const Target::Restarted&) {
      log_warning("the target has restarted or failed over, so the export resumes from its bookmark");
    }
  }
}

}  // namespace lockstep::follow
