#include "tools/bench/reads.h"

#include "common/base/check.h"
#include "common/base/logging.h"
#include "common/base/numbers.h"

namespace lockstep::bench {
namespace {

using resp::Token;
using resp::Type;

constexpr int64_t kPageSize = 10;
constexpr uint32_t kSessionsAsked = 5;

Name member(Player player) { return {kMemberPrefix, player}; }
uint32_t profile_field(const Op& op, uint32_t which) { return 1 + ((slot_of(op) + which) % 9); }

int64_t page_start(const Dataset& data, const Op& op) {
  return op.kind == Kind::kDeepPage ? static_cast<int64_t>(op.chance % (data.board_size() - kPageSize + 1)) : 0;
}

// Each function returns whether the reply is right, and notes what it showed.
class Check {
 public:
  Check(const Dataset& data, const Op& op, Tokens reply)
      : data_(data), op_(op), player_(op.player), head_(reply.front()), items_(reply.subspan(1)) {}

  bool run() {
    const Aspect aspect = info_of(op_.kind).aspect;
    switch (op_.kind) {
      case Kind::kGetSession:
        return head_.type == Type::kNull || value(head_, aspect, player_).has_value();
      case Kind::kGetSave:
        return value(head_, aspect, player_).has_value();
      case Kind::kHget:
        return value(head_, aspect, player_, slot_of(op_)).has_value();
      case Kind::kHmget:
        return array_of(3) && grown(items_[0], aspect, player_) && profile_text(items_[1], profile_field(op_, 0)) &&
               profile_text(items_[2], profile_field(op_, 1));
      case Kind::kGetProfile:
        return profile();
      case Kind::kGetInventory:
        return inventory();
      case Kind::kGetInbox:
        return inbox();
      case Kind::kIsFriend:
        return head_.type == Type::kInteger && (head_.number == 0 || head_.number == 1);
      case Kind::kGetFriends:
        return friends();
      case Kind::kFriendSessions:
        return sessions();
      case Kind::kRank:
        return head_.type == Type::kInteger && head_.number >= 0 && head_.number < data_.board_size();
      case Kind::kTopPage:
      case Kind::kDeepPage:
        return page(aspect, 0, data_.board_size());
      case Kind::kGuildPage:
        return page(aspect, player_ / kGuildSize * kGuildSize, data_.guild_size(player_));
      default:
        return grown(head_, aspect, player_);
    }
  }

  Seen seen;

 private:
  // Of scalars only.
  bool array_of(size_t size) const {
    return head_.type == Type::kArray && static_cast<size_t>(head_.number) == size && items_.size() == size;
  }

  std::optional<Stamp> value(const Token& token, Aspect aspect, Player player, uint32_t slot = 0) {
    const std::optional<Stamp> stamp = stamp_of(token.text, data_.tag(aspect, player, slot));
    seen.stamp = std::max(seen.stamp, stamp.value_or(0));
    return stamp;
  }

  bool grown(const Token& token, Aspect aspect, Player player) {
    seen.number = integer_in(token).value_or(-1);
    return seen.number >= data_.starting_number(aspect, player);
  }

  bool profile_text(const Token& token, uint32_t field) const {
    const Name text = data_.profile_text(player_, field);
    return number_in(token.text, text.prefix) == text.number;
  }

  bool profile() {
    const size_t fields = data_.profile_fields(player_);
    if (!array_of(2 * fields)) return false;
    uint32_t found = 0;
    for (size_t i = 0; i < items_.size(); i += 2) {
      const size_t field = std::ranges::find(kProfileFields, items_[i].text) - kProfileFields.begin();
      if (!(field == 0 ? grown(items_[i + 1], Aspect::kProfile, player_) : profile_text(items_[i + 1], field))) {
        return false;
      }
      found |= 1U << field;
    }
    return found == (1U << fields) - 1;
  }

  bool inventory() {
    const size_t items = data_.items(player_);
    if (!array_of(2 * (items + 1))) return false;
    std::bitset<kItemsMax> found;
    std::optional<int64_t> gems;
    seen.items.resize(items);
    for (size_t i = 0; i < items_.size(); i += 2) {
      if (items_[i].text == kGemsField) {
        gems = integer_in(items_[i + 1]);
        continue;
      }
      const uint64_t slot = number_in(items_[i].text, kItemPrefix).value_or(items);
      const auto stamp = slot < items ? value(items_[i + 1], Aspect::kInventory, player_, slot) : std::nullopt;
      if (!stamp) return false;
      found.set(slot);
      seen.items[slot] = *stamp;
    }
    seen.number = gems.value_or(0);
    return gems && found.count() == items;
  }

