// The GEO commands: sorted sets whose scores are places.
#include <cmath>

#include "node/commands/collections.h"
#include "node/commands/effect_detector.h"
#include "node/commands/families.h"
#include "node/data/geo/grid.h"
#include "node/data/types/sorted_set.h"

namespace lockstep::commands {
namespace {

using geo::Point;
using types::SortedSet;

constexpr size_t kCornersPerUnit = 32;   // of a polygon, for each place that is tested
constexpr uint64_t kUnitsPerPlace = 1;   // that is tested: mostly for its sines
constexpr uint64_t kUnitsPerSearch = 8;  // for finding its cells

Point to_point(View longitude, View latitude) {
  const Point point{to_double(longitude), to_double(latitude)};
  if (!geo::on_map(point))
    refuse(fmt::format("ERR invalid longitude,latitude pair {:f},{:f}", point.longitude, point.latitude));
  return point;
}

double to_unit_m(View argument) {
  if (is_word(argument, "m")) return 1;
  if (is_word(argument, "km")) return 1000;
  if (is_word(argument, "ft")) return 0.3048;
  if (is_word(argument, "mi")) return 1609.34;
  refuse("ERR unsupported unit provided. please use M, KM, FT, MI");
}

void reply_distance(resp::Reply& reply, double distance) { reply.bulk(fmt::format("{:.4f}", distance)); }

// Unlike a score, a coordinate is printed with 17 decimals.
void reply_point(Call& call, Point point) {
  constexpr uint64_t kPrintingUnits = 6;
  if (call.context().catalog.has(Feature::kSlowStepsCharged)) call.txn().charge(kPrintingUnits);
  resp::Reply& reply = call.reply;
  reply.array(2);
  for (const double degrees : {point.longitude, point.latitude}) {
    const Bytes text = format_long_double(degrees);
    reply.raw(fmt::format("${}\r\n{}\r\n", text.size(), text), fmt::format(",{}\r\n", text));
  }
}

void geoadd(Call& call) {
  bool only_new = false;
  bool only_old = false;
  bool count_changed = false;
  Options options(call.args, 2);
  while (true) {
    if (options.take("nx")) {
      only_new = true;
    } else if (options.take("xx")) {
      only_old = true;
    } else if (options.take("ch")) {
      count_changed = true;
    } else {
      break;
    }
  }
  const Args triples = options.rest();
  if (triples.empty() || triples.size() % 3 != 0 || (only_new && only_old)) refuse(kSyntaxError);
  check_element_sizes(triples);
  std::vector<double> scores;
  for (size_t i = 0; i < triples.size(); i += 3) scores.push_back(geo::score_of(to_point(triples[i], triples[i + 1])));

  SortedSet places(call.db, call.args[1]);
  int64_t added = 0;
  int64_t changed = 0;
  for (size_t i = 0; i < scores.size(); ++i) {
    places.update(triples[3 * i + 2], [&](std::optional<double> before) -> std::optional<double> {
      if (before == scores[i] || !condition(call, before ? !only_new : !only_old, triples[3 * i + 2]))
        return std::nullopt;
      added += before ? 0 : 1;
      ++changed;
      return scores[i];
    });
  }
  if (changed > 0) places.changed("zadd");
  call.reply.integer(count_changed ? changed : added);
}

template <bool kAsHash>
void geopos(Call& call) {
  const SortedSet places(call.db, call.args[1]);
  call.reply.array(call.args.size() - 2);
  for (const View member : call.args.subspan(2)) {
    const std::optional<double> score = places.score(member);
    if (kAsHash) {
      score ? call.reply.bulk(geo::geohash_of(geo::point_of(*score))) : call.reply.null();
    } else {
      score ? reply_point(call, geo::point_of(*score)) : call.reply.null_array();
    }
  }
}

void geodist(Call& call) {
  if (call.args.size() > 5) refuse(kSyntaxError);
  const double unit_m = call.args.size() == 5 ? to_unit_m(call.args[4]) : 1;
  const SortedSet places(call.db, call.args[1]);
  const std::optional<double> from = places.score(call.args[2]);
  const std::optional<double> to = places.score(call.args[3]);
  if (!from || !to) return call.reply.null();
  reply_distance(call.reply, geo::distance_m(geo::point_of(*from), geo::point_of(*to)) / unit_m);
}

enum class Dialect : uint8_t { kRadius, kRadiusByMember, kSearch };

// One of the seven commands that search.
struct Form {
  Dialect dialect;
  bool stores;
};

class Search {
 public:
  Search(Call& call, Form form)
      : call_(call),
        form_(form),
        into_first_key_(form.dialect == Dialect::kSearch && form.stores),
        places_(call.db, call.args[into_first_key_ ? 2 : 1]),
        options_(call.args, into_first_key_ ? 3 : 2) {
    if (into_first_key_) destination_ = call.args[1];
    if (form.dialect == Dialect::kRadius) take_point();
    if (form.dialect == Dialect::kRadiusByMember) take_member();
    if (form.dialect != Dialect::kSearch) take_radius();
    while (options_.more()) {
      if (!take_output_option() && !take_store_option() && !take_area_option()) refuse(kSyntaxError);
    }
    check();
  }

