#include "node/member/digests.h"

#include "node/data/values/digest.h"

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

Digests::~Digests() {
  worker_.reset();
  for (auto& [position, waiters] : waiters_) {
    for (Done& done : waiters) done(absl::UnavailableError("this node is replacing its copy of the data"));
  }
}

void Digests::request(std::optional<Position> at, Done done) {
  const Position next = machine_.applier().shown();
  const Position position = at.value_or(next);
  const bool known = waiters_.contains(position);
  if (!known && position < next) return done(failure("this node is already past that position, at {}", next));
  waiters_[position].push_back(std::move(done));
  // The furthest gives way, since the log may never get there. It has not been started: it is either new or ahead.
  if (waiters_.size() > kPositionsMax) {
    auto furthest = waiters_.extract(std::prev(waiters_.end()));
    for (Done& refused : furthest.mapped()) refused(absl::ResourceExhaustedError("too many digests are under way"));
    if (furthest.key() == position) return;
  }
  if (!known && position == machine_.state().position) start(position);
}

void Digests::on_entry_applied() {
  if (!waiters_.empty() && waiters_.contains(machine_.state().position)) start(machine_.state().position);
}

void Digests::start(Position position) {
  machine_.checkpoint([this, position](machine::Machine::SnapshotPtr snapshot) {
    auto hex = std::make_shared<Result<Bytes>>();
    worker_->run([hex, snapshot = std::move(snapshot)] { *hex = digest_of(*snapshot); },
                 [this, hex, position] {
                   if (!hex->ok()) return on_damage_(hex->status());
                   auto waiters = waiters_.extract(position);
                   for (Done& done : waiters.mapped()) done(machine::Backend::Digest{position, **hex});
                 });
  });
}

}  // namespace lockstep::node
