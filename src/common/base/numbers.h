// Numbers as text, accepted and printed exactly as Redis 7.2 does.
#pragma once

#include <fmt/format.h>

#include <optional>

#include "common/base/bytes.h"

namespace lockstep {

// Only the form that printing gives: no spaces, plus sign, leading zeros or "-0".
std::optional<int64_t> parse_integer(View text);
// Infinities and hexadecimal are accepted; NaN, spaces, overflow and underflow to zero are not.
std::optional<double> parse_double(View text);
std::optional<long double> parse_long_double(View text);

// An integer's text, without an allocation.
class IntegerText {
 public:
  explicit IntegerText(int64_t value) : text_(value) {}
  View view() const { return {text_.data(), text_.size()}; }

 private:
  fmt::format_int text_;
};

// As INCRBYFLOAT stores it: 17 decimals less the trailing zeros, and no exponent. The value is finite.
Bytes format_long_double(long double value);

}  // namespace lockstep
