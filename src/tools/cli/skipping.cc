#include "tools/cli/skipping.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include "common/base/logging.h"
#include "tools/cli/crash_record.h"
#include "tools/cli/watched_child.h"

namespace lockstep::cli {
namespace {

constexpr int kNothingToTry = 100;  // the exit status of such a child

void report_to_parent(node::SkipOptions& skips, const std::shared_ptr<WatchedChild>& child) {
  skips.on_suspect = [child, begun = false](machine::OperationId operation_id, bool running) mutable {
    if (!std::exchange(begun, true)) WatchedChild::set_timed(true);
    child->set_at_risk(running ? std::optional(operation_id) : std::nullopt);
  };
  skips.on_nothing_to_try = [] { _exit(kNothingToTry); };  // a node may be killed at any time
}

}  // namespace

Result<machine::OperationId> parse_operation_id(View text) {
  const std::pair<absl::string_view, absl::string_view> halves = absl::StrSplit(to_absl(text), absl::MaxSplits('.', 1));
  machine::OperationId operation_id;
  if (absl::SimpleAtoi(halves.first, &operation_id.position) && absl::SimpleAtoi(halves.second, &operation_id.index))
    return operation_id;
  return failure("that is not POSITION.INDEX, like 1042.3");
}

void declare_skip(Flags& flags, std::set<machine::OperationId>& operation_ids, View help) {
  const auto add = [&operation_ids](View text) {
    for (const absl::string_view part : absl::StrSplit(to_absl(text), ',')) {
      const Result<machine::OperationId> operation_id = parse_operation_id(from_absl(part));
      RETURN_IF_ERROR(operation_id.status());
      operation_ids.insert(*operation_id);
    }
    return Status();
  };
  flags.custom("--skip", "POSITION.INDEX,...", "", help, add).repeatable();
}

void declare_give_up(Flags& flags, node::SkipOptions& skips) {
  const auto add = [&skips](View text) {
    const std::pair<absl::string_view, absl::string_view> ends = absl::StrSplit(to_absl(text), absl::MaxSplits('-', 1));
    Position first = 0;
    Position last = 0;
    if (!absl::SimpleAtoi(ends.first, &first) || !absl::SimpleAtoi(ends.second, &last) || first > last)
      return failure("that is not FIRST-LAST, like 1042-1187");
    skips.given_up.emplace(first, last);
    return Status();
  };
  flags.custom("--give-up", "FIRST-LAST", "", "Lets --skip undo what a node may have answered at these positions.", add)
      .repeatable();
}

void explain_crashes() {
  absl::FailureSignalHandlerOptions options;
  options.symbolize_stacktrace = true;
  options.writerfn = [](const char* line) {
    const machine::OperationId operation_id = machine::Applier::running();
    if (line != nullptr || operation_id.position == 0) return;
    record_crash(operation_id);
    std::array<char, 256> text{};
    const auto end = fmt::format_to_n(text.data(), text.size(),
                                      "This happened in operation {0}.{1}. If every node stops at it, give --skip "
                                      "{0}.{1} to every node and to `lockstep restore`, and it will have no effect.\n",
                                      operation_id.position, operation_id.index);
    std::ignore = ::write(STDERR_FILENO, text.data(), end.size);
  };
  absl::InstallFailureSignalHandler(options);
}

Result<std::optional<int>> try_skips(node::SkipOptions& skips) {
  while (skips.crashed != skips.wanted) {
    const auto child = std::make_shared<WatchedChild>();
    const Result<WatchedChild::Side> side = child->split();
    RETURN_IF_ERROR(side.status());
    if (*side == WatchedChild::Side::kChild) {
      log_info("process {} tries what is to be skipped", getpid());
      report_to_parent(skips, child);
      record_as_watched_child();
      break;
    }
    const std::optional<int> status = child->status();
    if (status == kNothingToTry && !child->was_stopped()) break;
    if (status) return status == kNothingToTry ? 0 : status;
    log_warning("operation {} crashes or hangs this node, which starts again to skip it", child->culprit());
    skips.crashed.insert(child->culprit());
  }
  return std::nullopt;
}

}  // namespace lockstep::cli
