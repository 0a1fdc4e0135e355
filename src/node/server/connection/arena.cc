#include "node/server/connection/arena.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>

namespace lockstep::server {
namespace {

constexpr size_t kAlignment = 8;
constexpr size_t kChunkBytesMax = 8 * kKiB;
constexpr size_t kUsedPerChunk = 4;  // so the unused ends of the first and last chunks are a small part of all
constexpr size_t kSmallChunkBytes = 4 * kKiB;  // but they soon grow to this, or each would hold only a block or two
constexpr size_t kLineBytes = 64;
constexpr size_t kFetchedAheadBytes = 768;

}  // namespace

Arena::String::String(Arena& arena, View bytes) {
  if (bytes.empty()) return;
  bytes_.reset(static_cast<char*>(arena.allocate(bytes.size())));
  bytes.copy(bytes_.get(), bytes.size());
}

void* Arena::allocate(size_t bytes) {
  const size_t needed = (sizeof(BlockHeader) + bytes + kAlignment - 1) / kAlignment * kAlignment;
  if (open_ == nullptr || open_used_bytes_ + needed > open_->bytes) {
    const size_t share = std::max(used_bytes_ / kUsedPerChunk, std::min(2 * used_bytes_, kSmallChunkBytes));
    const size_t chunk_bytes = std::max(sizeof(Chunk) + needed, std::min(share, kChunkBytesMax));
    open_ = new (::operator new(chunk_bytes)) Chunk{this, static_cast<uint32_t>(chunk_bytes), 0};
    open_used_bytes_ = sizeof(Chunk);
    held_bytes_ += chunk_bytes;
  }
  char* start = reinterpret_cast<char*>(open_);
  auto* header = new (start + open_used_bytes_) BlockHeader{open_used_bytes_, static_cast<uint32_t>(bytes)};
  const size_t fetched_end = std::min<size_t>(open_used_bytes_ + needed + kFetchedAheadBytes, open_->bytes);
  for (size_t at = open_used_bytes_ + kFetchedAheadBytes; at < fetched_end; at += kLineBytes)
    __builtin_prefetch(start + at, 1);
  open_used_bytes_ += needed;
  ++open_->blocks;
  used_bytes_ += bytes;
  return header + 1;
}

void Arena::release(void* block) {
  BlockHeader* header = static_cast<BlockHeader*>(block) - 1;
  auto* chunk = reinterpret_cast<Chunk*>(reinterpret_cast<char*>(header) - header->offset);
  Arena& arena = *chunk->arena;
  arena.used_bytes_ -= header->bytes;
  ASAN_POISON_MEMORY_REGION(block, header->bytes);
  if (--chunk->blocks > 0) return;
  if (arena.open_ == chunk) arena.open_ = nullptr;
  arena.held_bytes_ -= chunk->bytes;
  ::operator delete(chunk);
}

}  // namespace lockstep::server
