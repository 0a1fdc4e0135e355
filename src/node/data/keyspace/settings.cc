#include "node/data/keyspace/settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>

#include "common/base/numbers.h"
#include "common/base/size.h"
#include "node/data/keyspace/features.h"

namespace lockstep::keyspace {
namespace {

// Accepted so that a Redis configuration carries over; nothing is ever published for them.
constexpr uint32_t kEvicted = 1 << 18;
constexpr uint32_t kModule = 1 << 19;
constexpr uint32_t kKeyMiss = 1 << 20;
constexpr uint32_t kAllClasses =
    kGeneric | kString | kList | kSet | kHash | kSortedSet | kExpired | kStream | kEvicted | kModule;

struct Letter {
  char letter;
  uint32_t bits;
};
constexpr auto kLetters = std::to_array<Letter>({{'A', kAllClasses},
                                                 {'g', kGeneric},
                                                 {'$', kString},
                                                 {'l', kList},
                                                 {'s', kSet},
                                                 {'h', kHash},
                                                 {'z', kSortedSet},
                                                 {'x', kExpired},
                                                 {'e', kEvicted},
                                                 {'t', kStream},
                                                 {'d', kModule},
                                                 {'n', kNewKey},
                                                 {'K', kKeyspaceChannel},
                                                 {'E', kKeyeventChannel},
                                                 {'m', kKeyMiss}});

Bytes get_events(const Settings& settings) {
  Bytes text;
  uint32_t left = settings.notified_events;
  for (const auto [letter, bits] : kLetters) {
    if ((left & bits) != bits) continue;
    text += letter;
    left &= ~bits;
  }
  return text;
}

View set_events(Settings& settings, View text) {
  uint32_t bits = 0;
  for (const char letter : text) {
    const auto* found = std::ranges::find(kLetters, letter, &Letter::letter);
    if (found == kLetters.end()) return "Invalid event class character. Use 'Ag$lshzxeKEtmdn'.";
    bits |= found->bits;
  }
  settings.notified_events = bits;
  return {};
}

// The least values leave room for the command that raises them again.
View set_units(Settings& settings, View text) {
  const int64_t units = parse_integer(text).value_or(0);
  if (units < 1000 || units > 1'000'000'000) return "argument must be between 1000 and 1000000000 inclusive";
  settings.work.units = units;
  return {};
}

View set_bytes(Settings& settings, View text) {
  const uint64_t bytes = parse_size(text).value_or(0);
  if (bytes < kMiB || bytes > 2 * kGiB) return "argument must be a memory value between 1mb and 2gb inclusive";
  settings.work.bytes = bytes;
  return {};
}

template <uint64_t cache::WorkLimit::* kPart, View (*kSet)(Settings&, View)>
View set_or_automate(Settings& settings, View text) {
  if (text != "0") return kSet(settings, text);
  settings.work.*kPart = Settings::kAutomatic;
  return {};
}

Bytes get_consistency(const Settings& settings) {
  return settings.default_consistency == Settings::Consistency::kStrict ? "strict" : "session";
}

View set_consistency(Settings& settings, View text) {
  const Bytes word = absl::AsciiStrToLower(to_absl(text));
  if (word != "strict" && word != "session") return "argument(s) must be one of the following: session, strict";
  settings.default_consistency = word == "strict" ? Settings::Consistency::kStrict : Settings::Consistency::kSession;
  return {};
}

View set_databases(Settings& settings, View text) {
  const int64_t count = parse_integer(text).value_or(0);
  if (count < kDatabasesMin || count > kDatabasesMax) return "argument must be between 16 and 256 inclusive";
  if (count < settings.databases) return "the number of databases can only be raised";
  settings.databases = count;
  return {};
}

Bytes get_import_mode(const Settings& settings) { return settings.import_mode ? "yes" : "no"; }

View set_import_mode(Settings& settings, View text) {
  const Bytes word = absl::AsciiStrToLower(to_absl(text));
  if (word != "yes" && word != "no") return "argument must be 'yes' or 'no'";
  settings.import_mode = word == "yes";
  return {};
}

constexpr size_t kSettingsBefore3 = 3;
constexpr size_t kSettingsBefore4 = 4;
constexpr size_t kSettingsBefore6 = 5;
constexpr auto kSettings = std::to_array<Setting>({
    // Gains a message for each change of a key; not measured. Off, as in Redis, since every node does that work for
    // every write. Turn it on for applications that subscribe to them (journal/bugs/new-event-at-the-wrong-times.md).
    {"notify-keyspace-events", get_events, set_events},
    {"work-limit-units", [](const Settings& settings) { return std::to_string(settings.work.units); }, set_units},
    {"work-limit-bytes", [](const Settings& settings) { return std::to_string(settings.work.bytes); }, set_bytes},
    // `strict` gains a client its own writes through any node. Off until a client asks for the slot map, as each read
    // then passes a barrier: 82 to 94% of the plain rate, pooled (journal/cost-of-the-fixes.md). Turn it on by hand
    // for other clients that spread over nodes (journal/bugs/cluster-mode-misses-own-write.md).
    {"default-consistency", get_consistency, set_consistency},
    {"databases", [](const Settings& settings) { return std::to_string(settings.databases); }, set_databases},
    // Gains an exact copy of another server, whose writes arrive late. Off, since keys that have expired keep their
    // room
    // meanwhile. `import --follow` and `export --follow` turn it on (journal/import-mode.md).
    {"import-mode", get_import_mode, set_import_mode},
});
constexpr auto kSettingsSince4 = [] {
  auto settings = kSettings;
  for (Setting& setting : settings) {
    if (setting.name == "work-limit-units") setting.set = set_or_automate<&cache::WorkLimit::units, set_units>;
    if (setting.name == "work-limit-bytes") setting.set = set_or_automate<&cache::WorkLimit::bytes, set_bytes>;
  }
  return settings;
}();

}  // namespace

std::span<const Setting> all_settings(uint32_t behaviour) {
  if (has_feature(behaviour, Feature::kImportMode)) return kSettingsSince4;
  if (has_feature(behaviour, Feature::kDatabasesSetting)) return std::span(kSettingsSince4).first(kSettingsBefore6);
  return std::span(kSettings).first(!has_feature(behaviour, Feature::kDefaultConsistency) ? kSettingsBefore3
                                                                                          : kSettingsBefore4);
}

}  // namespace lockstep::keyspace
