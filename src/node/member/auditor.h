// Finds out whether this node's copy has drifted.
//
// At an audit entry every node makes a checkpoint and examines it in the background. Its finding covers every write
// ever applied (by the runner's fingerprint), the state outside records, and the records in one range of hashes, which
// moves on each time until it has been through all. Findings go through the log, and the commonest is right.
#pragma once

#include "node/machine/machine.h"
#include "node/member/identity.h"

namespace lockstep::node {

class Auditor {
 public:
  struct Finding {
    Position position = 0;
    uint64_t sum = 0;
    FIELDS(position, sum)
  };

  using OnDrift = Callback<void(Identity::Health, const Status&)>;

  // `report` takes a finding to the log. `on_drift` is told what has become of the copy's health, and why.
  Auditor(machine::Machine& machine, std::unique_ptr<io::Worker> worker, Callback<void(View)> report, OnDrift on_drift);

  // How much one audit examines: enough to go through all the data in a day.
  static uint64_t range_bytes(uint64_t stored_bytes, uint32_t behaviour);

  // At the end of an entry that held an audit. A node that is catching up does not `examine`.
  void audit(bool examine);
  // Returns the audit's position if it came after this copy was opened, and shows that the log need not give the
  // members' data: it has ended in a tie or, for a copy that has nothing to lose, with any member outvoted.
  std::optional<Position> on_finding(View finding);

  Position position() const { return position_; }  // of the audit that is being judged
  uint64_t agreed() const { return agreed_; }

 private:
  struct Examination;
  using Votes = std::map<uint64_t, size_t>;  // by sum

  std::vector<uint64_t> winners(const Votes& votes) const;  // none while the audit is undecided
  void walk_cache();
  void examined(const Examination& examination, const Status& status);
  void judge();

  machine::Machine& machine_;
  Callback<void(View)> report_;
  OnDrift on_drift_;
  const Position opened_at_ = machine_.state().position;

  bool examining_ = false;
  Position position_ = 0;  // of the audit that is being judged
  std::optional<uint64_t> own_;
  std::map<Position, Votes> audits_;  // that one, and the latest others
  uint64_t agreed_ = 0;
  std::shared_ptr<Examination> walked_;  // while its part of the cache is
  std::unique_ptr<io::Alarm> walk_ = machine_.ground().env.loop.alarm([this] { walk_cache(); });
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::node
