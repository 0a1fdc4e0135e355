// Once writes have stopped: is what every node holds right, and do the nodes agree?
#pragma once

#include "tools/bench/crew.h"
#include "tools/bench/stats.h"

namespace lockstep::bench {

struct Audit {
  uint64_t reads = 0;
  Findings wrong;
  std::vector<int64_t> gems;  // each node's total, if every player was read
  Bytes digest;               // on which the nodes agree; empty if they are not Lockstep's, or only one

  void merge(const Audit& other);
  FIELDS(reads, wrong, gems, digest)
};

enum class Scope : uint8_t {
  kNothing,
  kWritten,     // every key that the run wrote
  kEverything,  // all the game data, and that trades left the total of gems unchanged
};

struct AuditOptions {
  Scope scope = Scope::kWritten;
  uint32_t sample = 1;  // reads one player in so many
  bool digests = true;
};

// `ledgers` has one for each of this process's threads. Without game data, only digests are compared.
Result<Audit> audit(const Target& target, Crew& crew, const std::optional<Dataset>& data, std::span<Ledger> ledgers,
                    const AuditOptions& options);

Stamp wall_stamp();

}  // namespace lockstep::bench
