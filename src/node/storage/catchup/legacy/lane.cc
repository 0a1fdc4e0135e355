#include "node/storage/catchup/legacy/lane.h"

namespace lockstep::catchup::legacy {

Lane::Lane(io::Loop& loop, std::unique_ptr<wire::Link> donor, Ask ask, Owner& owner)
    : Conversation(loop, std::move(donor)),
      owner_(owner),
      salt_(ask.salt),
      overdue_(loop.alarm([this] { end(absl::DeadlineExceededError("the donor made no progress")); })),
      worker_(loop.worker("fetch", io::Urgency::kPrompt)) {
  send(ask);
}

void Lane::set_patience(Duration patience) {
  patience_ = patience;
  wait_afresh();
}

void Lane::wait_afresh() {
  const bool awaits_donor = !is_complete() && to_compare_.empty();
  patience_&& awaits_donor ? overdue_->after(*patience_) : overdue_->cancel();
}

void Lane::on_received(Message message) {
  if (!take(std::move(message))) return end(failure("the donor spoke out of turn"));
  wait_afresh();
  owner_.on_progress();
}

bool Lane::take(Message message) {
  return std::visit(Cases{
                        [&](Offer& offer) {
                          if (std::exchange(offered_, true)) return false;
                          owner_.on_offer(std::move(offer.checkpoint));
                          return true;
                        },
                        [&](Marks& marks) {
                          bytes_received_ += marks.marks.size();
                          Comparison* comparison = next_chunk(marks.last);
                          if (comparison != nullptr) comparison->marks = std::move(marks.marks);
                          return comparison != nullptr;
                        },
                        [&](Records& records) {
                          if (kept_.empty()) return false;
                          bytes_received_ += records.records.size();
                          if (records.whole) owner_.erase(std::move(kept_.front()));
                          kept_.pop_front();
                          owner_.put(std::move(records.records));
                          return true;
                        },
                        [](const auto&) { return false; },
                    },
                    message);
}

Comparison* Lane::next_chunk(Point last) {
  if (!offered_ || !from_ || last < *from_) return nullptr;
  const Point from = *std::exchange(from_, last == kLastPoint ? std::nullopt : std::optional(last.next()));
  Comparison comparison{.from = from, .last = last, .salt = salt_};
  return to_compare_.emplace_back(std::make_shared<Comparison>(std::move(comparison))).get();
}

// All in one job: on a busy machine, each passage between threads takes longer than a chunk does.
void Lane::compare() {
  if (ended_ || !base_ || comparing_ || to_compare_.empty()) return;
  comparing_ = true;
  auto count = std::make_shared<size_t>(0);
  worker_->run(
      [count, waiting = to_compare_, base = base_] {
        for (size_t erased_bytes = 0; *count < waiting.size() && erased_bytes < Comparison::kErasedBytesPerStep;) {
          Comparison& comparison = *waiting[(*count)++];
          comparison.step(*base);
          erased_bytes += comparison.erased.size();  // which ends the job at one that is not finished
        }
      },
      [this, count] { compared(*count); });
}

void Lane::compared(size_t count) {
  comparing_ = false;
  for (; count > 0 && !ended_; --count) {
    Comparison& comparison = *to_compare_.front();
    if (!comparison.status.ok()) return owner_.on_damage(comparison.status);
    owner_.erase(std::exchange(comparison.erased, {}));
    if (comparison.finished) {
      send(std::move(comparison.want));
      kept_.push_back(std::move(comparison.kept));
      to_compare_.pop_front();
    }
  }
  if (ended_) return;
  wait_afresh();
  owner_.on_progress();
}

void Lane::on_ended(const Status& cause) {
  ended_ = true;
  base_.reset();
  owner_.on_lane_ended(cause);
}

}  // namespace lockstep::catchup::legacy