  bool inbox() {
    const size_t size = items_.size();
    if (!array_of(size) || size < data_.messages(player_) || size > kInboxMax) return false;
    std::array<Stamp, kInboxMax> stamps{};
    for (size_t i = 0; i < size; ++i) {
      stamps[i] = value(items_[i], Aspect::kInbox, player_).value_or(0);
      const bool pushed_twice = std::count(stamps.begin(), stamps.begin() + i, stamps[i]) != 0;
      if (stamps[i] == 0 || pushed_twice) return false;
    }
    return true;
  }

  bool friends() {
    for (const Token& item : items_) {
      const auto slot = data_.slot_of_candidate(player_, number_in(item.text, "").value_or(data_.players));
      if (!slot || *slot >= data_.acquaintances(player_)) return false;
      seen.friends.set(*slot);
    }
    return array_of(seen.friends.count());
  }

  bool sessions() {
    if (!array_of(kSessionsAsked)) return false;
    for (uint32_t i = 0; i < kSessionsAsked; ++i) {
      if (items_[i].type != Type::kNull && !value(items_[i], Aspect::kSession, data_.candidate(player_, i))) {
        return false;
      }
    }
    return true;
  }

  // Of a sorted set whose members are `size` players from `first` on.
  bool page(Aspect aspect, Player first, uint32_t size) {
    if (!array_of(2 * std::min<size_t>(kPageSize, size))) return false;
    std::pair<int64_t, View> above(std::numeric_limits<int64_t>::max(), "");
    for (size_t i = 0; i < items_.size(); i += 2) {
      const uint64_t player = number_in(items_[i].text, kMemberPrefix).value_or(UINT64_MAX);
      if (player - first >= size || !grown(items_[i + 1], aspect, player)) return false;
      const std::pair<int64_t, View> place(seen.number, items_[i].text);
      if (place >= std::exchange(above, place)) return false;
    }
    return true;
  }

  const Dataset& data_;
  const Op& op_;
  Player player_;
  const Token& head_;
  Tokens items_;
};

}  // namespace

void write_read(const Dataset& data, Op& op, Request& request) {
  const Name key = key_of(info_of(op.kind).aspect, op.player);
  switch (op.kind) {
    case Kind::kGetSession:
    case Kind::kGetWallet:
    case Kind::kGetCounter:
    case Kind::kGetSave:
      return request.command("GET", key);
    case Kind::kHget:
      set_slot(op, data.items(op.player));
      return request.command("HGET", key, Name{kItemPrefix, slot_of(op)});
    case Kind::kHmget:
      return request.command("HMGET", key, kProfileFields[0], kProfileFields[profile_field(op, 0)],
                             kProfileFields[profile_field(op, 1)]);
    case Kind::kGetProfile:
    case Kind::kGetInventory:
      return request.command("HGETALL", key);
    case Kind::kGetInbox:
      return request.command("LRANGE", key, 0, kInboxMax - 1);
    case Kind::kIsFriend:
      return request.command("SISMEMBER", key, data.candidate(op.player, op.chance % data.acquaintances(op.player)));
    case Kind::kGetFriends:
      return request.command("SMEMBERS", key);
    case Kind::kFriendSessions:
      request.begin(1 + kSessionsAsked);
      request.add("MGET");
      for (uint32_t i = 0; i < kSessionsAsked; ++i) request.add(Name{key.prefix, data.candidate(op.player, i)});
      return;
    case Kind::kScore:
      return request.command("ZSCORE", kBoardKey, member(op.player));
    case Kind::kGuildScore:
      return request.command("ZSCORE", key, member(op.player));
    case Kind::kRank:
      return request.command("ZREVRANK", kBoardKey, member(op.player));
    case Kind::kTopPage:
    case Kind::kDeepPage:
      return request.command("ZREVRANGE", kBoardKey, page_start(data, op), page_start(data, op) + kPageSize - 1,
                             "WITHSCORES");
    case Kind::kGuildPage:
      return request.command("ZREVRANGE", key, 0, kPageSize - 1, "WITHSCORES");
    default:
      DIE("not a read");
  }
}

std::optional<Seen> check_read(const Dataset& data, const Op& op, Tokens reply) {
  Check check(data, op, reply);
  return check.run() ? std::optional(check.seen) : std::nullopt;
}

std::optional<int64_t> integer_in(const Token& token) {
  return token.type == Type::kInteger ? token.number : parse_integer(token.text);
}

Bytes describe(Tokens reply) {
  constexpr size_t kTokensShown = 8;
  constexpr size_t kBytesShown = 24;
  Bytes text;
  for (const Token& token : reply.first(std::min(reply.size(), kTokensShown))) {
    if (!text.empty()) text += ' ';
    if (token.type >= Type::kArray) {
      text += fmt::format("{} items:", token.number);
    } else if (token.type == Type::kNull) {
      text += "nil";
    } else if (token.type == Type::kError || token.text.size() <= kBytesShown) {
      text += quoted(token.text);
    } else {
      text += fmt::format("({} bytes)", token.text.size());
    }
  }
  return text;
}

}  // namespace lockstep::bench
