// The process's diagnostic lines, on standard error. Text that came from outside goes through `quoted`.
#pragma once

#include <fmt/core.h>

#include "common/base/bytes.h"

namespace lockstep {

enum class Severity : uint8_t { kInfo, kWarning, kError, kFatal };

void log_line(Severity severity, View line);
void set_least_severity(Severity severity);

// In quotes, with control characters escaped and anything past 128 bytes left out.
Bytes quoted(View text);
Bytes format_time(UnixMs time);  // as RFC 3339, in UTC

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  log_line(Severity::kInfo, fmt::format(format, std::forward<Args>(args)...));
}
template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  log_line(Severity::kWarning, fmt::format(format, std::forward<Args>(args)...));
}
template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... args) {
  log_line(Severity::kError, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace lockstep
