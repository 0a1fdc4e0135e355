#include "cache/packed.h"

#include <lz4.h>

#include "base/check.h"
#include "base/codec.h"

namespace lockstep::cache {
namespace {

constexpr size_t kValueBytesMin = 256;
constexpr size_t kValueBytesMax = 8 * kKiB;

}  // namespace

Item* Packed::find(const store::Key& key) const {
  Item* item = table_.find(key.hash, key.name, 0);
  return item != nullptr && item->space == key.space ? item : nullptr;
}

void Packed::add(const Item& item) {
  const View value = item.value();
  if (value.size() < kValueBytesMin || value.size() > kValueBytesMax) return;
  if (table_.find(item.hash, item.name(), 0) != nullptr) return;  // of another space
  scratch_.resize(kValueBytesMax);
  const int size = LZ4_compress_default(value.data(), scratch_.data(), static_cast<int>(value.size()),
                                        static_cast<int>(value.size() / 4 * 3));
  if (size <= 0) return;
  const auto whole = static_cast<uint16_t>(value.size());
  Item* packed = heap_.make(item.key(), sizeof whole + size);
  packed->value_bytes = sizeof whole + size;
  std::ranges::copy(View(scratch_).substr(0, size), std::ranges::copy(bytes_of(whole), packed->value_data()).out);
  table_.insert(packed);
  queue_.push(packed);
}

Item* Packed::take(const store::Key& key) {
  Item* packed = find(key);
  if (packed == nullptr) return nullptr;
  const auto whole = load<uint16_t>(packed->value().data());
  const View bytes = packed->value().substr(sizeof whole);
  Item* item = heap_.make(key, whole);
  item->value_bytes = whole;
  item->present = 1;
  CHECK(LZ4_decompress_safe(bytes.data(), item->value_data(), static_cast<int>(bytes.size()), whole) == whole);
  table_.erase(packed);
  queue_.remove(packed);
  Item::destroy(packed);
  return item;
}

void Packed::drop_oldest() {
  if (Item* item = queue_.pop()) {
    table_.erase(item);
    Item::destroy(item);
  }
}

void Packed::move(Item* item) {
  Item* copy = heap_.copy(*item);
  table_.replace(item, copy);
  queue_.replace(item, copy);
  Item::destroy(item);
}

}  // namespace lockstep::cache
