// Makes a local store equal to a new checkpoint that a donor has made.
#pragma once

#include <deque>

#include "node/storage/catchup/fetch.h"
#include "node/storage/catchup/legacy/lane.h"

namespace lockstep::catchup::legacy {

class Fetch final : public catchup::Fetch, private Lane::Owner, private store::Store::Reader {
 public:
  using OpenStore = Callback<Result<std::unique_ptr<store::Store>>()>;  // null: `fill` will follow

  // The store is opened only once the donor has made its offer, and is closed with this. `done` is called once, and
  // must not destroy this: with OK when the donor's checkpoint is durable here, with DataLoss if the local store
  // turned out to be damaged, with ResourceExhausted if it has no room for the data.
  Fetch(io::Loop& loop, std::unique_ptr<wire::Link> donor, OpenStore open_store, Position at_least,
        Callback<void(const Status&)> done);

  void fill(Result<std::unique_ptr<store::Store>> store);

  void abandon() override;
  bool offered() const override { return checkpoint_.has_value(); }
  View offer() const override { return *checkpoint_; }
  void limit_chunks(size_t bytes) override { chunk_bytes_max_ = bytes; }
  void keep_old_state() { keeps_old_state_ = true; }  // as the checkpoint, to the end
  void set_patience(Duration patience) override { lane_.set_patience(patience); }
  Progress progress() const override {
    return {
        lane_.bytes_received(),          chunks_received_, 0, 1, store_ ? std::optional(store_->usage()) : std::nullopt,
        keeps_old_state_ && !unfinished_};
  }

 private:
  class Changes final : public store::Batch {
   public:
    void add(store::Space space, View name, std::optional<View> value);
    void seal();
    size_t bytes() const { return bytes_; }
    size_t size() const override { return changes_.size(); }
    store::Change at(size_t index) const override { return changes_[index]; }
    View keep(Bytes storage);

   private:
    std::deque<Bytes> storage_;
    std::vector<store::Change> changes_;
    size_t bytes_ = 0;
  };

  void on_offer(Bytes checkpoint) override;
  void erase(Bytes names) override;
  void put(Bytes records) override;
  void on_progress() override;
  void on_lane_ended(const Status& cause) override { finish(cause); }
  void on_read(const store::Key& /*key*/, std::optional<View> /*value*/) override {}
  void on_damage(const Status& cause) override { finish(absl::DataLossError(cause.message())); }

  void write(bool last);
  void on_slow_write();
  void finish(const Status& outcome);

  OpenStore open_store_;
  Callback<void(const Status&)> done_;
  std::optional<Bytes> checkpoint_;
  uint64_t chunks_received_ = 0;
  size_t chunk_bytes_max_ = SIZE_MAX;
  bool keeps_old_state_ = false;
  bool ended_ = false;

  bool unfinished_ = false;    // the store's checkpoint is not a state worth keeping
  bool base_dropped_ = false;  // for the write that is under way
  uint64_t bytes_since_checkpoint_ = 0;
  std::unique_ptr<Changes> gathering_ = std::make_unique<Changes>();
  std::unique_ptr<Changes> writing_;
  std::unique_ptr<store::Store> store_;
  Lane lane_;
  std::unique_ptr<io::Alarm> slow_write_;
};

}  // namespace lockstep::catchup::legacy
