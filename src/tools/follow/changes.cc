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

}  // namespace

void write_lines(const Follower::Applied& applied, Bytes& out) {
  for (const Effects::Write& write : applied.writes) {
    fmt::format_to(std::back_inserter(out), R"({{"position":{},"commands":[)", applied.stamp.position);
    for (const Effects::Command& command : write.commands) {
      fmt::format_to(std::back_inserter(out), "[{}", command.database);
      for (const Bytes& word : command.words) write_word(word, out += ',');
      out += &command == &write.commands.back() ? "]]" : "],";
    }
    out += &write == &applied.writes.back() ? "}\n" : ",\"more\":true}\n";
  }
}

void run_changes(transfer::Origin origin, const Options& options, std::optional<Position> from) {
  Follower follower(origin, options, from);
  log_info("printing the writes past position {}", follower.position());
  origin.errand.stop_gently();
  for (Bytes lines; !origin.errand.asked_to_stop(); lines.clear()) {
    follower.wait();
    while (const std::optional<Follower::Applied> applied = follower.next()) write_lines(*applied, lines);
    fmt::print("{}", lines);
    if (std::fflush(stdout) != 0)
      throw std::system_error(errno, std::generic_category(), "cannot write to the standard output");
    follower.save_if_due();
  }
  log_info("to go on from here, give --from {}", follower.position());
  follower.save();
}

}  // namespace lockstep::follow
