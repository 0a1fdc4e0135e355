// Finds out, before a write is logged, which records it needs: it is run dry on its own node until it is warm.
//
// Only its own client waits. A short write is run at one go. A long one runs in slices, and if it finds its
// records only one by one it sleeps at each. That may take longer than a write may wait, so it goes on for a while
// after its client has been refused, and the same write sent again takes it over.
//
// Running a large job twice would take it past its deadline. So while nothing is cold on any node, the preflight of
// a heavy write is cut short, and the write may then meet any records. So is one that follows a like preflight which
// ended too late, as when a worker tries the same script again with a new time. It takes that one's footprint.
//
// Such a try cannot take over the first one's preflight, its *forerunner*, but keeps that going, and reads ahead by it
// once it has ended. If its own preflight is too late even so, as in a job larger than the cache, the next try
// *borrows* the forerunner's findings. It is held to them like any write, so it only bounces if it is another job after
// all.
#pragma once

#include <list>

#include "node/machine/run/dry_run.h"
#include "node/machine/run/sliced.h"

namespace lockstep::machine {

class Preflighter {
 public:
  // Ends before the preflighter does. Holding it shows that somebody waits for it.
  class Preflight {
   public:
    std::optional<DryRun::Findings> findings;
    bool too_long = false;               // instead
    std::optional<uint64_t> drawn_with;  // by then

   private:
    friend class Preflighter;
    struct Sliced {
      Sliced(io::Env& env, cache::Cache& cache) : lane(env, cache) {}
      Operation operation;
      std::optional<cache::RetainedSnapshot> snapshot;
      Lane lane;
      Runner::End end = Runner::End::kDone;
      bool has_waited = false;  // for the disk
    };

    uint64_t seed() const { return findings ? findings->seed : run_->findings.seed; }
    bool is_begun() const { return sliced_ || findings; }
    bool resembles(const Preflight& other) const;

    Bytes operation_;
    uint64_t fingerprint_ = 0;  // of its commands, which are all that two tries must have in common
    std::vector<cache::Mark>
        first_marks_;  // of a long one, sorted: some of its keys, and the first records that it met
    std::weak_ptr<Preflight> forerunner_;
    std::shared_ptr<Preflight> lender_;                // of its findings
    std::vector<std::weak_ptr<Preflight>> borrowers_;  // that wait for them
    enum class Loan : uint8_t { kNone, kOffered, kSpent } loan_ = Loan::kNone;
    std::optional<DryRun> run_;
    std::unique_ptr<Sliced> sliced_;
    uint16_t kind_ = 0;  // see Depths
    bool may_be_long_ = false;
    bool may_borrow_ = false;
    bool is_long_ = false;
    bool has_own_seed_ = false;
    Instant wanted_at_;
  };
  using PreflightPtr = std::shared_ptr<Preflight>;

  // `on_found` is called when some preflight has its findings. `are_all_nodes_warm` is asked again and again.
  Preflighter(const DryRun::Ground& ground, Task on_found, Callback<bool()> are_all_nodes_warm)
      : ground_(ground),
        on_found_(std::move(on_found)),
        are_all_nodes_warm_(std::move(are_all_nodes_warm)),
        alarm_(ground.env.loop.alarm([this] { advance(); })) {}

  // A long one is worth its time only if the writes before it have run, since they may change its way.
  // One that must draw with `seed` is shared with no other, but may take over one that has been left with that seed, or
  // borrow the findings of an equal write that has begun in the same way.
  PreflightPtr preflight(const Request& request, bool may_be_long, std::optional<uint64_t> seed = std::nullopt,
                         bool may_borrow = true);
  // Whether one that nobody waits for is still under way: for any write, or for an equal one.
  bool has_unclaimed() const { return std::ranges::any_of(long_, is_unclaimed); }
  bool has_unclaimed(const Request& request) const;
  // The next such write needs a new one. Those that share this one keep its findings, but draw other numbers.
  void use_up(const PreflightPtr& preflight) {
    if (preflight->lender_) preflight->lender_->loan_ = Preflight::Loan::kSpent;
    long_.remove(preflight);
    preflight->findings->seed = DryRun::new_seed(ground_);
  }
  // Its holder has been refused. If nobody else waits for it and it has drawn, returns its seed, which it is then kept
  // for.
  std::optional<uint64_t> leave(const PreflightPtr& preflight);
  // The one that has made its findings. It alone has their footprint and filter, and a slot knows its write by it. Null
  // gives null.
  static PreflightPtr source_of(const PreflightPtr& preflight) {
    return preflight && preflight->lender_ ? preflight->lender_ : preflight;
  }
  const DryRun::Ground& ground() const { return ground_; }
  uint64_t begun() const { return begun_; }

 private:
  static bool is_unclaimed(const PreflightPtr& preflight) { return preflight.use_count() == 1 && preflight->sliced_; }
  void advance();
  void run_short(const PreflightPtr& preflight);
  void begin_long(const PreflightPtr& preflight, const Request& request);
  void read_ahead_by_earlier_try(Preflight& preflight) const;
  void borrow(Preflight& preflight);
  Preflight* choose_long(Instant now);
  Preflight* bulky() const;
  void run_a_slice(Preflight& preflight, Instant deadline);
  const Preflight* large_one_like(const Preflight& preflight) const;
  bool is_needless(Preflight& preflight);
  void finish(Preflight& preflight);

  DryRun::Ground ground_;
  Task on_found_;
  Callback<bool()> are_all_nodes_warm_;
  std::deque<std::weak_ptr<Preflight>> due_;  // short ones
  std::list<PreflightPtr> long_;
  Operation operation_;
  uint64_t begun_ = 0;
  std::unique_ptr<io::Alarm> alarm_;
};

}  // namespace lockstep::machine
