#include "node/data/types/hyperloglog.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/base/codec.h"
#include "node/data/keyspace/error.h"

namespace lockstep::types::hyperloglog {
namespace {

constexpr View kMagic = "HYLL";
constexpr size_t kEncodingAt = 4;  // 0: dense, 1: sparse
constexpr size_t kCountAt = 8;
constexpr size_t kHeaderBytes = 16;
constexpr uint64_t kStale = uint64_t{1} << 63;
constexpr int kIndexBits = 14;
constexpr int kRankBits = 64 - kIndexBits;
constexpr size_t kDenseBytes = kHeaderBytes + kRegisters * 6 / 8;
constexpr size_t kSparseBytesMax = 3000;
constexpr uint8_t kSparseValueMax = 32;
constexpr size_t kCountsKept = 32;  // each with a copy of its sketch: 400 KB at most

// A sparse run is 00nnnnnn or 01nnnnnn nnnnnnnn for n + 1 zeros, or 1vvvvvnn for n + 1 registers of v + 1.
constexpr uint8_t kValueRun = 0x80;
constexpr uint8_t kLongZeroRun = 0x40;

using Sparse = std::vector<Register>;  // those that are not zero, in order
using Histogram = std::array<uint32_t, 64>;

// Austin Appleby's MurmurHash64A.
uint64_t murmur(View bytes) {
  constexpr uint64_t kSeed = 0xadc83b19;
  constexpr uint64_t kFactor = 0xc6a4a7935bd1e995;
  const auto fold = [](uint64_t word) { return word ^ word >> 47; };
  uint64_t hash = kSeed ^ bytes.size() * kFactor;
  for (; bytes.size() >= 8; bytes.remove_prefix(8)) {
    hash = (hash ^ fold(load<uint64_t>(bytes.data()) * kFactor) * kFactor) * kFactor;
  }
  if (!bytes.empty()) {
    uint64_t tail = 0;
    std::memcpy(&tail, bytes.data(), bytes.size());
    hash = (hash ^ tail) * kFactor;
  }
  return fold(fold(hash) * kFactor);
}

Bytes header(bool dense) {
  Bytes sketch(kMagic);
  Encoder(sketch).fixed<uint32_t>(dense ? 0 : 1).fixed(kStale);
  return sketch;
}

// Four registers share three bytes, the first in the lowest bits.
uint32_t quartet_at(View sketch, size_t index) {
  return load<uint32_t>(sketch.data() + kHeaderBytes - 1 + index / 4 * 3) >> 8;
}

template <typename Visit>
void each_dense(View sketch, Visit visit) {
  for (size_t index = 0; index < kRegisters; index += 4) {
    const uint32_t quartet = quartet_at(sketch, index);
    for (size_t i = 0; i < 4; ++i) visit(index + i, static_cast<uint8_t>(quartet >> (6 * i) & 63));
  }
}

struct Run {
  size_t offset = kHeaderBytes;
  size_t first = 0;  // register
  size_t bytes = 0;
  size_t count = 0;
  uint8_t value = 0;
};

// Calls `visit` for each run in order, until it returns false.
template <typename Visit>
void each_run(View sketch, Visit visit, Run run = {}) {
  for (; run.offset < sketch.size(); run.offset += run.bytes, run.first += run.count) {
    const auto code = static_cast<uint8_t>(sketch[run.offset]);
    const bool zeros = code < kValueRun;
    run.bytes = zeros && code >= kLongZeroRun ? 2 : 1;
    if (run.offset + run.bytes > sketch.size()) break;
    run.count = 1 + (code & (zeros ? 63 : 3));
    if (run.bytes == 2) run.count = 1 + ((code & 63) << 8 | static_cast<uint8_t>(sketch[run.offset + 1]));
    run.value = zeros ? 0 : (code >> 2 & 31) + 1;
    if (run.first + run.count > kRegisters) break;
    if (!visit(run)) return;
  }
  if (run.offset != sketch.size() || run.first != kRegisters) refuse("INVALIDOBJ Corrupted HLL object detected");
}

// Runs follow no pattern that a processor could predict, so they are passed a word at a time: those of one byte, and
// then the next of two.
Run run_holding(View sketch, size_t index) {
  constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;
  Run run;
  while (run.offset + sizeof(uint64_t) < sketch.size()) {
    const auto word = load<uint64_t>(sketch.data() + run.offset);
    const uint64_t values = word >> 7 & kEachByte;
    const uint64_t long_runs = word >> 6 & ~values & kEachByte;
    const uint64_t before = (long_runs & -long_runs) - 1;
    const uint64_t counts = ((word & (63 * kEachByte ^ 60 * values)) + kEachByte) & before;
    const uint64_t pairs = (counts + (counts >> 8)) & 0x00ff'00ff'00ff'00ff;
    const size_t short_bytes = std::countr_zero(long_runs) / 8;
    const uint64_t is_long = long_runs != 0 ? 1 : 0;
    const uint16_t code = __builtin_bswap16(load<uint16_t>(sketch.data() + run.offset + short_bytes * is_long));
    const size_t count = (pairs * 0x0001'0001'0001'0001 >> 48) + is_long * (1 + (code & 0x3fff));
    if (run.first + count > index) break;
    run.first += count;
    run.offset += short_bytes + 2 * is_long;
  }
  each_run(sketch, [&](const Run& next) { return (run = next).first + next.count <= index; }, run);
  return run;
}

Sparse decode_sparse(View sketch) {
  Sparse registers;
  registers.reserve(std::min(sketch.size(), kRegisters));
  each_run(sketch, [&](const Run& run) {
    for (size_t index = run.first; run.value != 0 && index < run.first + run.count; ++index) {
      registers.push_back({static_cast<uint16_t>(index), run.value});
    }
    return true;
  });
  return registers;
}

void add_zeros(Bytes& sketch, size_t count) {
  if (count > 64) sketch += static_cast<char>(kLongZeroRun | (count - 1) >> 8);
  if (count > 0) sketch += static_cast<char>(count - 1);
}

void add_runs(Bytes& sketch, const Sparse& registers) {
  size_t next = 0;
  for (const auto [index, value] : registers) {
    const auto run = static_cast<uint8_t>(kValueRun | (value - 1) << 2);
    const auto last = static_cast<uint8_t>(sketch.back());
    if (index == next && next > 0 && last >= run && last < run + 3) {
      ++sketch.back();
    } else {
      add_zeros(sketch, index - next);
      sketch += static_cast<char>(run);
    }
    next = index + 1;
  }
  add_zeros(sketch, kRegisters - next);
}

Bytes encode_smallest(const Sparse& registers) {
  if (std::ranges::all_of(registers, [](Register one) { return one.value <= kSparseValueMax; })) {
    Bytes sketch = header(false);
    add_runs(sketch, registers);
    if (sketch.size() <= kSparseBytesMax) return sketch;
  }
  Registers all{};
  for (const auto [index, value] : registers) all[index] = value;
  return encode(all, true);
}

// The two series of Otmar Ertl's "New cardinality estimation algorithms for HyperLogLog sketches". They use only
// operations that IEEE 754 rounds exactly, so every machine gets the same count.
double sigma(double x) {
  if (x == 1) return INFINITY;
  double sum = x;
  double weight = 1;
  for (double before = -1; sum != before; weight *= 2) {
    before = sum;
    x *= x;
    sum += x * weight;
  }
  return sum;
}

double tau(double x) {
  if (x == 0 || x == 1) return 0;
  double sum = 1 - x;
  double weight = 0.5;
  for (double before = -1; sum != before; weight /= 2) {
    before = sum;
    x = std::sqrt(x);
    sum -= (1 - x) * (1 - x) * weight;
  }
  return sum / 3;
}

uint64_t estimate_from(const Histogram& histogram) {
  constexpr double kAlpha = 0.721347520444481703680;  // 1 / (2 ln 2)
  constexpr double kSize = kRegisters;
  double z = kSize * tau((kSize - histogram[kRankBits + 1]) / kSize);
  for (int value = kRankBits; value >= 1; --value) z = (z + histogram[value]) / 2;
  z += kSize * sigma(histogram[0] / kSize);
  return std::llround(std::min(kAlpha * kSize * kSize / z, 0x1p62));
}

uint64_t count_afresh(View sketch) {
  // Four histograms, so that neighbours of equal value do not wait for each other's increment.
  std::array<Histogram, 4> lanes{};
  if (is_dense(sketch)) {
    each_dense(sketch, [&](size_t index, uint8_t value) { ++lanes[index % 4][value]; });
  } else {
    each_run(sketch, [&](const Run& run) {
      lanes[run.offset % 4][run.value] += run.count;
      return true;
    });
  }
  for (size_t value = 0; value < lanes[0].size(); ++value)
    lanes[0][value] += lanes[1][value] + lanes[2][value] + lanes[3][value];
  return estimate_from(lanes[0]);
}

}  // namespace

Register register_for(View element) {
  const uint64_t hash = murmur(element);
  const int zeros = std::countr_zero(hash >> kIndexBits | uint64_t{1} << kRankBits);
  return {static_cast<uint16_t>(hash % kRegisters), static_cast<uint8_t>(zeros + 1)};
}

Bytes empty_sketch() { return encode_smallest({}); }

bool has_header(View string) {
  if (string.size() < kHeaderBytes || !string.starts_with(kMagic)) return false;
  return is_dense(string) ? string.size() == kDenseBytes : string[kEncodingAt] == 1;
}

bool is_dense(View sketch) { return sketch[kEncodingAt] == 0; }

std::optional<Bytes> raise_sparse(View sketch, std::span<const Register> raised) {
  if (raised.size() == 1 && run_holding(sketch, raised[0].index).value >= raised[0].value) return std::nullopt;
  Sparse registers = decode_sparse(sketch);
  bool changed = false;
  for (const Register one : raised) {
    auto place = std::ranges::lower_bound(registers, one.index, {}, &Register::index);
    if (place == registers.end() || place->index != one.index) place = registers.insert(place, {one.index, 0});
    changed |= place->value < one.value;
    place->value = std::max(place->value, one.value);
  }
  if (!changed) return std::nullopt;
  return encode_smallest(registers);
}

std::optional<Patch> raise_in_run(View sketch, Register raised) {
  const Run run = run_holding(sketch, raised.index);
  if (run.value >= raised.value) return Patch{};
  Bytes runs;
  const auto add = [&](size_t count, uint8_t value) {
    if (value == 0) return add_zeros(runs, count);
    if (count > 0) runs += static_cast<char>(kValueRun | (value - 1) << 2 | (count - 1));
  };
  add(raised.index - run.first, run.value);
  add(1, raised.value);
  add(run.first + run.count - raised.index - 1, run.value);
  if (raised.value > kSparseValueMax || sketch.size() + runs.size() > kSparseBytesMax) return std::nullopt;
  return Patch{run.offset, runs, run.bytes};
}

std::optional<Patch> raise_dense(View sketch, Register raised) {
  uint32_t quartet = quartet_at(sketch, raised.index);
  const int shift = 6 * (raised.index % 4);
  const uint32_t value = quartet >> shift & 63;
  if (value >= raised.value) return std::nullopt;
  quartet += (raised.value - value) << shift;
  return Patch{kHeaderBytes + size_t{raised.index} / 4 * 3, Bytes(bytes_of(quartet).substr(0, 3))};
}

std::optional<Patch> forget_count(View sketch) {
  const auto count = load<uint64_t>(sketch.data() + kCountAt);
  if ((count & kStale) != 0) return std::nullopt;
  return Patch{kCountAt, Bytes(bytes_of(count | kStale))};
}

void merge_into(Registers& registers, View sketch) {
  const auto raise = [&](size_t index, uint8_t value) { registers[index] = std::max(registers[index], value); };
  if (is_dense(sketch)) {
    Registers unpacked;  // NOLINT(*-member-init): filled at once
    for (size_t index = 0; index < kRegisters; index += 4) {
      const uint32_t quartet = quartet_at(sketch, index);
      const uint32_t spread =
          (quartet & 0x3f) | (quartet << 2 & 0x3f00) | (quartet << 4 & 0x3f0000) | (quartet << 6 & 0x3f000000);
      std::memcpy(&unpacked[index], &spread, sizeof spread);
    }
    for (size_t index = 0; index < kRegisters; ++index) raise(index, unpacked[index]);
    return;
  }
  for (const auto [index, value] : decode_sparse(sketch)) raise(index, value);
}

Bytes encode(const Registers& registers, bool dense) {
  if (!dense) {
    Sparse sparse;
    for (size_t index = 0; index < kRegisters; ++index) {
      if (registers[index] != 0) sparse.push_back({static_cast<uint16_t>(index), registers[index]});
    }
    return encode_smallest(sparse);
  }
  Bytes sketch = header(true);
  sketch.resize(kDenseBytes);
  for (size_t index = 0; index < kRegisters; index += 4) {
    uint32_t quartet = 0;
    for (size_t i = 0; i < 4; ++i) quartet |= uint32_t{registers[index + i]} << (6 * i);
    std::memcpy(sketch.data() + kHeaderBytes + index / 4 * 3, &quartet, 3);
  }
  return sketch;
}

uint64_t estimate(View sketch) {
  if (const auto count = load<uint64_t>(sketch.data() + kCountAt); (count & kStale) == 0) return count;
  // A read cannot store its count in the header, so a few recent ones are kept here. Comparing is far quicker than
  // counting.
  struct Counted {
    Bytes sketch;
    uint64_t count = 0;
  };
  thread_local std::array<Counted, kCountsKept> recent;
  Counted& slot = recent[murmur(sketch.substr(kHeaderBytes, 64)) % kCountsKept];
  if (slot.sketch != sketch) {
    const uint64_t count = count_afresh(sketch);
    if (sketch.size() > kDenseBytes) return count;
    slot.sketch = sketch;
    slot.count = count;
  }
  return slot.count;
}

uint64_t estimate(const Registers& registers) {
  Histogram histogram{};
  for (const uint8_t value : registers) ++histogram[value];
  return estimate_from(histogram);
}

}  // namespace lockstep::types::hyperloglog
