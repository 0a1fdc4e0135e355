#include "common/base/logging.h"

#include <absl/strings/escaping.h>
#include <absl/time/time.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "common/base/status.h"

namespace lockstep {
namespace {

spdlog::logger& logger() {
  static spdlog::logger instance = [] {
    spdlog::logger made("", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    made.set_pattern("%Y-%m-%dT%H:%M:%S.%e %l %v");
    return made;
  }();
  return instance;
}

spdlog::level::level_enum level_of(Severity severity) {
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err, spdlog::level::critical};
  return kLevels.at(static_cast<size_t>(severity));
}

}  // namespace

void log_line(Severity severity, View line) { logger().log(level_of(severity), line); }

void set_least_severity(Severity severity) { logger().set_level(level_of(severity)); }

Bytes quoted(View text) {
  constexpr size_t kShownBytes = 128;
  return fmt::format("\"{}\"{}", absl::Utf8SafeCHexEscape(to_absl(text.substr(0, kShownBytes))),
                     text.size() > kShownBytes ? "..." : "");
}

Bytes format_time(UnixMs time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(time), absl::UTCTimeZone());
}

}  // namespace lockstep
