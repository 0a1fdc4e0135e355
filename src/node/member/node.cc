// A node's life: starting, joining, following the log and stopping. backend.cc has what the server calls.
#include "node/member/node.h"

#include "common/base/logging.h"
#include "common/base/planted.h"
#include "log/feed/origin.h"
#include "log/replica/admin.h"
#include "node/machine/behaviour.h"
#include "node/machine/capacity.h"
#include "node/member/checkpoint_mark.h"
#include "node/member/directory.h"
#include "node/member/older_members.h"
#include "node/storage/store/loans.h"

namespace lockstep::node {
namespace {

constexpr Duration kTick = 100ms;
constexpr int kStoreFilesMax = 2048;

}  // namespace

Node::Node(io::Env& env, wire::Endpoint& endpoint, Options options, Callback<void(const Status&)> on_fatal)
    : env_(env),
      endpoint_(endpoint),
      options_(std::move(options)),
      on_fatal_(std::move(on_fatal)),
      lease_runs_from_receipt_(env.chaos.planted("lease-from-receipt")),
      loans_(std::make_shared<store::Loans>()),
      lease_(env.loop.now(), [&loop = env.loop] { return loop.wall_ms(); }),
      ticker_(env.loop.alarm([this] { tick(); })),
      rejoiner_(env.loop.alarm([this] { rejoin(); })) {
  options_.self.behaviour_version = machine::kBehaviourVersion;
}

Node::~Node() { long_reads_->end(); }

store::Options Node::store_options() const {
  return {.directory = options_.directory + "/store",
          .memory_bytes = options_.memory_bytes,
          .disk_bytes = options_.self.disk_bytes,
          .read_delay = options_.read_delay,
          .files_max = files_max_,
          .loans = loans_,
          .mark_of = mark_of_checkpoint};
}

Status Node::start() {
  RETURN_IF_ERROR(env_.disk.make_directory(options_.directory));
  RETURN_IF_ERROR(env_.disk.lock_directory(options_.directory));
  files_max_ = env_.disk.reserve_files(kStoreFilesMax);
  const Result<Directory> directory = Directory::examine(env_.disk, options_.directory);
  RETURN_IF_ERROR(directory.status());
  RETURN_IF_ERROR(choice_.on_started(*directory, env_.disk, store_options().directory));
  if (directory->has_foundling) RETURN_IF_ERROR(store::destroy(env_, store_options()));
  cluster_ = directory->identity.cluster;
  saved_health_ = directory->chosen_after ? Identity::Health::kSound : directory->identity.health;
  recovery_.on_started(saved_health_);
  origin_ = std::make_shared<feed::Origin>(env_.disk, options_.directory,
                                           [this](Task write) { file_jobs_.run_at_once(std::move(write), nullptr); });
  RETURN_IF_ERROR(origin_->status());
  promise_ = std::make_shared<feed::Promise>(env_, options_.directory, options_.memento);
  if (disputed()) choice_.explain_dispute();
  size_check_mark_.read();
  owes_size_check_ = size_check_mark_.is_on_disk();
  catchup::Tail::clear(env_.disk, options_.directory + "/tail");
  disk_.room().measure(store_options().directory);
  if (!recovery_.is_damaged()) {
    const auto gate = file_jobs_.make_gate();
    RETURN_IF_ERROR(adopt_copy(gate, store::open(gate->env(), store_options())));
  }
  endpoint_.serve(wire::Service::kSnapshot, [this](std::unique_ptr<wire::Link> link) {
    if (outbox_if_current() == nullptr || disputed()) return;
    catchup::Donor& donor = copy_->donor();
    // A full store under load is always making room, so that alone is no reason to decline.
    if (donor.has_just_hung_up() && copy_->machine().usage().is_making_room) return;
    donor.accept(std::move(link));
  });
  purger_.emplace(env_.disk, endpoint_, options_, hot_keys_, file_jobs_, [this] {
    return Purger::Ground{usable() && !disputed() ? machine() : nullptr, tail_ ? nullptr : outbox_if_current(),
                          disk_.used_bytes()};
  });
  endpoint_.serve(wire::Service::kRoom, [this](std::unique_ptr<wire::Link> link) {
    if (!usable()) return;
    machine::Machine& machine = copy_->machine();
    const keyspace::Catalog& catalog = machine.state().catalog;
    log::tell_room(std::move(link), {.stored_bytes = machine.cache().stored_bytes(),
                                     .limit_bytes = machine.applier().capacity_bytes(),
                                     .import_idle_seconds = machine.state().import_idle_seconds(),
                                     .refuses_once_ids = machine::once_ids_percent(catalog, machine.cache()) >= 100,
                                     .small_nodes = machine::small_nodes(catalog),
                                     .purge = Purger::activity_of(machine)});
  });
  own_lag_.on_started();
  join();
  tick();
  return {};
}

void Node::stop(Task done) {
  on_stopped_ = std::move(done);
  if (!usable()) return finish_stopping();
  copy_->machine().checkpoint([this](const auto& /*snapshot*/) { finish_stopping(); });
}

void Node::leave(Task done) {
  on_left_ = std::move(done);
  rejoiner_->this_turn();
}

// After any change of the node's identity has been written.
void Node::finish_stopping() {
  if (!on_stopped_) return;
  hot_keys_.detach();
  hot_keys_.await_save([this, done = std::exchange(on_stopped_, nullptr)]() mutable {
    if (log_) log_->say_farewell();
    file_jobs_.run_at_once(nullptr, std::move(done));
  });
}

void Node::work_on_files(Callback<Status()> job, Task done) {
  file_jobs_.run(std::move(job), [this, done = std::move(done)](const Status& status) mutable {
    status.ok() ? done() : on_fatal_(status);
  });
}

void Node::open_copy(Task done) {
  const auto gate = file_jobs_.make_gate();
  file_jobs_.open_store(gate, store_options(), [this, gate, done = std::move(done)](FileJobs::Opened store) mutable {
    const Status adopted = adopt_copy(gate, std::move(store));
    if (!adopted.ok()) return on_fatal_(adopted);
    // Also when it joins again, which may cut short the installing of a fetched copy.
    if (copy_ && submitter_ != nullptr && copy_->machine().state().version > observed_) submitter_->on_gap();
    done();
  });
}

// Leaves no copy, and no error, if what is on disk has to be replaced first.
Status Node::adopt_copy(std::shared_ptr<Gate> gate, FileJobs::Opened store) {
  if (const Status sound = store.ok() ? Copy::check(**store) : store.status(); !sound.ok()) {
    if (store.ok()) file_jobs_.retire(std::move(gate), *std::move(store));
    if (absl::IsDataLoss(sound)) on_damage(sound);
    return absl::IsDataLoss(sound) || absl::IsAborted(sound) ? Status() : sound;
  }
  copy_ = Copy::open(std::move(gate), *std::move(store), options_, *this, long_reads_);
  if (expelled_at_) copy_->note_unseating(*expelled_at_);  // a copy from a peer never sees the rebuild's entry
  if (owes_size_check_) copy_->inherit_size_check();
  if (const Status prepared = skipper_.prepare(copy_->machine()); !prepared.ok()) {
    close_copy();
    return prepared;
  }
  received_ = applied();
  lease_.revoke(env_.loop.now());
  fit_memory();
  fit_disk();
  hot_keys_.attach(copy_->machine().ground().cache);
  return {};
}

void Node::close_copy() {
  hot_keys_.detach();
  dump_.abandon("the node is replacing its copy of the data");
  if (copy_) {
    observed_ = std::max(observed_, copy_->machine().state().version);
    owes_size_check_ = copy_->owes_size_check();
    options_.skips.on_copy_closed(applied());
  }
  lease_.revoke(env_.loop.now());
  thread_reads_.withdraw();
  file_jobs_.forget_outcomes();
  if (recovery_.is_damaged() || recovery_.is_outgrown()) long_reads_->give_up_checkpoints();
  if (std::shared_ptr<Copy> copy = std::move(copy_)) file_jobs_.retire(copy->close(), copy);
  finish_stopping();  // its last checkpoint will never be made
}

void Node::join() {
  feed::ClientOptions options{.replicas = options_.replicas,
                              .self = options_.self,
                              .cluster = cluster_,
                              .memory_bytes = options_.memory_bytes,
                              .directory_id = options_.directory_id,
                              .origin = origin_,
                              .promise = promise_,
                              .rejoins = expelled_at_.has_value()};
  if (usable()) options.bookmark = copy_->machine().state().roster.bookmark();
  const bool as_restored = usable() && applied() > 0 && options.bookmark.stamp.position == 0;
  if (as_restored) options.restored_as = std::exchange(options.cluster, 0);
  endpoint_.set_cluster(options.cluster);
  log_ = feed::make_log_client(env_, endpoint_, std::move(options), *this);
  announce();  // or its first report would say that it has no copy
}

void Node::on_joined(ClusterId cluster, feed::Incarnation incarnation) {
  log_info("joined cluster {:016x} at position {}, with a copy as of position {}", cluster, incarnation, applied());
  has_restarted_ = cluster_ != 0;
  if (std::exchange(cluster_, cluster) != cluster) recovery_.save();
  endpoint_.set_cluster(cluster);
  incarnation_ = incarnation;
  recovery_.on_joined(incarnation);
  outbox_.emplace(env_.loop, *log_, incarnation, &instruments_.stages);
  if (const Status announced = skipper_.announce(*outbox_, cluster, incarnation); !announced.ok())
    return on_fatal_(announced);
  if (const Status prepared = choice_.on_joined(incarnation_, machine()); !prepared.ok()) return on_fatal_(prepared);
  work_on_files(
      [&disk = env_.disk, path = fmt::format("{}/{}", options_.directory, Identity::kRestoredFileName)] {
        disk.remove(path).IgnoreError();  // most have none
        return Status();
      },
      [this] { recovery_.on_ready_to_follow(); });
}

void Node::follow_log() {
  copy_->machine().set_cluster(cluster_);
  pace_entries();
  log_->read_from(received_ + 1);
  log_->request_barrier();
}

void Node::pace_entries() {
  const size_t backlog = copy_ ? copy_->machine().applier().backlog_bytes() : 0;
  const bool awaits_copy =
      recovery_.phase() == Recovery::Phase::kClearing || recovery_.phase() == Recovery::Phase::kInstalling;
  const bool pause =
      tail_ ? tail_->full() : awaits_copy || backlog > (paused_ ? backlog_bytes_max() / 2 : backlog_bytes_max());
  if (pause != paused_) log_->pause_entries(paused_ = pause);
}

void Node::on_expelled() {
  log_warning("the log no longer counts this node as a member; joining again");
  expelled_at_ = env_.loop.now();
  lease_.revoke(env_.loop.now());
  share_copy();
  rejoiner_->this_turn();
}

// The copy starts again from its checkpoint, since the entries that it has queued refer to the old outbox.
void Node::rejoin() {
  close_copy();
  recovery_.on_left();
  stop_fetch();
  discard_tail();
  paused_ = false;
  incarnation_ = 0;
  if (outbox_) outbox_->abandon([this](uint64_t ticket) { lose(ticket); });
  outbox_.reset();
  if (log_) options_.replicas = log_->replicas();
  log_.reset();
  barriers_before_ = last_barrier_;
  if (on_left_) return on_left_();
  recovery_.is_damaged() ? join() : open_copy([this] { join(); });
}

void Node::on_entry(feed::Entry entry) {
  lease_.on_entry(entry.time);
  const Instant now = env_.loop.now();
  instruments_.stages.on_entry(now);
  const Duration age = std::chrono::milliseconds(lease_.log_time(now) - entry.time);
  if (age > 1s && !entry.proposals.empty()) late_write_at_ = now - age;
  share_copy();
  if (recovery_.phase() == Recovery::Phase::kTryingLog) {
    recovery_.on_entry_read(entry.position, Choice::is_in(entry));
    return pace_entries();
  }
  if (disk_.on_entry(entry.bytes)) fit_disk();
  if (tail_) {
    tail_->append(std::move(entry));
    return drain_tail();
  }
  if (usable()) apply(std::move(entry));
  pace_entries();
}

void Node::apply(feed::Entry entry) {
  if (entry.position <= received_) return;  // a fetched checkpoint may be ahead of the entries
  if (refused_) return;
  const Result<bool> is_held_back = skipper_.holds_back(entry, copy_->machine(), received_);
  if (!is_held_back.ok()) {
    refused_ = true;
    return on_fatal_(is_held_back.status());
  }
  if (*is_held_back) return;
  received_ = entry.position;
  memory_.on_entry(entry.bytes);
  copy_->receive(std::move(entry), *outbox_);
  if (memory_.is_fit_due()) fit_memory();
}

void Node::go_past_skip() {
  if (refused_ || !usable() || !outbox_) return;
  if (skipper_.has_survived_suspect(applied())) {
    refused_ = true;
    skipper_.clear_suspect(copy_->machine(), *outbox_, [this](const Status& cause) { on_fatal_(cause); });
  } else if (skipper_.may_go_on() && applied() >= received_ && recovery_.is_idle()) {
    skipper_.go_on(copy_->machine(), *outbox_);
    recovery_.read_log_again();
  }
}

void Node::on_barrier(const feed::Barrier& barrier) {
  instruments_.on_barrier(barrier.asked, env_.loop.now());
  feed::Barrier counted = barrier;
  counted.number += barriers_before_;
  last_barrier_ = std::max(last_barrier_, counted.number);
  if (strikes(lease_runs_from_receipt_)) {
    counted.asked = env_.loop.now();
    counted.asked_wall = env_.loop.wall_ms();
  }
  lease_.on_barrier(counted, env_.loop.now());
  share_copy();
  recovery_.on_barrier(barrier.commit);
  if (usable()) copy_->machine().applier().resume();
}

void Node::on_checkpoint_wanted(Position position) {
  checkpoint_wanted_ = position;
  if (usable()) copy_->machine().applier().resume();
}

// A copy that was opened again applies some operations a second time. Subscribers have had their messages.
machine::Observer* Node::observer() {
  return copy_ && copy_->machine().state().version >= observed_ ? observer_ : nullptr;
}

void Node::on_own(uint64_t ticket, View reply, const machine::Outcome& outcome) {
  if (submitter_ == nullptr) return;
  if (is_sound()) {
    if (!outcome.bounced) answered_ = std::max(answered_, outcome.version);
    return submitter_->on_applied(ticket, reply, outcome);
  }
  submitter_->on_lost(ticket);
}

void Node::lose(uint64_t ticket) {
  if (submitter_ != nullptr) submitter_->on_lost(ticket);
}

void Node::on_entry_applied() {
  if (outbox_->operations() > 0) settle();
}

void Node::settle() {
  const auto& seats = copy_->machine().state().roster.seats();
  const auto seat = seats.find(incarnation_);
  if (seat != seats.end()) outbox_->settle(seat->second.next_sequence, [this](uint64_t ticket) { lose(ticket); });
}

void Node::on_rest() {
  if (recovery_.is_damaged() || incarnation_ == 0) return;
  machine::Machine& machine = copy_->machine();
  if (machine.applier().outgrown()) return seek_later_state();
  if (recovery_.gives_up_replay()) return;
  if (recovery_.is_chosen()) choice_.settle(machine, outbox_if_current());
  drain_tail();
  if (checkpoint_wanted_ != 0 && applied() >= checkpoint_wanted_) {
    if (machine.checkpointed() < std::exchange(checkpoint_wanted_, 0)) machine.checkpoint_soon();
  }
  const std::optional<uint64_t> barrier = lease_.on_applied(applied());
  announce();
  if (barrier && submitter_ != nullptr) submitter_->on_barrier(*barrier);
}

void Node::on_room() {
  if (submitter_ != nullptr) submitter_->on_progress();
}

void Node::announce() {
  own_lag_.review(usable() ? copy_.get() : nullptr, announced_state_ == feed::NodeState::kServing && has_served());
  const Position checkpointed = usable() ? copy_->machine().checkpointed() : 0;
  lease_.set_withheld(!log_ || !log_->may_serve_with(checkpointed) || !usable() || !copy_->is_introduced() ||
                      disputed() || recovery_.is_chosen() || recovery_.awaits_chosen_copy() ||
                      own_lag_.probation().is_on());
  share_copy();
  const feed::NodeState current = state();
  if (log_) {
    const bool too_slow = own_lag_.probation().is_on() && current == feed::NodeState::kCatchingUp;
    // Until it has a checkpoint to report, nothing else tells a peer that it may have a copy.
    const feed::NodeState shown = recovery_.is_opening_repair() ? feed::NodeState::kDiverged : current;
    log_->report({.state = too_slow ? feed::NodeState::kTooSlow : shown,
                  .applied = applied(),
                  .checkpointed = checkpointed,
                  .memory_used = memory_.used_bytes(),
                  .disk_used = disk_.used_bytes()});
  }
  if (current == announced_state_ && applied() == announced_position_) return;
  if (current != announced_state_) log_info("{} at position {}", name_of(current), applied());
  if (current != announced_state_ && announced_state_ == feed::NodeState::kServing) ++counters_.leases_lost;
  announced_state_ = current;
  announced_position_ = applied();
  if (submitter_ != nullptr) submitter_->on_progress();
}

void Node::tick() {
  for (const uint64_t ticket : std::exchange(lost_, {})) lose(ticket);
  memory_.on_tick();
  fit_memory();
  fit_disk();
  if (tail_) pace_entries();
  if (copy_) copy_->digests().drop_unwanted();
  size_check_mark_.update(owes_size_check());
  origin_->repeat_failed_writes();
  go_past_skip();
  if (!recovery_.gives_up_replay()) watch_replay();
  count_other_copies();
  if (usable()) copy_->machine().write_if_due();
  announce();
  if (usable()) copy_->machine().store().set_has_clients(announced_state_ == feed::NodeState::kServing);
  if (outbox_if_current() != nullptr) mind_older_members(copy_->machine().state(), *log_);
  own_lag_.say_if_too_slow(outbox_if_joined());
  const uint64_t steps = copy_ ? copy_->machine().state().version : seeker_ ? seeker_->chunks_received() : 0;
  own_lag_.ask_for_slowdown(copy_.get(), steps, disputed() ? nullptr : outbox_if_joined());
  look_for_pause();
  ticker_->after(kTick);
}

void Node::fit_disk() {
  const bool fits = disk_.fit({.copy = copy_.get(),
                               .seeker = seeker_ ? &*seeker_ : nullptr,
                               .tail = tail_ ? &*tail_ : nullptr,
                               .has_tail_files = tail_ || tails_leaving_ > 0,
                               .is_serving = announced_state_ == feed::NodeState::kServing,
                               .outbox = outbox_if_joined()});
  if (!fits) on_too_much();
}

void Node::make_room_for_clients(size_t unseen_bytes) {
  memory_.set_unseen(unseen_bytes);
  fit_memory();
}

}  // namespace lockstep::node
