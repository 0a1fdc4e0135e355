// A Bloom filter that keeps all of a hash's bits in one word. About 3% of other hashes pass it.
#pragma once

#include <span>

#include "common/io/index_memory.h"
#include "node/storage/store/words.h"

namespace lockstep::store {

class Bloom {
 public:
  struct Words {
    const uint64_t* first;
    size_t count;

    const uint64_t* word_of(uint64_t hash) const { return first + ((((hash >> 24) & 0xffff) * count) >> 16); }
  };

  Bloom() = default;  // everything passes
  explicit Bloom(std::span<const uint64_t> hashes) : words_((hashes.size() / kHashesPerWord) + 1) {
    for (const uint64_t hash : hashes) words_[words().word_of(hash) - words_.data()] |= bits_of(hash);
  }

  void encode(Encoder& out) const { out.varint(words_.size()).raw(view_of(words_)); }
  static Bloom decode(Decoder& in) {
    Bloom bloom;
    const std::vector<uint64_t> words = decode_words(in, in.count());
    bloom.words_.assign(words.begin(), words.end());
    return bloom;
  }

  bool empty() const { return words_.empty(); }
  Words words() const { return empty() ? Words{&kAllBits, 1} : Words{words_.data(), words_.size()}; }
  bool may_hold(uint64_t hash) const { return (bits_of(hash) & ~*words().word_of(hash)) == 0; }
  size_t memory_bytes() const { return view_of(words_).size(); }

  // These and the word come from the low 40 bits of the hash, since the hashes of a segment share their highest bits.
  static uint64_t bits_of(uint64_t hash) {
    const auto bit = [=](int shift) { return uint64_t{1} << ((hash >> shift) & 63); };
    return bit(0) | bit(6) | bit(12) | bit(18);
  }

 private:
  static constexpr size_t kHashesPerWord = 8;
  static constexpr uint64_t kAllBits = UINT64_MAX;

  std::vector<uint64_t, io::IndexAllocator<uint64_t>> words_;
};

}  // namespace lockstep::store
