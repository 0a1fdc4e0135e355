// A HyperLogLog in Redis's string format, with its hash and its estimator, so that imported sketches go on working
// and counts agree. The string is a 16-byte header, then 16,384 registers: packed in 6 bits each (dense), or as runs
// (sparse).
#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "common/base/bytes.h"

namespace lockstep::types::hyperloglog {

constexpr size_t kRegisters = 16384;
using Registers = std::array<uint8_t, kRegisters>;

struct Register {
  uint16_t index = 0;
  uint8_t value = 0;
};
Register register_for(View element);

Bytes empty_sketch();
bool has_header(View string);  // the functions below need that. They refuse a sparse sketch that is malformed
bool is_dense(View sketch);

// The new sketch with each register at least as given, or nothing if it already is.
std::optional<Bytes> raise_sparse(View sketch, std::span<const Register> raised);

// Bytes to put in place of others.
struct Patch {
  size_t offset = 0;
  Bytes bytes;
  size_t removed = bytes.size();
};
// Splits the register's run. Gives nothing if the result might not be sparse, which `raise_sparse` then settles; and a
// patch without bytes if the register is high enough.
std::optional<Patch> raise_in_run(View sparse_sketch, Register raised);
std::optional<Patch> raise_dense(View sketch, Register raised);
std::optional<Patch> forget_count(View sketch);  // Redis trusts the count in the header unless it is marked stale

void merge_into(Registers& registers, View sketch);
Bytes encode(const Registers& registers, bool dense);  // dense anyway if it is too large to be sparse

uint64_t estimate(View sketch);
uint64_t estimate(const Registers& registers);

}  // namespace lockstep::types::hyperloglog
