// File descriptors, and the errors of the calls that take them.
#pragma once

#include <unistd.h>

#include <cerrno>
#include <utility>

#include "common/base/status.h"

namespace lockstep::io {

class Descriptor {
 public:
  explicit Descriptor(int number = -1) : number_(number) {}
  Descriptor(Descriptor&& other) noexcept : number_(std::exchange(other.number_, -1)) {}
  Descriptor& operator=(Descriptor&& other) noexcept {
    std::swap(number_, other.number_);
    return *this;
  }
  ~Descriptor() {
    if (number_ >= 0) close(number_);
  }

  explicit operator bool() const { return number_ >= 0; }
  int operator*() const { return number_; }

 private:
  int number_;
};

// "cannot <action> <object>: <reason>", with the code that matches `error`: NotFound, ResourceExhausted and so on.
inline Status system_error(View action, View object, int error = errno) {
  return absl::ErrnoToStatus(error, fmt::format("cannot {} {}", action, object));
}

}  // namespace lockstep::io
