#include "node/data/geo/grid.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numbers>

#include "node/data/geo/trigonometry.h"

namespace lockstep::geo {
namespace {

constexpr int kFinestBits = 26;
constexpr double kEarthRadiusM = 6372797.560856;
constexpr double kHalfEquatorM = 20037726.37;
constexpr double kRadiansPerDegree = std::numbers::pi / 180;

// From -limit to limit degrees, in 2^bits slices.
struct Axis {
  double limit;

  uint32_t slice_of(double degrees, int bits) const {
    return static_cast<uint32_t>((degrees + limit) / (2 * limit) * (1 << bits));
  }
  double start_of(uint64_t slice, int bits) const {
    return -limit + static_cast<double>(slice) / (1 << bits) * (2 * limit);
  }
  double middle_of(uint64_t slice) const {
    return std::clamp((start_of(slice, kFinestBits) + start_of(slice + 1, kFinestBits)) / 2, -limit, limit);
  }
};
constexpr Axis kLongitude{180};
constexpr Axis kLatitude{85.05112878};
constexpr Axis kLatitudeToPoles{90};

constexpr std::array<uint64_t, 6> kAlternating = {0x5555555555555555, 0x3333333333333333, 0x0f0f0f0f0f0f0f0f,
                                                  0x00ff00ff00ff00ff, 0x0000ffff0000ffff, 0x00000000ffffffff};

uint64_t to_even_bits(uint64_t bits) {
  for (int step = 4; step >= 0; --step) bits = (bits | bits << (1 << step)) & kAlternating[step];
  return bits;
}

uint64_t from_even_bits(uint64_t bits) {
  bits &= kAlternating[0];
  for (int step = 0; step <= 4; ++step) bits = (bits | bits >> (1 << step)) & kAlternating[step + 1];
  return bits;
}

uint64_t interleave(uint32_t column, uint32_t row) { return to_even_bits(column) << 1 | to_even_bits(row); }

double north_south_m(Point from, Point to) {
  return kEarthRadiusM * std::fabs(to.latitude * kRadiansPerDegree - from.latitude * kRadiansPerDegree);
}

// The finest grid whose cells are likely to be as large as the radius. They narrow toward the poles.
int bits_for(double radius_m, double latitude) {
  if (radius_m == 0) return kFinestBits;
  int bits = -1;
  while (std::ldexp(radius_m, bits + 1) < kHalfEquatorM) ++bits;
  if (std::fabs(latitude) > 66) --bits;
  if (std::fabs(latitude) > 80) --bits;
  return std::clamp(bits, 1, kFinestBits);
}

// How many degrees east a distance reaches at most, up to that latitude. The shortest way bends toward the pole, so it
// is more than along the parallel.
double longitudes_within(double distance_m, double latitude) {
  if (latitude >= 90 || distance_m >= kHalfEquatorM) return 180;
  return 2 * arcsine(sine(distance_m / kEarthRadiusM / 2) / cosine(latitude * kRadiansPerDegree)) / kRadiansPerDegree;
}

// Where an area lies on one axis of a grid.
struct Reach {
  Axis axis;
  double center;
  double degrees;  // to either side