  void run() {
    std::deque<Match> matches = find();
    if (order_ == 0 && limit_ != SIZE_MAX && !any_) order_ = 1;
    if (order_ != 0) {
      std::ranges::sort(matches, call_.txn().pausing(std::less()),
                        [&](const Match& match) { return std::pair(order_ * match.distance, match.number); });
    }
    matches.resize(std::min(matches.size(), limit_));
    return destination_ ? store(*destination_, matches) : reply(matches);
  }

 private:
  struct Match {
    Bytes member;
    double score = 0;
    double distance = 0;  // in the unit asked for
    size_t number = 0;    // breaks ties
  };
  enum class Center : uint8_t { kNone, kPoint, kMember };
  enum class Shape : uint8_t { kNone, kCircle, kBox, kPolygon };

  void take_point() {
    const View longitude = options_.next();
    area_.center = to_point(longitude, options_.next());
    center_ = Center::kPoint;
  }

  void take_member() {
    const std::optional<double> score = places_.score(options_.next());
    if (places_ && !score) refuse("ERR could not decode requested zset member");
    area_.center = geo::point_of(score.value_or(0));
    center_ = Center::kMember;
  }

  void take_radius() {
    const double radius = to_double(options_.next(), "ERR need numeric radius");
    if (radius < 0) refuse("ERR radius cannot be negative");
    unit_m_ = to_unit_m(options_.next());
    area_.radius_m = radius * unit_m_;
    shape_ = Shape::kCircle;
  }

  void take_box() {
    const double width = to_double(options_.next(), "ERR need numeric width");
    const double height = to_double(options_.next(), "ERR need numeric height");
    if (width < 0 || height < 0) refuse("ERR height or width cannot be negative");
    unit_m_ = to_unit_m(options_.next());
    area_.width_m = width * unit_m_;
    area_.height_m = height * unit_m_;
    shape_ = Shape::kBox;
  }

  void take_polygon() {
    const int64_t count = to_integer_in(options_.next(), INT32_MIN, INT32_MAX, "ERR invalid number of vertices");
    if (count < 3 || 2 * count > std::ssize(options_.rest()))
      refuse("ERR GEOSEARCH BYPOLYGON must have at least 3 vertices");
    call_.txn().charge(count);
    std::vector<Point> corners(count);
    for (Point& corner : corners) {
      const View longitude = options_.next();
      corner = to_point(longitude, options_.next());
    }
    area_ = geo::Area::polygon(std::move(corners));
    shape_ = Shape::kPolygon;
  }

  bool take_output_option() {
    if (options_.take("withdist")) {
      with_distance_ = true;
    } else if (options_.take("withhash")) {
      with_score_ = true;
    } else if (options_.take("withcoord")) {
      with_point_ = true;
    } else if (options_.take("any")) {
      any_ = true;
    } else if (options_.take("asc")) {
      order_ = 1;
    } else if (options_.take("desc")) {
      order_ = -1;
    } else if (options_.take("count", 1)) {
      const int64_t count = to_integer(options_.next());
      if (count <= 0) refuse("ERR COUNT must be > 0");
      limit_ = count;
    } else {
      return false;
    }
    return true;
  }

