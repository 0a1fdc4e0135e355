#include "common/base/numbers.h"

#include <absl/strings/ascii.h>
#include <fast_float/fast_float.h>

#include <array>
#include <cerrno>
#include <charconv>
#include <cmath>
#include <cstdlib>

namespace lockstep {
namespace {

constexpr size_t kLongDoubleCharactersMax = 5 * kKiB;

template <typename Real>
std::optional<Real> parse_with(Real (*convert)(const char*, char**), View text) {
  if (text.empty() || absl::ascii_isspace(text.front())) return std::nullopt;
  const Bytes terminated(text);
  char* end = nullptr;
  errno = 0;
  const Real value = convert(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.c_str() + terminated.size() || out_of_range || std::isnan(value)) return std::nullopt;
  return value;
}

}  // namespace

std::optional<int64_t> parse_integer(View text) {
  constexpr size_t kDigitsMax = 19;  // so many cannot overflow the magnitude
  const bool is_negative = text.starts_with('-');
  const View digits = text.substr(is_negative ? 1 : 0);
  if (digits.empty() || digits.size() > kDigitsMax || (digits.front() == '0' && text.size() > 1)) return std::nullopt;
  uint64_t magnitude = 0;
  for (const char digit : digits) {
    if (digit < '0' || digit > '9') return std::nullopt;
    magnitude = (magnitude * 10) + (digit - '0');
  }
  if (magnitude > uint64_t{INT64_MAX} + (is_negative ? 1 : 0)) return std::nullopt;
  return static_cast<int64_t>(is_negative ? 0 - magnitude : magnitude);
}

std::optional<double> parse_double(View text) {
  if (const auto whole = parse_integer(text)) return static_cast<double>(*whole);
  double value = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = fast_float::from_chars(text.data(), end, value);
  if (error == std::errc{} && stop == end && std::isnormal(value)) return value;
  return parse_with<double>(std::strtod, text);
}

std::optional<long double> parse_long_double(View text) {
  if (text.size() >= kLongDoubleCharactersMax) return std::nullopt;
  return parse_with<long double>(std::strtold, text);
}

Bytes format_long_double(long double value) {
  std::array<char, kLongDoubleCharactersMax> buffer;  // NOLINT(*-member-init): filled at once
  View text(buffer.data(),
            std::to_chars(buffer.data(), buffer.data() + buffer.size(), value, std::chars_format::fixed, 17).ptr);
  text = text.substr(0, text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.remove_suffix(1);
  return Bytes(text == "-0" ? "0" : text);
}

}  // namespace lockstep
