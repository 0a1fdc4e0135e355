// Places on Earth as the scores of a sorted set, with Redis's grid and sphere so that data and answers carry over.
// A score interleaves 26 bits of longitude and 26 of latitude, so each cell of a coarser grid is a range of scores.
#pragma once

#include <optional>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::geo {

struct Point {
  double longitude = 0;
  double latitude = 0;
};

bool on_map(Point point);  // the poles are not
double score_of(Point point);
Point point_of(double score);   // the middle of its cell
Bytes geohash_of(Point point);  // the standard text of 11 characters

double distance_m(Point from, Point to);

// A circle, a box whose sides follow the compass, or a polygon whose sides are straight in longitude and latitude.
struct Area {
  static Area polygon(std::vector<Point> corners);  // its center is their mean on the sphere

  Point center;
  std::optional<double> radius_m;
  double width_m = 0;
  double height_m = 0;
  std::vector<Point> corners;

  std::optional<double> distance_if_inside_m(Point point) const;

  struct Scores {
    double first = 0;
    double end = 0;
    bool operator==(const Scores&) const = default;
  };
  // Up to nine distinct cells, the center's first. Behaviour 2 is not `exact_at_edge`.
  std::vector<Scores> cover(bool exact_at_edge = true) const;
};

}  // namespace lockstep::geo
