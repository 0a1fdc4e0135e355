#include "tools/follow/live_export.h"

#include <sstream>

#include "common/base/logging.h"
#include "tools/follow/key_commands.h"
#include "tools/follow/stale_keys.h"
#include "tools/follow/target.h"

namespace lockstep::follow {
namespace {

using transfer::fail;
using transfer::must;

constexpr size_t kTransactionBytesMax = 2 * kMiB;
constexpr Duration kBetweenBookmarks = 1s;  // while nothing is written
constexpr Duration kBetweenRepairsMin = 500ms;
constexpr Duration kBetweenRepairsMax = 60s;  // while it is far behind, when most would have to be repeated
constexpr int kRestPerRepair = 4;

// The notes of a bookmark that are no Progress.
constexpr View kCopying = "copying";
constexpr View kDiffers = "differs";

struct Progress {
  Position exact = 0;  // no key was stale here, so a later run finds all stale keys by going over the writes since
  raft::Stamp entry;   // the last that was passed on. It is never before `exact`, so a later run reads and checks it
  keyspace::Version version = 0;  // of the last write that was sent whole
  size_t commands_of_next = 0;    // that were sent, if the next write goes in parts

  Bytes note() const {
    return fmt::format("{} {} {} {} {} {}", exact, entry.position, entry.term.epoch, entry.term.round, version,
                       commands_of_next);
  }
  static std::optional<Progress> parse(const Bytes& note) {
    Progress read;
    std::istringstream in(note);
    in >> read.exact >> read.entry.position >> read.entry.term.epoch >> read.entry.term.round >> read.version >>
        read.commands_of_next;
    return in ? std::optional(read) : std::nullopt;
  }
};

class LiveExport {
 public:
  LiveExport(transfer::Origin& origin, const Options& options, const transfer::Destination& destination)
      : errand_(origin.errand),
        target_(errand_, destination, origin.head().cluster),
        sent_(take_over()),
        follower_(origin, options, sent_ ? std::optional(sent_->exact) : std::nullopt) {
    sent_ ? follower_.expect(sent_->entry) : copy_all();
  }

  Position position() const { return follower_.position(); }

  void step() {
    forward(UINT64_MAX);
    const Instant due = follower_.is_near_end() ? repair_allowed_ : repair_allowed_ + kBetweenRepairsMax;
    if (!stale_.empty() && errand_.now() >= due && position() >= sent_->entry.position) repair();
    follower_.save_if_due();
  }

  void finish(Position end) {
    while (position() < std::max(end, sent_->entry.position)) step();
    if (!stale_.empty()) repair();
    send_gathered();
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
    bool goes_on = false;  // it was cut, and the next has more of the same write
  };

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
    while (follower_.applied() < present) follower_.wait();
    const Copy copy = follower_.copy();
    gather({{.words = {"FLUSHALL"}}});  // of what an interrupted copy has left
    if (target_.has_libraries()) gather({{.words = {"FUNCTION", "FLUSH"}}});
    uint64_t parts = 0;
    const uint64_t keys = spell_all(copy, [&](std::vector<Effects::Command> part) {
      gather(std::move(part));
      ++parts;
      errand_.progress([&] { return fmt::format("copying to {}: about {} keys", target_.address(), parts); });
    });
    send_gathered();
    while (follower_.next(copy.state.position)) continue;
    sent_ = {copy.state.position, copy.state.roster.bookmark().stamp, copy.state.version};
    send_gathered();
    log_info("copied {} keys", keys);
  }

  void forward(Position at_most) {
    follower_.wait();
    raft::Stamp reached;
    while (gathered_bytes_ < transaction_bytes_) {
      std::optional<Follower::Applied> applied = follower_.next(at_most);
      if (!applied) break;
      reached = applied->stamp;
      for (Effects::Write& write : applied->writes) {
        const size_t first = pass_over_sent(write);
        if (first == write.size()) continue;
        if (write.shelved.empty()) {
          write.commands.erase(write.commands.begin(), write.commands.begin() + static_cast<ptrdiff_t>(first));
          add(std::move(write.commands), reached, write.version);
        } else {
          send_alone(std::move(write), first, reached);
        }
      }
    }
    if (!wholes_.empty() || errand_.now() >= bookmark_due_) send_gathered();
    if (reached.position > sent_->entry.position) sent_->entry = reached;
    if (stale_.empty()) sent_->exact = position();
  }

  // Returns how many commands an earlier run sent, at some time before this one took over.
  size_t pass_over_sent(const Effects::Write& write) {
    size_t count = write.size();
    if (write.version > sent_->version) count = wholes_.empty() ? std::min(count, sent_->commands_of_next) : 0;
    Target::Commands{&write, 0, count}.each([&](const Effects::Command& command, size_t /*place*/) {
      stale_.note(command, target_.time());
      return true;
    });
    return count;
  }

