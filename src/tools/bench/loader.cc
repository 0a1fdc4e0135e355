#include "tools/bench/loader.h"

namespace lockstep::bench {
namespace {

constexpr uint32_t kSessionLifetimeS = 365 * 86'400;  // so that a loaded directory keeps

void begin(Request& request, View command, const Name& key, size_t more) {
  request.begin(2 + more);
  request.add(command);
  request.add(key);
}

}  // namespace

bool Loader::next(Op& op) {
  if (std::exchange(counters_due_, false)) {
    op.kind = Kind::kAddCounter;
    return true;
  }
  const uint64_t first = share_.at(guild_) * kGuildSize;
  if (first >= data_.board_size()) return false;
  if (loaded_ < kGuildSize && first + loaded_ < data_.players) {
    op = {.player = static_cast<Player>(first + loaded_++), .kind = Kind::kSetSession};
  } else {
    op = {.player = static_cast<Player>(first), .kind = Kind::kAddScore};
    ++guild_;
    loaded_ = 0;
  }
  return true;
}

void Loader::write(const Op& op, Request& request) const {
  if (op.kind == Kind::kSetSession) return write_player(op.player, request);
  if (op.kind == Kind::kAddScore) {
    write_scores(Aspect::kBoard, op.player, std::min(kGuildSize, data_.board_size() - op.player), request);
    if (op.player < data_.players) write_scores(Aspect::kGuild, op.player, data_.guild_size(op.player), request);
    return;
  }
  for (uint32_t counter = 0; counter < kCounters; ++counter) {
    request.command("SET", key_of(Aspect::kCounter, counter), "0");
  }
}

void Loader::write_player(Player player, Request& request) const {
  const auto key = [player](Aspect aspect) { return key_of(aspect, player); };
  const auto value = [&](Aspect aspect, uint32_t slot) { return data_.value(aspect, player, slot, kLoadStamp); };
  request.command("SET", key(Aspect::kSession), value(Aspect::kSession, 0), "EX", kSessionLifetimeS);
  request.command("SET", key(Aspect::kSave), value(Aspect::kSave, 0));
  request.command("SET", key(Aspect::kWallet), data_.starting_number(Aspect::kWallet, player));

  const size_t fields = data_.profile_fields(player);
  begin(request, "HSET", key(Aspect::kProfile), 2 * fields);
  request.add(kProfileFields[0]);
  request.add(data_.starting_number(Aspect::kProfile, player));
  for (uint32_t field = 1; field < fields; ++field) {
    request.add(kProfileFields[field]);
    request.add(data_.profile_text(player, field));
  }

  const size_t items = data_.items(player);
  begin(request, "HSET", key(Aspect::kInventory), 2 * (items + 1));
  request.add(kGemsField);
  request.add(kStartingGems);
  for (uint32_t slot = 0; slot < items; ++slot) {
    request.add(Name{kItemPrefix, slot});
    request.add(value(Aspect::kInventory, slot));
  }

  if (const uint32_t messages = data_.messages(player); messages > 0) {
    begin(request, "LPUSH", key(Aspect::kInbox), messages);
    for (uint32_t i = 0; i < messages; ++i) request.add(data_.value(Aspect::kInbox, player, 0, kLoadStamp + i));
    request.command("LTRIM", key(Aspect::kInbox), 0, messages - 1);  // undoes an earlier try
  }
  if (const uint32_t friends = data_.friends(player); friends > 0) {
    begin(request, "SADD", key(Aspect::kFriends), friends);
    for (uint32_t slot = 0; slot < friends; ++slot) request.add(data_.candidate(player, slot));
  }
}

void Loader::write_scores(Aspect aspect, Player first, size_t size, Request& request) const {
  request.begin(2 + (2 * size));
  request.add("ZADD");
  aspect == Aspect::kBoard ? request.add(kBoardKey) : request.add(key_of(aspect, first));
  for (Player player = first; player < first + size; ++player) {
    request.add(data_.starting_number(aspect, player));
    request.add(Name{kMemberPrefix, player});
  }
}

}  // namespace lockstep::bench
