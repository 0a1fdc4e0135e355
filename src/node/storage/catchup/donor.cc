#include "node/storage/catchup/donor.h"

#include <deque>

#include "common/base/logging.h"
#include "node/storage/catchup/chunk.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kReceiversMax = 4;
constexpr size_t kBytesInFlightMax = 6 * kMiB;  // of chunks that wait for an answer; half of it for a lone receiver
constexpr size_t kHeldBytesMax = 8 * kMiB;      // of those and the messages that are unsent, for all receivers
constexpr Duration kPoll = 5ms;
constexpr Duration kStalledAfter = 2s;
constexpr Duration kTurnPoll = 1ms;
constexpr Duration kIdleAfter = 150ms;  // if no entry of the time asked for has come by then, the log is at rest
// How late an alarm rings is how long a client's request now waits for the loop. After a full chunk, the donor rests
// for this many times that.
constexpr int kRestPerLateness = 8;
constexpr Duration kLatenessMax = 5ms;
// Read at a time from small data, which goes without rests: each job also waits for two turns of a busy loop.
constexpr size_t kHurriedBytes = kMiB;

}  // namespace

class Donor::Transfer final : public Conversation, public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(Donor& donor, std::unique_ptr<wire::Link> link)
      : Conversation(donor.loop_, std::move(link)),
        donor_(donor),
        rests_(donor.source_.stored_bytes() >= kLargeDataBytes),
        poll_(donor.loop_.alarm([this] { checkpoint_if_due(); })),
        rest_(donor.loop_.alarm([this] { await_turn(); })) {}

  bool holds_snapshot() const { return snapshot_ != nullptr; }
  // A receiver that has stalled must not stop the others, and by then the node has made room for what it holds.
  size_t held_bytes() const { return now() < read_at_ + kStalledAfter ? bytes_in_flight_ + unsent() : 0; }

  void checkpoint_if_due() {
    if (!waiting_) return;
    Source& source = donor_.source_;
    const bool early = share_ && source.time() < share_->time && now() < asked_at_ + kIdleAfter;
    if (early || source.applied() < ask_->at_least) return poll_->after(kPoll);
    waiting_ = false;
    source.checkpoint([weak = weak_from_this()](SnapshotPtr snapshot) {
      const auto self = weak.lock();
      if (!self) return;
      self->snapshot_ = std::move(snapshot);
      self->send(Offer{Bytes(self->snapshot_->checkpoint())});
      self->advance();
    });
  }

 private:
  friend class Donor;
  using Chunks = std::deque<std::shared_ptr<Chunk>>;

  Instant now() const { return donor_.loop_.now(); }

  void on_received(Message message) override {
    const AskShare* share = std::get_if<AskShare>(&message);
    const View zone = donor_.source_.zone;
    if (share != nullptr && !share->zone.empty() && !zone.empty() && share->zone != zone) return end({});
    if (!std::visit([&](const auto& request) { return take(request); }, message)) {
      return end(failure("the peer spoke out of turn"));
    }
    advance();
  }

  bool take(const Ask& ask) {
    if (std::exchange(ask_, ask)) return false;
    if (!share_) from_.emplace();
    asked_at_ = now();
    waiting_ = true;
    checkpoint_if_due();
    return true;
  }

  bool take(const AskShare& share) {
    if (ask_ || !donor_.source_.time) return false;
    share_ = share;
    return take(share.ask);
  }

  bool take(const Slice& slice) {
    if (!share_ || !snapshot_ || from_ || slice.first > slice.last) return false;
    slice_ = slice;
    from_.emplace();
    return true;
  }

  bool take(const Groups& differing) {
    if (summed_.empty() || !summed_.front()->narrow(differing)) return false;
    give(GroupMarks{marked_.emplace_back(std::move(summed_.front()))->marks()});
    summed_.pop_front();
    return true;
  }

  bool take(const Want& want) {
    if (marked_.empty()) return false;
    bytes_in_flight_ -= marked_.front()->bytes();
    std::optional<Records> records = marked_.front()->pick(want);
    marked_.pop_front();
    if (!records) return false;
    give(*std::move(records));
    ++donor_.chunks_sent_;
    return true;
  }

  static bool take(const auto& /*other*/) { return false; }

  void on_ended(const Status& cause) override {
    if (from_ || bytes_in_flight_ > 0) log_warning("stopped sending a copy of the data: {}", message_of(cause));
    donor_.transfers_.remove(shared_from_this());
  }

  void give(Message message) {
    const size_t bytes = send(std::move(message));
    donor_.bytes_sent_ += bytes;
    if (rests_)
      paced_until_ = std::max(paced_until_, now() - kPoll) + Duration(bytes * 1'000'000 / donor_.bytes_per_second_);
  }

  void advance() {
    if (busy_ || !from_ || !snapshot_) return;
    if (bytes_in_flight_ >= kBytesInFlightMax / std::max<size_t>(donor_.transfers_.size(), 2)) return;
    busy_ = true;
    const Instant at = now();
    rested_at_ = std::max({rested_at_, paced_until_, at});
    rest_->after(rested_at_ - at);
  }

  void await_turn() {
    lateness_ = std::clamp(now() - rested_at_, 0us, kLatenessMax);
    donor_.due_.push_back(weak_from_this());
    donor_.give_turn();
  }

  void read_chunks() {
    const Instant began = now();
    auto chunks = std::make_shared<Chunks>();
    io::Worker& worker = rests_ ? *donor_.worker_ : *donor_.prompt_worker_;
    worker.run(
        [chunks, snapshot = snapshot_, slice = slice_, from = from_, salt = ask_->salt,
         enough_bytes = rests_ ? 0 : kHurriedBytes]() mutable {
          size_t bytes = 0;
          do {
            Chunk& chunk = *chunks->emplace_back(std::make_shared<Chunk>());
            chunk.read(*snapshot, slice, *from, salt);
            bytes += chunk.bytes();
            from = chunk.status().ok() ? chunk.next() : std::nullopt;
          } while (from && bytes < enough_bytes);
        },
        [&donor = donor_, weak = weak_from_this(), chunks, began] {
          donor.reading_ = false;
          donor.turn_->this_turn();
          if (const auto self = weak.lock()) self->on_read(*chunks, began);
        });
  }

  void on_read(const Chunks& chunks, Instant began) {
    busy_ = false;
    read_at_ = now();
    if (const Status& status = chunks.back()->status(); !status.ok()) {
      donor_.source_.on_damage(status);
      return end(status);
    }
    // It also rests for as long as it read, which leaves the disk to the clients for half the time.
    const Duration rest = rests_ ? read_at_ - began + kRestPerLateness * lateness_ : 0us;
    rested_at_ = read_at_ + rest * std::min(chunks.back()->bytes(), Chunk::kBytesEnough) / Chunk::kBytesEnough;
    for (const auto& chunk : chunks) offer(chunk);
    if (!from_ && !share_) snapshot_.reset();
    advance();
  }

  void offer(const std::shared_ptr<Chunk>& chunk) {
    if (chunk->bytes() > kMiB && donor_.source_.on_large_chunk) donor_.source_.on_large_chunk(chunk->bytes());
    const bool grouped = share_ && chunk->worth_grouping();
    grouped ? give(chunk->sums()) : give(Marks{chunk->last(), chunk->marks()});
    (grouped ? summed_ : marked_).push_back(chunk);
    bytes_in_flight_ += chunk->bytes();
    from_ = chunk->next();
  }

  Donor& donor_;
  const bool rests_;
  std::optional<Ask> ask_;
  std::optional<AskShare> share_;
  Instant asked_at_;
  bool waiting_ = false;  // for the moment of its checkpoint
  SnapshotPtr snapshot_;
  Slice slice_;
  std::optional<Chunk::Start> from_;  // none once the slice's last chunk has been read
  Chunks summed_;                     // these wait for Groups,
  Chunks marked_;                     // and these for a Want
  size_t bytes_in_flight_ = 0;
  bool busy_ = false;  // resting or reading
  Instant paced_until_;
  Instant read_at_;
  Instant rested_at_;
  Duration lateness_{0};
  std::unique_ptr<io::Alarm> poll_;
  std::unique_ptr<io::Alarm> rest_;
};

