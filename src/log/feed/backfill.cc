#include "log/feed/backfill.h"

namespace lockstep::feed {
namespace {

constexpr Duration kReplyPatience = 500ms;
constexpr Duration kRetryAfter = 20ms;
constexpr Duration kDonorRound = 300ms;
constexpr size_t kLinkBytesPerMs = 256 * kKiB;  // a request is for what such a link carries in its round trip

}  // namespace

Backfill::Backfill(Identity& self, Listener& listener)
    : self_(self), listener_(listener), check_(self.loop.alarm([this] { check(); })), turn_(self.rng.below(1000)) {}

void Backfill::fetch(Position from) {
  if (from == from_) return;
  cancel();
  from_ = from;
  trimmed_.clear();
  request();
}

void Backfill::cancel() {
  if (std::exchange(from_, 0) != 0) call_.reset();
}

// The leader has the least time to spare, but another zone is slower still.
const Address& Backfill::choose() {
  if (failures_ == 0 && !self_.nearby.empty()) return self_.nearby[turn_++ % self_.nearby.size()];
  if (failures_ == 0 && !self_.nearby_leader.empty()) return self_.nearby_leader;
  return self_.replicas[turn_++ % self_.replicas.size()];
}

void Backfill::request() {
  if (!call_) {
    call_ =
        std::make_unique<ServiceCall>(self_.loop, self_.endpoint, choose(), static_cast<ServiceCall::Listener&>(*this));
    quickest_.reset();
  }
  Read read{self_.caller, from_};
  const auto bytes = std::min<uint64_t>(quickest_.value_or(0us) / 1ms * kLinkBytesPerMs, self_.history_bytes_max);
  if (bytes > kHistoryBytesUsual) read.bytes = bytes;
  call_->send(read);
  asked_at_ = self_.loop.now();
  check_->after(kReplyPatience);
}

void Backfill::try_another() {
  call_.reset();
  check_->after(kRetryAfter * std::min<size_t>(failures_++, 10));
}

void Backfill::check() {
  if (!fetching()) return call_.reset();
  if (!call_) return request();
  const Duration patience = kReplyPatience * (1 + std::min<size_t>(failures_ / self_.replicas.size(), 10)) +
                            (kTripsToDial * self_.round_trip);
  if (std::min(call_->quiet(), self_.loop.now() - asked_at_) >= patience) return try_another();
  check_->after(kReplyPatience / 4);
}

void Backfill::on_hung_up(ServiceCall& /*call*/, const Status& cause) {
  denials_ = absl::IsPermissionDenied(cause) ? denials_ + 1 : 0;
  try_another();
  if (denials_ >= self_.replicas.size()) listener_.on_denied(cause);
}

void Backfill::on_reply(ServiceCall& call, FromService reply, Slice bulk) {
  if (const auto* dismissed = std::get_if<Dismissed>(&reply)) {
    // One replica may itself be of another history. A member hears them all, in the lobby.
    if (dismissed->cause == Dismissed::Cause::kForked && self_.joined()) return try_another();
    return listener_.on_dismissed(*dismissed);
  }
  const auto* history = std::get_if<History>(&reply);
  auto records = raft::parse_records(bulk);
  if (history == nullptr || !records || !fetching()) return try_another();
  denials_ = 0;
  if (from_ >= history->first && records->empty() && history->routed && listener_.on_nothing_new(*history)) {
    from_ = failures_ = 0;
    return;
  }
  if (from_ < history->first) {
    // Another replica may retain more, so all are asked in turn. A member has no need of that: it can copy a node.
    if (!self_.joined() && trimmed_.emplace(call.replica()).second) return try_another();
    from_ = 0;
    return listener_.on_gone(*history);
  }
  if (records->empty() || records->front().position() != from_ ||
      !self_.witness(history->epoch, records->back().stamp)) {
    return try_another();
  }
  from_ = 0;
  failures_ = 0;
  quickest_ = std::min(quickest_.value_or(Duration::max()), self_.loop.now() - asked_at_);
  listener_.on_history(*history, std::move(*records));
}

DonorSearch::DonorSearch(Identity& self) : self_(self), round_(self.loop.alarm([this] { round(); })) {}

void DonorSearch::find(Callback<void(std::vector<Bytes>)> done) {
  waiting_.push_back(std::move(done));
  if (!round_->pending()) round_->this_turn();
}

void DonorSearch::round() {
  const Donors donors = std::exchange(best_, {});
  if (!donors.addresses.empty()) {
    calls_.clear();
    for (auto& done : std::exchange(waiting_, {})) done(donors.addresses);
    return;
  }
  std::erase_if(calls_, [](const auto& call) { return call.second->silent_for(kDialPatienceMax); });
  for (const Address& replica : self_.replicas) {
    std::unique_ptr<ServiceCall>& call = calls_[replica];
    if (!call)
      call = std::make_unique<ServiceCall>(self_.loop, self_.endpoint, replica,
                                           static_cast<ServiceCall::Listener&>(*this));
    call->send(FindDonors{self_.caller});
  }
  round_->after(kDonorRound);
}

void DonorSearch::on_reply(ServiceCall& /*call*/, FromService reply, Slice /*bulk*/) {
  auto* donors = std::get_if<Donors>(&reply);
  if (donors == nullptr || best_.from_leader) return;
  best_ = std::move(*donors);
  if (best_.from_leader && !best_.addresses.empty()) round_->this_turn();
}

void DonorSearch::on_hung_up(ServiceCall& call, const Status& /*cause*/) { calls_.erase(Address(call.replica())); }

}  // namespace lockstep::feed
