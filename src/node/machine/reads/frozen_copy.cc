#include "node/machine/reads/frozen_copy.h"

#include <deque>

#include "common/base/check.h"

namespace lockstep::machine {
namespace {

constexpr size_t kWorkers = std::tuple_size_v<FrozenCopy::Workers>;
constexpr size_t kReadsUnderWayMax = 4 * kWorkers;
constexpr size_t kListedBytesMax = kMiB;  // with the values, which a scan reads

Result<store::Listing> listing_of(const store::Snapshot& snapshot, store::Space space, uint64_t from, size_t count) {
  store::Listing listing{.last = UINT64_MAX};
  size_t bytes = 0;
  RETURN_IF_ERROR(snapshot.scan(space, from, [&](const store::Key& key, View value) {
    if (key.space != space) return false;
    const bool full = !listing.items.empty() && (listing.items.size() >= count || bytes >= kListedBytesMax);
    if (full && key.hash != listing.items.back().hash) {
      listing.last = listing.items.back().hash;
      return false;
    }
    listing.items.push_back({key.hash, Bytes(key.name), Bytes(value.substr(0, store::Listing::kHeadBytes))});
    bytes += key.name.size() + value.size();
    return true;
  }));
  return listing;
}

class SnapshotStore final : public store::Store {
 public:
  SnapshotStore(io::Loop& loop, FrozenCopy::Workers& workers, std::shared_ptr<const store::Snapshot> snapshot)
      : snapshot_(std::move(snapshot)), workers_(workers) {
    for (auto& worker : workers_) {
      if (!worker) worker = loop.worker("frozen-read", io::Urgency::kPrompt);
    }
  }

  void start(Reader& reader) override { reader_ = &reader; }
  bool may_hold(const store::Key& /*key*/) override { return true; }

  void read(const store::Key& key) override {
    waiting_.push_back(key);
    start_waiting();
  }

  void list(store::Space space, uint64_t from, size_t count, Callback<void(store::Listing)> done) override {
    auto listing = std::make_shared<Result<store::Listing>>();
    run([=, snapshot = snapshot_] { *listing = listing_of(*snapshot, space, from, count); },
        [this, listing, done = std::move(done)]() mutable {
          listing->ok() ? done(std::move(**listing)) : reader_->on_damage(listing->status());
        });
  }

  void write(const store::Batch& /*batch*/, Task /*done*/) override { DIE("a frozen copy is only read"); }
  bool wants_checkpoint() const override { return false; }
  std::shared_ptr<const store::Snapshot> snapshot() override { return snapshot_; }
  store::Usage usage() const override { return {}; }

 private:
  void run(Task job, Task done) {
    workers_[jobs_++ % kWorkers]->run(std::move(job),
                                      [alive = std::weak_ptr(alive_), done = std::move(done)]() mutable {
                                        if (!alive.expired()) done();
                                      });
  }

  void start_waiting() {
    for (; !waiting_.empty() && under_way_ < kReadsUnderWayMax; waiting_.pop_front()) {
      const store::Key key = waiting_.front();
      auto value = std::make_shared<Result<std::optional<Bytes>>>();
      ++under_way_;
      run([snapshot = snapshot_, space = key.space, name = Bytes(key.name),
           value] { *value = snapshot->get(store::Key::of(space, name)); },
          [this, key, value] {
            --under_way_;
            start_waiting();
            value->ok() ? reader_->on_read(key, **value) : reader_->on_damage(value->status());
          });
    }
  }

  std::shared_ptr<const store::Snapshot> snapshot_;
  Reader* reader_ = nullptr;
  std::deque<store::Key> waiting_;
  size_t under_way_ = 0;
  size_t jobs_ = 0;
  FrozenCopy::Workers& workers_;
  std::shared_ptr<bool> alive_ = std::make_shared<bool>();
};

}  // namespace

FrozenCopy::FrozenCopy(io::Env& env, Workers& workers, std::shared_ptr<const store::Snapshot> snapshot,
                       Checkpoint state, Callback<void(const Status&)> on_damage)
    : state_(std::move(state)),
      store_(std::make_unique<SnapshotStore>(env.loop, workers, std::move(snapshot))),
      cache_(env, *store_, state_.sizes, std::move(on_damage)) {}

}  // namespace lockstep::machine
