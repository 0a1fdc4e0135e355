#include "tools/cli/skipping.h"

#include <absl/debugging/failure_signal_handler.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <unistd.h>

#include "common/base/logging.h"

namespace lockstep::cli {

Result<machine::Spot> parse_spot(View text) {
  const std::pair<absl::string_view, absl::string_view> halves = absl::StrSplit(to_absl(text), absl::MaxSplits('.', 1));
  machine::Spot spot;
  if (absl::SimpleAtoi(halves.first, &spot.position) && absl::SimpleAtoi(halves.second, &spot.index)) return spot;
  return failure("{} is not POSITION.INDEX, like 1042.3", quoted(text));
}

void declare_skip(Flags& flags, std::set<machine::Spot>& spots, View help) {
  flags.custom("--skip", "POSITION.INDEX,...", "", help, [&spots](View text) {
    for (const absl::string_view part : absl::StrSplit(to_absl(text), ',')) {
      const Result<machine::Spot> spot = parse_spot(from_absl(part));
      RETURN_IF_ERROR(spot.status());
      spots.insert(*spot);
    }
    return Status();
  });
}

void explain_crashes() {
  absl::FailureSignalHandlerOptions options;
  options.symbolize_stacktrace = true;
  options.writerfn = [](const char* line) {
    const machine::Spot spot = machine::Applier::running();
    if (line != nullptr || spot.position == 0) return;
    std::array<char, 256> text{};
    const auto end = fmt::format_to_n(text.data(), text.size(),
                                      "This happened in operation {0}.{1}. If every node stops at it, give --skip "
                                      "{0}.{1} to every node and to `lockstep restore`, and it will have no effect.\n",
                                      spot.position, spot.index);
    std::ignore = ::write(STDERR_FILENO, text.data(), end.size);
  };
  absl::InstallFailureSignalHandler(options);
}

}  // namespace lockstep::cli
