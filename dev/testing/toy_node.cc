#include "testing/toy_node.h"

#include "common/base/hash.h"
#include "common/io/files.h"

namespace lockstep::testing {
namespace {

constexpr View kCheckpointName = "checkpoint";
constexpr Duration kLease = 1900ms;

}  // namespace

ToyNode::ToyNode(io::Env& env, Ledger& ledger, feed::ClientOptions options)
    : env_(env),
      ledger_(ledger),
      options_(std::move(options)),
      endpoint_(wire::make_endpoint(env.loop, env.network)),
      reconnect_(env.loop.alarm([this] { connect(); })),
      retry_snapshot_(env.loop.alarm([this] { client_->read_from(state_.applied + 1); })),
      finish_checkpoint_(env.loop.alarm([this] { save(saving_); })) {
  CHECK(env.disk.make_directory(kDirectory).ok() && endpoint_->listen(on_any_host(options_.self.peer_address)).ok());
  if (const auto saved = io::read_sealed(env.disk, kDirectory, kCheckpointName); saved.ok()) {
    install(deserialize<State>(*saved).value());
    checkpointed_ = state_.applied;
  }
  ledger_.nodes[options_.self.peer_address] = this;
  connect();
}

ToyNode::~ToyNode() {
  std::erase_if(ledger_.nodes, [this](const auto& node) { return node.second == this; });
}

void ToyNode::install(State state) {
  state_ = std::move(state);
  roster_ = *feed::Roster::decode(state_.roster);
}

void ToyNode::connect() {
  options_.cluster = state_.cluster;
  options_.bookmark = roster_.bookmark();
  checkpoint_wanted_ = 0;
  if (client_) options_.replicas = client_->replicas();
  client_.reset();
  client_ = feed::make_log_client(env_, *endpoint_, options_, *this);
  client_->report({.applied = state_.applied, .checkpointed = checkpointed_});
}

bool ToyNode::serving() const { return lease_from_ && env_.loop.now() - *lease_from_ < kLease; }

bool ToyNode::write(size_t bytes) {
  if (!serving() || client_->intake() != feed::LogClient::Intake::kOpen) return false;
  client_->propose(Bytes(bytes, static_cast<char>(env_.loop.entropy())));
  unsettled_.push_back(ledger_.world.now());
  return true;
}

void ToyNode::read_strictly() {
  if (incarnation_ != 0) strict_reads_.emplace_back(client_->request_barrier(), ledger_.history.size() - 1);
}

void ToyNode::pause(bool paused) { client_->pause_entries(paused); }

void ToyNode::refuse_checkpoints(bool refusing) {
  refuses_checkpoints_ = refusing;
  advance();
}

void ToyNode::checkpoint() {
  if (incarnation_ == 0 || finish_checkpoint_->pending()) return;
  state_.roster = roster_.encode();
  if (checkpoint_time_ == 0us) return save(state_);
  saving_ = state_;
  finish_checkpoint_->after(checkpoint_time_);
}

void ToyNode::save(const State& state) {
  CHECK(io::write_sealed(env_.disk, kDirectory, kCheckpointName, serialize(state)).ok());
  checkpointed_ = state.applied;
}

void ToyNode::on_joined(ClusterId cluster, feed::Incarnation incarnation) {
  state_.cluster = cluster;
  incarnation_ = incarnation;
  client_->read_from(state_.applied + 1);
  advance();
}

void ToyNode::record(const feed::Entry& entry) {
  auto& history = ledger_.history;
  const Duration now = ledger_.world.now();
  if (entry.position < history.size()) {
    const Ledger::Shown& shown = history[entry.position];
    if (shown.hash != state_.hash) ledger_.violate(fmt::format("nodes differ at position {}", entry.position));
    if (serving()) ledger_.visible_after_max = std::max(ledger_.visible_after_max, now - shown.at);
    return;
  }
  if (entry.time < history.back().time) ledger_.violate(fmt::format("time went back at position {}", entry.position));
  for (auto& promised = ledger_.promised; !promised.empty() && promised.begin()->first < entry.position;
       promised.erase(promised.begin())) {
    if (entry.time < promised.begin()->second) {
      ledger_.violate(fmt::format("position {} is {} ms earlier than a barrier before it", entry.position,
                                  promised.begin()->second - entry.time));
    }
  }
  ledger_.time_lead_max = std::max(ledger_.time_lead_max, entry.time - (ledger_.wall_at_start + now / 1ms));
  history.push_back({state_.hash, entry.time, now, !entry.proposals.empty()});
}

void ToyNode::on_entry(feed::Entry entry) {
  if (entry.position != ++state_.applied) ledger_.violate(fmt::format("position {} came out of order", entry.position));
  roster_.observe(entry);
  state_.hash = hash64(entry.control, state_.hash ^ entry.seed ^ static_cast<uint64_t>(entry.time));
  for (const feed::Proposal& proposal : entry.proposals) {
    if (roster_.accept(proposal)) state_.hash = hash64(proposal.payload, state_.hash);
  }
  static_cast<sim::Loop&>(env_.loop).processor().work(ledger_.apply_cost * entry.proposals.size());
  record(entry);
  advance();
}

void ToyNode::on_barrier(const feed::Barrier& barrier) {
  for (; !strict_reads_.empty() && strict_reads_.front().first <= barrier.number; strict_reads_.pop_front()) {
    if (barrier.commit >= strict_reads_.front().second) continue;
    ledger_.violate(
        fmt::format("a barrier said {} after a node had seen {}", barrier.commit, strict_reads_.front().second));
  }
  while (!barriers_.empty() && barriers_.back().commit >= barrier.commit) barriers_.pop_back();
  barriers_.push_back(barrier);
  advance();
}

void ToyNode::advance() {
  for (; !barriers_.empty() && barriers_.front().commit <= state_.applied; barriers_.pop_front()) {
    const feed::Barrier& barrier = barriers_.front();
    lease_from_ = barrier.asked;
    barrier_time_ = barrier.time;
    if (barrier.commit + 1 >= ledger_.history.size()) {
      ledger_.promised[barrier.commit] = std::max(ledger_.promised[barrier.commit], barrier.time);
    } else if (const UnixMs next = ledger_.history[barrier.commit + 1].time; next < barrier.time) {
      ledger_.violate(
          fmt::format("a barrier at {} is {} ms later than the next entry", barrier.commit, barrier.time - next));
    }
  }
  if (const auto seat = roster_.seats().find(incarnation_); seat != roster_.seats().end()) {
    for (; settled_ + 1 < seat->second.next_sequence; ++settled_, ++acknowledged_, unsettled_.pop_front()) {
      const Duration replied_at = static_cast<sim::Loop&>(env_.loop).processor().free_at();
      slowest_write_ = std::max(slowest_write_, write_times_.emplace_back(replied_at - unsettled_.front()));
    }
    client_->settle(settled_);
  }
  if (checkpointed_ < checkpoint_wanted_ && checkpoint_wanted_ <= state_.applied && !refuses_checkpoints_) checkpoint();
  const auto state = serving() && is_in_service_ ? feed::NodeState::kServing : feed::NodeState::kCatchingUp;
  client_->report({.state = state, .applied = state_.applied, .checkpointed = checkpointed_});
}

void ToyNode::on_trimmed(Position first) {
  lease_from_.reset();
  client_->find_donors([this, first](const std::vector<Bytes>& donors) { copy_from(donors, first); });
}

void ToyNode::copy_from(const std::vector<Bytes>& donors, Position first) {
  for (const Bytes& address : donors) {
    const auto donor = ledger_.nodes.find(address);
    if (donor == ledger_.nodes.end() || donor->second->applied() + 1 < first) continue;
    donor->second->state_.roster = donor->second->roster_.encode();
    install(donor->second->state_);
    checkpoint();
    ++ledger_.snapshots;
    break;
  }
  advance();
  retry_snapshot_->after(50ms);
}

void ToyNode::on_checkpoint_wanted(Position position) {
  checkpoint_wanted_ = position;
  advance();
}

void ToyNode::on_expelled() {
  ++ledger_.expulsions;
  options_.rejoins = true;
  incarnation_ = settled_ = 0;
  unsettled_.clear();
  strict_reads_.clear();
  barriers_.clear();
  lease_from_.reset();
  retry_snapshot_->cancel();
  reconnect_->next_turn();
}

void ToyNode::on_refused(const Status& cause) {
  refusal_ = cause;
  incarnation_ = 0;
  lease_from_.reset();
}

}  // namespace lockstep::testing
