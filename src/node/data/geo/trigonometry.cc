#include "node/data/geo/trigonometry.h"

#include <array>
#include <cmath>
#include <cstdint>
#include <numbers>

namespace lockstep::geo {
namespace {

constexpr long double kQuarterTurn = std::numbers::pi_v<long double> / 2;
constexpr long double kNegligible = 0x1p-68L;
constexpr int kTermsMax = 40;
using Ratios = std::array<long double, kTermsMax>;

// Of each term of a power series in x² to the one before, for n = 1, 2, ...
template <typename Ratio>
constexpr Ratios ratios(Ratio ratio) {
  Ratios table{};
  for (int n = 1; n <= kTermsMax; ++n) table[n - 1] = ratio(2.0L * n);
  return table;
}
constexpr Ratios kSine = ratios([](long double k) { return -1 / (k * (k + 1)); });
constexpr Ratios kCosine = ratios([](long double k) { return -1 / (k * (k - 1)); });
constexpr Ratios kArcsine = ratios([](long double k) { return (k - 1) * (k - 1) / (k * (k + 1)); });

long double series(const Ratios& table, long double x) {
  long double term = 1;
  long double tail = 0;
  for (const long double ratio : table) {
    term *= ratio * x * x;
    tail += term;
    if (std::fabs(term) < kNegligible) break;
  }
  return 1 + tail;
}

double sine_turned(double radians, int64_t quarter_turns) {
  if (!(std::fabs(radians) < 0x1p40)) return 0;  // no digit of the result would have a meaning
  const auto nearest = static_cast<int64_t>(radians / static_cast<double>(kQuarterTurn) + std::copysign(0.5, radians));
  const long double rest = radians - nearest * kQuarterTurn;
  const int64_t quadrant = (nearest + quarter_turns) & 3;
  const long double magnitude = quadrant % 2 == 0 ? rest * series(kSine, rest) : series(kCosine, rest);
  return static_cast<double>(quadrant < 2 ? magnitude : -magnitude);
}

}  // namespace

double sine(double radians) { return sine_turned(radians, 0); }

double cosine(double radians) { return sine_turned(radians, 1); }

double arcsine(double value) {
  if (value <= 0.5) return static_cast<double>(value * series(kArcsine, value));
  const long double half = value < 1 ? std::sqrt((1.0L - value) / 2) : 0;
  return static_cast<double>(kQuarterTurn - 2 * half * series(kArcsine, half));
}

}  // namespace lockstep::geo
