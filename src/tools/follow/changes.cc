#include "tools/follow/changes.h"

#include <absl/strings/escaping.h>

#include <boost/locale/utf.hpp>
#include <nlohmann/json.hpp>

#include "common/base/logging.h"

namespace lockstep::follow {
namespace {

bool is_utf8(View word) {
  namespace utf = boost::locale::utf;
  for (const char* at = word.begin(); at != word.end();) {
    const utf::code_point point = utf::utf_traits<char>::decode(at, word.end());
    if (point == utf::illegal || point == utf::incomplete) return false;
  }
  return true;
}

void write_word(View word, Bytes& out) {
  out += is_utf8(word) ? nlohmann::json(word).dump()
                       : fmt::format(R"({{"base64":"{}"}})", absl::Base64Escape(to_absl(word)));
}

void print(Bytes& out) {
  fmt::print("{}", out);
  out.clear();
  if (std::fflush(stdout) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write to the standard output");
}

// A line for each write. A long one is printed as it grows.
void write_lines(const Follower::Applied& applied, Bytes& out) {
  for (const Effects::Write& write : applied.writes) {
    fmt::format_to(std::back_inserter(out), R"({{"position":{},"commands":[)", applied.stamp.position);
    View separator;
    write.visit(0, write.size(), [&](std::span<const Effects::Command> commands) {
      if (out.size() > kMiB) print(out);
      for (const Effects::Command& command : commands) {
        fmt::format_to(std::back_inserter(out), "{}[{}", std::exchange(separator, ","), command.database);
        for (const Bytes& word : command.words) write_word(word, out += ',');
        out += ']';
      }
      return true;
    });
    out += &write == &applied.writes.back() ? "]}\n" : "],\"more\":true}\n";
  }
}

}  // namespace

void run_changes(transfer::Origin origin, const Options& options, std::optional<Position> from) {
  Follower follower(origin, options, from);
  log_info("printing the writes past position {}", follower.position());
  origin.errand.stop_gently();
  for (Bytes lines; !origin.errand.asked_to_stop();) {
    follower.wait();
    while (const std::optional<Follower::Applied> applied = follower.next()) write_lines(*applied, lines);
    print(lines);
    follower.save_if_due();
  }
  log_info("to go on from here, give --from {}", follower.position());
  follower.save();
}

}  // namespace lockstep::follow
