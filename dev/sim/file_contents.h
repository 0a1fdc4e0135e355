// A simulated file's bytes, as programs see them and as a power loss might leave them. Copies are cheap.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/random.h"

namespace lockstep::sim {

constexpr size_t kSectorBytes = 512;  // written whole or not at all

class FileContents {
 public:
  uint64_t size() const { return seen_.size; }
  size_t read(uint64_t offset, std::span<char> into) const;
  void write(uint64_t offset, View bytes);
  void resize(uint64_t size);
  void sync();
  void strand_unsynced();  // it is still seen, but no sync saves it unless it is written again
  void forget_stranded();

  void lose_power(Rng& rng);  // keeps none, all, a prefix or a scattering of what was not synced
  void flip_bit(uint64_t offset, int bit);

 private:
  static constexpr size_t kPageBytes = 4096;
  using Page = std::array<char, kPageBytes>;
  struct Version {
    std::vector<std::shared_ptr<Page>> pages;  // null for zeros; shared until written
    uint64_t size = 0;

    Page& own(size_t index);
    void resize(uint64_t new_size);
  };

  Version seen_;
  Version saved_;
  std::vector<size_t> changed_;  // pages in which the two may differ
  std::vector<size_t> stranded_;
};

}  // namespace lockstep::sim
