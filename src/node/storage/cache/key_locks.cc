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
    // Each side first announces itself and then looks for the other, so at least one sees the other.
    lock.readers.fetch_add(1);
    io::interleave();
    const uint32_t writes = lock.writes.load();
    if (writes % 2 == 0) {
      held_.push_back({&lock, writes});
      io::interleave();
      version_ = std::max(version_, lock.version.load(std::memory_order_acquire));
      return true;
    }
    lock.readers.fetch_sub(1, std::memory_order_relaxed);
    if (!io::spin_until([&] { return lock.writes.load(std::memory_order_relaxed) != writes; })) return false;
  }
}

// Only alerts that did not concern it are noted as seen, so once it has failed it goes on failing.
bool KeyLocks::Reader::recheck() {
  const uint64_t alerts = locks_.alerts_.load(std::memory_order_acquire);
  const auto is_kept = [](const Held& held) { return held.lock->writes.load() == held.writes; };
  if (locks_.generation_.load() != generation_) return false;
  if (!strikes(locks_.overtaken_go_on_) && !std::ranges::all_of(held_, is_kept)) return false;
  alerts_ = alerts;
  return true;
}

void KeyLocks::Reader::end() {
  for (const Held& held : held_) held.lock->readers.fetch_sub(1, std::memory_order_release);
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
  const uint32_t writes = lock.writes.load(std::memory_order_relaxed);
  if (writes % 2 == 1) return;
  lock.writes.store(writes + 1);
  io::interleave();
  if (lock.readers.load() > 0) overtake();
  io::interleave();
}

void KeyLocks::unlock_all() {
  for (const uint64_t hash : std::span(opened_).first(std::exchange(locked_, 0))) {
    Lock& lock = locks_[hash % kLocks];
    const uint32_t writes = lock.writes.load(std::memory_order_relaxed);
    if (writes % 2 == 0) continue;
    if (version_ != 0) lock.version.store(version_, std::memory_order_release);
    io::interleave();
    lock.writes.store(writes + 1, std::memory_order_release);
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
