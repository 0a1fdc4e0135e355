#include "node/member/seeker.h"

#include "common/base/logging.h"
#include "node/member/vetting.h"

namespace lockstep::node {
namespace {

constexpr Duration kPauseBetweenRounds = 200ms;  // every donor was busy or gone
constexpr Duration kPatience = 4s;
constexpr UnixMs kNoticeMs = 80;  // for the request to reach all donors before the entry that they are to stop at
// With a donor that owes its offer, or the next chunk. They double whenever a fetch fails for them.
constexpr Duration kDonorPatience = 30s;
constexpr Duration kDonorPatienceOnSmallData = 3s;

}  // namespace

Seeker::Seeker(io::Env& env, Caretaker& caretaker, wire::Endpoint& endpoint, feed::LogClient& log, feed::Member self,
               Position at_least, Callback<UnixMs()> log_time, Prepare prepare, Callback<void(Result)> tell)
    : env_(env),
      caretaker_(caretaker),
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
  caretaker_.forget_outcomes();
  caretaker_.retire(std::move(gate_), std::move(fetch_));
}

Status Seeker::open_store() {
  log_info("fetching the data from {}", asked_[fetch_->first_donor()]);
  const auto state = machine::Checkpoint::decode(offer());
  if (state.ok() && total_of(state->sizes).stored_bytes() < catchup::kLargeDataBytes) {
    if (!env_.chaos.sometimes("a small copy is shared")) fetch_->take_in_one_slice();
    fetch_->set_patience(kDonorPatienceOnSmallData * patience_factor_);
  }
  const auto options = prepare_();
  RETURN_IF_ERROR(options.status());
  caretaker_.open_store(gate_, *options, [this](Caretaker::Opened store) { fetch_->fill(std::move(store)); });
  return {};
}

void Seeker::try_next() {
  retire_fetch();
  if (donors_.empty()) {
    return log_.find_donors([weak = std::weak_ptr(alive_)](const std::vector<Bytes>& donors) {
      const auto alive = weak.lock();
      if (!alive) return;
      Seeker& self = **alive;
      self.donors_.assign(donors.begin(), donors.end());
      std::erase(self.donors_, self.self_.peer_address);
      self.tried_together_ = false;
      self.retry_->after(self.donors_.empty() ? kPauseBetweenRounds : 0ms);
    });
  }
  gate_ = std::make_shared<Gate>(env_);
  const auto open = [this]() -> Caretaker::Opened {
    RETURN_IF_ERROR(open_store());
    return nullptr;
  };
  const auto done = [this](const Status& status) { fetched(status); };
  if (std::exchange(tried_together_, true) || env_.chaos.sometimes("a copy comes from a lone donor")) {
    asked_ = {std::move(donors_.front())};
    donors_.pop_front();
    fetch_ = std::make_shared<catchup::Fetch>(
        gate_->env().loop, endpoint_.connect(asked_.front(), wire::Service::kSnapshot), open, at_least_, done);
  } else {
    asked_ = donors_;
    std::vector<std::unique_ptr<wire::Link>> links;
    links.reserve(asked_.size());
    for (const Bytes& donor : asked_) links.push_back(endpoint_.connect(donor, wire::Service::kShare));
    fetch_ =
        std::make_shared<catchup::Fetch>(gate_->env().loop, std::move(links), open,
                                         catchup::AskShare{{at_least_}, log_time_() + kNoticeMs, self_.zone}, done);
  }
  fetch_->set_patience(kDonorPatience * patience_factor_);
}

void Seeker::fetched(const Status& status) {
  if (status.ok()) {
    log_info("fetched {} MB, from {} of the peers", bytes_received() / kMiB, fetch_->donors_used());
    patience_->cancel();
    return tell_(Result::kInstalled);
  }
  if (fetch_->offered()) {
    log_warning("fetching the data from {} failed: {}", asked_[fetch_->first_donor()], message_of(status));
  }
  if (absl::IsDeadlineExceeded(status)) patience_factor_ *= 2;
  if (absl::IsOutOfRange(status)) return tell_(Result::kTooLarge);
  if (const auto usage = store_usage(); absl::IsResourceExhausted(status) && usage && usage->overfull)
    return tell_(Result::kNoRoom);
  if (fetch_->offered() && absl::IsDataLoss(status)) tell_(Result::kStoreDamaged);
  retry_->after(donors_.empty() ? kPauseBetweenRounds : 0ms);
}

void Seeker::check_patience() {
  patience_->after(kPatience);
  if (!fetch_ || !fetch_->offered()) tell_(Result::kNoDonor);
}

}  // namespace lockstep::node
