#include "node/machine/apply/operation_queue.h"

#include "common/base/check.h"
#include "common/base/codec.h"
#include "common/base/planted.h"
#include "common/base/prefetch.h"
#include "node/machine/run/plain_runner.h"

namespace lockstep::machine {
namespace {

// These bound the memory of decoded operations, which take up to 16 times their bytes.
constexpr keyspace::Version kDecodedAheadMax = 128;
constexpr size_t kSmallBytesMax = kKiB;
constexpr size_t kPlainBytesMax = 64 * kKiB;

}  // namespace

void OperationQueue::add(feed::Entry entry, Outbox* outbox) {
  CHECK(entry.position == state_.position + entries_.size() + 1);
  roster_.observe(entry);
  Rng seeds(entry.seed);
  uint32_t index = 0;
  for (const feed::Proposal& proposal : entry.proposals) {
    const bool accepted = roster_.accept(proposal);
    if (!accepted && !strikes(repeats_count_)) continue;
    const auto own = outbox != nullptr && accepted ? outbox->of(proposal) : std::span<Submission>();
    size_t number = 0;
    for (Decoder in(proposal.payload); !in.empty(); ++number) {
      operations_.push_back({.bytes = in.string(),
                             .origin = proposal.origin,
                             .own = number < own.size() ? &own[number] : nullptr,
                             .id = {entry.position, index++},
                             .version = ++last_version_,
                             .time = entry.time,
                             .seed = seeds()});
      note_if_plain(operations_.back());
    }
  }
  entry_bytes_ += entry.bytes + sizeof(QueuedEntry);
  entries_.push_back({std::move(entry), last_version_});
}

void OperationQueue::note_if_plain(QueuedOperation& queued) {
  if (queued.bytes.size() > kPlainBytesMax || !plain_.decode(queued.bytes)) return;
  const auto& [command, args] = plain_.step;
  if (!command->has(commands::kWrite) || !is_plain(*command) || command->keys.find != nullptr) return;
  const int last = command->keys.last < 0 ? static_cast<int>(args.size()) + command->keys.last : command->keys.last;
  if (command->keys.first == 1 && last >= 1 && last < 1 + command->keys.step)
    queued.plain = {command, hash64(args[1]), plain_.database};
}

void OperationQueue::pop_entry() {
  entry_bytes_ -= first_entry().bytes + sizeof(QueuedEntry);
  entries_.pop_front();
}

void OperationQueue::pop() {
  QueuedOperation& first = front();
  if (first.decoded && first.bytes.size() <= kSmallBytesMax) unused_.push_back(std::move(first.decoded));
  operations_.pop_front();
}

Operation* OperationQueue::decode_anew(QueuedOperation& queued) {
  const keyspace::Version ahead = queued.version - state_.version - 1;
  if (ahead > 0 && (ahead >= kDecodedAheadMax || queued.bytes.size() > kSmallBytesMax))
    return unkept_.decode(queued.bytes) ? &unkept_ : nullptr;
  if (unused_.empty()) unused_.push_back(std::make_unique<Operation>());
  if (!unused_.back()->decode(queued.bytes)) return nullptr;
  queued.decoded = std::move(unused_.back());
  unused_.pop_back();
  if (unused_.size() > 1) prefetch_bytes(unused_[unused_.size() - 2].get(), sizeof(Operation));
  return queued.decoded.get();
}

cache::Hold& OperationQueue::hold_of(QueuedOperation& queued) {
  if (!queued.hold) {
    queued.hold = std::make_unique<cache::Hold>(cache_, [this, version = queued.version] { on_loaded_(version); });
    queued.hold->set_logged();
  }
  if (&queued == &front()) queued.hold->make_urgent();
  return *queued.hold;
}

Vouchers OperationQueue::vouchers(feed::Incarnation self) const {
  Vouchers vouchers(voucher());
  for (const feed::Roster* roster : {&state_.roster, &roster_}) {
    for (const auto& [member, seat] : roster->seats()) {
      if (member != self) vouchers.count(member);
    }
  }
  for (const QueuedOperation& queued : operations_) {
    queued.origin == self ? vouchers.note_own(queued.bytes) : vouchers.note(queued.origin, queued.bytes);
  }
  return vouchers;
}

}  // namespace lockstep::machine
