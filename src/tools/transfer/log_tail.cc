#include "tools/transfer/log_tail.h"

#include "common/base/logging.h"

namespace lockstep::transfer {
namespace {

constexpr Duration kBetweenSurveys = 500ms;
constexpr Duration kSilenceTold = 5s;
constexpr Duration kPatience = 30s;  // twice what the cluster may take to recover

}  // namespace

LogTail::LogTail(Origin& origin, Position after, Owner& owner)
    : origin_(origin),
      errand_(origin.errand),
      owner_(owner),
      reader_(errand_.env().loop, origin.endpoint, origin.replicas, *this),
      survey_(errand_.env().loop.alarm([this] { survey(); })),
      heard_at_(errand_.now()),
      read_(after) {
  reader_.read_from(read_ + 1);
  survey_->after(kBetweenSurveys);
}

bool LogTail::expect(raft::Stamp stamp) {
  if (stamp.position > read_) return expected_.try_emplace(stamp.position, stamp.term).first->second == stamp.term;
  const auto later = terms_.upper_bound(stamp.position);
  return later != terms_.begin() && std::prev(later)->second == stamp.term;
}

void LogTail::reach(Position position) {
  while (read_ < position && status_.ok()) {
    const Position before = read_;
    const Instant deadline = errand_.now() + kPatience;
    errand_.wait([&] { return read_ > before || !status_.ok() || errand_.now() > deadline; });
    if (read_ == before) status_.Update(owner_.silent());
    errand_.progress([&] { return fmt::format("copying the log: at position {} of {}", before, position); });
  }
}

void LogTail::on_entry(feed::Entry entry) {
  hear();
  read_ = entry.position;
  if (terms_.empty() || terms_.rbegin()->second != entry.term) terms_[entry.position] = entry.term;
  if (const auto term = expected_.extract(entry.position); term && term.mapped() != entry.term)
    status_.Update(owner_.forked());
  if (status_.ok()) status_ = owner_.take(std::move(entry));
}

// Replicas may be replaced, until none of those that were given is left.
void LogTail::survey() {
  admin_.emplace(errand_.env().loop, origin_.endpoint, origin_.replicas);
  admin_->survey([this](const log::Survey& survey) {
    if (const log::Standing* leader = origin_.learn_from(survey)) {
      first_ = leader->first;
      log_bytes_ = leader->log_bytes;
      if (read_ >= leader->commit) hear();
    }
    reader_.learn(origin_.replicas);
    note_silence();
    survey_->after(kBetweenSurveys);
  });
}

void LogTail::hear() {
  heard_at_ = errand_.now();
  silence_ = 0s;
}

// Time in which this process did not run is not the log's silence.
void LogTail::note_silence() {
  const Duration before = silence_;
  silence_ += std::min<Duration>(errand_.now() - std::exchange(heard_at_, errand_.now()), 4 * kBetweenSurveys);
  if (before < kSilenceTold && silence_ >= kSilenceTold)
    log_warning("the log gives no entries past {}. {}", read_, kNeedsNode);
  if (silence_ >= kPatience) status_.Update(owner_.silent());
}

}  // namespace lockstep::transfer
