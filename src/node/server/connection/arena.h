// Memory for what one connection keeps of its unanswered requests, which come and go in nearly the same order.
//
// A multiplexing client has thousands of them, and they leave the processor's cache while they wait. Laid end to end,
// they are fetched ahead, and cost one allocation for many. A connection with few of them holds little more than those.
#pragma once

#include <memory>

#include "common/base/bytes.h"

namespace lockstep::server {

class Arena {
 public:
  // Bytes that lie in an arena, or none.
  class String {
   public:
    String() = default;
    String(Arena& arena, View bytes);

    size_t size() const { return bytes_ ? size_of(bytes_.get()) : 0; }
    View view() const { return {bytes_.get(), size()}; }
    const char* data() const { return bytes_.get(); }

   private:
    struct Release {
      void operator()(char* bytes) const { release(bytes); }
    };
    std::unique_ptr<char, Release> bytes_;
  };

  Arena() = default;
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // It is aligned to 8 bytes, and must be released before the arena ends.
  void* allocate(size_t bytes);
  static void release(void* block);
  size_t held_bytes() const { return held_bytes_; }

 private:
  struct Chunk {
    Arena* arena;
    uint32_t bytes;
    uint32_t blocks;  // that have not been released
  };
  struct BlockHeader {
    uint32_t offset;  // in its chunk
    uint32_t bytes;
  };

  static size_t size_of(const void* block) { return (static_cast<const BlockHeader*>(block) - 1)->bytes; }

  Chunk* open_ = nullptr;
  uint32_t open_used_bytes_ = 0;
  size_t used_bytes_ = 0;
  size_t held_bytes_ = 0;
};

}  // namespace lockstep::server
