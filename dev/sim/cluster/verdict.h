#pragma once

#include <fmt/core.h>

#include "sim/world.h"

namespace lockstep::sim {

// The first promise that a run broke.
class Verdict {
 public:
  explicit Verdict(const World& world) : world_(world) {}

  template <typename... Args>
  void require(bool kept, fmt::format_string<Args...> format, Args&&... args) {
    if (kept || broken()) return;
    text_ = fmt::format("at {:.3f} s: {}", std::chrono::duration<double>(world_.now()).count(),
                        fmt::format(format, std::forward<Args>(args)...));
  }
  bool broken() const { return !text_.empty(); }
  const Bytes& text() const { return text_; }

 private:
  const World& world_;
  Bytes text_;
};

}  // namespace lockstep::sim
