// One operation of a run, from when it is due until its replies have been judged.
#pragma once

#include <array>

#include "tools/bench/dataset.h"

namespace lockstep::bench {

enum class Kind : uint8_t {
  kGetSession,
  kHget,
  kHmget,
  kGetProfile,
  kGetInventory,
  kGetWallet,
  kGetCounter,
  kGetSave,
  kGetInbox,
  kIsFriend,
  kGetFriends,
  kFriendSessions,
  kScore,
  kRank,
  kTopPage,
  kDeepPage,
  kGuildPage,
  kGuildScore,
  kSetSession,
  kAddXp,
  kSetItem,
  kAddWallet,
  kAddCounter,
  kAddScore,
  kAddGuildScore,
  kSetSave,
  kPushMessage,
  kChangeFriend,
  kTradeMulti,
  kTradeWatch,
  kTradeScript,
  kProbeWrite,
  kProbeRead,
  kCustom,  // and upward, one for each command template
};
constexpr size_t kGameKinds = static_cast<size_t>(Kind::kProbeWrite);

struct KindInfo {
  View name;
  bool writes;
  double weight;  // of each 100 reads, or writes
  Aspect aspect;
};

// In the order of `Kind`.
constexpr std::array<KindInfo, kGameKinds> kKinds = {{
    {"get_session", false, 25, Aspect::kSession},
    {"hget", false, 10, Aspect::kInventory},
    {"hmget", false, 10, Aspect::kProfile},
    {"get_profile", false, 10, Aspect::kProfile},
    {"get_inventory", false, 8, Aspect::kInventory},
    {"get_wallet", false, 5, Aspect::kWallet},
    {"get_counter", false, 5, Aspect::kCounter},
    {"get_save", false, 4, Aspect::kSave},
    {"get_inbox", false, 3, Aspect::kInbox},
    {"is_friend", false, 1.5, Aspect::kFriends},
    {"get_friends", false, 1.5, Aspect::kFriends},
    {"friend_sessions", false, 2, Aspect::kSession},
    {"score", false, 4, Aspect::kBoard},
    {"rank", false, 4, Aspect::kBoard},
    {"top_page", false, 2, Aspect::kBoard},
    {"deep_page", false, 2, Aspect::kBoard},
    {"guild_page", false, 3, Aspect::kGuild},
    {"guild_score", false, 0, Aspect::kGuild},
    {"set_session", true, 20, Aspect::kSession},
    {"add_xp", true, 15, Aspect::kProfile},
    {"set_item", true, 15, Aspect::kInventory},
    {"add_wallet", true, 7.5, Aspect::kWallet},
    {"add_counter", true, 7.5, Aspect::kCounter},
    {"add_score", true, 15, Aspect::kBoard},
    {"add_guild_score", true, 5, Aspect::kGuild},
    {"set_save", true, 5, Aspect::kSave},
    {"push_message", true, 3, Aspect::kInbox},
    {"change_friend", true, 2, Aspect::kFriends},
    {"trade_multi", true, 5.0 / 3, Aspect::kInventory},
    {"trade_watch", true, 5.0 / 3, Aspect::kInventory},
    {"trade_script", true, 5.0 / 3, Aspect::kInventory},
}};

constexpr size_t index_of(Kind kind) { return static_cast<size_t>(kind); }
constexpr const KindInfo& info_of(Kind kind) { return kKinds[index_of(kind)]; }
constexpr bool is_trade(Kind kind) { return kind >= Kind::kTradeMulti && kind <= Kind::kTradeScript; }

// The read that shows all of one aspect, in the order of `Aspect`.
constexpr std::array<Kind, kPlayerAspects + 1> kWholeReads = {
    Kind::kGetSession, Kind::kGetSave,    Kind::kGetWallet, Kind::kGetProfile, Kind::kGetInventory,
    Kind::kGetInbox,   Kind::kGetFriends, Kind::kScore,     Kind::kGuildScore, Kind::kGetCounter};

struct Op {
  Instant due;
  uint64_t chance = 0;  // decides the details: which item, how much, which page
  Stamp stamp = 0;      // of a write, once it is sent
  uint64_t ticket = 0;  // a write's number in the ledger
  int64_t floor = 0;    // a read must show at least this stamp or number; a write makes this the least right stamp
  Player player = 0;    // or a counter's number
  Player other = 0;     // the second player of a trade, or the item by which a read of an inventory is judged
  Kind kind = Kind::kGetSession;
  uint8_t step = 0;  // round trips so far
  Instant sent{};
};

}  // namespace lockstep::bench
