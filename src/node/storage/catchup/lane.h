// The receiver's conversation with one donor. It asks for one range at a time, and hands the chunks to the intake.
#pragma once

#include "node/storage/catchup/protocol.h"
#include "node/storage/store/intake.h"

namespace lockstep::catchup {

class Lane final : private Conversation {
 public:
  // None of these may destroy the lane.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_offer(Lane& lane) = 0;
    virtual void on_chunk(size_t bytes) = 0;  // before it is taken in
    virtual void on_lane_ended(const Status& cause) = 0;
  };

  Lane(io::Loop& loop, std::unique_ptr<wire::Link> donor, const Ask& ask, Owner& owner);

  using Conversation::end;
  void set_patience(Duration patience);
  void begin(store::Intake& intake, const Want& want);

  bool ended() const { return ended_; }
  bool usable() const { return offer_ && !ended_; }
  bool was_used() const { return intake_ != nullptr; }
  const Offer& offer() const { return *offer_; }
  const store::History& history() const { return offer_->stock.history; }
  const std::optional<store::Range>& range() const { return range_; }  // until all of it is written
  bool crawls_beside(const Lane& other) const;

 private:
  void on_received(Message message) override;
  void on_ended(const Status& cause) override;

  void take(store::Chunk chunk);
  void on_written(const Status& status);
  void wait_afresh();
  Duration waited() const;

  io::Loop& loop_;
  Owner& owner_;
  std::optional<Offer> offer_;
  bool ended_ = false;

  store::Intake* intake_ = nullptr;
  store::Intake::Transfer* transfer_ = nullptr;  // while it has a range
  std::optional<store::Range> range_;
  bool awaits_chunks_ = false;
  size_t unwritten_chunks_ = 0;
  uint64_t bytes_ = 0;
  Duration waited_{0};  // for those bytes, while none were being written
  std::optional<Instant> waits_since_;
  std::optional<Duration> patience_;
  std::unique_ptr<io::Alarm> overdue_;
};

}  // namespace lockstep::catchup
