#include "node/script/vm/meter.h"

#include "common/base/check.h"

namespace lockstep::script {
namespace {

constexpr uint64_t kQuietBytes = 256 * kKiB;  // too little for the cache to have to make room
constexpr uint64_t kUnitsWithoutCommands = 1'000'000;
constexpr uint64_t kUnitsPerUnitOfCommands = 8;

}  // namespace

Meter::Meter(const Terms& terms) : terms_(terms) {
  CHECK(current_ == nullptr);
  current_ = this;
}

Meter::~Meter() { current_ = nullptr; }

void Meter::settle() {
  check();
  const uint64_t units = owed_ticks_ / kTicksPerUnit;
  owed_ticks_ %= kTicksPerUnit;
  units_ += units;
  outside([&] {
    if (terms_.txn_pays) terms_.txn->charge(units);
    if (units_ > terms_.limit.units) throw cache::OverWorkLimit{};
    if (terms_.must_call && units_ > kUnitsWithoutCommands + (kUnitsPerUnitOfCommands * (terms_.txn->units() - units_)))
      throw cache::OverWorkLimit{};
    if (terms_.txn_pauses) terms_.txn->pause();  // far more often than it would by itself, in case a price is too low
  });
}

void Meter::note_heap(View heap) {
  if (!has(Feature::kLuaSurcharges) || heap_is_large() || heap.size() <= CacheModel::kBytes) return;
  heap_start_ = reinterpret_cast<uintptr_t>(heap.data());
  cache_ = std::make_unique<CacheModel>();
}

void Meter::charge_memory(uint64_t bytes) {
  check();
  bytes_ += bytes;
  outside([&] {
    if (terms_.txn_pays) terms_.txn->charge_bytes(bytes);
    if (bytes_ > terms_.limit.bytes) throw cache::OverWorkLimit{};
    if (terms_.txn != nullptr && !terms_.txn_pays && bytes_ > kQuietBytes) terms_.txn->expect_growth(bytes);
  });
}

}  // namespace lockstep::script
