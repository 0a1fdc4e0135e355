#include "node/storage/catchup/legacy/fetch.h"

#include "node/storage/store/manifest.h"

namespace lockstep::catchup::legacy {
namespace {

constexpr size_t kBatchBytes = 4 * kMiB;
constexpr uint64_t kBytesPerCheckpoint = 256 * kMiB;  // what an interruption can cost
constexpr Duration kSlowWrite = 100ms;

Status no_room() { return absl::ResourceExhaustedError("the disk has no room for the data"); }

}  // namespace

View Fetch::Changes::keep(Bytes storage) {
  bytes_ += storage.size();
  return storage_.emplace_back(std::move(storage));
}

void Fetch::Changes::add(store::Space space, View name, std::optional<View> value) {
  changes_.push_back({store::Key::of(space, name), value});
  bytes_ += sizeof(store::Change);
}

void Fetch::Changes::seal() {
  // A record is erased before it is sent again, never after, so of two changes to one key the value counts.
  std::ranges::sort(changes_, {}, [](const store::Change& change) { return std::pair(change.key, !change.value); });
  changes_.erase(std::ranges::unique(changes_, {}, &store::Change::key).begin(), changes_.end());
}

Fetch::Fetch(io::Loop& loop, std::unique_ptr<wire::Link> donor, OpenStore open_store, Position at_least,
             Callback<void(const Status&)> done)
    : open_store_(std::move(open_store)),
      done_(std::move(done)),
      lane_(loop, std::move(donor), {at_least, loop.entropy()}, *this),
      slow_write_(loop.alarm([this] { on_slow_write(); })) {}

void Fetch::on_offer(Bytes checkpoint) {
  checkpoint_ = std::move(checkpoint);
  fill(open_store_());
}

void Fetch::fill(Result<std::unique_ptr<store::Store>> store) {
  if (!store.ok()) return finish(store.status());
  if (*store == nullptr) return;
  store_ = *std::move(store);
  store_->start(*this);
  const auto base = store_->snapshot();
  unfinished_ = !store::is_whole(base->checkpoint());
  lane_.set_base(store_->snapshot());
  on_progress();
}

void Fetch::abandon() {
  done_ = [](const Status& /*outcome*/) {};
  finish({});
}

void Fetch::finish(const Status& outcome) {
  if (std::exchange(ended_, true)) return;
  lane_.end({});
  done_(outcome);
}

void Fetch::on_progress() {
  if (ended_ || !store_) return;  // the donor does not wait for the store to open
  const bool complete = lane_.is_complete();
  const uint64_t batch_bytes = std::min<uint64_t>(kBatchBytes, store_->batch_bytes_max());
  if (!writing_ && (complete || gathering_->bytes() >= batch_bytes)) write(complete);
  if (gathering_->bytes() >= batch_bytes) return;
  lane_.compare();
}

void Fetch::erase(Bytes names) {
  if (names.empty()) return;
  for (Decoder in(gathering_->keep(std::move(names))); !in.empty();) {
    const auto space = static_cast<store::Space>(in.varint());
    gathering_->add(space, in.string(), std::nullopt);
  }
}

void Fetch::put(Bytes records) {
  if (records.size() > chunk_bytes_max_) return finish(absl::OutOfRangeError("a record is too large for this node"));
  ++chunks_received_;
  Decoder in(gathering_->keep(std::move(records)));
  while (!in.empty()) {
    const auto space = static_cast<store::Space>(in.varint());
    const View name = in.string();
    gathering_->add(space, name, in.string());
  }
  // What was added may be nonsense, and no other donor would erase it.
  if (!in.ok()) finish(failure("the donor sent malformed records"));
}

// It may be waiting for the disk space of files that have been merged, and that only the base still holds.
void Fetch::on_slow_write() {
  if (ended_) return;
  const store::Usage usage = store_->usage();
  if (usage.overfull) return finish(no_room());
  slow_write_->after(kSlowWrite);
  if (!usage.short_of_disk || std::exchange(base_dropped_, true)) return;
  lane_.set_base(nullptr);
}

void Fetch::write(bool last) {
  writing_ = std::exchange(gathering_, std::make_unique<Changes>());
  writing_->seal();
  writing_->may_be_held = unfinished_ || keeps_old_state_;  // no old state can give way to it
  bytes_since_checkpoint_ += writing_->bytes();
  // A whole old state stays the checkpoint until the new one replaces it, unless the disk has no room for both.
  if (last) {
    writing_->checkpoint = checkpoint_;
  } else if (unfinished_ ? store_->wants_checkpoint() || bytes_since_checkpoint_ >= kBytesPerCheckpoint
                         : store_->wants_checkpoint() && !keeps_old_state_) {
    writing_->checkpoint = store::kUnfinished;
  }
  slow_write_->after(kSlowWrite);
  store_->write(*writing_, [this, last] {
    const bool base_dropped = std::exchange(base_dropped_, false);
    slow_write_->cancel();
    if (last) return finish({});
    if (store_->usage().overfull) return finish(no_room());
    // A new base is as good as the old one for the ranges still to come, and it frees their files.
    if (writing_->checkpoint || base_dropped) lane_.set_base(store_->snapshot());
    if (writing_->checkpoint) {
      unfinished_ = true;
      bytes_since_checkpoint_ = 0;
    }
    writing_.reset();
    on_progress();
  });
}

}  // namespace lockstep::catchup::legacy
