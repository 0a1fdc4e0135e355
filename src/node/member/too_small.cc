// Refusing a node that is too small for what its cluster holds.
#include "common/base/logging.h"
#include "common/base/size.h"
#include "node/machine/capacity.h"
#include "node/member/node.h"

namespace lockstep::node {

void Node::seek_later_state() {
  log_warning("an operation after position {} needs more memory than this node has, so it needs a peer's data",
              applied());
  recovery_.on_outgrown();
}

Status Node::check_size_for(View checkpoint) {
  Result<machine::Checkpoint> state = machine::Checkpoint::decode(checkpoint);
  if (!state.ok()) return {};
  machine::measure_capacity(*state);
  offered_as_newcomer_ = machine::is_newcomer(*state, options_.self.peer_address);
  if (would_overfill(state->catalog, total_of(state->sizes), options_.self.disk_bytes)) {
    on_too_much();
    return failure("it is too much for this node's disk");
  }
  if (!machine::is_smaller_than_all(*state, options_.memory_bytes)) return {};
  seeker_->limit_chunks(keyspace::record_bytes_max(options_.memory_bytes));
  return index_fits(total_of(state->sizes), options_.memory_bytes) ? Status()
                                                                   : absl::OutOfRangeError("its index is too large");
}

// In memory. The disk needs room only for what has changed, which the fetch finds out.
bool Node::fits_beside_own_copy(View checkpoint) const {
  const Result<machine::Checkpoint> state = machine::Checkpoint::decode(checkpoint);
  if (!state.ok()) return false;
  cache::SpaceSize both = total_of(state->sizes);
  both.add(own_copy_size_);
  return index_fits(both, options_.memory_bytes);
}

bool Node::remember_size_check() {
  size_check_mark_.update(owes_size_check());
  return size_check_mark_.is_on_disk();
}

void Node::on_size_check_marked(const Status& status) {
  if (!status.ok()) return on_fatal_(status);
  if (usable()) copy_->machine().applier().resume();
}

// A newcomer gives up its seat, or trimming would wait for it as for a member that is down.
void Node::refuse_as_too_small(View flag, uint64_t bytes) {
  if (std::exchange(refused_, true)) return;
  const Status cause =
      failure("{} {} is too little for what this cluster holds: give this node as much as the others have", flag,
              format_size(bytes));
  if (!(copy_ ? copy_->is_newcomer() : offered_as_newcomer_)) return on_fatal_(cause);
  leave([this, cause] {
    resignation_.emplace(env_.loop, endpoint_, options_.replicas, options_.self.peer_address,
                         [this, cause] { on_fatal_(cause); });
  });
}

}  // namespace lockstep::node
