// What the `game` data looks like. Everything here is a function of the data seed, so any process can tell what a
// loaded database should hold without having loaded it.
#pragma once

#include <array>
#include <optional>

#include "common/base/bytes.h"
#include "common/base/random.h"

namespace lockstep::bench {

using Player = uint32_t;
using Stamp = uint64_t;  // when a value was sent, in Unix microseconds; unique among the writes to one key
constexpr Stamp kLoadStamp = 1;

// The keys of one player, and the global counters. A ledger entry, a value's tag and an audit's read each name one.
enum class Aspect : uint8_t {
  kSession,
  kSave,
  kWallet,
  kProfile,
  kInventory,
  kInbox,
  kFriends,
  kBoard,
  kGuild,
  kCounter,
};
constexpr size_t kPlayerAspects = static_cast<size_t>(Aspect::kCounter);

constexpr uint32_t kCounters = 1000;
constexpr uint32_t kGuildSize = 100;
constexpr uint32_t kItemsMax = 80;
constexpr uint32_t kInboxMax = 20;
constexpr uint32_t kFriendsMax = 50;
constexpr int64_t kStartingGems = 1'000'000;  // only trades move gems, so their total never changes
constexpr View kBoardKey = "board";
constexpr View kGemsField = "gems";
constexpr View kItemPrefix = "item";
constexpr View kMemberPrefix = "p";
// The first is the profile's counter.
constexpr std::array<View, 15> kProfileFields = {"xp",    "name",  "country", "avatar", "locale",
                                                 "title", "class", "created", "device", "banner",
                                                 "motto", "theme", "region",  "badge",  "referrer"};

// A prefix and a number, such as "session:17".
struct Name {
  View prefix;
  uint64_t number;
};
Name key_of(Aspect aspect, Player player);  // not for the board, which has no number
bool is_game_key(View key);
Bytes describe(Aspect aspect, Player player);
std::optional<uint64_t> number_in(View name, View prefix);

// A value that proves itself: its stamp, then bytes that follow from its place, its stamp and its length.
// About half of them are random and the rest repeat, so it compresses about 2 times.
struct Value {
  static constexpr size_t kBytesMin = 20;

  uint64_t tag;
  Stamp stamp;
  size_t size;

  void write_to(char* out) const;
};
std::optional<Stamp> stamp_of(View value, uint64_t tag);  // nothing if the value is not a whole one of that place

struct Dataset {
  uint32_t players = 1'000'000;
  uint32_t board = 0;  // members of the board, which may outnumber the players; 0 for as many
  uint64_t seed = 1;
  size_t save_bytes_min = 410;  // saved games are Pareto distributed, with a mean of up to 3 times this
  size_t save_bytes_max = 256 * kKiB;

  uint32_t board_size() const { return std::max(board, players); }
  uint32_t guild_size(Player player) const;

  uint64_t tag(Aspect aspect, Player player, uint32_t slot = 0) const;
  Value value(Aspect aspect, Player player, uint32_t slot, Stamp stamp) const;

  uint32_t profile_fields(Player player) const;
  Name profile_text(Player player, uint32_t field) const;
  uint32_t items(Player player) const;
  uint32_t messages(Player player) const;
  // A player starts with the first `friends` of its candidates, and adds and removes the first `acquaintances`.
  uint32_t friends(Player player) const;
  uint32_t acquaintances(Player player) const;
  Player candidate(Player player, uint32_t slot) const;
  std::optional<uint32_t> slot_of_candidate(Player player, uint64_t other) const;
  int64_t starting_number(Aspect aspect, Player player) const;  // of a wallet, a profile's counter or a score

  Bytes manifest() const;
  static std::optional<Dataset> from_manifest(View text);

 private:
  Rng shape(Aspect aspect, Player player) const { return Rng(tag(aspect, player)); }
};

inline uint64_t scramble(uint64_t first, uint64_t second) { return Rng(Rng(first)() ^ second)(); }

}  // namespace lockstep::bench
