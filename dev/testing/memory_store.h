// A Store without a disk, for tests of the layers above it and as the model that real stores are compared with.
#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "node/storage/store/store.h"

namespace lockstep::testing {

// What outlives a MemoryStore: its last checkpoint. Opening a second store on it is a restart after a crash.
struct MemoryImage {
  using Records = std::map<std::tuple<store::Space, uint64_t, Bytes>, SharedBytes, std::less<>>;

  std::shared_ptr<Records> records = std::make_shared<Records>();  // copied before a change if a snapshot shares it
  Bytes checkpoint;
};

class MemoryStore final : public store::Store {
 public:
  struct Options {
    Duration read_delay{0};  // a read or listing answers with what was there when it was issued, this much later
    Duration write_delay{0};
    bool wants_checkpoints = false;
  };

  MemoryStore(io::Loop& loop, Options options, std::shared_ptr<MemoryImage> image = std::make_shared<MemoryImage>());

  void start(Reader& reader) override { reader_ = &reader; }
  bool may_hold(const store::Key& key) override;  // wrongly true for one absent key in 16, as a filter would be
  void read(const store::Key& key) override;
  void list(store::Space space, uint64_t from, size_t count, Callback<void(store::Listing)> done) override;
  void write(const store::Batch& batch, Task done) override;
  bool wants_checkpoint() const override { return options_.wants_checkpoints; }
  std::shared_ptr<const store::Snapshot> snapshot() override;
  store::Usage usage() const override { return usage_; }

  size_t record_count() const { return records_.size(); }

 private:
  struct Answer {
    Instant due;
    Task give;
  };
  struct Spill {
    std::vector<std::pair<MemoryImage::Records::key_type, SharedBytes>> changes;  // null: erased
    std::vector<store::Space> dropped;

    void apply_to(MemoryImage::Records& records) const;
  };

  void answer_later(Task give);
  void answer_due();
  void finish_write();

  io::Loop& loop_;
  Options options_;
  std::shared_ptr<MemoryImage> image_;
  MemoryImage::Records records_;
  std::vector<Spill> spills_;  // since the last checkpoint
  Reader* reader_ = nullptr;
  store::Usage usage_;

  std::deque<Answer> answers_;
  const store::Batch* batch_ = nullptr;
  Task write_done_;
  std::unique_ptr<io::Alarm> read_alarm_;
  std::unique_ptr<io::Alarm> write_alarm_;
};

}  // namespace lockstep::testing
