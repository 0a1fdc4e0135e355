#include "sim/file_contents.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace lockstep::sim {

FileContents::Page& FileContents::Version::own(size_t index) {
  std::shared_ptr<Page>& page = pages.at(index);
  if (page.use_count() != 1) page = page ? std::make_shared<Page>(*page) : std::make_shared<Page>();
  return *page;
}

void FileContents::Version::resize(uint64_t new_size) {
  pages.resize((new_size + kPageBytes - 1) / kPageBytes);
  if (new_size < size && new_size % kPageBytes != 0) {
    std::ranges::fill(std::span(own(pages.size() - 1)).subspan(new_size % kPageBytes), 0);
  }
  size = new_size;
}

size_t FileContents::read(uint64_t offset, std::span<char> into) const {
  const size_t length = offset >= size() ? 0 : std::min<uint64_t>(into.size(), size() - offset);
  for (size_t done = 0; done < length;) {
    const size_t within = (offset + done) % kPageBytes;
    const size_t step = std::min(length - done, kPageBytes - within);
    if (const auto& page = seen_.pages[(offset + done) / kPageBytes]) {
      std::memcpy(&into[done], page->data() + within, step);
    } else {
      std::memset(&into[done], 0, step);
    }
    done += step;
  }
  return length;
}

void FileContents::write(uint64_t offset, View bytes) {
  static constexpr Page kZeros{};
  if (!bytes.empty() && offset + bytes.size() > size()) seen_.resize(offset + bytes.size());
  while (!bytes.empty()) {
    const size_t index = offset / kPageBytes;
    const size_t step = std::min(bytes.size(), kPageBytes - (offset % kPageBytes));
    if (seen_.pages[index] || std::memcmp(bytes.data(), kZeros.data(), step) != 0) {
      std::memcpy(seen_.own(index).data() + (offset % kPageBytes), bytes.data(), step);
      if (changed_.empty() || changed_.back() != index) changed_.push_back(index);
    }
    bytes.remove_prefix(step);
    offset += step;
  }
}

void FileContents::resize(uint64_t size) {
  for (size_t index = size / kPageBytes; index < seen_.pages.size(); ++index) changed_.push_back(index);
  seen_.resize(size);
}

void FileContents::sync() {
  saved_.resize(seen_.size);
  for (const size_t index : changed_) {
    if (index < seen_.pages.size()) saved_.pages[index] = seen_.pages[index];
  }
  changed_.clear();
}

void FileContents::strand_unsynced() {
  stranded_.insert(stranded_.end(), changed_.begin(), changed_.end());
  changed_.clear();
}

void FileContents::forget_stranded() {
  if (stranded_.empty()) return;
  for (const size_t index : std::exchange(stranded_, {})) {
    if (index < seen_.pages.size() && std::ranges::count(changed_, index) == 0)
      seen_.pages[index] = index < saved_.pages.size() ? saved_.pages[index] : nullptr;
  }
  seen_.resize(std::exchange(seen_.size, seen_.pages.size() * kPageBytes));  // which clears the last page's rest
}

void FileContents::lose_power(Rng& rng) {
  forget_stranded();
  enum Kept : uint8_t { kNothing, kEverything, kPrefix, kScattering, kChoices };
  if (changed_.empty() && seen_.size == saved_.size) return;
  const auto kept = static_cast<Kept>(rng.below(kChoices));
  if (kept == kEverything) return sync();

  if (kept != kNothing) {
    const bool cut_short = seen_.size > saved_.size && rng.chance(0.5);
    saved_.resize(cut_short ? saved_.size + rng.below(seen_.size - saved_.size) : seen_.size);
    const uint64_t length = saved_.size;
    saved_.resize(saved_.pages.size() * kPageBytes);

    std::vector<size_t> sectors;
    constexpr size_t kSectorsPerPage = kPageBytes / kSectorBytes;
    for (const size_t index : changed_) {
      if (index >= saved_.pages.size()) continue;
      for (size_t sector = 0; sector < kSectorsPerPage; ++sector) sectors.push_back((index * kSectorsPerPage) + sector);
    }
    if (kept == kPrefix) sectors.resize(rng.below(sectors.size() + 1));
    for (const size_t sector : sectors) {
      if (kept == kScattering && rng.chance(0.5)) continue;
      Page& page = saved_.own(sector / kSectorsPerPage);
      read(sector * kSectorBytes, std::span(page).subspan(sector % kSectorsPerPage * kSectorBytes, kSectorBytes));
    }
    saved_.resize(length);
  }
  seen_ = saved_;
  changed_.clear();
}

void FileContents::flip_bit(uint64_t offset, int bit) {
  for (Version* version : {&seen_, &saved_}) {
    if (offset >= version->size) continue;
    char& byte = version->own(offset / kPageBytes).at(offset % kPageBytes);
    byte = static_cast<char>(byte ^ (1 << bit));
  }
}

}  // namespace lockstep::sim
