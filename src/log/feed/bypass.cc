#include "log/feed/bypass.h"

namespace lockstep::feed {
namespace {

constexpr Duration kMarginMin = 3ms;
constexpr Duration kFirstDeviation = 10ms;
// While no entries come at all, it is more likely the leader or the stream that has stalled.
constexpr int kPatienceInSilence = 2;
constexpr Duration kGainWorthCopies = 50ms;  // a copy that is less far ahead only met a replica's stall at another time
constexpr Duration kFutileFor = 500ms;
constexpr Duration kKeptOpenFor = 10s;  // after the last proposal
constexpr Duration kChooseInterval = 1s;
// Every node gets the copies too, so they may add an eighth to what this one writes.
constexpr int64_t kBytesPerCredit = 8;
constexpr int64_t kCreditBytesMax = 2 * kMiB;

int64_t bytes_in(const std::vector<Slice>& parts) {
  int64_t bytes = 0;
  for (const Slice& part : parts) bytes += std::ssize(part.bytes);
  return bytes;
}

}  // namespace

Bypass::Bypass(Identity& self)
    : self_(self),
      link_(
          self, [this] { copying_ = false; }, [](const Answer&) {}, [] {}),
      overdue_(self.loop.alarm([this] { self_.loop.now() >= due_in_silence() ? divert() : plan(); })),
      deviation_(kFirstDeviation),
      credit_bytes_(kCreditBytesMax) {}

Duration Bypass::patience() const { return usual_ + std::max(4 * deviation_, kMarginMin); }

void Bypass::on_sent(uint64_t last_sequence, std::vector<Slice> run) {
  wrote_at_ = self_.loop.now();
  credit_bytes_ = std::min(credit_bytes_ + 1 + (bytes_in(run) / kBytesPerCredit), kCreditBytesMax);
  const Run& sent = unlogged_.emplace_back(last_sequence, std::move(run), wrote_at_);
  copying_ = copying_ && copy(sent);
  if (!overdue_->pending()) plan();
}

void Bypass::on_entries(uint64_t logged, uint64_t repeated, bool current) {
  const Instant now = self_.loop.now();
  if (copying_ && logged >= first_copied_) {
    helped_at_ = helped_at_.value_or(now);
    copying_ = repeated < first_copied_;
    if (!copying_ && now - *helped_at_ < kGainWorthCopies) futile_until_ = now + kFutileFor;
  }
  if (now - std::exchange(entries_at_, now) > patience() / 2 || !current) flowing_since_ = now;
  for (; !unlogged_.empty() && unlogged_.front().last_sequence <= logged; unlogged_.pop_front()) {
    // An episode of lateness must not soon pass for the usual.
    const Duration error = std::min(now - unlogged_.front().sent_at, patience()) - usual_;
    usual_ += error / 16;
    deviation_ += (std::chrono::abs(error) - deviation_) / 16;
  }
  if (!current || unlogged_.empty()) return overdue_->cancel();
  if (now > std::max({unlogged_.front().sent_at, flowing_since_, diverted_at_}) + patience()) return divert();
  if (!overdue_->pending()) plan();
}

void Bypass::forget_through(uint64_t logged) {
  while (!unlogged_.empty() && unlogged_.front().last_sequence <= logged) unlogged_.pop_front();
}

Instant Bypass::due_in_silence() const {
  if (unlogged_.empty()) return Instant::max();
  return std::max(unlogged_.front().sent_at, diverted_at_) + (kPatienceInSilence * patience());
}

void Bypass::plan() {
  if (!unlogged_.empty()) overdue_->after(std::max(due_in_silence() - self_.loop.now(), kMarginMin));
}

void Bypass::divert() {
  const Instant now = self_.loop.now();
  if (unlogged_.empty() || blameless_ || now < futile_until_) return;
  if (copying_) {
    // Both ways are late, so the log is, and copies would only add to its work.
    copying_ = false;
    futile_until_ = now + kFutileFor;
    return;
  }
  first_copied_ = unlogged_.front().last_sequence;
  helped_at_.reset();
  diverted_at_ = now;
  copying_ = std::ranges::all_of(unlogged_, [&](const Run& run) { return copy(run); });
}

bool Bypass::copy(const Run& run) {
  Uplink* link = link_.get();
  const int64_t bytes = bytes_in(run.parts);
  if (link == nullptr || link->congested() || bytes > credit_bytes_) return false;
  credit_bytes_ -= bytes;
  link->submit_run(run.parts);
  return true;
}

// A follower in this zone, if one is known. A second link to the shortcut's target would replace the shortcut.
Address Bypass::choose(const Address& usual, const Address& shortcut_target) {
  for (std::vector<Address> candidates : {self_.nearby, self_.replicas}) {
    std::erase(candidates, usual);
    std::erase(candidates, shortcut_target);
    std::erase(candidates, target_);
    if (!candidates.empty()) return candidates[self_.rng.below(candidates.size())];
  }
  return {};
}

void Bypass::watch(const Uplink* usual, const Address& shortcut_target) {
  const Instant now = self_.loop.now();
  blameless_ = usual == nullptr || usual->congested();
  if (usual == nullptr) return;
  const bool good = link_.get() != nullptr && link_.get()->to_follower() && target_ != usual->parent();
  if (now > wrote_at_ + kKeptOpenFor || wrote_at_ == Instant()) {
    target_.clear();
  } else if (!good && now > chosen_at_ + kChooseInterval) {
    target_ = choose(usual->parent(), shortcut_target);
    chosen_at_ = now;
  }
  link_.aim(target_);
  link_.watch(copying_ && !unlogged_.empty());
}

}  // namespace lockstep::feed
