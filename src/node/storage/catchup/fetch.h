// Makes a local store equal to a new checkpoint that one donor, or several, have made.
#pragma once

#include <deque>

#include "node/storage/catchup/lane.h"

namespace lockstep::catchup {

// The checkpoint bytes of a store that holds some of one state and some of another. It must never be served from, and
// is a good start for the next fetch.
constexpr View kUnfinished = "\xff unfinished copy";

class Fetch final : private Lane::Owner, private store::Store::Reader {
 public:
  using OpenStore = Callback<Result<std::unique_ptr<store::Store>>()>;  // null: `fill` will follow

  // The store is opened only once the donor has made its offer, and is closed with this. `done` is called once, and
  // must not destroy this: with OK when the donor's checkpoint is durable here, with DataLoss if the local store
  // turned out to be damaged, with ResourceExhausted if it has no room for the data.
  Fetch(io::Loop& loop, std::unique_ptr<wire::Link> donor, OpenStore open_store, Position at_least,
        Callback<void(const Status&)> done);

  // From all the donors whose checkpoints equal the first that is offered, for as long as one of them lasts.
  Fetch(io::Loop& loop, std::vector<std::unique_ptr<wire::Link>> donors, OpenStore open_store, AskShare request,
        Callback<void(const Status&)> done);

  void fill(Result<std::unique_ptr<store::Store>> store);
  void abandon();  // hangs up, and `done` is not called

  bool offered() const { return checkpoint_.has_value(); }
  View offer() const { return *checkpoint_; }
  void limit_chunks(size_t bytes) { chunk_bytes_max_ = bytes; }  // a larger one ends it with OutOfRange
  // From inside `open_store`. Each slice costs both sides a seek in every space, and the store here a merge.
  void take_in_one_slice() {
    jobs_.assign(1, {});
    in_order_ = true;
  }
  // Likewise. A whole old state then stays the checkpoint to the end, and ResourceExhausted is likelier.
  void keep_old_state() { keeps_old_state_ = true; }
  // A donor that owes a message for so long is given up, with DeadlineExceeded. It may only have a hung disk.
  void set_patience(Duration patience);
  size_t first_donor() const { return first_donor_; }  // to offer, by its place among them
  size_t donors_used() const { return donors_used_; }
  uint64_t bytes_received() const;
  uint64_t chunks_received() const { return chunks_received_; }
  std::optional<store::Usage> store_usage() const { return store_ ? std::optional(store_->usage()) : std::nullopt; }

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

  void on_offer(Lane& lane, Bytes checkpoint) override;
  void erase(Bytes names) override;
  void put(Bytes records) override;
  void on_progress() override;
  void on_lane_ended(Lane& lane, const Status& cause) override;
  void on_read(const store::Key& /*key*/, std::optional<View> /*value*/) override {}
  void on_damage(const Status& cause) override { finish(absl::DataLossError(cause.message())); }

  void renew_bases();
  void write(bool last);
  void on_slow_write();
  void finish(const Status& outcome);

  OpenStore open_store_;
  Callback<void(const Status&)> done_;
  std::optional<Bytes> checkpoint_;
  std::deque<Lane::Job> jobs_;  // that no lane has
  size_t first_donor_ = 0;
  size_t donors_used_ = 0;
  uint64_t chunks_received_ = 0;
  size_t chunk_bytes_max_ = SIZE_MAX;
  bool in_order_ = false;
  bool keeps_old_state_ = false;
  bool ended_ = false;

  bool unfinished_ = false;     // the store's checkpoint is not a state worth keeping
  bool bases_dropped_ = false;  // for the write that is under way
  uint64_t bytes_since_checkpoint_ = 0;
  std::unique_ptr<Changes> gathering_ = std::make_unique<Changes>();
  std::unique_ptr<Changes> writing_;
  std::unique_ptr<store::Store> store_;
  std::deque<Lane> lanes_;
  std::unique_ptr<io::Alarm> slow_write_;
};

}  // namespace lockstep::catchup