  bool take_store_option() {
    if (!form_.stores) return false;
    const bool distances = options_.take("storedist", into_first_key_ ? 0 : 1);
    if (!distances && (into_first_key_ || !options_.take("store", 1))) return false;
    store_distances_ = distances;
    if (!into_first_key_) destination_ = options_.next();
    return true;
  }

  bool take_area_option() {
    if (form_.dialect != Dialect::kSearch) return false;
    const bool may_be_polygon = center_ == Center::kNone && (shape_ == Shape::kNone || shape_ == Shape::kPolygon);
    if (may_be_polygon && call_.context().catalog.has(Feature::kGeoPolygons) && options_.take("bypolygon", 2)) {
      take_polygon();
      return true;
    }
    if (shape_ == Shape::kPolygon) return false;
    if (center_ != Center::kPoint && options_.take("frommember", 1)) {
      take_member();
    } else if (center_ != Center::kMember && options_.take("fromlonlat", 2)) {
      take_point();
    } else if (shape_ != Shape::kBox && options_.take("byradius", 2)) {
      take_radius();
    } else if (shape_ != Shape::kCircle && options_.take("bybox", 3)) {
      take_box();
    } else {
      return false;
    }
    return true;
  }

  size_t extras() const { return std::ranges::count(std::array{with_distance_, with_score_, with_point_}, true); }

  void check() const {
    const View name = call_.args[0];
    if (destination_ && extras() > 0) {
      refuse(fmt::format("ERR {} is not compatible with WITHDIST, WITHHASH and WITHCOORD options",
                         into_first_key_ ? "GEOSEARCHSTORE" : "STORE option in GEORADIUS"));
    }
    if (center_ == Center::kNone && shape_ != Shape::kPolygon)
      refuse(fmt::format("ERR exactly one of FROMMEMBER or FROMLONLAT can be specified for {}", name));
    if (shape_ == Shape::kNone)
      refuse(fmt::format("ERR exactly one of BYRADIUS and BYBOX can be specified for {}", name));
    if (any_ && limit_ == SIZE_MAX) refuse("ERR the ANY argument requires COUNT argument");
  }

  std::deque<Match> find() const {
    std::deque<Match> matches;
    const bool pays = call_.context().catalog.has(Feature::kSearchesCharged);
    if (pays) call_.txn().charge(kUnitsPerSearch);
    const auto consider = [&](View member, double score) {
      if (area_.corners.size() >= kCornersPerUnit) call_.txn().charge(area_.corners.size() / kCornersPerUnit);
      if (pays) call_.txn().charge(kUnitsPerPlace);
      const std::optional<double> distance_m = area_.distance_if_inside_m(geo::point_of(score));
      if (!distance_m || (any_ && matches.size() == limit_)) return;
      matches.push_back({keep(call_.txn(), member), score, *distance_m / unit_m_, matches.size()});
    };
    for (const geo::Area::Scores& cell : area_.cover(call_.context().catalog.has(Feature::kExactGeoEdges))) {
      const uint64_t end = places_.count_below(cell.end);
      // With ANY, a crowded cell is read in growing steps, until there are enough.
      uint64_t step = any_ ? std::min<uint64_t>(limit_, end) : end;
      for (uint64_t rank = places_.count_below(cell.first); rank < end && !(any_ && matches.size() == limit_);
           step *= 2) {
        places_.each({rank, std::min(step, end - rank)}, types::Direction::kForward, consider);
        rank += step;
      }
    }
    return matches;
  }

  void reply(const std::deque<Match>& matches) const {
    resp::Reply& out = call_.reply;
    out.array(matches.size());
    for (const Match& match : matches) {
      if (extras() > 0) out.array(1 + extras());
      out.bulk(match.member);
      if (with_distance_) reply_distance(out, match.distance);
      if (with_score_) out.integer(static_cast<int64_t>(match.score));
      if (with_point_) reply_point(call_, geo::point_of(match.score));
    }
  }

