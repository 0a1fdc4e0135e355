#include "log/raft/vigil.h"

#include <algorithm>

namespace lockstep::raft {
namespace {

constexpr Duration kBriskFor = 1s;           // after an entry
constexpr Duration kBriskSurelyFor = 500ms;  // a follower gets the entry later
constexpr Duration kStallMin = 2 * kBriskInterval;
constexpr Duration kStallsKeptFor = 4s;
constexpr size_t kStallsToLimp = 6;
constexpr Duration kLimpSpanMin = 1500ms;  // a shorter bout is over before a change pays
constexpr size_t kMuchLess = 4;
constexpr Duration kBeatLateMax = 100ms;
constexpr Duration kNewLeaderFor = 1s;
constexpr int kForgetDivisor = 50;  // a silence is forgotten at this fraction of the time that passes
constexpr Duration kShunnedFor = 10s;
constexpr Duration kModestFor = 10min;

}  // namespace

void Stalls::note(Duration gap, Instant now) {
  if (gap < kStallMin) return;
  while (!ends_.empty() && now - ends_.front() > kStallsKeptFor) ends_.pop_front();
  ends_.push_back(now);
}

size_t Stalls::count(Instant now) const { return ends_.end() - std::ranges::lower_bound(ends_, now - kStallsKeptFor); }

bool Stalls::limps(Instant now) const {
  const size_t recent = count(now);
  return recent >= kStallsToLimp && ends_.back() - ends_[ends_.size() - recent] >= kLimpSpanMin;
}

bool Stalls::limps_beside(const Stalls& other, Instant now) const {
  return limps(now) && other.count(now) * kMuchLess <= count(now);
}

bool Vigil::brisk() const { return entry_at_ && now_ - *entry_at_ < kBriskSurelyFor; }

Duration Vigil::beat_interval() const {
  return entry_at_ && now_ - *entry_at_ < kBriskFor ? kBriskInterval : kBeatInterval;
}

Instant Vigil::deadline() const { return now_ + (brisk() ? kBriskInterval : kBeatOverdueAfter); }

Duration Vigil::tick(Instant now) {
  const Duration late = now - deadline();
  if (brisk()) {
    own_.note(now - now_, now);
  } else {
    brisk_since_ = now;
  }
  now_ = now;
  if (late < kStallMin - kBriskInterval) return 0us;
  stalled_at_ = now;
  return late;
}

Duration Vigil::quiet_since(Instant last_heard) const {
  return last_heard >= std::max(brisk_since_, stalled_at_) ? now_ - last_heard : 0us;
}

void Vigil::on_word(const Address& leader, std::optional<UnixMs> sent) {
  if (leader != leader_) {
    leader_before_.emplace(std::exchange(leader_, leader), word_at_);
    leader_since_ = word_at_ = now_;
    silences_ = lapses_ = {};
    word_sent_ = 0;
  }
  silences_.note(quiet_since(word_at_), now_);
  if (sent && word_sent_ != 0 && word_at_ >= brisk_since_)
    lapses_.note(std::chrono::milliseconds(*sent - word_sent_), now_);
  if (word_at_ >= stalled_at_) bear(now_ - word_at_);
  word_at_ = now_;
  word_sent_ = sent.value_or(word_sent_);

  if (own_.limps_beside(lapses_, now_) && now_ - leader_since_ > kLimpSpanMin) limps_alone_until_ = now_ + kShunnedFor;
  // If another can lead without limping, it was not leading that made this replica limp.
  const bool watched = now_ - std::max(leader_since_, brisk_since_) > kStallsKeptFor;
  if (watched && !silences_.limps(now_) && !lapses_.limps(now_)) modest_until_ = {};
}

void Vigil::on_message(const Address& from) {
  if (!leader_before_ || leader_before_->first != from) return;
  bear(now_ - leader_before_->second);
  leader_before_.reset();
}

Duration Vigil::longest_borne() const { return borne_ - (now_ - borne_at_) / kForgetDivisor; }

// A longer one would have led to an election whatever the patience.
void Vigil::bear(Duration silence) {
  if (silence > kPatienceMax || silence < longest_borne()) return;
  borne_ = silence;
  borne_at_ = now_;
}

Duration Vigil::patience() const {
  if (now_ - leader_since_ < kNewLeaderFor) return kPatienceMax;
  return std::clamp(2 * longest_borne(), kBeatLateMax + (brisk() ? kBriskInterval : kBeatInterval), kPatienceMax);
}

bool Vigil::would_lead_better() const { return now_ >= modest_until_ && silences_.limps_beside(own_, now_); }

void Vigil::on_yielded() {
  modest_until_ = now_ + kModestFor;
  if (own_.limps(now_)) limps_alone_until_ = now_ + kStallsKeptFor;
  leader_.clear();
}

}  // namespace lockstep::raft
