#include "node/storage/cache/key_locks.h"

#include "common/base/planted.h"

namespace lockstep::cache {
namespace {

constexpr size_t kOpenedKept = 4096;

}  // namespace

// The version carries over, so that no read names an earlier state than the one before it on its thread has shown. A
// connection comes to another thread only by way of the loop, which has published by then.
bool KeyLocks::Reader::begin(uint64_t generation) {
  generation_ = generation;
  alerts_ = locks_.alerts_.load(std::memory_order_acquire);
  return locks_.generation_.load() == generation;
}

bool KeyLocks::Reader::lock(uint64_t hash) {
  Lock& lock = locks_.locks_[hash % kLocks];
  for (;;) {
    const uint64_t state = lock.state.fetch_add(1, std::memory_order_acquire);
    if ((state & kWriter) == 0) {
      held_.push_back({&lock, state >> kReaderBits});
      io::interleave();
      version_ = std::max(version_, lock.version.load(std::memory_order_acquire));
      return true;
    }
    lock.state.fetch_sub(1, std::memory_order_relaxed);
    const auto has_moved_on = [&] {
      return lock.state.load(std::memory_order_relaxed) >> kReaderBits != state >> kReaderBits;
    };
    if (!io::spin_until(has_moved_on)) return false;
  }
}

bool KeyLocks::Reader::recheck() {
  alerts_ = locks_.alerts_.load(std::memory_order_acquire);
  const auto is_kept = [](const Held& held) { return held.lock->state.load() >> kReaderBits == held.writes; };
  return locks_.generation_.load() == generation_ &&
         (strikes(locks_.overtaken_go_on_) || std::ranges::all_of(held_, is_kept));
}

void KeyLocks::Reader::end() {
  for (const Held& held : held_) held.lock->state.fetch_sub(1, std::memory_order_release);
  held_.clear();
}

KeyLocks::KeyLocks(Epochs& epochs, io::Chaos& chaos)
    : overtaken_go_on_(chaos.planted("overtaken-reader-goes-on")),
      epochs_(epochs),
      edits_under_readers_(chaos.planted("edit-under-a-reader")) {}

void KeyLocks::close() {
  if (!std::exchange(is_open_, false)) return;
  begin_generation();
  overtake();
}

void KeyLocks::begin_generation() {
  generation_.store(generation() + 1);
  io::interleave();
  alerts_.store(alerts_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
}

void KeyLocks::lock(Lock& lock) {
  if ((lock.state.load(std::memory_order_relaxed) & kWriter) != 0) return;
  if (lock.state.fetch_add(kWriter, std::memory_order_acquire) % kWriter > 0) overtake();
  io::interleave();
}

void KeyLocks::unlock_all() {
  for (const uint64_t hash : std::span(opened_).first(std::exchange(locked_, 0))) {
    Lock& lock = locks_[hash % kLocks];
    if ((lock.state.load(std::memory_order_relaxed) & kWriter) == 0) continue;
    if (version_ != 0) lock.version.store(version_, std::memory_order_release);
    io::interleave();
    lock.state.fetch_add(kWriter, std::memory_order_release);
  }
  version_ = 0;
  if (opened_.capacity() > kOpenedKept) opened_ = std::vector<uint64_t>();
}

// Pages can pass to another key, or to none, so no lock says which records such a reader still has open.
void KeyLocks::overtake() {
  alerts_.store(alerts_.load(std::memory_order_relaxed) + 1, std::memory_order_release);
  overtaken_before_ = epochs_.advance();
}

bool KeyLocks::have_overtaken_gone() {
  if (epochs_.oldest_in_use() >= overtaken_before_ || strikes(edits_under_readers_)) overtaken_before_ = 0;
  return overtaken_before_ == 0;
}

}  // namespace lockstep::cache
