// What nodes tell each other through the log about their own progress. These are the details of Kind::kStrain, and
// none of them changes the data.
//
// Each is written as its `kWord` and then its fields. A voucher has no word and two numbers, so a message is never
// mistaken for one if it has one letter and no number, or two letters and a number. Release 0.6.0 takes a message that
// it does not know for a voucher's complaint, so a new one must wait for a new behaviour.
#pragma once

#include "common/base/serial.h"
#include "node/machine/operation.h"

namespace lockstep::machine {

// The node is falling behind (member/throttle.h), and has come this far (vouchers.h).
struct Voucher {
  static constexpr View kWord{};
  keyspace::Version applied = 0;
  Position received = 0;
  FIELDS(applied, received)
};

namespace strain {

// The node is out of service until it keeps up again: member/probation.h.
struct TooSlow {
  static constexpr View kWord = "t";
};
// It has returned, and needs fewer writes to close in on the log: member/slowdown.h.
struct Returning {
  static constexpr View kWord = "r";
};
// Writes would use up the disk space that a copy under way needs: member/brake.h.
struct ShortOfRoom {
  static constexpr View kWord = "b";
};
// How fast it applies costly writes: slower_nodes.h. From behaviour 5.
struct Pace {
  static constexpr View kWord = "pc";
  uint64_t rate = 0;
  FIELDS(rate)
};
// It waits for the disk in another node's sweep, and wants to make the sweeps itself: member/sweeper.h.
struct ColdSweep {
  static constexpr View kWord = "s";
};

// It is held up by one operation, and asks whether any node has passed that: member/inquiry.h.
struct IsAnyAhead {
  static constexpr View kWord = "?";
};
struct Ahead {
  static constexpr View kWord = "a";
};
// It has run a long write, and waits with the commit: member/commit_wait.h. From behaviour 5.
struct Finished {
  static constexpr View kWord = "fn";
  uint64_t units_of_write = 0;
  FIELDS(units_of_write)
};
// It will acknowledge nothing until it has logged a Release: member/pledge.h.
struct Pledge {
  static constexpr View kWord = "pl";
  keyspace::Version applied = 0;
  FIELDS(applied)
};
struct Release {
  static constexpr View kWord = "rl";
  keyspace::Version applied = 0;  // as in the pledge
  FIELDS(applied)
};

// An operator has chosen its copy, after the audit at this position ended in a tie: member/choice.h. The two come in
// this order. Release 0.6.0 logs only the second, and so chooses for any tie.
struct ChosenAfter {
  static constexpr View kWord = "ct";
  Position tie = 0;
  FIELDS(tie)
};
struct Chosen {
  static constexpr View kWord = "c";
};

}  // namespace strain

using Strain = std::variant<Voucher, strain::TooSlow, strain::Returning, strain::ShortOfRoom, strain::Pace,
                            strain::ColdSweep, strain::IsAnyAhead, strain::Ahead, strain::Finished, strain::Pledge,
                            strain::Release, strain::ChosenAfter, strain::Chosen>;

Bytes detail_of(const Strain& strain);
std::optional<Strain> parse_strain(View detail);  // nothing, if this release does not know it
std::optional<Strain> strain_in(View operation);  // likewise, or if the operation is of another kind

}  // namespace lockstep::machine
