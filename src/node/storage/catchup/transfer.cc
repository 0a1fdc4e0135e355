#include "node/storage/catchup/transfer.h"

#include "common/base/logging.h"

namespace lockstep::catchup {
namespace {

constexpr Duration kPoll = 5ms;
constexpr Duration kDrainPoll = 1ms;
constexpr Duration kStalledAfter = 2s;
constexpr Duration kDiskSharedFor = 1s;  // after another's read
// How late an alarm rings is how long a client's request now waits for the loop. The donor rests for this many times
// that after each chunk, but no longer than leaves the loop nine tenths of its time.
constexpr int kRestPerLateness = 8;
constexpr Duration kRestPerChunkMax = 1200us;
// A reading waits for the loop, so it is long unless sending it all at once would add much to the clients' wait.
constexpr size_t kLongReadingBytes = kMiB;
constexpr Duration kLatenessOfIdleLoop = 200us;
constexpr Duration kLatenessOfLongTurns = 1ms;
constexpr Duration kLatenessMax = 5ms;
constexpr size_t kUnsentBytesMax = kMiB;

}  // namespace

Transfer::Transfer(Donor& donor, std::unique_ptr<wire::Link> link)
    : Conversation(donor.loop_, std::move(link)),
      donor_(donor),
      rests_(donor.source_.stored_bytes() >= kLargeDataBytes),
      disk_reads_(donor.source_.disk_reads ? donor.source_.disk_reads() : 0),
      poll_(donor.loop_.alarm([this] { checkpoint_if_due(); })),
      rest_(donor.loop_.alarm([this] { join_queue(); })) {}

// A receiver that has stalled must not stop the others, and by then the node has made room for what it holds.
size_t Transfer::held_bytes() const { return now() < read_at_ + kStalledAfter ? kept_bytes() + unsent() : 0; }

void Transfer::prepare_snapshot(Position at_least) {
  at_least_ = at_least;
  waiting_ = true;
  checkpoint_if_due();
}

void Transfer::checkpoint_if_due() {
  if (!waiting_) return;
  if (donor_.source_.applied() < *at_least_) return poll_->after(kPoll);
  waiting_ = false;
  donor_.source_.checkpoint([weak = weak_from_this()](Donor::SnapshotPtr snapshot) {
    const auto self = weak.lock();
    if (!self) return;
    self->snapshot_ = std::move(snapshot);
    self->offer();
    self->advance();
  });
}

void Transfer::on_received(Message message) { take(message) ? advance() : end(failure("the peer spoke out of turn")); }

void Transfer::on_ended(const Status& cause) {
  if (is_unfinished()) log_warning("stopped sending a copy of the data: {}", message_of(cause));
  donor_.transfers_.remove(shared_from_this());
}

void Transfer::count_chunk(size_t bytes) {
  if (bytes > kMiB && donor_.source_.on_large_chunk) donor_.source_.on_large_chunk(bytes);
  ++donor_.chunks_sent_;
}

bool Transfer::shares_disk() {
  const uint64_t reads = donor_.source_.disk_reads ? donor_.source_.disk_reads() : 0;
  if (std::exchange(disk_reads_, reads) != reads) shares_disk_until_ = now() + kDiskSharedFor;
  return now() < shares_disk_until_;
}

void Transfer::give(Message message) {
  const size_t bytes = send(std::move(message));
  donor_.bytes_sent_ += bytes;
  if (rests_ && shares_disk())
    paced_until_ = std::max(paced_until_, now() - kPoll) + Duration(bytes * 1'000'000 / donor_.bytes_per_second_);
}

void Transfer::advance() {
  if (busy_ || !snapshot_ || !wants_to_read()) return;
  busy_ = true;
  const Instant at = now();
  rested_at_ = std::max({rested_at_, paced_until_, at});
  rest_->after(rested_at_ - at);
}

void Transfer::join_queue() {
  if (unsent() > kUnsentBytesMax) {
    rested_at_ = now() + kDrainPoll;
    return rest_->after(kDrainPoll);
  }
  lateness_ = std::clamp(now() - rested_at_, 0us, kLatenessMax);
  donor_.due_.push_back(weak_from_this());
  donor_.serve_next();
}

void Transfer::read_chunks() {
  const bool has_clients = shares_disk() || lateness_ > kLatenessOfIdleLoop;
  const bool is_short = rests_ && has_clients && (decodes_records() || !has_long_turns_);
  Reading reading = next_reading(is_short ? kChunkBytesMax : kLongReadingBytes);
  auto outcome = std::make_shared<Outcome>(now());
  io::Worker& worker = rests_ ? *donor_.worker_ : *donor_.prompt_worker_;
  worker.run(
      [outcome, &loop = donor_.loop_, job = std::move(reading.job)]() mutable {
        outcome->bytes = job();
        outcome->ended = loop.now();
      },
      [&donor = donor_, weak = weak_from_this(), outcome, send = std::move(reading.send)]() mutable {
        donor.reading_ = false;
        donor.serve_alarm_->this_turn();
        const auto self = weak.lock();
        if (!self) return;
        if (!outcome->bytes.ok()) {
          donor.source_.on_damage(outcome->bytes.status());
          return self->end(outcome->bytes.status());
        }
        self->on_read(*outcome);
        send();
        self->advance();
      });
  if (!decodes_records()) worker.hurry();  // rests within a reading would multiply with those after it
}

// While others read the disk, it rests for at least as long as it read, which leaves the disk to them half the time.
void Transfer::on_read(const Outcome& outcome) {
  busy_ = false;
  read_at_ = now();
  has_long_turns_ = std::max(lateness_, read_at_ - outcome.ended) > kLatenessOfLongTurns;
  const Duration for_chunk =
      std::min(kRestPerLateness * lateness_, decodes_records() ? Duration::max() : kRestPerChunkMax);
  const Duration for_loop = for_chunk * std::min(*outcome.bytes, kLongReadingBytes) / kChunkBytesMax;
  const Duration for_disk = shares_disk() ? outcome.ended - outcome.began : 0us;
  rested_at_ = outcome.ended + (rests_ ? std::max(for_loop, for_disk) : 0us);
}

}  // namespace lockstep::catchup
