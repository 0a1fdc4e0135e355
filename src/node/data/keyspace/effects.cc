#include "node/data/keyspace/effects.h"

#include <algorithm>

namespace lockstep::keyspace {
namespace {

constexpr size_t kJoinedBytesMax = 32 * kKiB;
constexpr size_t kOpenBytesMax = 2 * kMiB;
constexpr auto kJoinable = std::to_array<View>({"HDEL", "HSET", "LPUSH", "RPUSH", "SADD", "SREM", "ZADD", "ZREM"});

}  // namespace

void Effects::add(int database, Words words, UnixMs holds_until) {
  if (muted_ > 0) return;
  if (continues_last(database, words)) {
    words = words.subspan(2);
  } else {
    open_bytes_ += sizeof(Command) + last_bytes_;
    if (open_bytes_ > kOpenBytesMax && shelve_ && !open_.empty()) shelve_open();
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
  if (std::ranges::any_of(words, [](View word) { return word.size() >= kJoinedBytesMax; })) return false;
  const Command& last = open_.back();
  return last.database == database && last.words[0] == words[0] && std::ranges::binary_search(kJoinable, words[0]) &&
         last.words[1] == words[1];
}

void Effects::shelve_open() {
  shelved_.push_back({.load = shelve_(open_), .count = open_.size()});
  shelved_count_ += open_.size();
  undo_to(shelved_count_);
}

void Effects::undo_to(size_t mark) {
  while (shelved_count_ > mark) {
    const size_t undone = std::min(shelved_count_ - mark, shelved_.back().count);
    shelved_count_ -= undone;
    shelved_.back().count -= undone;
    if (shelved_.back().count == 0) shelved_.pop_back();
  }
  open_.resize(sealed_ = mark - shelved_count_);
  if (open_.empty()) open_bytes_ = last_bytes_ = 0;
}

void Effects::hold_until(size_t mark, UnixMs time) {
  has_incomplete_ = has_incomplete_ || time == kIncomplete;
  for (Shelved& some : shelved_) {
    if (mark < some.count) some.corrections.emplace_back(mark, time);
    mark -= std::min(mark, some.count);
  }
  for (Command& command : std::span(open_).subspan(mark)) command.holds_until = time;
}

void Effects::commit(Version version) {
  if (mark() == 0) return;
  if (committed_.empty() || committed_.back().version != version) committed_.push_back({version});
  Write& write = committed_.back();
  if (!shelved_.empty() && !write.commands.empty()) {
    write.shelved.push_back({.load = shelve_(write.commands), .count = write.commands.size()});
    write.commands.clear();
  }
  std::ranges::move(std::exchange(shelved_, {}), std::back_inserter(write.shelved));
  shelved_count_ = 0;
  std::ranges::move(open_, std::back_inserter(write.commands));
  undo_to(0);
}

size_t Effects::Write::size() const {
  size_t count = commands.size();
  for (const Shelved& some : shelved) count += some.count;
  return count;
}

void Effects::Write::visit(size_t first, size_t end, Visitor<bool(std::span<const Command>)> visit) const {
  const auto visit_wanted = [&](std::span<const Command> some) {
    return visit(some.first(std::min(end, some.size())).subspan(first));
  };
  for (const Shelved& some : shelved) {
    if (first < std::min(end, some.count)) {
      std::vector<Command> loaded = some.load();
      for (const auto& [from, time] : some.corrections) {
        for (Command& command : std::span(loaded).subspan(from)) command.holds_until = time;
      }
      if (!visit_wanted(std::span(loaded).first(some.count))) return;
    }
    first -= std::min(first, some.count);
    end -= std::min(end, some.count);
  }
  if (first < end) visit_wanted(commands);
}

size_t memory_bytes(std::span<const Effects::Command> commands) {
  size_t bytes = commands.size_bytes();
  for (const Effects::Command& command : commands) {
    for (const Bytes& word : command.words) bytes += sizeof(Bytes) + word.size();
  }
  return bytes;
}

}  // namespace lockstep::keyspace
