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
// Less is given without rests: it disturbs clients only briefly, and with them a recovery would miss its 15 seconds.
constexpr uint64_t kRestfulBytesMin = 512 * kMiB;

}  // namespace

class Donor::Transfer final : public Conversation, public std::enable_shared_from_this<Transfer> {
 public:
  Transfer(Donor& donor, std::unique_ptr<wire::Link> link)
      : Conversation(donor.loop_, std::move(link)),
        donor_(donor),
        rests_(donor.source_.stored_bytes() >= kRestfulBytesMin),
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

  void read_chunk() {
    const Instant began = now();
    auto chunk = std::make_shared<Chunk>();
    io::Worker& worker = rests_ ? *donor_.worker_ : *donor_.prompt_worker_;
    worker.run([chunk, snapshot = snapshot_, slice = slice_, from = *from_,
                salt = ask_->salt] { chunk->read(*snapshot, slice, from, salt); },
               [&donor = donor_, weak = weak_from_this(), chunk, began, lateness = lateness_] {
                 donor.reading_ = false;
                 donor.turn_->this_turn();
                 const auto self = weak.lock();
                 if (!self) return;
                 // It also rests for as long as it read, which leaves the disk to the clients for half the
                 // time.
                 const Instant ended = self->now();
                 const Duration rest = self->rests_ ? ended - began + kRestPerLateness * lateness : 0us;
                 self->rested_at_ = ended + rest * std::min(chunk->bytes(), Chunk::kBytesEnough) / Chunk::kBytesEnough;
                 self->offer(chunk);
               });
  }

  void offer(const std::shared_ptr<Chunk>& chunk) {
    busy_ = false;
    read_at_ = now();
    if (!chunk->status().ok()) {
      donor_.source_.on_damage(chunk->status());
      return end(chunk->status());
    }
    if (chunk->bytes() > kMiB && donor_.source_.on_large_chunk) donor_.source_.on_large_chunk(chunk->bytes());
    const bool grouped = share_ && chunk->worth_grouping();
    grouped ? give(chunk->sums()) : give(Marks{chunk->last(), chunk->marks()});
    (grouped ? summed_ : marked_).push_back(chunk);
    bytes_in_flight_ += chunk->bytes();
    from_ = chunk->next();
    if (!from_ && !share_) snapshot_.reset();
    advance();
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
  due_.front().lock()->read_chunk();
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
