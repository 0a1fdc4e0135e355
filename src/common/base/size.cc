#include "common/base/size.h"

#include <absl/strings/match.h>

#include <array>
#include <bit>
#include <charconv>

namespace lockstep {
namespace {

constexpr std::array<std::pair<View, uint64_t>, 10> kUnits{{{"tb", kKiB* kGiB},
                                                            {"gb", kGiB},
                                                            {"mb", kMiB},
                                                            {"kb", kKiB},
                                                            {"", 1},
                                                            {"b", 1},
                                                            {"k", 1'000},
                                                            {"m", 1'000'000},
                                                            {"g", 1'000'000'000},
                                                            {"t", 1'000'000'000'000}}};

}  // namespace

Result<uint64_t> parse_size(View text) {
  uint64_t count = 0;
  const auto [digits_end, error] = std::from_chars(text.begin(), text.end(), count);
  for (const auto& [name, bytes] : kUnits) {
    if (error == std::errc() && absl::EqualsIgnoreCase(to_absl(View(digits_end, text.end())), to_absl(name))) {
      if (count > INT64_MAX / bytes) return failure("that is too large a size");
      return count * bytes;
    }
  }
  return failure("that is not a size: write a whole number and a unit, such as 256mb or 10gb");
}

Bytes format_size(uint64_t bytes) {
  for (const auto& [name, unit] : kUnits) {
    if (bytes >= unit && bytes % unit == 0) return fmt::format("{}{}", bytes / unit, name);
  }
  return "0";
}

Bytes rough_size(uint64_t bytes) {
  if (bytes < kKiB) return fmt::format("{} bytes", bytes);
  constexpr View kPrefixes = "KMGTPE";
  const size_t power = (std::bit_width(bytes) - 1) / 10;
  return fmt::format("{:.1f} {}B", static_cast<double>(bytes) / static_cast<double>(uint64_t{1} << 10 * power),
                     kPrefixes[power - 1]);
}

}  // namespace lockstep
