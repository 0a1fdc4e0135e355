#include "node/storage/catchup/lane.h"

namespace lockstep::catchup {
namespace {

constexpr Duration kSpeedKnownAfter = 2s;
constexpr double kCrawlFactor = 8;

}  // namespace

Lane::Lane(io::Loop& loop, std::unique_ptr<wire::Link> donor, const Ask& ask, Owner& owner)
    : Conversation(loop, std::move(donor)),
      loop_(loop),
      owner_(owner),
      overdue_(loop.alarm([this] { end(absl::DeadlineExceededError("the donor made no progress")); })) {
  send(ask);
}

void Lane::set_patience(Duration patience) {
  patience_ = patience;
  wait_afresh();
}

bool Lane::crawls_beside(const Lane& other) const {
  const auto speed = [](const Lane& lane) {
    return static_cast<double>(lane.bytes_) / std::chrono::duration<double>(lane.waited() + 1us).count();
  };
  return waited() >= kSpeedKnownAfter && speed(other) > kCrawlFactor * speed(*this);
}

Duration Lane::waited() const { return waited_ + (waits_since_ ? loop_.now() - *waits_since_ : 0us); }

void Lane::wait_afresh() {
  const bool donors_turn = !offer_ || (awaits_chunks_ && unwritten_chunks_ == 0);
  waited_ = waited();
  waits_since_ = offer_ && donors_turn ? std::optional(loop_.now()) : std::nullopt;
  if (patience_ && donors_turn) return overdue_->after(*patience_);
  overdue_->cancel();
}

void Lane::begin(store::Intake& intake, const Want& want) {
  intake_ = &intake;
  transfer_ =
      &intake.begin({want.range, want.since}, offer_->stock, [this](const Status& status) { on_written(status); });
  range_ = want.range;
  awaits_chunks_ = true;
  send(want);
  wait_afresh();
}

void Lane::on_received(Message message) {
  if (auto* chunk = std::get_if<store::Chunk>(&message); chunk != nullptr && awaits_chunks_)
    return take(std::move(*chunk));
  Offer* offer = std::get_if<Offer>(&message);
  if (offer == nullptr || offer_ || !offer->stock.history.mark.is_known())
    return end(failure("the donor spoke out of turn"));
  offer_ = std::move(*offer);
  wait_afresh();
  owner_.on_offer(*this);
}

void Lane::take(store::Chunk chunk) {
  owner_.on_chunk(chunk.records.size());
  if (ended_) return;
  awaits_chunks_ = !chunk.last;
  bytes_ += chunk.records.size();
  ++unwritten_chunks_;
  intake_->add(*transfer_, std::move(chunk));
  wait_afresh();
}

void Lane::on_written(const Status& status) {
  if (!status.ok()) return end(status);
  send(Written{});
  if (--unwritten_chunks_ == 0 && !awaits_chunks_) range_.reset();
  wait_afresh();
}

void Lane::on_ended(const Status& cause) {
  ended_ = true;
  if (std::exchange(range_, std::nullopt)) intake_->abandon(*transfer_);
  owner_.on_lane_ended(cause);
}

}  // namespace lockstep::catchup
