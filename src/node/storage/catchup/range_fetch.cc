#include "node/storage/catchup/range_fetch.h"

#include "node/storage/store/sizing.h"

namespace lockstep::catchup {
namespace {

constexpr uint64_t kShareBytesMin = 32 * kMiB;
constexpr uint64_t kSharesMax = 32;  // several for each donor, so that a busy one ends up with fewer
constexpr uint64_t kSharesOfSmallCopy = 6;
constexpr uint64_t kMemoryBytesPerLane = 16 * kMiB;
constexpr uint64_t kWindowBytesMax = 64 * kMiB;
constexpr Duration kSpeedsComparedEvery = 500ms;

// Hashes are evenly spread within each space.
std::vector<store::Range> share_out(const store::Stock& stock, uint64_t count) {
  const uint64_t share_bytes = (stock.total_bytes() / count) + 1;
  std::vector<store::Range> shares(1);
  uint64_t left = share_bytes;
  for (const auto& [space, bytes] : stock.space_bytes) {
    for (; left < bytes && shares.size() < count; left += share_bytes) {
      const store::Point cut{space, static_cast<uint64_t>((__uint128_t{left} << 64) / bytes)};
      shares.back().until = cut;
      shares.push_back({cut});
    }
    left -= bytes;
  }
  return shares;
}

// Whether the newer of two checkpoints can give what has changed since the older.
bool go_together(const store::History& one, const store::History& other) {
  return one.mark == other.mark || one.covers(store::Since::of(other.mark)) || other.covers(store::Since::of(one.mark));
}

}  // namespace

RangeFetch::RangeFetch(io::Env& env, std::vector<std::unique_ptr<wire::Link>> donors, const Ask& ask,
                       Callback<Status(RangeFetch&)> on_offer, Callback<void(const Status&)> done)
    : env_(env),
      at_least_(std::max<Position>(ask.at_least, 1)),
      on_offer_(std::move(on_offer)),
      done_(std::move(done)),
      next_(env.loop.alarm([this] { advance(); })) {
  for (auto& donor : donors) lanes_.emplace_back(env.loop, std::move(donor), ask, static_cast<Lane::Owner&>(*this));
}

void RangeFetch::set_patience(Duration patience) {
  for (Lane& lane : lanes_) lane.set_patience(patience);
}

RangeFetch::Progress RangeFetch::progress() const {
  return {bytes_received_,
          chunks_received_,
          first_donor_.value_or(0),
          static_cast<size_t>(std::ranges::count_if(lanes_, &Lane::was_used)),
          intake_ ? std::optional(intake_->usage()) : std::nullopt,
          intake_ && intake_->keeps_old_checkpoint()};
}

void RangeFetch::on_offer(Lane& lane) {
  const auto clashes = [&](const Lane& other) {
    return other.usable() && !go_together(lane.history(), other.history());
  };
  if (std::ranges::any_of(lanes_, clashes)) return lane.end(failure("its checkpoint is too far from the others'"));
  next_->this_turn();
  if (first_donor_) return;
  first_donor_ = 0;
  while (&lanes_[*first_donor_] != &lane) ++*first_donor_;
  // A donor that has yet to offer may be able to give a difference.
  offers_awaited_until_ = env_.loop.now() + time_of_whole_copy(lane.offer().stock.total_bytes());
  if (const Status prepared = on_offer_(*this); !prepared.ok()) end(prepared);
}

void RangeFetch::fill(const store::Options& options, Result<store::Intake::Found> found,
                      store::Intake::OldCheckpoint old) {
  if (ended_) return;
  if (!found.ok()) return end(found.status());
  // What a second donor gives would need a difference on top, for which there may be no room.
  for (Lane& lane : lanes_) {
    if (old.is_in_the_way && &lane != &lanes_[*first_donor_]) lane.end(failure("only one donor is wanted"));
  }
  const store::Stock& stock = lanes_[*first_donor_].offer().stock;
  const uint64_t count =
      env_.chaos.sometimes("a small copy is shared") ? kSharesOfSmallCopy : (stock.total_bytes() / kShareBytesMin) + 1;
  shares_ = share_out(stock, std::min({count, kSharesMax, store::tables_max(options) / 2}));
  intake_.emplace(env_, options, *std::move(found), old, static_cast<store::Intake::Owner&>(*this));
  next_->this_turn();
}

void RangeFetch::on_chunk(size_t bytes) {
  bytes_received_ += bytes;
  ++chunks_received_;
  if (bytes > chunk_bytes_max_) end(absl::OutOfRangeError("a record is too large for this node"));
}

void RangeFetch::on_lane_ended(const Status& cause) {
  if (ended_) return;
  last_failure_ = cause;
  next_->this_turn();
}

void RangeFetch::advance() {
  if (ended_) return;
  if (!intake_) {
    if (std::ranges::all_of(lanes_, &Lane::ended)) end(last_failure_);
    return;
  }
  const auto is_busy = [](const Lane& lane) { return lane.range().has_value(); };
  const auto busy_max = static_cast<ptrdiff_t>(intake_->options().memory_bytes / kMemoryBytesPerLane) + 2;
  for (Lane& lane : lanes_) {
    if (lane.usable() && !is_busy(lane) && std::ranges::count_if(lanes_, is_busy) < busy_max)
      assign(lane, shares_, at_least_);
  }
  drop_crawlers();
  if (intake_->is_idle()) conclude();
}

// So that a donor which has shown itself to be far faster, and has nothing left to give, takes their ranges over.
void RangeFetch::drop_crawlers() {
  for (Lane& lane : lanes_) {
    const auto would_do_better = [&](const Lane& other) {
      return other.usable() && !other.range() && lane.crawls_beside(other);
    };
    if (lane.range() && std::ranges::any_of(lanes_, would_do_better)) lane.end(failure("the donor is too slow"));
  }
  if (!next_->pending() && !intake_->is_idle()) next_->after(kSpeedsComparedEvery);
}

// Gives the lane the first stretch that it can bring forward and that no other lane has. Returns whether there was one.
bool RangeFetch::assign(Lane& lane, std::span<const store::Range> shares, Position older_than) {
  if (!lane.history().mark.reaches(intake_->newest_found())) return false;
  const store::Options& options = intake_->options();
  const uint64_t window_bytes =
      std::min({std::max(options.memory_bytes / 8 / lanes_.size(), kMiB), options.disk_bytes / 32, kWindowBytesMax});
  for (const store::Range& share : shares) {
    for (const store::Coverage::Stretch& stretch : intake_->coverage().within(share)) {
      const auto has_it = [&](const Lane& other) { return other.range() && other.range()->overlaps(stretch.range); };
      if (stretch.since.values >= older_than || !lane.history().covers(stretch.since)) continue;
      if (std::ranges::any_of(lanes_, has_it)) continue;
      lane.begin(*intake_, {stretch.range, stretch.since, window_bytes});
      return true;
    }
  }
  return false;
}

// No lane has a range, and none can take one that is older than the position asked for.
void RangeFetch::conclude() {
  const bool offers_may_come =
      std::ranges::any_of(lanes_, [](const Lane& lane) { return !lane.usable() && !lane.ended(); });
  Lane* const lane = newest_lane();
  if (lane == nullptr || intake_->newest().is_later_than(lane->history().mark)) {
    if (offers_may_come) return;
    hang_up();
    return intake_->suspend([this] { done_(last_failure_); });
  }
  const std::vector<store::Coverage::Stretch> stretches = intake_->coverage().within({});
  const store::Mark mark = lane->history().mark;
  if (stretches.size() == 1 && stretches.front().since == store::Since::of(mark)) {
    hang_up();
    return intake_->finish(lane->offer().checkpoint, lane->offer().stock, [this] { done_({}); });
  }
  if (assign(*lane, std::array{store::Range()}, mark.position)) return;
  if (offers_may_come && env_.loop.now() < offers_awaited_until_)
    return next_->after(offers_awaited_until_ - env_.loop.now());
  if (!may_start_over_) {
    hang_up();
    return intake_->suspend(
        [this] { done_(absl::FailedPreconditionError("these donors can give only a whole copy")); });
  }
  intake_->start_over();
  next_->this_turn();
}

Lane* RangeFetch::newest_lane() {
  Lane* newest = nullptr;
  for (Lane& lane : lanes_) {
    if (lane.usable() && (newest == nullptr || lane.history().mark.is_later_than(newest->history().mark)))
      newest = &lane;
  }
  return newest;
}

void RangeFetch::hang_up() {
  ended_ = true;
  for (Lane& lane : lanes_) lane.end({});
}

void RangeFetch::end(const Status& outcome) {
  if (ended_) return;
  hang_up();
  done_(outcome);
}

void RangeFetch::abandon() {
  done_ = [](const Status& /*outcome*/) {};
  hang_up();
}

}  // namespace lockstep::catchup