  void store(View key, const std::deque<Match>& matches) {
    const std::array args{call_.args[0], key};
    Call storing{args, call_.scope, call_.db, call_.reply};
    store_result<SortedSet>(storing, into_first_key_ ? "geosearchstore" : "georadiusstore", [&](SortedSet& stored) {
      stored.fill([&](SortedSet::Visit add) {
        for (const Match& match : matches) add(match.member, store_distances_ ? match.distance : match.score);
      });
    });
  }

  Call& call_;
  Form form_;
  bool into_first_key_;
  SortedSet places_;
  Options options_;

  geo::Area area_;
  Center center_ = Center::kNone;
  Shape shape_ = Shape::kNone;
  double unit_m_ = 1;
  int order_ = 0;  // 1: nearest first; -1: farthest first
  size_t limit_ = SIZE_MAX;
  bool any_ = false;
  bool with_distance_ = false;
  bool with_score_ = false;
  bool with_point_ = false;
  std::optional<View> destination_;
  bool store_distances_ = false;
};

template <Dialect kDialect, bool kStores>
void search(Call& call) {
  Search(call, {kDialect, kStores}).run();
}

void find_radius_keys(Args args, Visitor<void(size_t index)> visit) {
  visit(1);
  size_t destination = 0;
  for (size_t i = 5; i + 1 < args.size(); ++i) {
    if (is_word(args[i], "store") || is_word(args[i], "storedist")) destination = ++i;
  }
  if (destination != 0) visit(destination);
}

constexpr KeySpec kRadiusKeys{1, 1, 1, find_radius_keys};

#define OUTPUT_SYNTAX "[WITHCOORD] [WITHDIST] [WITHHASH] [COUNT count [ANY]] [ASC | DESC]"
#define AREA_SYNTAX                                                                                          \
  "<<FROMMEMBER member | FROMLONLAT longitude latitude> <BYRADIUS radius unit | BYBOX width height unit> | " \
  "BYPOLYGON corners longitude latitude longitude latitude longitude latitude [longitude latitude ...]>"

constexpr auto kCommands = std::to_array<Command>({
    {"geoadd", geoadd, -5, kWrite | kGrows, kOneKey,
     "key [NX | XX] [CH] longitude latitude member [longitude latitude member ...]", "Adds or moves places."},
    {"geodist", geodist, -4, kRead, kOneKey, "key member1 member2 [M | KM | FT | MI]",
     "Gives the distance between two places."},
    {"geohash", geopos<true>, -2, kRead, kOneKey, "key [member ...]", "Gives places as standard geohashes."},
    {"geopos", geopos<false>, -2, kRead, kOneKey, "key [member ...]", "Gives places' longitudes and latitudes."},
    {"georadius", search<Dialect::kRadius, true>, -6, kWrite | kGrows, kRadiusKeys,
     "key longitude latitude radius unit " OUTPUT_SYNTAX " [STORE key | STOREDIST key]",
     "Lists or stores the places around a point."},
    {"georadius_ro", search<Dialect::kRadius, false>, -6, kRead, kOneKey,
     "key longitude latitude radius unit " OUTPUT_SYNTAX, "Lists the places around a point."},
    {"georadiusbymember", search<Dialect::kRadiusByMember, true>, -5, kWrite | kGrows, kRadiusKeys,
     "key member radius unit " OUTPUT_SYNTAX " [STORE key | STOREDIST key]",
     "Lists or stores the places around a member."},
    {"georadiusbymember_ro", search<Dialect::kRadiusByMember, false>, -5, kRead, kOneKey,
     "key member radius unit " OUTPUT_SYNTAX, "Lists the places around a member."},
    {"geosearch", search<Dialect::kSearch, false>, -7, kRead, kOneKey, "key " AREA_SYNTAX " " OUTPUT_SYNTAX,
     "Lists the places in a circle, box or polygon."},
    {"geosearchstore", search<Dialect::kSearch, true>, -8, kWrite | kGrows, kTwoKeys,
     "destination source " AREA_SYNTAX " [COUNT count [ANY]] [ASC | DESC] [STOREDIST]",
     "Stores the places in a circle, box or polygon."},
});

}  // namespace

Family place_family() { return {"geo", kCommands}; }

}  // namespace lockstep::commands
