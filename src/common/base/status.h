// Failures are values. A message is a sentence for the operator: it names the cause and, where there is one, the fix.
#pragma once

#include <absl/status/status.h>
#include <absl/status/statusor.h>
#include <fmt/core.h>

#include "common/base/bytes.h"

namespace lockstep {

using Status = absl::Status;
template <typename T>
using Result = absl::StatusOr<T>;

// Debian builds Abseil with a string_view of its own.
inline absl::string_view to_absl(View text) { return {text.data(), text.size()}; }
inline View from_absl(absl::string_view text) { return {text.data(), text.size()}; }
inline View message_of(const Status& status) { return from_absl(status.message()); }

template <typename... Args>
Status failure(fmt::format_string<Args...> format, Args&&... args) {
  return absl::UnknownError(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace lockstep

#define RETURN_IF_ERROR(expression)                           \
  do {                                                        \
    if (::lockstep::Status bad_ = (expression); !bad_.ok()) { \
      return bad_;                                            \
    }                                                         \
  } while (false)
