#include "tools/bench/dataset.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <sstream>

#include "common/base/codec.h"
#include "common/base/numbers.h"

namespace lockstep::bench {
namespace {

constexpr std::array<View, kPlayerAspects + 1> kPrefixes = {
    "session:", "save:", "wallet:", "profile:", "inventory:", "inbox:", "friends:", "board", "guild:", "counter:"};
constexpr View kManifestVersion = "game-1";

constexpr size_t kRandomBytes = 24;
constexpr View kFiller = R"(","state":"active","token":")";
using Chunk = std::array<char, kRandomBytes + kFiller.size()>;

// Hands each piece of the value after its stamp to `take(offset, bytes, size)`, while that returns true.
template <typename Take>
bool generate(const Value& value, Take take) {
  Rng rng(scramble(value.tag + value.size, value.stamp));
  Chunk chunk;
  std::memcpy(chunk.data() + kRandomBytes, kFiller.data(), kFiller.size());
  for (size_t offset = sizeof(Stamp); offset < value.size; offset += chunk.size()) {
    const std::array<uint64_t, 3> words = {rng(), rng(), rng()};
    std::memcpy(chunk.data(), words.data(), kRandomBytes);
    const size_t left = value.size - offset;
    // Two calls, so that the usual one has a constant size.
    if (!(left >= chunk.size() ? take(offset, chunk.data(), chunk.size()) : take(offset, chunk.data(), left))) {
      return false;
    }
  }
  return true;
}

uint32_t exponential(Rng rng, double scale, uint32_t most) {
  return std::min(most, static_cast<uint32_t>(-scale * std::log(1 - rng.fraction())));
}

}  // namespace

Name key_of(Aspect aspect, Player player) {
  return {kPrefixes[static_cast<size_t>(aspect)], aspect == Aspect::kGuild ? player / kGuildSize : player};
}

bool is_game_key(View key) {
  return key == kBoardKey ||
         std::ranges::any_of(kPrefixes, [&](View prefix) { return !prefix.empty() && number_in(key, prefix); });
}

Bytes describe(Aspect aspect, Player player) {
  if (aspect == Aspect::kBoard) return fmt::format("{} member {}{}", kBoardKey, kMemberPrefix, player);
  const Name key = key_of(aspect, player);
  if (aspect == Aspect::kGuild) return fmt::format("{}{} member {}{}", key.prefix, key.number, kMemberPrefix, player);
  return fmt::format("{}{}", key.prefix, key.number);
}

std::optional<uint64_t> number_in(View name, View prefix) {
  const std::optional<int64_t> number = name.starts_with(prefix) ? parse_integer(name.substr(prefix.size())) : -1;
  return number >= 0 ? number : std::nullopt;
}

void Value::write_to(char* out) const {
  std::memcpy(out, &stamp, std::min(size, sizeof stamp));
  generate(*this, [out](size_t offset, const char* bytes, size_t count) {
    std::memcpy(out + offset, bytes, count);
    return true;
  });
}

std::optional<Stamp> stamp_of(View value, uint64_t tag) {
  if (value.size() < Value::kBytesMin) return std::nullopt;
  const auto stamp = load<Stamp>(value.data());
  const bool whole = generate({tag, stamp, value.size()}, [value](size_t offset, const char* bytes, size_t count) {
    return std::memcmp(value.data() + offset, bytes, count) == 0;
  });
  return whole ? std::optional(stamp) : std::nullopt;
}

uint32_t Dataset::guild_size(Player player) const {
  return std::min(kGuildSize, players - (player / kGuildSize * kGuildSize));
}

uint64_t Dataset::tag(Aspect aspect, Player player, uint32_t slot) const {
  return scramble(seed, uint64_t{player} << 32 | uint64_t{slot} << 8 | static_cast<uint64_t>(aspect));
}

Value Dataset::value(Aspect aspect, Player player, uint32_t slot, Stamp stamp) const {
  const uint64_t place = tag(aspect, player, slot);
  Rng rng(place ^ stamp);
  if (aspect == Aspect::kSession) return {place, stamp, 200 + rng.below(401)};
  if (aspect != Aspect::kSave) return {place, stamp, 20 + rng.below(41)};
  const double size = static_cast<double>(save_bytes_min) * std::pow(1 - rng.fraction(), -2.0 / 3);
  return {place, stamp, static_cast<size_t>(std::min(size, static_cast<double>(save_bytes_max)))};
}

uint32_t Dataset::profile_fields(Player player) const { return 10 + shape(Aspect::kProfile, player).below(6); }

Name Dataset::profile_text(Player player, uint32_t field) const {
  return {"v", tag(Aspect::kProfile, player, field) % 10'000'000'000};
}

uint32_t Dataset::items(Player player) const {
  return 5 + exponential(shape(Aspect::kInventory, player), 21.1, kItemsMax - 5);
}

uint32_t Dataset::messages(Player player) const { return exponential(shape(Aspect::kInbox, player), 4.53, kInboxMax); }

uint32_t Dataset::friends(Player player) const {
  return exponential(shape(Aspect::kFriends, player), 10.6, kFriendsMax);
}

uint32_t Dataset::acquaintances(Player player) const { return std::clamp(2 * friends(player), 1U, kFriendsMax); }

Player Dataset::candidate(Player player, uint32_t slot) const {
  return ((tag(Aspect::kFriends, player) % players) + (uint64_t{slot} * (players / kFriendsMax))) % players;
}

std::optional<uint32_t> Dataset::slot_of_candidate(Player player, uint64_t other) const {
  const uint64_t distance = (other + players - candidate(player, 0)) % players;
  const uint32_t stride = players / kFriendsMax;
  if (other >= players || distance % stride != 0 || distance / stride >= kFriendsMax) return std::nullopt;
  return distance / stride;
}

int64_t Dataset::starting_number(Aspect aspect, Player player) const {
  if (aspect == Aspect::kCounter) return 0;
  Rng rng(tag(aspect, player, 1000));
  return static_cast<int64_t>(rng.below(1 + rng.below(10'000)));  // low numbers, and so ties, are the most common
}

Bytes Dataset::manifest() const {
  return fmt::format("{} players {} board {} seed {} saves {} {}", kManifestVersion, players, board_size(), seed,
                     save_bytes_min, save_bytes_max);
}

std::optional<Dataset> Dataset::from_manifest(View text) {
  std::istringstream words{Bytes(text)};
  Dataset data;
  Bytes word;
  words >> word >> word >> data.players >> word >> data.board >> word >> data.seed >> word >> data.save_bytes_min >>
      data.save_bytes_max;
  if (data.manifest() != text || data.players < kGuildSize) return std::nullopt;
  return data;
}

}  // namespace lockstep::bench
