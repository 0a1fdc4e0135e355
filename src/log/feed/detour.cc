#include "log/feed/detour.h"

namespace lockstep::feed {
namespace {

constexpr Duration kPatienceMin = 3ms;
constexpr Duration kPatienceMax = 100ms;  // a stream that is less regular than this is too thin to judge
constexpr Duration kLateForAllMax = 20ms;
constexpr Duration kClockStep = 1s;
constexpr Duration kKeepOpenInterval = 1s;  // a service drops a silent caller
constexpr Position kNoEntry = UINT64_MAX;
constexpr size_t kPeers = 2;
constexpr int kPatiencesOfSilence = 3;  // the time that trying those takes; a stream that flows has shorter gaps
// Detours may add an eighth to the stream, or they would make it worse where every way is congested.
constexpr int64_t kStreamBytesPerCredit = 8;
constexpr int64_t kCreditBytesMax = 16 * kMiB;

Instant time_of(const raft::LogRecord& record) { return Instant(std::chrono::milliseconds(record.time)); }

}  // namespace

Detour::Detour(Identity& self, const raft::Tail& ring, const LogClient::Listener& node,
               Callback<void(uint32_t, raft::Records)> take)
    : self_(self),
      ring_(ring),
      node_(node),
      take_(std::move(take)),
      overdue_(self.loop.alarm([this] { on_overdue(); })),
      credit_bytes_(kCreditBytesMax),
      deviation_(kPatienceMax) {}

void Detour::aim(uint32_t depth, const Address& parent, const Address& shortcut) {
  std::vector<Address> last_resorts =
      depth == 2 ? self_.nearby : std::vector<Address>(shortcut.empty() ? 0 : 1, shortcut);
  if (depth == depth_ && parent == parent_ && last_resorts == last_resorts_) return;
  if (depth != depth_) deviation_ = kPatienceMax;
  if (depth != depth_ || depth > 1) lines_.clear();
  lines_.erase(parent);
  depth_ = depth;
  parent_ = parent;
  last_resorts_ = std::move(last_resorts);
  opened_at_ = {};
}

bool Detour::is_last_resort(const Address& source) const { return std::ranges::count(last_resorts_, source) > 0; }

bool Detour::is_replica(const Address& source) const { return depth_ == 1 || (depth_ == 2 && is_last_resort(source)); }

// A crowd that went round a late stream by way of the top would make it later still.
bool Detour::may_ask(const Address& source) const {
  return depth_ == 1 || !is_last_resort(source) ||
         self_.loop.now() >= streamed_at_ + (kPatiencesOfSilence * patience());
}

Duration Detour::patience() const { return std::max(4 * deviation_, kPatienceMin); }

// Below the top, a stream that is late but flows is most likely late for all.
Instant Detour::due(Instant stamped) const {
  const Instant late = stamped + age_ + patience();
  return depth_ == 1 ? late : std::clamp(streamed_at_ + patience(), late, late + kLateForAllMax);
}

void Detour::on_streamed(const raft::Records& records) {
  int64_t bytes = 0;
  for (const raft::LogRecord& record : records) bytes += static_cast<int64_t>(record.size());
  credit_bytes_ = std::min(credit_bytes_ + (bytes / kStreamBytesPerCredit), kCreditBytesMax);
  streamed_time_ = time_of(records.back());
  streamed_at_ = self_.loop.now();
}

void Detour::on_entries(bool streamed) {
  if (ring_.empty() || newest_ == ring_.end() - 1) return;
  newest_ = ring_.end() - 1;
  const Instant now = self_.loop.now();
  const Instant time = time_of(ring_.at(newest_));
  const Duration error = now - std::exchange(newest_time_, time) - age_;
  if (std::chrono::abs(error) > kClockStep) {
    age_ = now - time;
    deviation_ = kPatienceMax;
  } else if (streamed) {
    // An episode of lateness must not soon pass for the usual.
    const Duration bounded = std::min(error, patience());
    age_ += bounded / 32;
    deviation_ += (std::chrono::abs(bounded) - deviation_) / 32;
  }

  if (depth_ == 0 || patience() > kPatienceMax) return overdue_->cancel();
  if (now >= opened_at_ + kKeepOpenInterval) keep_lines_open(now);
  retry_ = patience();
  tries_ = 0;
  if (due(time) > now) return overdue_->after(due(time) - now);
  if (std::ranges::none_of(lines_, [](const auto& line) { return line.second.waiting; })) on_overdue();
}

void Detour::keep_lines_open(Instant now) {
  opened_at_ = now;
  std::erase_if(lines_, [](const auto& line) { return line.second.call->quiet() > 2 * kKeepOpenInterval; });
  for (const Address& source : depth_ == 1 ? self_.replicas : last_resorts_) lines_.try_emplace(source);
  if (depth_ > 1 && lines_.size() < last_resorts_.size() + kPeers) choose_peers();
  lines_.erase(parent_);
  for (auto& [source, line] : lines_) {
    if (!line.waiting) ask(source, line, kNoEntry);
  }
}

// One that is no leaf says so, and another is chosen next time.
void Detour::choose_peers() {
  const Roster* roster = node_.roster();
  if (roster == nullptr) return;
  std::vector<View> peers;
  for (const auto& [incarnation, seat] : roster->seats()) {
    if (seat.member.zone == self_.caller.zone && incarnation != self_.caller.incarnation)
      peers.emplace_back(seat.member.peer_address);
  }
  for (size_t wanted = last_resorts_.size() + kPeers - lines_.size(); wanted > 0 && !peers.empty(); --wanted)
    lines_.try_emplace(Address(peers[self_.rng.below(peers.size())]));
}

// Asks the source that was asked longest ago, and comes back ever more rarely while no entry does.
void Detour::on_overdue() {
  const bool others_tried = tries_++ + last_resorts_.size() >= lines_.size();
  const auto line = std::ranges::min_element(lines_, {}, [&](const auto& each) {
    return std::tuple(each.second.waiting, is_last_resort(each.first) != others_tried, each.second.asked_at);
  });
  if (line == lines_.end() || credit_bytes_ <= 0) return;
  if (!line->second.waiting && may_ask(line->first)) ask(line->first, line->second, ring_.end());
  if (retry_ <= kPatienceMax) overdue_->after(std::exchange(retry_, 2 * retry_));
}

void Detour::ask(const Address& source, Line& line, Position from) {
  if (!line.call) {
    line.call =
        std::make_unique<ServiceCall>(self_.loop, self_.endpoint, source, static_cast<ServiceCall::Listener&>(*this),
                                      is_replica(source) ? wire::Service::kNodes : wire::Service::kRing);
  }
  line.call->send(Read{self_.caller, from});
  line.asked_at = self_.loop.now();
  line.waiting = true;
}

void Detour::on_hung_up(ServiceCall& call, const Status& /*cause*/) { lines_.erase(Address(call.replica())); }

// What else a service may say, the stream will say too.
void Detour::on_reply(ServiceCall& call, FromService reply, Slice bulk) {
  Line& line = lines_.at(call.replica());
  line.waiting = false;
  credit_bytes_ -= std::ssize(bulk.bytes);
  const auto* history = std::get_if<History>(&reply);
  if (history != nullptr && history->routed && depth_ > 1 && !is_last_resort(call.replica()))
    return on_hung_up(call, {});
  auto records = raft::parse_records(bulk);
  if (history == nullptr || !records || records->empty()) return;
  if (records->front().position() > ring_.end() || records->back().position() < ring_.end()) return;
  // A detour may have fewer hops than the stream, and would then bring news for ever.
  const bool wanted = self_.loop.now() >= due(streamed_time_) && may_ask(call.replica());
  if (credit_bytes_ > 0 && wanted) ask(call.replica(), line, records->back().position() + 1);
  take_(history->epoch, std::move(*records));
}

}  // namespace lockstep::feed
