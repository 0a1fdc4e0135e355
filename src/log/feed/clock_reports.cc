#include "log/feed/clock_reports.h"

#include "log/raft/reckoning.h"

namespace lockstep::feed {
namespace {

constexpr Duration kReportSpacing = 50ms;
constexpr Duration kRedialAfter = 5s;  // nothing comes back, so a call that is dead does not show it
constexpr size_t kGuestsMax = 1024;

}  // namespace

void ClockReporter::tick() {
  const Instant now = self_.loop.now();
  if (now - std::exchange(ticked_at_, now) > raft::kJumpMin / 2) running_since_ = now;
}

void ClockReporter::on_answer(const Answer& answer) {
  if (answer.present - answer.time < raft::kJumpMin / 2ms) return calls_.clear();
  tick();
  const Instant now = ticked_at_;
  if (now - reported_at_ < kReportSpacing) return;
  reported_at_ = now;
  const auto ran_ms = static_cast<uint64_t>((now - running_since_) / 1ms);
  const Bytes report = serialize(ClockReport{self_.caller.address, self_.loop.wall_ms(), ran_ms});
  for (const Address& replica : self_.replicas) {
    Call& call = calls_[replica];
    if (!call.link || now - call.dialled_at > kRedialAfter) {
      call.link = self_.endpoint.connect(replica, wire::Service::kClock);
      call.link->start(call);
      call.dialled_at = now;
    }
    call.link->send({report});
  }
}

ClockService::ClockService(wire::Endpoint& endpoint, Callback<void(const ClockReport&)> on_report)
    : endpoint_(endpoint), on_report_(std::move(on_report)) {
  endpoint_.serve(wire::Service::kClock, [this](std::unique_ptr<wire::Link> link) {
    if (guests_.size() == kGuestsMax) guests_.pop_front();
    Guest& guest = guests_.emplace_back(*this, std::move(link));
    guest.link->start(guest);
  });
}

ClockService::~ClockService() { endpoint_.serve(wire::Service::kClock, nullptr); }

void ClockService::Guest::on_message(View message) {
  const auto report = deserialize<ClockReport>(message);
  report ? service.on_report_(*report) : on_closed({});
}

void ClockService::Guest::on_closed(const Status& /*cause*/) {
  service.guests_.remove_if([this](const Guest& guest) { return &guest == this; });
}

}  // namespace lockstep::feed
