#include "tools/cli/skipping.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include "common/base/logging.h"

namespace lockstep::cli {

Result<machine::OperationId> parse_operation_id(View text) {
  const std::pair<absl::string_view, absl::string_view> halves = absl::StrSplit(to_absl(text), absl::MaxSplits('.', 1));
  machine::OperationId operation_id;
  if (absl::SimpleAtoi(halves.first, &operation_id.position) && absl::SimpleAtoi(halves.second, &operation_id.index))
    return operation_id;
  return failure("{} is not POSITION.INDEX, like 1042.3", quoted(text));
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

void explain_crashes() {
  absl::FailureSignalHandlerOptions options;
  options.symbolize_stacktrace = true;
  options.writerfn = [](const char* line) {
    const machine::OperationId operation_id = machine::Applier::running();
    if (line != nullptr || operation_id.position == 0) return;
    std::array<char, 256> text{};
    const auto end = fmt::format_to_n(text.data(), text.size(),
                                      "This happened in operation {0}.{1}. If every node stops at it, give --skip "
                                      "{0}.{1} to every node and to `lockstep restore`, and it will have no effect.\n",
                                      operation_id.position, operation_id.index);
    std::ignore = ::write(STDERR_FILENO, text.data(), end.size);
  };
  absl::InstallFailureSignalHandler(options);
}

}  // namespace lockstep::cli
