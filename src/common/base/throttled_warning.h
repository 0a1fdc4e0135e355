// A warning that outsiders can cause at will, and so appears at most once in ten seconds.
#pragma once

#include "common/base/logging.h"

namespace lockstep {

class ThrottledWarning {
 public:
  template <typename... Args>
  void warn(Instant now, fmt::format_string<Args...> format, Args&&... args) {
    if (now < quiet_until_) return;
    quiet_until_ = now + 10s;
    log_warning(format, std::forward<Args>(args)...);
  }

 private:
  Instant quiet_until_;
};

}  // namespace lockstep
