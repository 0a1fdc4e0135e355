// The commands that have failed in a transaction that is *atomic*, which any failure undoes. An import asks for that,
// since what has not done here what it did at the source must not be seen.
#pragma once

#include <fmt/format.h>

#include "common/base/bytes.h"

namespace lockstep::commands {

class Failures {
 public:
  // The error begins with this. Their numbers follow, from 0 and each after a space; then ": " and the first one's
  // error.
  static constexpr View kUndone = "ERR the transaction was undone, since these commands failed:";
  // It stays so short that ONCE always keeps it. Otherwise a resend could take the transaction for one that has run.
  static constexpr size_t kListedMax = 20;
  static constexpr size_t kErrorBytesMax = 200;

  void note_error(View error) {
    if (count_ == 0) first_error_ = error.substr(0, kErrorBytesMax);
  }
  void note_step(uint64_t number) {
    if (++count_ <= kListedMax) numbers_ += fmt::format(" {}", number);
  }

  bool empty() const { return count_ == 0; }
  Bytes error() const { return fmt::format("{}{}: {}", kUndone, numbers_, first_error_); }

 private:
  size_t count_ = 0;
  Bytes numbers_;
  Bytes first_error_;
};

}  // namespace lockstep::commands
