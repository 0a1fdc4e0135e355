#include "node/storage/catchup/lane.h"

namespace lockstep::catchup {

Lane::Lane(io::Loop& loop, std::unique_ptr<wire::Link> donor, const Ask& ask, Owner& owner)
    : Conversation(loop, std::move(donor)),
      owner_(owner),
      overdue_(loop.alarm([this] { end(absl::DeadlineExceededError("the donor made no progress")); })) {
  send(ask);
}

void Lane::set_patience(Duration patience) {
  patience_ = patience;
  wait_afresh();
}

void Lane::wait_afresh() {
  const bool awaits_donor = awaits_offer_ || (awaits_chunks_ && unwritten_chunks_ == 0);
  if (patience_ && awaits_donor) return overdue_->after(*patience_);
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

void Lane::ask_again() {
  awaits_offer_ = true;
  send(Ask{history().mark.position});
  wait_afresh();
}

void Lane::on_received(Message message) {
  if (auto* chunk = std::get_if<store::Chunk>(&message); chunk != nullptr && awaits_chunks_)
    return take(std::move(*chunk));
  Offer* offer = std::get_if<Offer>(&message);
  if (offer == nullptr || !awaits_offer_ || !offer->stock.history.mark.is_known())
    return end(failure("the donor spoke out of turn"));
  offer_ = std::move(*offer);
  awaits_offer_ = false;
  wait_afresh();
  owner_.on_offer(*this);
}

void Lane::take(store::Chunk chunk) {
  owner_.on_chunk(chunk.records.size());
  if (ended_) return;
  awaits_chunks_ = !chunk.last;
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
