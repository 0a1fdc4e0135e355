#include "node/storage/catchup/donor.h"

#include "node/storage/catchup/transfer.h"

namespace lockstep::catchup {
namespace {

constexpr size_t kReceiversMax = 4;
constexpr size_t kHeldBytesMax = 8 * kMiB;  // for all receivers
constexpr Duration kReadingPoll = 1ms;
constexpr Duration kRestAfterHangingUp = 2s;  // for merges to free what the snapshots kept

}  // namespace

Donor::Donor(io::Loop& loop, Source source, uint64_t bytes_per_second)
    : loop_(loop),
      source_(std::move(source)),
      bytes_per_second_(bytes_per_second),
      next_reading_(loop.alarm([this] { start_next_reading(); })),
      worker_(loop.worker("donor", io::Urgency::kBackground)),
      prompt_worker_(loop.worker("donor", io::Urgency::kPrompt)) {}

Donor::~Donor() = default;

// One chunk may be a value of the largest size. So they are read one at a time, and only while all receivers together
// hold little.
void Donor::start_next_reading() {
  std::erase_if(due_, [](const auto& transfer) { return transfer.expired(); });
  if (reading_ || due_.empty()) return;
  size_t held_bytes = 0;
  for (const auto& transfer : transfers_) held_bytes += transfer->held_bytes();
  if (held_bytes > kHeldBytesMax) return next_reading_->after(kReadingPoll);
  reading_ = true;
  due_.front().lock()->read_chunks();
  due_.pop_front();
}

void Donor::on_entry_applied() {
  for (const auto& transfer : transfers_) transfer->checkpoint_if_due();
}

bool Donor::is_giving() const { return std::ranges::any_of(transfers_, &Transfer::holds_snapshot); }

void Donor::hang_up() {
  if (transfers_.remove_if([](const auto& transfer) { return transfer->holds_snapshot(); }) > 0)
    rests_until_ = loop_.now() + kRestAfterHangingUp;
}

void Donor::accept(std::unique_ptr<wire::Link> link) {
  if (transfers_.size() < kReceiversMax) transfers_.push_back(std::make_shared<Transfer>(*this, std::move(link)));
}

}  // namespace lockstep::catchup
