#include "node/storage/catchup/fetch.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kBatchBytes = 8 * kMiB;
constexpr size_t kBatchBytesInOrder = 4 * kMiB;       // those of a single slice join into one run, however many
constexpr size_t kSlicesPerDonor = 8;                 // so that a busy donor ends up with fewer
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
      jobs_(1),
      slow_write_(loop.alarm([this] { on_slow_write(); })) {
  const Ask ask{at_least, loop.entropy()};
  lanes_.emplace_back(loop, std::move(donor), ask, ask.salt, static_cast<Lane::Owner&>(*this));
}

Fetch::Fetch(io::Loop& loop, std::vector<std::unique_ptr<wire::Link>> donors, OpenStore open_store, AskShare request,
             Callback<void(const Status&)> done)
    : open_store_(std::move(open_store)),
      done_(std::move(done)),
      jobs_(donors.size() * kSlicesPerDonor),
      slow_write_(loop.alarm([this] { on_slow_write(); })) {
  request.ask.salt = loop.entropy();
  for (auto& donor : donors) {
    lanes_.emplace_back(loop, std::move(donor), request, request.ask.salt, static_cast<Lane::Owner&>(*this));
  }
  for (size_t index = 1; index < jobs_.size(); ++index) {
    jobs_[index].slice.first = UINT64_MAX / jobs_.size() * index;
    jobs_[index - 1].slice.last = jobs_[index].slice.first - 1;
  }
}

void Fetch::set_patience(Duration patience) {
  for (Lane& lane : lanes_) lane.set_patience(patience);
}

uint64_t Fetch::bytes_received() const {
  uint64_t bytes = 0;
  for (const Lane& lane : lanes_) bytes += lane.bytes_received();
  return bytes;
}

void Fetch::on_offer(Lane& lane, Bytes checkpoint) {
  if (checkpoint_ && checkpoint != *checkpoint_) return lane.end(failure("its checkpoint is of another position"));
  ++donors_used_;
  if (std::exchange(checkpoint_, std::move(checkpoint))) return;
  while (&lanes_[first_donor_] != &lane) ++first_donor_;
  fill(open_store_());
}

void Fetch::fill(Result<std::unique_ptr<store::Store>> store) {
  if (!store.ok()) return finish(store.status());
  if (*store == nullptr) return;
  store_ = *std::move(store);
  store_->start(*this);
  const auto base = store_->snapshot();
  unfinished_ = base->checkpoint().empty() || base->checkpoint() == kUnfinished;
  renew_bases();
  on_progress();
}

void Fetch::abandon() {
  done_ = [](const Status& /*outcome*/) {};
  finish({});
}

// One for each lane, since a snapshot remembers where only a few scans have stopped.
void Fetch::renew_bases() {
  for (Lane& lane : lanes_) {
    if (!lane.ended()) lane.set_base(store_->snapshot());
  }
}

void Fetch::on_lane_ended(Lane& lane, const Status& cause) {
  if (lane.job()) jobs_.push_back({lane.job()->slice, true});
  const bool helped =
      std::ranges::any_of(lanes_, [&](const Lane& other) { return offered() ? other.usable() : !other.ended(); });
  if (!helped && !jobs_.empty()) return finish(cause);
  on_progress();
}

void Fetch::finish(const Status& outcome) {
  if (std::exchange(ended_, true)) return;
  for (Lane& lane : lanes_) lane.end({});
  done_(outcome);
}

void Fetch::on_progress() {
  if (ended_) return;
  bool complete = jobs_.empty();
  for (Lane& lane : lanes_) {
    if (!lane.usable()) continue;
    if (!lane.job() && !jobs_.empty()) {
      lane.begin(jobs_.front());
      jobs_.pop_front();
    }
    complete &= !lane.job();
  }
  if (!store_) return;  // a lone donor does not wait for it, so its lane has begun
  const uint64_t batch_bytes =
      std::min<uint64_t>(in_order_ ? kBatchBytesInOrder : kBatchBytes, store_->batch_bytes_max());
  if (!writing_ && (complete || gathering_->bytes() >= batch_bytes)) write(complete);
  if (gathering_->bytes() >= batch_bytes) return;
  for (Lane& lane : lanes_) lane.compare();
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

// It may be waiting for the disk space of files that have been merged, and that only the bases still hold.
void Fetch::on_slow_write() {
  if (ended_) return;
  const store::Usage usage = store_->usage();
  if (usage.overfull) return finish(no_room());
  slow_write_->after(kSlowWrite);
  if (!usage.short_of_disk || std::exchange(bases_dropped_, true)) return;
  for (Lane& lane : lanes_) lane.set_base(nullptr);
}

void Fetch::write(bool last) {
  writing_ = std::exchange(gathering_, std::make_unique<Changes>());
  writing_->seal();
  writing_->may_be_held = unfinished_;  // no old state can give way to it
  bytes_since_checkpoint_ += writing_->bytes();
  // A whole old state stays the checkpoint until the new one replaces it, unless the disk has no room for both.
  if (last) {
    writing_->checkpoint = checkpoint_;
  } else if (unfinished_ ? store_->wants_checkpoint() || bytes_since_checkpoint_ >= kBytesPerCheckpoint
                         : store_->wants_checkpoint() && !keeps_old_state_) {
    writing_->checkpoint = kUnfinished;
  }
  slow_write_->after(kSlowWrite);
  store_->write(*writing_, [this, last] {
    const bool bases_dropped = std::exchange(bases_dropped_, false);
    slow_write_->cancel();
    if (last) return finish({});
    if (store_->usage().overfull) return finish(no_room());
    // New ones are as good as the old ones for the ranges still to come, and it frees their files.
    if (writing_->checkpoint || bases_dropped) renew_bases();
    if (writing_->checkpoint) {
      unfinished_ = true;
      bytes_since_checkpoint_ = 0;
    }
    writing_.reset();
    on_progress();
  });
}

}  // namespace lockstep::catchup
