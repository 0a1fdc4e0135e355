#include "node/member/seeker.h"

#include "common/base/logging.h"
#include "node/machine/checkpoint.h"

namespace lockstep::node {
namespace {

constexpr Duration kPauseBetweenRounds = 200ms;  // every donor was busy or gone
constexpr Duration kPatience = 4s;
constexpr UnixMs kNoticeMs = 80;  // for the request to reach all donors before the entry that they are to stop at
// With a donor that owes its offer, or the next chunk. They double whenever a fetch fails for them.
constexpr Duration kDonorPatience = 30s;
constexpr Duration kDonorPatienceOnSmallData = 3s;

}  // namespace

Seeker::Seeker(io::Loop& loop, wire::Endpoint& endpoint, feed::LogClient& log, feed::Member self, Position at_least,
               Callback<UnixMs()> log_time, catchup::Fetch::OpenStore open_store, Callback<void(Result)> tell)
    : loop_(loop),
      endpoint_(endpoint),
      log_(log),
      self_(std::move(self)),
      at_least_(at_least),
      log_time_(std::move(log_time)),
      open_store_(std::move(open_store)),
      tell_(std::move(tell)),
      retry_(loop.alarm([this] { try_next(); })),
      patience_(loop.alarm([this] { check_patience(); })) {
  retry_->this_turn();
  patience_->after(kPatience);
}

cache::SpaceSize Seeker::offered_size() const {
  cache::SpaceSize total;
  if (const auto state = machine::Checkpoint::decode(offer()); state.ok()) {
    for (const auto& [space, size] : state->sizes) total.add(size);
  }
  return total;
}

void Seeker::try_next() {
  bytes_received_ = bytes_received();
  fetch_.reset();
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
  const auto open_store = [this] {
    log_info("fetching the data from {}", asked_[fetch_->first_donor()]);
    if (offered_size().stored_bytes() < catchup::kLargeDataBytes) {
      fetch_->take_in_one_slice();
      fetch_->set_patience(kDonorPatienceOnSmallData * patience_factor_);
    }
    return open_store_();
  };
  const auto done = [this](const Status& status) { fetched(status); };
  if (std::exchange(tried_together_, true)) {
    asked_ = {std::move(donors_.front())};
    donors_.pop_front();
    fetch_.emplace(loop_, endpoint_.connect(asked_.front(), wire::Service::kSnapshot), open_store, at_least_, done);
  } else {
    asked_ = donors_;
    std::vector<std::unique_ptr<wire::Link>> links;
    links.reserve(asked_.size());
    for (const Bytes& donor : asked_) links.push_back(endpoint_.connect(donor, wire::Service::kShare));
    fetch_.emplace(loop_, std::move(links), open_store,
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
