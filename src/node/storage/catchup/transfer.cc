#include "node/storage/catchup/transfer.h"

#include "common/base/logging.h"

namespace lockstep::catchup {
namespace {

constexpr Duration kPoll = 5ms;
constexpr Duration kDrainPoll = 1ms;
constexpr Duration kStalledAfter = 2s;
constexpr Duration kDiskSharedFor = 1s;  // after another's read
// How late an alarm rings is how long a client's request now waits for the loop. After a full reading, the donor rests
// for this many times that.
constexpr int kRestPerLateness = 8;
constexpr Duration kLatenessMax = 5ms;
// A reading waits for two turns of the loop, so it is long unless sending it all at once would hold clients up.
constexpr size_t kLongReadingBytes = kMiB;
constexpr Duration kLatenessOfIdleLoop = 200us;
constexpr size_t kUnsentBytesMax = kMiB;
constexpr size_t kChunksPerWindowMin = 4;

}  // namespace

// A worker reads it, and may outlast the transfer.
struct Transfer::Walk {
  Donor::SnapshotPtr snapshot;
  Want want;
  std::unique_ptr<store::Outflow> outflow;
  std::vector<store::Chunk> chunks;  // read and not yet sent

  Result<size_t> read(size_t enough_bytes) {
    if (!outflow) outflow = snapshot->changes(want.range, want.since);
    const size_t chunk_bytes = std::min(want.window_bytes / kChunksPerWindowMin, kChunkBytesMax);
    size_t bytes = 0;
    do {
      Result<store::Chunk> chunk = outflow->read(chunk_bytes);
      RETURN_IF_ERROR(chunk.status());
      bytes += chunks.emplace_back(*std::move(chunk)).records.size();
    } while (!chunks.back().last && !chunks.back().records.empty() && bytes + chunk_bytes <= enough_bytes);
    return bytes;
  }
};

Transfer::Transfer(Donor& donor, std::unique_ptr<wire::Link> link)
    : Conversation(donor.loop_, std::move(link)),
      donor_(donor),
      rests_(donor.source_.stored_bytes() >= kLargeDataBytes),
      disk_reads_(donor.source_.disk_reads ? donor.source_.disk_reads() : 0),
      poll_(donor.loop_.alarm([this] { checkpoint_if_due(); })),
      rest_(donor.loop_.alarm([this] { queue_for_reading(); })) {}

// A receiver that has stalled must not stop the others, and by then the node has made room for what it holds.
size_t Transfer::held_bytes() const { return now() < read_at_ + kStalledAfter ? unsent() : 0; }

bool Transfer::take(const Message& message) {
  return std::visit(Cases{
                        [&](const Ask& ask) {
                          const View zone = donor_.source_.zone;
                          if (at_least_ || (!ask.zone.empty() && !zone.empty() && ask.zone != zone)) return false;
                          at_least_ = ask.at_least;
                          waiting_ = true;
                          checkpoint_if_due();
                          return true;
                        },
                        [&](const Want& want) {
                          if (walk_ || !stock_.history.covers(want.since)) return false;
                          walk_ = std::make_shared<Walk>(snapshot_, want);
                          return true;
                        },
                        [&](const Written&) {
                          if (chunk_bytes_.empty()) return false;
                          unwritten_bytes_ -= chunk_bytes_.front();
                          chunk_bytes_.pop_front();
                          return true;
                        },
                        [](const auto&) { return false; },
                    },
                    message);
}

void Transfer::checkpoint_if_due() {
  if (!waiting_) return;
  if (donor_.source_.applied() < *at_least_) return poll_->after(kPoll);
  waiting_ = false;
  donor_.source_.checkpoint([weak = weak_from_this()](Donor::SnapshotPtr snapshot) {
    const auto self = weak.lock();
    if (!self) return;
    self->snapshot_ = std::move(snapshot);
    self->stock_ = self->snapshot_->stock();
    self->send(Offer{Bytes(self->snapshot_->checkpoint()), self->stock_});
    self->advance();
  });
}

void Transfer::on_received(Message message) { take(message) ? advance() : end(failure("the peer spoke out of turn")); }

void Transfer::on_ended(const Status& cause) {
  if (walk_) log_warning("stopped sending a copy of the data: {}", message_of(cause));
  donor_.transfers_.remove(shared_from_this());
}

bool Transfer::shares_disk() {
  const uint64_t reads = donor_.source_.disk_reads ? donor_.source_.disk_reads() : 0;
  if (std::exchange(disk_reads_, reads) != reads) shares_disk_until_ = now() + kDiskSharedFor;
  return now() < shares_disk_until_;
}

void Transfer::send_chunks() {
  for (store::Chunk& chunk : std::exchange(walk_->chunks, {})) {
    const size_t record_bytes = chunk.records.size();
    unwritten_bytes_ += chunk_bytes_.emplace_back(record_bytes);
    if (record_bytes > kMiB && donor_.source_.on_large_chunk) donor_.source_.on_large_chunk(record_bytes);
    if (chunk.last) walk_.reset();
    const size_t bytes = send(std::move(chunk));
    ++donor_.chunks_sent_;
    donor_.bytes_sent_ += bytes;
    if (rests_ && shares_disk())
      paced_until_ = std::max(paced_until_, now() - kPoll) + Duration(bytes * 1'000'000 / donor_.bytes_per_second_);
  }
}

void Transfer::advance() {
  if (busy_ || !walk_ || unwritten_bytes_ >= walk_->want.window_bytes) return;
  busy_ = true;
  const Instant at = now();
  rested_at_ = std::max({rested_at_, paced_until_, at});
  rest_->after(rested_at_ - at);
}

void Transfer::queue_for_reading() {
  if (unsent() > kUnsentBytesMax) {
    rested_at_ = now() + kDrainPoll;
    return rest_->after(kDrainPoll);
  }
  lateness_ = std::clamp(now() - rested_at_, 0us, kLatenessMax);
  donor_.due_.push_back(weak_from_this());
  donor_.start_next_reading();
}

void Transfer::read_chunks() {
  const bool has_clients = shares_disk() || lateness_ > kLatenessOfIdleLoop;
  const size_t enough = std::min(rests_ && has_clients ? kChunkBytesMax : kLongReadingBytes, walk_->want.window_bytes);
  auto bytes = std::make_shared<Result<size_t>>();
  io::Worker& worker = rests_ ? *donor_.worker_ : *donor_.prompt_worker_;
  worker.run([bytes, walk = walk_, enough] { *bytes = walk->read(enough); },
             [&donor = donor_, weak = weak_from_this(), bytes, began = now()] {
               donor.reading_ = false;
               donor.next_reading_->this_turn();
               const auto self = weak.lock();
               if (!self) return;
               if (!bytes->ok()) {
                 donor.source_.on_damage(bytes->status());
                 return self->end(bytes->status());
               }
               self->on_read(**bytes, began);
               self->send_chunks();
               self->advance();
             });
}

// While others read the disk, it also rests for as long as it read, which leaves the disk to them for half the time.
void Transfer::on_read(size_t bytes, Instant began) {
  busy_ = false;
  read_at_ = now();
  const Duration rest = rests_ ? (shares_disk() ? read_at_ - began : 0us) + kRestPerLateness * lateness_ : 0us;
  rested_at_ = read_at_ + rest * std::min(bytes, kChunkBytesMax) / kChunkBytesMax;
}

}  // namespace lockstep::catchup
