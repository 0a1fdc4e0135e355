#include "node/member/sweeper.h"

namespace lockstep::node {
namespace {

// Keys that expire close together share a sweep. While more are overdue, sweeps follow each other without a pause.
constexpr UnixMs kGapMs = 20;
constexpr UnixMs kGapMsInPurge = 8;  // each takes a step of it, and one after another they would fill the loop
constexpr UnixMs kWaitMsMax = 3'600'000;
constexpr Duration kWarmSpan = 100ms;  // between dry runs, while they find nothing cold
// More keys come due while it reads and proposes. There are only two figures, so that all nodes read the same keys.
constexpr UnixMs kLookAheadMs = 150;
constexpr UnixMs kLookAheadMsIfSlow = 1500;
constexpr Duration kSlowReading = 25ms;
constexpr int kSlackDivisor = 2;
constexpr Duration kLongReading = 100ms;  // from which a node does not wait for a stall before it takes the sweeps
constexpr Duration kTellingGap = 30ms;    // of several nodes that wait, the slowest so has the last word
constexpr Duration kTakenFor = 1s;
// Unless the data shrinks meanwhile: a node that cannot keep up with steady expiry must not fill the cluster.
constexpr Duration kTakenMax = 60s;

}  // namespace

Sweeper::Sweeper(const machine::DryRun::Ground& ground, Callback<UnixMs()> log_time, Callback<bool()> propose,
                 Task tell)
    : ground_(ground),
      log_time_(std::move(log_time)),
      duty_(ground.env.loop, [this, propose = std::move(propose)]() mutable { return may_propose() && propose(); }),
      tell_(std::move(tell)),
      reader_(ground.env.loop.alarm([this] { read(); })),
      teller_(ground.env.loop.alarm([this] { keep_telling(); })) {}

void Sweeper::schedule() {
  const bool purges = ground_.state.catalog.purge.under_way();
  std::optional<UnixMs> due = keyspace::next_sweep(ground_.state.catalog);
  if (purges) due = std::min(due.value_or(keyspace::kNever), last_ + 1);
  if (!due || due == next_ || log_time_() == 0) return;
  next_ = due;
  const UnixMs at = *due <= last_ ? 0 : std::max(*due, last_ + (purges ? kGapMsInPurge : kGapMs));
  if (!run_) reader_->after(std::chrono::milliseconds(std::clamp<UnixMs>(at - log_time_(), 0, kWaitMsMax)));
}

void Sweeper::on_swept(bool by_this_node) {
  duty_.done(by_this_node);
  if (taken_here_ && is_taken_over()) duty_.take_over();
  next_.reset();
  last_ = ground_.state.time;
  reader_->cancel();
  run_.reset();
}

void Sweeper::on_cold_sweep() {
  const keyspace::Version sweep = ground_.state.version + 1;
  if (std::exchange(cold_sweep_, sweep) == sweep) return;
  cold_since_ = ground_.env.loop.now();
  keep_telling();
}

void Sweeper::keep_telling() {
  const Instant now = ground_.env.loop.now();
  const bool waits = cold_sweep_ == ground_.state.version + 1 && now <= cold_since_ + kTakenFor;
  const bool has_them = taken_here_ && is_taken_over();
  const bool reads = has_them && run_ && cold_;
  // Whoever has the sweeps waits half as long again as it has read. So one that still reads a quarter later speaks in
  // time.
  const bool still_reads = run_ && run_->hold().waiting();
  const Duration last_word = std::max(told_at_, taken_until_ - kTakenFor) - tried_at_;
  const bool lags = still_reads && !has_them && now - tried_at_ >= std::max(kLongReading, last_word * 5 / 4);
  // Only a wait of some length takes the sweeps from another, which may be far slower.
  const Instant since = is_taken_over() ? std::max(told_at_, cold_since_) : told_at_;
  if (lags || (waits && now >= since + kTellingGap) || (reads && now >= told_at_ + kTakenFor / 2)) {
    told_at_ = now;
    tell_();
  }
  if (waits || has_them || still_reads) teller_->after(kTellingGap);
}

void Sweeper::on_outrun(bool this_node) {
  const Instant now = ground_.env.loop.now();
  const bool had_them = taken_here_ && is_taken_over();
  const uint64_t records = ground_.cache.total().records;
  const bool gains = is_taken_over() && now > taken_since_ + kTakenMax / 2 && records < records_when_taken_;
  if (now > std::exchange(taken_until_, now + kTakenFor) + kTakenFor || gains) {
    taken_since_ = now;
    records_when_taken_ = records;
  }
  taken_here_ = this_node;
  if (!this_node || !is_taken_over() || had_them) return;
  taken_here_since_ = now;
  teller_->after(kTellingGap);
  duty_.done(false);
  duty_.take_over();
  next_.reset();
  if (run_) reader_->this_turn();
}

// A node that has just taken over leaves a slower one the time to speak again.
bool Sweeper::may_propose() const {
  return !is_taken_over() || (taken_here_ && ground_.env.loop.now() >= taken_here_since_ + 2 * kTellingGap);
}

bool Sweeper::is_taken_over() const {
  return ground_.env.loop.now() < std::min(taken_until_, taken_since_ + kTakenMax);
}

// If sweeps have lately been cold, a second sweep beside the one that is coming would meet keys that nobody has read.
void Sweeper::sweep_now_if_due() {
  const std::optional<UnixMs> due = keyspace::next_sweep(ground_.state.catalog);
  if (due && *due <= log_time_() && !cold_) duty_.try_now();
}

void Sweeper::read() {
  const Instant now = ground_.env.loop.now();
  if (!run_ && (cold_ || ground_.state.catalog.purge.under_way() || now >= tried_at_ + kWarmSpan)) {
    run_.emplace(ground_, [this] { reader_->this_turn(); });
    run_time_ = log_time_();
    tried_at_ = now;
  }
  if (run_) {
    const cache::Hold& hold = run_->hold();
    if (hold.waits() > 0) slow_ = now - tried_at_ > kSlowReading;
    const UnixMs until = run_time_ + (slow_ ? kLookAheadMsIfSlow : kLookAheadMs);
    if (!hold.waiting() && !hold.is_stubborn()) run_->run(ground_.runner, nullptr, {.now = until});
    cold_ = hold.waits() > 0;
    if (hold.waiting() && !teller_->pending()) teller_->after(kTellingGap);
    if (hold.waiting()) return;
  }
  // The others read the same keys meanwhile, and one that is not done by then holds up its clients.
  duty_.due_in(run_ && cold_ ? (now - tried_at_) / kSlackDivisor : 0us, ground_.state.roster.seats().size());
}

}  // namespace lockstep::node
