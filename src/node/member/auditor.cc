#include "node/member/auditor.h"

#include <absl/container/flat_hash_set.h>

#include "common/base/logging.h"
#include "common/base/random.h"

namespace lockstep::node {
namespace {

constexpr uint64_t kLastHash = ~uint64_t{0};

constexpr uint64_t kSmallRangeBytes = 16 * kMiB;
constexpr uint64_t kAuditsPerDay = 8640;
constexpr size_t kAuditsKept = 16;
constexpr size_t kAbsentNameBytesMax = kMiB;
// The walk of the cache takes about a tenth of a millisecond in each turn of the loop.
constexpr size_t kWalkedBytesPerTurn = 512 * kKiB;
constexpr size_t kWalkedBytesPerLook = kKiB;  // at a record or a part of the index, which is a wait for memory

// The last hash of the range that starts at `from` and holds about that many of the stored bytes.
uint64_t range_end(uint64_t from, uint64_t range_bytes, uint64_t stored_bytes) {
  const uint64_t width = kLastHash / (stored_bytes / range_bytes + 1);
  return from + std::min(width, kLastHash - from);
}

uint64_t sum_of(const store::Key& key, View value) { return hash64(value, key.hash + key.space); }

size_t total_of(const std::map<uint64_t, size_t>& votes) {
  size_t total = 0;
  for (const auto& [sum, count] : votes) total += count;
  return total;
}

}  // namespace

struct Auditor::Examination {
  Position position = 0;
  uint64_t from = 0;
  uint64_t last = 0;
  std::vector<store::Space> spaces;
  machine::Machine::SnapshotPtr checkpoint;
  uint64_t store_writes = 0;  // up to the checkpoint
  uint64_t sum = 0;

  struct Range {
    store::Space space;
    uint64_t from;
    uint64_t last;
  };
  std::vector<Range> unwalked;  // of the cache

  // What the cache says that the store holds, and does not hold. Equal hashes can hide a fault here, but never feign
  // one.
  absl::flat_hash_set<uint64_t> present;                                 // the records' sums
  absl::flat_hash_map<std::pair<store::Space, uint64_t>, Bytes> absent;  // names, by their spaces and hashes
  size_t absent_bytes = 0;

  void expect(const cache::Item& item) {
    if (item.present != 0) {
      present.insert(sum_of(item.key(), item.value()));
    } else if (absent_bytes + item.name().size() <= kAbsentNameBytesMax) {
      absent_bytes += item.name().size();
      absent[{item.key().space, item.key().hash}] = item.name();
    }
  }