  void send_alone(Effects::Write write, size_t first_command, raft::Stamp entry) {
    if (!wholes_.empty()) send_gathered();
    wholes_.push_back({write.size(), kTransactionBytesMax, entry, write.version});
    gathered_ = std::move(write);
    send_gathered(first_command);
  }

  // The target is brought to the position of a copy, and then gets the stale keys from that.
  void repair() {
    const Instant start = errand_.now();
    const Copy copy = follower_.copy();
    while (position() < copy.state.position) forward(copy.state.position);
    for (const auto& [database, key] : stale_.take())
      spell_key(copy, database, key, [&](std::vector<Effects::Command> part) { gather(std::move(part)); });
    send_gathered();
    sent_->exact = position();
    repair_allowed_ = errand_.now() + std::max(kBetweenRepairsMin, kRestPerRepair * (errand_.now() - start));
  }

  void gather(std::vector<Effects::Command> part) {
    add(std::move(part), {}, 0);
    if (gathered_bytes_ >= transaction_bytes_) send_gathered();
  }

  void add(std::vector<Effects::Command> commands, raft::Stamp entry, keyspace::Version version) {
    const size_t bytes = keyspace::memory_bytes(commands);
    std::ranges::move(commands, std::back_inserter(gathered_.commands));
    gathered_bytes_ += bytes;
    wholes_.push_back({gathered_.size(), bytes, entry, version});
  }

  // A target that refuses a transaction may take a smaller one, as a Lockstep cluster with small nodes does.
  void send_gathered(size_t first_command = 0) {
    if (wholes_.empty()) must(send({}, {}));
    for (size_t first = 0; first < wholes_.size();) {
      size_t last = first;
      size_t bytes = wholes_[first].bytes;
      while (last + 1 < wholes_.size() && bytes < transaction_bytes_) bytes += wholes_[++last].bytes;
      const Status status = send({&gathered_, first_command, wholes_[last].end}, wholes_[last]);
      const size_t count = wholes_[last].end - first_command;
      if (last == first) absl::IsOutOfRange(status) && count > 1 ? cut(first, count / 2) : must(status);
      transaction_bytes_ = status.ok() ? std::min(kTransactionBytesMax, transaction_bytes_ / 64 * 65 + 64)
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

  // An effect can be far larger than its write: one ZUNIONSTORE gives a ZADD of every member.
  void cut(size_t index, size_t later_commands) {
    Whole front = wholes_[index];
    front.end -= later_commands;
    front.bytes -= wholes_[index].bytes /= 2;
    front.goes_on = true;
    wholes_.insert(wholes_.begin() + static_cast<ptrdiff_t>(index), front);
  }

  Status send(Target::Commands commands, const Whole& last) {
    std::optional<Progress> after = sent_;
    if (after && last.version != 0) {
      after->entry = last.entry;
      after->commands_of_next = last.goes_on ? after->commands_of_next + commands.size() : 0;
      if (!last.goes_on) after->version = last.version;
    }
    Result<Target::Errors> errors = target_.run(commands, after ? after->note() : Bytes(kCopying));
    RETURN_IF_ERROR(errors.status());
    sent_ = after;
    Bytes failed = "a command";
    commands.each([&](const Effects::Command& command, size_t place) {
      if (stale_.note(command, target_.time())) errors->erase(place);
      if (!errors->empty() && errors->begin()->first == place && command.words.size() > 1)
        failed = fmt::format("{} {}", command.words[0], quoted(command.words[1]));
      return true;
    });
    if (errors->empty()) return {};

    if (sent_) target_.run({}, kDiffers).IgnoreError();
    fail("{} failed {}: {}. It now differs from the cluster. Mend the cause, empty it, and run this again",
         target_.address(), failed, quoted(errors->begin()->second));
  }

  transfer::Errand& errand_;
  Target target_;
  std::optional<Progress> sent_;  // none until the first copy is whole
  Follower follower_;
  StaleKeys stale_;
  Instant repair_allowed_ = errand_.now();
  Instant bookmark_due_;

  Effects::Write gathered_;  // of several small writes, or of one large one
  std::vector<Whole> wholes_;
  size_t gathered_bytes_ = 0;
  size_t transaction_bytes_ = kTransactionBytesMax;
};

}  // namespace

void run_live_export(transfer::Origin origin, const Options& options, const transfer::Destination& destination) {
  LiveExport live(origin, options, destination);
  origin.errand.stop_gently();
  fmt::print("following the log from position {}\n", live.position());
  std::ignore = std::fflush(stdout);
  while (!origin.errand.asked_to_stop()) live.step();
  live.finish(origin.head().commit);
}

}  // namespace lockstep::follow