Donor::Donor(io::Loop& loop, Source source, uint64_t bytes_per_second)
    : loop_(loop),
      source_(std::move(source)),
      bytes_per_second_(bytes_per_second),
      turn_(loop.alarm([this] { give_turn(); })),
      worker_(loop.worker("donor", io::Urgency::kBackground)),
      prompt_worker_(loop.worker("donor", io::Urgency::kPrompt)) {}

Donor::~Donor() = default;

// One chunk may be a value of the largest size. So they are read one at a time, and only while all receivers together
// hold little.
void Donor::give_turn() {
  std::erase_if(due_, [](const auto& transfer) { return transfer.expired(); });
  if (reading_ || due_.empty()) return;
  size_t held_bytes = 0;
  for (const auto& transfer : transfers_) held_bytes += transfer->held_bytes();
  if (held_bytes > kHeldBytesMax) return turn_->after(kTurnPoll);
  reading_ = true;
  due_.front().lock()->read_chunks();
  due_.pop_front();
}

void Donor::on_entry_applied() {
  for (const auto& transfer : transfers_) transfer->checkpoint_if_due();
}

bool Donor::is_giving() const { return std::ranges::any_of(transfers_, &Transfer::holds_snapshot); }

void Donor::hang_up() {
  transfers_.remove_if([](const auto& transfer) { return transfer->holds_snapshot(); });
}

void Donor::accept(std::unique_ptr<wire::Link> link) {
  if (transfers_.size() < kReceiversMax) transfers_.push_back(std::make_shared<Transfer>(*this, std::move(link)));
}

}  // namespace lockstep::catchup
