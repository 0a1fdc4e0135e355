// The receiver's conversation with its donor. It compares each chunk, and hands the differences on.
#pragma once

#include <deque>

#include "node/storage/catchup/legacy/comparison.h"

namespace lockstep::catchup::legacy {

class Lane final : private Conversation {
 public:
  // None of these may destroy the lane.
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_offer(Bytes checkpoint) = 0;
    virtual void erase(Bytes names) = 0;
    virtual void put(Bytes records) = 0;
    virtual void on_progress() = 0;
    virtual void on_damage(const Status& cause) = 0;  // in the local store
    virtual void on_lane_ended(const Status& cause) = 0;
  };

  Lane(io::Loop& loop, std::unique_ptr<wire::Link> donor, Ask ask, Owner& owner);

  using Conversation::end;
  void set_base(std::shared_ptr<const store::Snapshot> base) { base_ = std::move(base); }
  void set_patience(Duration patience);
  void compare();  // the chunks that wait, if there is a base

  bool is_complete() const { return !from_ && to_compare_.empty() && kept_.empty(); }
  uint64_t bytes_received() const { return bytes_received_; }

 private:
  void on_received(Message message) override;
  void on_ended(const Status& cause) override;

  bool take(Message message);
  Comparison* next_chunk(Point last);
  void compared(size_t count);
  void wait_afresh();

  Owner& owner_;
  const uint64_t salt_;
  bool offered_ = false;
  bool ended_ = false;
  uint64_t bytes_received_ = 0;

  std::optional<Point> from_ = Point();  // of the next chunk; none after the last
  std::deque<std::shared_ptr<Comparison>> to_compare_;
  std::deque<Bytes> kept_;  // the names kept of each chunk whose records are on their way
  bool comparing_ = false;
  std::shared_ptr<const store::Snapshot> base_;
  std::optional<Duration> patience_;
  std::unique_ptr<io::Alarm> overdue_;
  std::unique_ptr<io::Worker> worker_;
};

}  // namespace lockstep::catchup::legacy
