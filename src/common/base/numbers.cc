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
  int64_t value = 0;
  const char* end = text.data() + text.size();
  const auto [stop, error] = std::from_chars(text.data(), end, value);
  if (error != std::errc{} || stop != end) return std::nullopt;
  if (text.size() > 1 && text[text.front() == '-' ? 1 : 0] == '0') return std::nullopt;
  return value;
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
