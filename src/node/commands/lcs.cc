// The usual table of common lengths, of which only two rows are kept, and one bit a cell for the way back.
#include "node/commands/lcs.h"

#include <algorithm>

#include "node/commands/arguments.h"
#include "node/data/keyspace/string.h"

namespace lockstep::commands {
namespace {

constexpr uint64_t kCellsPerUnit = 256;
constexpr uint64_t kCellsBetweenPauses = 256 * kCellsPerUnit;
constexpr uint64_t kPassesPerByte = 16;  // beginning a row, or a step of the way back, costs as much

// Bytes that are consecutive in both strings.
struct Run {
  int64_t in_left = 0;
  int64_t in_right = 0;
  int64_t length = 0;
};

// From the last to the first. Of several longest subsequences, it is the one that Redis gives.
std::vector<Run> common_runs(cache::Txn& txn, View left, View right) {
  const uint64_t cells = left.size() * right.size();
  txn.charge(cells / kCellsPerUnit);
  txn.charge_pass(kPassesPerByte * (left.size() + right.size()));
  txn.charge_bytes(cells / 8 + 2 * sizeof(uint32_t) * right.size());
  std::vector<uint64_t> drops_left(cells / 64 + 1);
  std::vector<uint32_t> above(right.size() + 1);
  std::vector<uint32_t> row(right.size() + 1);
  uint64_t cell = 0;
  uint64_t bits = 0;
  for (const char byte : left) {
    // Without branches on the data, which no processor could foresee. A match is never shorter than the other two.
    uint32_t length = 0;
    for (size_t j = 0; j < right.size(); ++j) {
      bits |= uint64_t{above[j + 1] > length} << cell % 64;
      length = std::max({length, above[j + 1], above[j] + uint32_t{byte == right[j]}});
      row[j + 1] = length;
      if (++cell % 64 != 0) continue;
      drops_left[cell / 64 - 1] = std::exchange(bits, 0);
      if (cell % kCellsBetweenPauses == 0) txn.pause();
    }
    above.swap(row);
  }
  drops_left.back() = bits;

  std::vector<Run> runs;
  for (int64_t i = std::ssize(left) - 1, j = std::ssize(right) - 1; i >= 0 && j >= 0;) {
    if (left[i] != right[j]) {
      cell = i * right.size() + j;
      --((drops_left[cell / 64] >> cell % 64 & 1) != 0 ? i : j);
      continue;
    }
    if (runs.empty() || runs.back().in_left != i + 1 || runs.back().in_right != j + 1) runs.emplace_back();
    runs.back() = {i--, j--, runs.back().length + 1};
  }
  return runs;
}

keyspace::String operand(Call& call, View key) {
  const keyspace::Object object = call.db.find(key);
  if (object && object.type() != keyspace::Type::kString) refuse("ERR The specified keys must contain string values");
  return {call.db, key, object};
}

void reply_runs(resp::Reply& reply, std::span<const Run> runs, bool with_lengths) {
  reply.array(runs.size());
  for (const Run& run : runs) {
    reply.array(with_lengths ? 3 : 2);
    for (const int64_t start : {run.in_left, run.in_right}) {
      reply.array(2);
      reply.integer(start);
      reply.integer(start + run.length - 1);
    }
    if (with_lengths) reply.integer(run.length);
  }
}

}  // namespace

void lcs(Call& call) {
  keyspace::String left_string = operand(call, call.args[1]);
  keyspace::String right_string = operand(call, call.args[2]);
  const View left = left_string.read();
  const View right = right_string.read();
  bool indexes = false;
  bool length_only = false;
  bool with_lengths = false;
  int64_t least_length = 0;
  for (Options options(call.args, 3); options.more();) {
    if (options.take("idx")) {
      indexes = true;
    } else if (options.take("len")) {
      length_only = true;
    } else if (options.take("withmatchlen")) {
      with_lengths = true;
    } else if (options.take("minmatchlen", 1)) {
      least_length = to_integer(options.next());
    } else {
      refuse(kSyntaxError);
    }
  }
  if (indexes && length_only) refuse("ERR If you want both the length and indexes, please just use IDX.");

  std::vector<Run> runs = common_runs(call.txn(), left, right);
  Bytes common;
  for (size_t i = runs.size(); i > 0; --i) common += left.substr(runs[i - 1].in_left, runs[i - 1].length);
  if (length_only) return call.reply.integer(std::ssize(common));
  if (!indexes) return call.reply.bulk(common);
  std::erase_if(runs, [&](const Run& run) { return run.length < least_length; });
  call.reply.map(2);
  call.reply.bulk("matches");
  reply_runs(call.reply, runs, with_lengths);
  call.reply.bulk("len");
  call.reply.integer(std::ssize(common));
}

}  // namespace lockstep::commands
