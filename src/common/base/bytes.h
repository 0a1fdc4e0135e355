// The vocabulary that every layer shares: byte strings, sizes, times and callbacks.
#pragma once

#include <absl/functional/any_invocable.h>
#include <absl/functional/function_ref.h>

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

namespace lockstep {

using Bytes = std::string;
using View = std::string_view;
using SharedBytes = std::shared_ptr<const Bytes>;

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;
constexpr size_t kGiB = 1024 * kMiB;

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;  // one machine's monotonic time
using UnixMs = int64_t;
using namespace std::chrono_literals;

using Position = uint64_t;   // an entry's place in the log, from 1
using ClusterId = uint64_t;  // drawn by `lockstep init`; 0 while a process does not know it yet

template <typename Signature>
using Callback = absl::AnyInvocable<Signature>;  // kept and called later
template <typename Signature>
using Visitor = absl::FunctionRef<Signature>;  // called before the callee returns
using Task = Callback<void()>;

}  // namespace lockstep
