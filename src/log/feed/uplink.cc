#include "log/feed/uplink.h"

#include "log/raft/leader.h"

namespace lockstep::feed {
namespace {

constexpr Duration kSilenceMax = 300ms;
constexpr Duration kUnheededMax = 500ms;
// A stranded parent says so every 100 ms. Its answers prove nothing, since a follower that lags still passes them on.
constexpr Duration kStrandedFor = 150ms;
constexpr Duration kSuspectFor = 10s;
constexpr Duration kSlowHop = 30ms;
constexpr Duration kFarHop = 4ms;  // from there on, entries and proposals keep about their widest spacing
constexpr Duration kRecededBy = 200ms;
constexpr Duration kTimeHopEvery = 90ms;
constexpr int kSlowHopsOfEight = 3;
// With one ask in flight at a time, all strict readers come to wait together, and the node stands idle meanwhile.
constexpr int kAsksPerRoundTrip = 3;
constexpr Duration kAskSpacingMin = 100us;
// Bounds the messages that the leader gets, however many nodes write. One that limps gets half as many.
constexpr Duration kRelaySpacing = 1ms;
constexpr Duration kFollowerSpacing = 400us;  // there are only two
constexpr size_t kRunBytesEnough = 256 * kKiB;
constexpr size_t kBacklogBytesMax = 2 * kMiB;  // past it, the children are not read

}  // namespace

Uplink::Uplink(io::Loop& loop, wire::Endpoint& endpoint, Address parent, const Attach& attach, Listener& listener,
               Duration dial_patience)
    : loop_(loop),
      parent_(std::move(parent)),
      listener_(&listener),
      channel_(endpoint.connect(parent_, wire::Service::kFeed), *this),
      flush_(loop.alarm([this] { flush(); })),
      runs_due_(loop.alarm([this] { flush(); })),
      weight_(attach.weight),
      dial_patience_(dial_patience),
      quiet_since_(loop.now()) {
  channel_.send(ToParent(attach));
}

bool Uplink::failing() const {
  const Instant now = loop_.now();
  if (!attached_) return now - quiet_since_ > dial_patience_;
  const Instant then = now - round_trip_;
  // Entries show that the parent lives, but not that it hears.
  return stranded() ||
         (answered_ < asked_ && (then - quiet_since_ > kSilenceMax || then - unheeded_since_ > kUnheededMax));
}

void Uplink::gather(Slice runs) {
  run_bytes_ += runs.bytes.size();
  runs_.push_back(std::move(runs));
}

void Uplink::submit(Slice runs, std::optional<Reading> /*reading*/) {
  gather(std::move(runs));
  if (run_bytes_ >= kRunBytesEnough) return flush();
  if (runs_due_->pending()) return;
  const Duration spacing = parent_limps() ? 2 * kRelaySpacing : adds_reading() ? kFollowerSpacing : kRelaySpacing;
  const Duration wait = runs_sent_at_ + spacing - loop_.now();
  wait > 0us ? runs_due_->after(wait) : runs_due_->this_turn();
}

void Uplink::submit_run(std::vector<Slice> parts) {
  for (Slice& part : parts) gather(std::move(part));
  if (run_bytes_ >= kRunBytesEnough) return flush();
  if (!runs_due_->pending()) flush_->this_turn();  // or else they leave with those that are relayed
}

uint64_t Uplink::ask(bool urgent) {
  if (!ask_wanted_ || (urgent && !ask_urgent_)) flush_->this_turn();
  ask_wanted_ = true;
  ask_urgent_ |= urgent;
  return asked_ + 1;
}

void Uplink::enroll(const Register& registration) {
  registrations_.push_back(registration);
  flush_->this_turn();
}

void Uplink::suspect() { suspect_until_ = loop_.now() + kSuspectFor; }

void Uplink::set_stalls(uint32_t per_mille) {
  if (std::exchange(stalls_told_, per_mille) != per_mille) channel_.send(ToParent(Stalls{per_mille}));
}

Instant Uplink::ask_due() const {
  if (!ask_urgent_) return asked_at_ + raft::kPatientSpacing;
  if (answered_ == asked_) return asked_at_;
  return asked_at_ + std::clamp(ask_time_ / kAsksPerRoundTrip, kAskSpacingMin, raft::kUrgentSpacing);
}

void Uplink::flush() {
  const Instant now = loop_.now();
  const Up bare{.sluggish = sluggish_, .suspect = now < suspect_until_, .weight = weight_};
  Up up = bare;
  up.registrations = std::exchange(registrations_, {});
  if (ask_wanted_ && now >= ask_due()) {
    if (answered_ == asked_) quiet_since_ = unheeded_since_ = now;
    up.ask = ++asked_;
    up.urgent = std::exchange(ask_urgent_, false);
    ask_wanted_ = false;
    asked_at_ = now;
    if (timed_ask_ <= answered_ && now - timed_from_ >= kTimeHopEvery)
      std::tie(timed_ask_, timed_from_) = std::pair(asked_, now);
    for (const auto& [incarnation, vitals] : vitals_) up.vitals.push_back(vitals);
    vitals_.clear();
  }
  if (ask_wanted_) flush_->after(ask_due() - now);
  if (up.ask == 0 && up.registrations.empty() && runs_.empty()) return;
  // An ask travels alone when proposals are queued, so that it need not wait behind them.
  if (!runs_.empty() && up.ask != 0 && channel_.backlog() + run_bytes_ > kRunBytesEnough) {
    channel_.send(ToParent(std::exchange(up, bare)));
  }
  if (std::exchange(run_bytes_, 0) > 0) runs_sent_at_ = now;
  if (!runs_.empty() && adds_reading()) up.reading = no_later_than_();
  runs_due_->cancel();
  channel_.send(ToParent(std::move(up)), std::exchange(runs_, {}));
  if (channel_.backlog() > kBacklogBytesMax && !std::exchange(congested_, true)) channel_.watch_drain();
}

void Uplink::time_hop(const Answer& answer) {
  ask_time_ = loop_.now() - timed_from_;
  const Duration hop = ask_time_ - Duration(std::min<uint64_t>(answer.held_us, INT64_MAX));
  if (hop >= 0us) round_trip_ = std::min(round_trip_, hop);
  const bool slow = hop > kSlowHop;
  slow_hops_ = static_cast<uint8_t>(slow_hops_ << 1 | (slow ? 1 : 0));
  long_hops_ = static_cast<uint8_t>(long_hops_ << 1 | (hop > round_trip_ + kRecededBy ? 1 : 0));
  far_hops_ = static_cast<uint8_t>(far_hops_ << 1 | (hop >= kFarHop ? 1 : 0));
  sluggish_ = std::popcount(slow_hops_) >= kSlowHopsOfEight;
}

void Uplink::on_drained() {
  congested_ = false;
  listener_->on_uncongested();
}

void Uplink::on_message(View head, Slice bulk) {
  const auto message = deserialize<ToChild>(head);
  const bool opening =
      message && (std::holds_alternative<Route>(*message) || std::holds_alternative<Redirect>(*message));
  if (!message || !(attached_ || opening)) return on_closed(garbled());
  if (!attached_) {
    dial_time_ = loop_.now() - quiet_since_;
    round_trip_ = dial_time_ / kTripsToDial;
    far_hops_ = round_trip_ >= kFarHop ? UINT8_MAX : 0;
  }
  quiet_since_ = loop_.now();
  if (!std::holds_alternative<Entries>(*message)) unheeded_since_ = quiet_since_;
  std::visit(Cases{
                 [&](const Route& route) {
                   if (route.depth > kDepthMax) return listener_->on_lost(*this, {});
                   attached_ = true;
                   stranded_until_ = {};
                   route_ = route;
                   parent_takes_readings_ = channel_.link().peer_dialect() >= wire::kDialectWithReadings;
                   answered_ = asked_;
                   listener_->on_route(*this);
                 },
                 [&](const Redirect& redirect) {
                   if (!attached_) return listener_->on_lost(*this, redirect.address);
                   limps_until_ = quiet_since_ + 2 * kLimpingRepeatedEvery;
                   grandparent_ = redirect.address;
                 },
                 [&](const Verdict& verdict) { verdict_ = verdict; },
                 [&](Answer answer) {
                   answer.present = std::max(answer.time, std::exchange(present_, answer.ask == 0 ? answer.time : 0));
                   answer.clocks_disagree = std::exchange(clocks_disagree_, answer.ask == 0 && answer.outlook.full);
                   if (answer.ask <= answered_ || answer.ask > asked_) return;
                   answered_ = answer.ask;
                   if (answer.ask == timed_ask_) time_hop(answer);
                   if (ask_urgent_) flush_->this_turn();
                   listener_->on_answer(answer);
                 },
                 [&](const Waiting& waiting) {
                   stranded_until_ = waiting.stranded ? quiet_since_ + kStrandedFor : Instant();
                   parent_leaves_ |= waiting.leaves.value_or(false);
                 },
                 [&](const Entries& entries) {
                   auto records = raft::parse_records(bulk);
                   if (!records || records->empty()) return on_closed(garbled());
                   listener_->on_entries(entries.epoch, std::move(*records));
                 },
             },
             *message);
}

}  // namespace lockstep::feed