  // Whether the center's slice and its two neighbours hold it.
  bool fits(int bits) const {
    const uint32_t slice = axis.slice_of(center, bits);
    const double width = 2 * axis.limit / (1 << bits);
    return axis.start_of(slice + 2, bits) >= center + degrees && axis.start_of(slice, bits) - width <= center - degrees;
  }
  // The slice at that side (-1, 0 or 1) of the center's, unless the area stays out of it.
  std::optional<uint32_t> slice_at(int side, int bits) const {
    const uint32_t slice = axis.slice_of(center, bits);
    if (side == 0) return slice;
    const bool outside =
        side < 0 ? axis.start_of(slice, bits) < center - degrees : axis.start_of(slice + 1, bits) > center + degrees;
    if (outside && bits > 1) return std::nullopt;
    return (slice + side) % (1U << bits);
  }
};

Reach reach_of(const std::vector<Point>& corners, Axis axis, double Point::* coordinate) {
  const auto [least, most] = std::ranges::minmax(corners, {}, coordinate);
  return {axis, (least.*coordinate + most.*coordinate) / 2, (most.*coordinate - least.*coordinate) / 2};
}

// As atan2, in degrees. An arcsine is exact only for the smaller of the two.
double angle_of(double up, double along) {
  const double length = std::sqrt(up * up + along * along);
  if (length == 0) return 0;
  double degrees = arcsine(std::min(std::fabs(up), std::fabs(along)) / length) / kRadiansPerDegree;
  if (std::fabs(up) > std::fabs(along)) degrees = 90 - degrees;
  return std::copysign(along < 0 ? 180 - degrees : degrees, up);
}

// Whether a line from the point to the east crosses an odd number of sides.
bool encloses(const std::vector<Point>& corners, Point point) {
  bool is_inside = false;
  Point from = corners.back();
  for (const Point to : corners) {
    if ((from.latitude > point.latitude) != (to.latitude > point.latitude)) {
      const double share = (point.latitude - to.latitude) / (from.latitude - to.latitude);
      is_inside ^= point.longitude < to.longitude + share * (from.longitude - to.longitude);
    }
    from = to;
  }
  return is_inside;
}

}  // namespace

bool on_map(Point point) {
  return std::fabs(point.longitude) <= kLongitude.limit && std::fabs(point.latitude) <= kLatitude.limit;
}

double score_of(Point point) {
  return static_cast<double>(
      interleave(kLongitude.slice_of(point.longitude, kFinestBits), kLatitude.slice_of(point.latitude, kFinestBits)));
}

Point point_of(double score) {
  // ZADD can give a member any score at all.
  const auto bits = static_cast<uint64_t>(static_cast<int64_t>(std::clamp(score, -0x1p62, 0x1p62)));
  return {kLongitude.middle_of(from_even_bits(bits >> 1)), kLatitude.middle_of(from_even_bits(bits))};
}

Bytes geohash_of(Point point) {
  constexpr View kDigits = "0123456789bcdefghjkmnpqrstuvwxyz";
  const uint64_t bits = interleave(kLongitude.slice_of(point.longitude, kFinestBits),
                                   kLatitudeToPoles.slice_of(point.latitude, kFinestBits));
  Bytes text;
  for (int shift = 2 * kFinestBits - 5; shift >= 0; shift -= 5) text += kDigits[bits >> shift & 31];
  return text + '0';
}

// The haversine formula.
double distance_m(Point from, Point to) {
  const double across = sine((to.longitude * kRadiansPerDegree - from.longitude * kRadiansPerDegree) / 2);
  if (across == 0) return north_south_m(from, to);
  const double start = from.latitude * kRadiansPerDegree;
  const double end = to.latitude * kRadiansPerDegree;
  const double along = sine((end - start) / 2);
  return 2 * kEarthRadiusM * arcsine(std::sqrt(along * along + cosine(start) * cosine(end) * across * across));
}

Area Area::polygon(std::vector<Point> corners) {
  double front = 0;
  double east = 0;
  double north = 0;
  for (const Point corner : corners) {
    const double from_axis = cosine(corner.latitude * kRadiansPerDegree);
    front += from_axis * cosine(corner.longitude * kRadiansPerDegree);
    east += from_axis * sine(corner.longitude * kRadiansPerDegree);
    north += sine(corner.latitude * kRadiansPerDegree);
  }
  return {.center = {angle_of(east, front), angle_of(north, std::sqrt(front * front + east * east))},
          .corners = std::move(corners)};
}

std::optional<double> Area::distance_if_inside_m(Point point) const {
  if (!corners.empty()) return encloses(corners, point) ? std::optional(distance_m(center, point)) : std::nullopt;
  if (radius_m) {
    if (north_south_m(center, point) > *radius_m + 1) return std::nullopt;  // spares most of the trigonometry
    const double distance = distance_m(center, point);
    return distance <= *radius_m ? std::optional(distance) : std::nullopt;
  }
  if (north_south_m(center, point) > height_m / 2 ||
      distance_m(point, {center.longitude, point.latitude}) > width_m / 2) {
    return std::nullopt;
  }
  return distance_m(center, point);
}

std::vector<Area::Scores> Area::cover(bool exact_at_edge) const {
  const double north_m = radius_m.value_or(height_m / 2);
  const double east_m = radius_m.value_or(width_m / 2);
  Reach rows{kLatitude, center.latitude, north_m / kEarthRadiusM / kRadiansPerDegree};
  Reach columns{kLongitude, center.longitude, longitudes_within(east_m, std::fabs(center.latitude) + rows.degrees)};

  int bits = bits_for(radius_m.value_or(std::sqrt(east_m * east_m + north_m * north_m)), center.latitude);
  if (!corners.empty()) {
    rows = reach_of(corners, kLatitude, &Point::latitude);
    columns = reach_of(corners, kLongitude, &Point::longitude);
  }
  // Longitude 180 has scores past 2^53, where a double cannot tell the start of the finest cell from its end.
  if (exact_at_edge && center.longitude == kLongitude.limit) bits = std::min(bits, kFinestBits - 1);
  while (bits > 1 && !(rows.fits(bits) && columns.fits(bits))) --bits;

  constexpr std::array<std::pair<int, int>, 9> kSides = {
      {{0, 0}, {0, 1}, {0, -1}, {1, 0}, {-1, 0}, {1, 1}, {-1, 1}, {1, -1}, {-1, -1}}};
  const int shift = 2 * (kFinestBits - bits);
  std::vector<Scores> cells;
  for (const auto& [east, north] : kSides) {
    const std::optional<uint32_t> column = columns.slice_at(east, bits);
    const std::optional<uint32_t> row = rows.slice_at(north, bits);
    if (!column || !row) continue;
    const uint64_t cell = interleave(*column, *row);
    const Scores scores{static_cast<double>(cell << shift), static_cast<double>((cell + 1) << shift)};
    if (std::ranges::find(cells, scores) == cells.end()) cells.push_back(scores);
  }
  return cells;
}

}  // namespace lockstep::geo
