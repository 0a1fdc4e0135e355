// What is known of a log's first run, for a replay that leaves out an operation and so meets other data.
#pragma once

#include <map>
#include <set>

#include "log/feed/roster.h"
#include "node/data/keyspace/catalog.h"
#include "node/machine/admission/words.h"
#include "node/machine/run/runner.h"

namespace lockstep::machine {

// One operation's place: the entry, and its number among the operations that count there.
struct OperationId {
  Position position = 0;
  uint32_t index = 0;
  auto operator<=>(const OperationId&) const = default;
};

// The operations that count, numbered as the applier numbers them. It must be given every entry in order.
void each_operation(const feed::Entry& entry, feed::Roster& roster,
                    Visitor<void(OperationId, feed::Incarnation origin, View bytes)> visit);
std::optional<Fence> fence_in(const Operation& operation);

// A place by which a node of 0.4.0 says that a request was refused for what a skip can change, or had to wait.
struct Notice {
  keyspace::Version version = 0;
  std::vector<uint32_t> steps;  // the commands that were refused, in order. None if the request was, as a whole
};
std::optional<Notice> notice_for(const Outcome& outcome);
std::optional<Notice> notice_in(View operation);

// Whether the process that logged `bytes` had by then got past the operation at that place and version.
bool shows_past(View bytes, OperationId place, keyspace::Version version);

// Whether that member's program, like 0.3.0, logs fences that end no bounce without Fence::kNoBounce.
bool is_vague(const feed::Roster& roster, feed::Incarnation member);

// Whether each write of a request did in a replay what it had done at first, and ended in the same way.
bool fares_alike(std::span<const NoEffect> at_first, std::span<const NoEffect> in_replay);

bool calls_by_hash(const Step& step);
std::optional<View> script_in(const Step& step);  // the source, if the command may store one

// The last call by hash of each script, in some stretch of the log.
class ScriptCalls {
 public:
  void note(const Request& request, keyspace::Version version);
  bool awaits(const script::Digest& digest, keyspace::Version from) const;
  bool awaits_any(keyspace::Version from) const { return last_of_all_ >= from; }

 private:
  std::map<Bytes, keyspace::Version, std::less<>> last_;
  keyspace::Version last_of_all_ = 0;
};

// A request that bounced is in the log again, and one that did not is there once. So a replay that decided bounces
// anew would double some writes and lose others. So would one that decided anew which find room, or their script.
//
// A node has only the log's fences and notices to go by. A restore can also run the operation first, and see.
//
// Which scripts a replay happens to hold therefore decides nothing. A call that a notice names is refused. Any other
// had found its script, and finds it again, because a replay stores each script that is called later as soon as a
// request brings it, and forgets none while any call is still to come.
class FirstRun {
 public:
  enum class Fate : uint8_t { kOpen, kRan, kBounced, kTurnedDown };
  struct Attempt {
    keyspace::Version version = 0;
    feed::Incarnation origin = 0;
    uint32_t connection = 0;
    auto operator<=>(const Attempt&) const = default;
  };

  virtual ~FirstRun() = default;
  virtual Fate fate_of(OperationId operation_id, const Attempt& attempt) const = 0;
  // For kRan.
  virtual Rerun rerun_of(OperationId operation_id, keyspace::Version version, const Request& request) const;
  virtual bool wants_no_effects(OperationId /*operation_id*/) const { return false; }  // in its outcome
  virtual void on_left_out(OperationId /*operation_id*/, const Attempt& /*attempt*/, Fate /*fate*/) {}
  // If it is run.
  virtual void on_outcome(OperationId /*operation_id*/, const Attempt& /*attempt*/, const Outcome& /*outcome*/) {}
  // Before each operation. What TIME tells, and when scripts run, depend on which of the earlier ones asked for it.
  virtual void before_apply(OperationId /*operation_id*/, keyspace::Version /*version*/, keyspace::ToldTime& /*told*/) {
  }
  virtual void on_entry_applied(Position /*position*/, keyspace::Skips& /*skips*/) {}

 protected:
  // Of each stretch that holds requests to their fates, and begins at that operation or before.
  virtual void visit_calls(OperationId operation_id, Visitor<void(const ScriptCalls&)> visit) const = 0;

  void note(const Fence& fence, feed::Incarnation origin) { fenced_.insert({fence.bounced, origin, fence.connection}); }
  void note(Notice notice) { notices_[notice.version] = std::move(notice.steps); }
  void forget_fence(const Attempt& attempt) { fenced_.erase(attempt); }
  Fate noted_fate_of(const Attempt& attempt) const;

 private:
  std::set<Attempt> fenced_;
  std::map<keyspace::Version, std::vector<uint32_t>> notices_;
};

}  // namespace lockstep::machine

template <>
struct fmt::formatter<lockstep::machine::OperationId> : formatter<std::string> {
  auto format(lockstep::machine::OperationId id, format_context& context) const {
    return formatter<std::string>::format(fmt::format("{}.{}", id.position, id.index), context);
  }
};
