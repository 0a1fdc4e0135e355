#include "node/data/keyspace/effects.h"

#include <algorithm>

namespace lockstep::keyspace {
namespace {

constexpr size_t kJoinedBytesMax = 32 * kKiB;
constexpr auto kJoinable = std::to_array<View>({"HDEL", "HSET", "LPUSH", "RPUSH", "SADD", "SREM", "ZADD", "ZREM"});

}  // namespace

void Effects::add(int database, Words words, UnixMs holds_until) {
  if (muted_ > 0) return;
  if (continues_last(database, words)) {
    words = words.subspan(2);
  } else {
    open_.push_back({database});
    open_.back().words.reserve(words.size());
    last_bytes_ = 0;
  }
  Command& command = open_.back();
  command.holds_until = std::min(command.holds_until, holds_until);
  for (const View word : words) last_bytes_ += sizeof(Bytes) + command.words.emplace_back(word).size();
}

bool Effects::continues_last(int database, Words words) const {
  if (open_.size() == sealed_ || last_bytes_ >= kJoinedBytesMax) return false;
  const Command& last = open_.back();
  return last.database == database && last.words[0] == words[0] && std::ranges::binary_search(kJoinable, words[0]) &&
         last.words[1] == words[1];
}

void Effects::hold_until(size_t mark, UnixMs time) {
  for (Command& command : std::span(open_).subspan(mark)) command.holds_until = time;
}

void Effects::commit(Version version) {
  if (open_.empty()) return;
  if (committed_.empty() || committed_.back().version != version) committed_.push_back({version});
  std::ranges::move(open_, std::back_inserter(committed_.back().commands));
  undo_to(0);
}

size_t memory_bytes(std::span<const Effects::Command> commands) {
  size_t bytes = commands.size_bytes();
  for (const Effects::Command& command : commands) {
    for (const Bytes& word : command.words) bytes += sizeof(Bytes) + word.size();
  }
  return bytes;
}

}  // namespace lockstep::keyspace
