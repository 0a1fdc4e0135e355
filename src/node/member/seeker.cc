#include "node/member/seeker.h"

#include "common/base/logging.h"
#include "node/member/size_check.h"

namespace lockstep::node {
namespace {

constexpr Duration kPauseBetweenRounds = 200ms;  // every donor was busy or gone
constexpr Duration kPatience = 4s;
// With a donor that owes its offer, or the next chunk. They double whenever a fetch fails for them.
constexpr Duration kDonorPatience = 30s;
constexpr Duration kDonorPatienceOnSmallData = 3s;
constexpr Duration kOfferPatienceInOwnZone = 3s;  // its donors are then asked again, with all others
constexpr Duration kDonorPatienceMin = 1s;

}  // namespace

Seeker::Seeker(io::Env& env, FileJobs& file_jobs, wire::Endpoint& endpoint, feed::LogClient& log, feed::Member self,
               Position at_least, Callback<UnixMs()> log_time, Prepare prepare, Callback<void(Result)> tell)
    : env_(env),
      file_jobs_(file_jobs),
      endpoint_(endpoint),
      log_(log),
      self_(std::move(self)),
      at_least_(at_least),
      log_time_(std::move(log_time)),
      prepare_(std::move(prepare)),
      tell_(std::move(tell)),
      retry_(env.loop.alarm([this] { try_next(); })),
      patience_(env.loop.alarm([this] { check_patience(); })) {
  retry_->this_turn();
  patience_->after(kPatience);
}

void Seeker::retire_fetch() {
  if (!fetch_) return;
  bytes_received_ = bytes_received();
  fetch_->abandon();
  file_jobs_.forget_outcomes();
  file_jobs_.retire(std::move(gate_), std::move(fetch_));
}

Result<store::Options> Seeker::on_offer() {
  log_info("fetching the data from {}", donors_[progress().first_donor]);
  const auto state = machine::Checkpoint::decode(offer());
  const uint64_t bytes = state.ok() ? total_of(state->sizes).stored_bytes() : catchup::kLargeDataBytes;
  Duration patience = bytes < catchup::kLargeDataBytes ? kDonorPatienceOnSmallData : kDonorPatience;
  if (asks_for_difference_ && own_zone_has_whole_copy_)
    patience = std::clamp(catchup::time_of_whole_copy(bytes), kDonorPatienceMin, patience);
  fetch_->set_patience(patience * patience_factor_);
  return prepare_();
}

void Seeker::try_next() {
  retire_fetch();
  if (donors_.empty()) {
    return log_.find_donors([weak = std::weak_ptr(alive_)](const std::vector<Bytes>& donors) {
      const auto alive = weak.lock();
      if (!alive) return;
      Seeker& self = **alive;
      self.donors_ = donors;
      std::erase(self.donors_, self.self_.peer_address);
      self.way_ = self.self_.zone.empty() ? Way::kAllZones : Way::kOwnZone;
      self.retry_->after(self.donors_.empty() ? kPauseBetweenRounds : 0ms);
    });
  }
  gate_ = file_jobs_.make_gate();
  const Way way = std::exchange(way_, Way::kAllZones);
  fetch_ranges(way == Way::kOwnZone ? self_.zone : View());
  fetch_->set_patience(way == Way::kOwnZone ? kOfferPatienceInOwnZone : kDonorPatience * patience_factor_);
}

void Seeker::fetch_ranges(View zone) {
  std::vector<std::unique_ptr<wire::Link>> links;
  links.reserve(donors_.size());
  for (const Bytes& donor : donors_) links.push_back(endpoint_.connect(donor, wire::Service::kSnapshot));
  const auto find_files = [this](catchup::RangeFetch& fetch) {
    const auto options = on_offer();
    RETURN_IF_ERROR(options.status());
    auto found = std::make_shared<lockstep::Result<store::Intake::Found>>();
    file_jobs_.run([=, &disk = env_.disk] { return (*found = store::Intake::find(disk, *options)).status(); },
                   [=, this, &fetch](const Status& /*status*/) { fetch.fill(*options, std::move(*found), old_); });
    return Status();
  };
  const auto done = [this, asks_all = zone.empty()](const Status& status) {
    if (!asks_all) {
      own_zone_has_whole_copy_ = absl::IsFailedPrecondition(status);
      own_zone_hangs_ = absl::IsDeadlineExceeded(status);
    }
    if (!asks_all && !fetch_->offered()) return retry_->this_turn();
    if (asks_all && absl::IsFailedPrecondition(status) && std::exchange(asks_for_difference_, false)) {
      way_ = own_zone_hangs_ ? Way::kAllZones : Way::kOwnZone;
      return retry_->this_turn();
    }
    const bool has_garbage = fetch_->has_garbage();
    if (!absl::IsResourceExhausted(status) || !has_garbage || progress().keeps_old_checkpoint)
      return fetched(status, asks_all);
    log_info("the changes do not fit beside what this node holds, so it fetches all the data afresh");
    old_.is_in_the_way = true;
    donors_.clear();
    retry_->this_turn();
  };
  fetch_ = std::make_shared<catchup::RangeFetch>(gate_->env(), std::move(links), catchup::Ask{at_least_, Bytes(zone)},
                                                 find_files, done);
  if (asks_for_difference_) fetch_->take_only_differences();
}

void Seeker::fetched(const Status& status, bool asked_all) {
  if (status.ok()) {
    log_info("fetched {} MB, from {} of the peers", bytes_received() / kMiB, progress().donors_used);
    patience_->cancel();
    return tell_(Result::kInstalled);
  }
  if (fetch_->offered()) {
    log_warning("fetching the data from {} failed: {}", donors_[progress().first_donor], message_of(status));
  }
  if (absl::IsDeadlineExceeded(status)) patience_factor_ *= 2;
  if (absl::IsOutOfRange(status)) return tell_(Result::kTooLarge);
  if (const auto usage = store_usage(); absl::IsResourceExhausted(status) && usage && usage->overfull)
    return tell_(progress().keeps_old_checkpoint ? Result::kNoRoomForBoth : Result::kNoRoom);
  if (fetch_->offered() && absl::IsDataLoss(status)) tell_(Result::kStoreDamaged);
  // Donors that have failed are asked for afresh, unless only those of its own zone have been tried.
  if (asked_all) donors_.clear();
  retry_->after(asked_all ? kPauseBetweenRounds : 0ms);
}

void Seeker::check_patience() {
  patience_->after(kPatience);
  if (!fetch_ || !fetch_->offered()) tell_(Result::kNoDonor);
}

}  // namespace lockstep::node