  Status examine(const store::Snapshot& snapshot) {
    sum = hash64(snapshot.checkpoint());
    bool alike = true;
    for (const store::Space space : spaces) {
      RETURN_IF_ERROR(snapshot.scan(space, from, [&](const store::Key& key, View value) {
        if (key.space != space || key.hash > last) return false;
        const uint64_t record = sum_of(key, value);
        sum += record;
        present.erase(record);
        const auto denied = absent.find({space, key.hash});
        alike = alike && (denied == absent.end() || denied->second != key.name);
        return true;
      }));
      snapshot.end_scans();
    }
    return alike && present.empty() ? Status() : failure("a record in memory differs from its copy on disk");
  }
};

uint64_t Auditor::range_bytes(uint64_t stored_bytes, uint32_t behaviour) {
  const uint64_t usual = std::clamp<uint64_t>(stored_bytes / 32, 2 * kMiB, kSmallRangeBytes);
  return !has_feature(behaviour, Feature::kDailyAudits) ? usual : std::max(usual, stored_bytes / kAuditsPerDay);
}

Auditor::Auditor(machine::Machine& machine, std::unique_ptr<io::Worker> worker, Callback<void(View)> report,
                 OnDrift on_drift)
    : machine_(machine), report_(std::move(report)), on_drift_(std::move(on_drift)), worker_(std::move(worker)) {}

void Auditor::audit(bool examine) {
  auto examination = std::make_shared<Examination>();
  examination->position = machine_.state().position;
  examination->from = machine_.state().audited_to;
  const uint64_t stored_bytes = machine_.cache().stored_bytes();
  examination->last =
      range_end(examination->from, range_bytes(stored_bytes, machine_.state().catalog.behaviour), stored_bytes);
  machine_.set_audited_to(examination->last + 1);
  if (!examine || examining_) return;

  examining_ = true;
  position_ = examination->position;
  own_.reset();
  // The cache is walked on the loop, so of a long range only a part is, and another in each cycle.
  const uint64_t part = range_end(0, kSmallRangeBytes, stored_bytes);
  const uint64_t slack = examination->last - examination->from - std::min(part, examination->last - examination->from);
  const uint64_t cached_from = examination->from + Rng(position_).below(slack + 1);
  const uint64_t cached_last = cached_from + std::min(part, examination->last - cached_from);
  for (const auto& [space, size] : machine_.cache().sizes()) {
    examination->spaces.push_back(space);
    examination->unwalked.push_back({space, cached_from, cached_last});
  }
  machine_.checkpoint([this, examination](machine::Machine::SnapshotPtr snapshot) {
    examination->checkpoint = std::move(snapshot);
    examination->store_writes = machine_.cache().store_writes();
    walked_ = examination;
    walk_->next_turn();
  });
}

// An unchanged record equals the checkpoint's until the store's next write ends. What is left by then is left out.
void Auditor::walk_cache() {
  std::vector<Examination::Range>& unwalked = walked_->unwalked;
  if (machine_.cache().store_writes() != walked_->store_writes) unwalked.clear();
  for (size_t bytes = 0; !unwalked.empty(); bytes += kWalkedBytesPerLook) {
    if (bytes >= kWalkedBytesPerTurn) return walk_->next_turn();
    auto& [space, from, last] = unwalked.back();
    from = 1 + machine_.cache().visit_unchanged(space, from, last, [&](const cache::Item& item) {
      walked_->expect(item);
      bytes += kWalkedBytesPerLook + item.value().size();
    });
    if (from == last + 1) unwalked.pop_back();
  }
  const std::shared_ptr<Examination> examination = std::move(walked_);
  auto status = std::make_shared<Status>();
  worker_->run([examination, status,
                snapshot = std::move(examination->checkpoint)] { *status = examination->examine(*snapshot); },
               [this, examination, status] { examined(*examination, *status); });
}

void Auditor::examined(const Examination& examination, const Status& status) {
  examining_ = false;
  if (!status.ok()) return on_drift_(Identity::health_after(status), status);
  own_ = examination.sum;
  report_(serialize(Finding{examination.position, examination.sum}));
}

std::optional<Position> Auditor::on_finding(View finding) {
  const std::optional<Finding> found = deserialize<Finding>(finding);
  if (!found || found->position <= opened_at_) return std::nullopt;
  if (audits_.size() > kAuditsKept)
    audits_.erase(std::next(audits_.begin(), audits_.begin()->first == position_ ? 1 : 0));
  Votes& votes = audits_[found->position];
  ++votes[found->sum];
  if (found->position == position_) judge();
  const size_t won = winners(votes).size();
  const bool parted = won > 1 || (won == 1 && votes.size() > 1 && opened_at_ == 0);
  return parted ? std::optional(found->position) : std::nullopt;
}

// Without a majority, the commonest finding decides only once every member has spoken.
std::vector<uint64_t> Auditor::winners(const Votes& votes) const {
  const size_t members = machine_.state().roster.seats().size();
  size_t most = 0;
  for (const auto& [sum, count] : votes) most = std::max(most, count);
  std::vector<uint64_t> sums;
  if (most <= members / 2 && total_of(votes) < members) return sums;
  for (const auto& [sum, count] : votes) {
    if (count == most) sums.push_back(sum);
  }
  return sums;
}

void Auditor::judge() {
  Votes& votes = audits_[position_];
  const std::vector<uint64_t> won = winners(votes);
  if (!own_ || won.empty()) return;
  const uint64_t own = *std::exchange(own_, std::nullopt);
  if (won == std::vector{own}) {
    ++agreed_;
    return;
  }
  on_drift_(won.size() == 1 ? Identity::Health::kOutvoted : Identity::Health::kDisputed,
            failure("at position {} this node's data differs from that of {} of the {} members", position_,
                    total_of(votes) - (votes.contains(own) ? votes[own] : 0), machine_.state().roster.seats().size()));
}

}  // namespace lockstep::node
