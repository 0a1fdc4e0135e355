#include "node/member/digests.h"

#include "node/data/values/digest.h"
#include "node/storage/store/abandonable.h"

namespace lockstep::node {
namespace {

constexpr size_t kPositionsMax = 16;  // each one under way holds a snapshot, and so disk space

Result<Bytes> digest_of(const store::Snapshot& snapshot) {
  const Result<machine::Checkpoint> state = machine::Checkpoint::decode(snapshot.checkpoint());
  return state.ok() ? values::digest(snapshot, state->catalog, state->time) : state.status();
}

}  // namespace

Digests::Digests(machine::Machine& machine, std::unique_ptr<io::Worker> worker, Callback<void(const Status&)> on_damage)
    : machine_(machine), on_damage_(std::move(on_damage)), worker_(std::move(worker)) {}

void Digests::close() {
  for (auto& [position, wanted] : std::exchange(wanted_, {})) {
    fail(std::move(wanted), absl::UnavailableError("this node is replacing its copy of the data"));
  }
}

void Digests::fail(Wanted wanted, const Status& cause) {
  if (wanted.abandoned) *wanted.abandoned = true;
  for (auto& [asker, done] : wanted.waiters) done(cause);
}

// Once a write has to wait for room it is too late, since merges then have none to work in and take seconds.
void Digests::give_way(const store::Usage& usage, uint64_t disk_bytes) {
  const auto is_in_the_way = [&](const Wanted& wanted) {
    const uint64_t taken = wanted.room_bytes - std::min(wanted.room_bytes, usage.disk_room_bytes);
    return usage.short_of_disk || usage.short_of_memory || taken > std::max(usage.disk_room_bytes, disk_bytes / 16);
  };
  while (!wanted_.empty() && wanted_.begin()->second.abandoned != nullptr && is_in_the_way(wanted_.begin()->second)) {
    fail(std::move(wanted_.extract(wanted_.begin()).mapped()),
         absl::ResourceExhaustedError("writes needed the disk space that the digest held, or its memory"));
  }
}

void Digests::request(std::optional<Position> at, std::weak_ptr<void> asker, Done done) {
  const Position next = machine_.applier().shown();
  const Position position = at.value_or(next);
  const bool known = wanted_.contains(position);
  if (!known && position < next) return done(failure("this node is already past that position, at {}", next));
  wanted_[position].waiters.emplace_back(std::move(asker), std::move(done));
  // The furthest gives way, since the log may never get there. It has not been started: it is either new or ahead.
  if (wanted_.size() > kPositionsMax) {
    auto furthest = wanted_.extract(std::prev(wanted_.end()));
    fail(std::move(furthest.mapped()), absl::ResourceExhaustedError("too many digests are under way"));
    if (furthest.key() == position) return;
  }
  if (!known && position == machine_.state().position) start(position);
}

void Digests::drop_unwanted() {
  for (auto next = wanted_.begin(); next != wanted_.end();) {
    const auto at = next++;
    std::erase_if(at->second.waiters, [](const auto& waiter) { return waiter.first.expired(); });
    if (at->second.waiters.empty()) fail(std::move(wanted_.extract(at).mapped()), {});
  }
}

void Digests::on_entry_applied() {
  if (!wanted_.empty() && wanted_.contains(machine_.state().position)) start(machine_.state().position);
}

void Digests::start(Position position) {
  machine_.checkpoint([this, position](machine::Machine::SnapshotPtr snapshot) {
    const auto found = wanted_.find(position);
    if (found == wanted_.end() || found->second.abandoned) return;  // it was dropped, and perhaps asked for again
    const auto abandoned = found->second.abandoned = std::make_shared<std::atomic<bool>>();
    found->second.room_bytes = machine_.usage().disk_room_bytes;
    auto hex = std::make_shared<Result<Bytes>>();
    worker_->run([hex, abandoned,
                  snapshot = std::move(snapshot)] { *hex = digest_of(store::Abandonable(*snapshot, *abandoned)); },
                 [this, hex, position, abandoned] {
                   if (*abandoned) return;
                   if (!hex->ok()) return on_damage_(hex->status());
                   auto wanted = wanted_.extract(position);
                   for (auto& [asker, done] : wanted.mapped().waiters) done(machine::Backend::Digest{position, **hex});
                 });
  });
}

}  // namespace lockstep::node
