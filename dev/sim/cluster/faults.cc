#include "sim/cluster/faults.h"

#include "common/base/logging.h"

namespace lockstep::sim {
namespace {

void mend(Disk& disk) {
  disk.fail_reads(false);
  disk.fail_syncs(false);
  disk.fail_at_random(0);
  disk.hang(false);
  disk.set_capacity(UINT64_MAX);
}

}  // namespace

Faults::Faults(Cluster& cluster, const Workload& workload)
    : cluster_(cluster),
      workload_(workload),
      world_(cluster.world()),
      rng_(world_.rng()()),
      reshuffle_(cluster),
      clocks_(cluster) {
  // Each seed leaves some kinds out and leans on others, which finds more than an even mix does.
  for (const auto kind : {&Faults::crash,
                          &Faults::stop_cleanly,
                          &Faults::power_off_all,
                          &Faults::pause,
                          &Faults::pause_and_isolate,
                          &Faults::isolate_any,
                          &Faults::cut_one_way,
                          &Faults::partition,
                          &Faults::reset_connections,
                          &Faults::wrong_clock,
                          &Faults::slow_paths,
                          &Faults::slow_disk,
                          &Faults::limp,
                          &Faults::lose_disk,
                          &Faults::flip_bit,
                          &Faults::change_replicas,
                          &Faults::remove_node,
                          &Faults::move_node,
                          &Faults::thin_out_nodes,
                          &Faults::fail_writes,
                          &Faults::fail_reads,
                          &Faults::flaky_disk,
                          &Faults::cut_power_at_a_step,
                          &Faults::hang_disk,
                          &Faults::block_ports,
                          &Faults::misroute,
                          &Faults::duplicate,
                          &Faults::strike_shared_machine}) {
    if (rng_.chance(0.5)) kinds_.insert(kinds_.end(), 1 + rng_.below(4), kind);
  }
  // Time is hardest to keep when a wrong clock meets a delay, and that must not be left to chance.
  if (rng_.chance(0.15))
    kinds_ = {&Faults::wrong_clock, &Faults::wrong_clock, &Faults::slow_paths, &Faults::slow_paths};
  kinds_.push_back(&Faults::crash);
  if (!rng_.chance(0.25)) return;
  for (size_t index = 1; index < cluster.nodes().size(); ++index) cluster.node(index).retire();
  kinds_.insert(kinds_.end(), 1 + (kinds_.size() / 4), &Faults::grow);
}

void Faults::strike_for(Duration length) {
  std::erase_if(told_to_stop_, [](const Member* member) { return !member->spare; });  // whose last exit still shows
  const std::vector<Member*> before = std::exchange(forgetful_, {});
  for (std::deque<Member>* group : {&cluster_.replicas(), &cluster_.nodes()}) {
    // A flipped bit may lie undiscovered, so its member has not caught up, and its group keeps the same minority.
    if (std::ranges::any_of(*group, [&](const Member& member) { return may_be_corrupt(member); })) {
      std::ranges::copy_if(before, std::back_inserter(forgetful_),
                           [&](const Member* member) { return member->is_replica == group->front().is_replica; });
      continue;
    }
    if (!group->front().is_replica && group->back().spare) continue;  // one node, until the cluster grows
    // One replica's machine may be spare, but a minority of 3 is also one of 4.
    const size_t minority = (group->size() - 1) / 2;
    for (size_t next = rng_.below(group->size()), count = 0; count < minority; ++next) {
      Member& member = (*group)[next % group->size()];
      if (member.spare) continue;
      forgetful_.push_back(&member);
      ++count;
    }
  }
  const Duration gap_max = 100ms + rng_.below(2000) * 1ms;
  for (const Duration end = world_.now() + length; world_.now() < end;) {
    if (rng_.chance(0.5)) keep_disk_copy();
    world_.run_for(world_.between(0us, gap_max));
    // The worst moment for most faults is just as a write has been acknowledged.
    const uint64_t acknowledged = workload_.acknowledged();
    if (rng_.chance(0.5)) world_.run_until([&] { return workload_.acknowledged() > acknowledged; }, 200ms);
    (this->*kinds_[rng_.below(kinds_.size())])();
    if (rng_.chance(0.3)) (this->*kinds_[rng_.below(kinds_.size())])();
  }
}

void Faults::disable_replica() {
  Member* member = &any();
  while (!member->is_replica) member = &any();
  Network& network = world_.network();
  const Bytes& name = member->machine.name();
  const uint64_t kind = rng_.below(9);
  const Duration slowness = world_.between(10ms, rng_.chance(0.5) ? 700ms : 3s);
  log_info("{} gets the lasting fault {}, of size {} ms", name, kind, slowness / 1ms);
  if (kind == 0) member->machine.disk().hang(true);
  if (kind == 1) network.block_ports(name);
  if (kind == 2) member->machine.disk().timing().sync = {slowness / 2, slowness};
  if (kind == 3) member->machine.loop().processor().limp(slowness, slowness + world_.between(20ms, 1s));
  for (const Member* other : cluster_.members()) {
    if (other == member) continue;
    const Bytes& other_name = other->machine.name();
    const bool both_ways = (kind == 4 && !other->is_replica) || (kind == 5 && rng_.chance(0.5));
    if (kind == 6 || both_ways) network.cut(name, other_name);
    if (kind == 7 || both_ways) network.cut(other_name, name);
    if (kind != 8) continue;
    const Duration one_way = 110ms + slowness / 4;  // a nearer leader stays
    network.set_delay(name, other_name, {one_way, one_way});
    network.set_delay(other_name, name, {one_way, one_way});
  }
  world_.run_for(a_while());
  if (Member& other = any(); other.is_replica && &other != member) {
    other.crash(rng_.chance(0.5));
    other.start();
  }
}

void Faults::heal() {
  ++round_;
  clocks_.heal();
  for (const Member& replica : cluster_.replicas())
    world_.network().divert(replica.machine.name(), replica.machine.name());
  world_.network().heal();
  world_.network().forget_delays();
  end_duplicate();
  for (Member* member : cluster_.members()) {
    member->machine.disk().timing() = cluster_.disk_timing();
    mend(member->machine.disk());
    member->spare &= member->is_replica;
    member->machine.loop().processor().limp(0us, 1s);
    member->resume();
    member->start();
  }
}

Member& Faults::any() {
  Member* leader = cluster_.leader();
  if (leader != nullptr && rng_.chance(0.3)) return *leader;
  for (;;) {
    if (Member* member = cluster_.members()[rng_.below(cluster_.members().size())]; !member->spare) return *member;
  }
}

Member* Faults::any_forgetful() { return forgetful_.empty() ? nullptr : forgetful_[rng_.below(forgetful_.size())]; }

Duration Faults::a_while() { return world_.between(0us, rng_.chance(0.5) ? 300ms : 5000ms); }

void Faults::later(Duration delay, Task undo) {
  world_.after(delay, [this, round = round_, undo = std::move(undo)]() mutable {
    if (round == round_) undo();
  });
}

void Faults::start_later(Member& member) {
  later(a_while(), [&member] { member.start(); });
}

void Faults::crash() {
  Member& member = any();
  // Some trials have large jobs, and a node is then often killed while the changes of one lie in an overflow file.
  const auto overflow = [&] {
    const machine::Machine* machine = member.node() != nullptr ? member.node()->machine() : nullptr;
    return machine != nullptr ? &machine->cache().overflow() : nullptr;
  };
  if (overflow() != nullptr && overflow()->bytes_written() > 0)
    world_.run_until([&] { return overflow() == nullptr || (overflow()->disk_bytes() > 0 && rng_.chance(0.01)); }, 1s);
  member.crash(rng_.chance(0.5));
  start_later(member);
}

void Faults::stop_cleanly() {
  Member& member = any();
  member.stop();
  start_later(member);
}

void Faults::power_off_all() {
  const bool replicas_only = rng_.chance(0.5);
  for (Member* member : cluster_.members()) {
    if (replicas_only && !member->is_replica) continue;
    member->crash(true);
    start_later(*member);
  }
}

void Faults::pause() {
  Member& member = any();
  member.pause();
  later(a_while(), [&member] { member.resume(); });
}

// Clients still reach every node, so one that is cut off gets its chance to answer wrongly.
void Faults::isolate_any() { isolate(any(), a_while()); }

// It wakes to the last words of its peers, which are old by then, and to clients.
void Faults::pause_and_isolate() {
  Member& member = any();
  for (const Member& replica : cluster_.replicas()) {
    if (&replica != &member) world_.network().stall(replica.machine.name(), member.machine.name(), 250ms);
  }
  world_.run_for(240ms);
  member.pause();
  const Duration length = world_.between(1s, 4s);
  later(250ms, [this, &member, length] { isolate(member, length + 2s); });
  later(length, [&member] { member.resume(); });
}

void Faults::isolate(const Member& member, Duration length) {
  const Bytes& name = member.machine.name();
  for (const Member* other : cluster_.members()) {
    if (other->machine.name() == name) continue;
    world_.network().stall(name, other->machine.name(), length);
    world_.network().stall(other->machine.name(), name, length);
  }
}

void Faults::cut_one_way() {
  const Bytes& from = any().machine.name();
  const Bytes& to = any().machine.name();
  if (from != to) world_.network().stall(from, to, a_while());
}

void Faults::partition() {
  std::array<std::vector<Bytes>, 2> sides;
  for (const Member* member : cluster_.members()) sides.at(rng_.below(2)).push_back(member->machine.name());
  world_.network().partition(sides[0], sides[1]);
  later(a_while(), [this] { world_.network().heal(); });
}

void Faults::reset_connections() {
  const Bytes& name = any().machine.name();
  for (const Member* other : cluster_.members()) {
    if (other->machine.name() != name && rng_.chance(0.7)) world_.network().reset(name, other->machine.name());
  }
}

void Faults::limp() {
  Processor& processor = any().machine.loop().processor();
  processor.limp(world_.between(10ms, 60ms), world_.between(100ms, 200ms));
  later(world_.between(1s, 6s), [&processor] { processor.limp(0us, 1s); });
}

void Faults::slow_disk() {
  Disk& disk = any().machine.disk();
  disk.timing() = {.read = {1ms, 8ms}, .write = {1ms, 5ms}, .sync = {5ms, 80ms}};
  later(a_while(), [this, &disk] { disk.timing() = cluster_.disk_timing(); });
}

void Faults::hang_disk() {
  Member& member = any();
  if (!member.is_replica) return;
  member.machine.disk().hang(true);
  later(2 * a_while(), [&member] { member.machine.disk().hang(false); });
}

void Faults::block_ports() {
  Member& member = any();
  if (!member.is_replica) return;
  world_.network().block_ports(member.machine.name());
  later(2 * a_while(), [this] { world_.network().heal(); });
}

// A replica's address leads to another member.
void Faults::misroute() {
  const Bytes& name = cluster_.replicas()[rng_.below(cluster_.replicas().size())].machine.name();
  world_.network().divert(name, any().machine.name());
  for (const Member* other : cluster_.members()) world_.network().reset(name, other->machine.name());
  later(2 * a_while(), [this, &name] { world_.network().divert(name, name); });
}

// A second process takes a replica's name and address, on a copy of its disk or an empty one, while the first runs on.
void Faults::duplicate() {
  Member* member = any_forgetful();
  if (member == nullptr || !member->is_replica || member->spare || duplicate_ != nullptr) return;
  duplicate_ = &cluster_.duplicate(*member, rng_.chance(0.5) ? member->machine.disk().copy() : DiskImage{});
  const Bytes& name = member->machine.name();
  log_info("{} runs as {}", duplicate_->machine.name(), name);
  world_.network().divert(name, duplicate_->machine.name());
  if (rng_.chance(0.5)) isolate(*member, a_while());
  later(2 * a_while(), [this, &name] {
    world_.network().divert(name, name);
    end_duplicate();
  });
}

void Faults::end_duplicate() {
  if (duplicate_ != nullptr) std::exchange(duplicate_, nullptr)->crash(rng_.chance(0.5));
}

// A replica and a node meet one fate.
void Faults::strike_shared_machine() {
  Member& replica = any();
  if (!replica.is_replica) return;
  const uint64_t kind = rng_.below(3);
  const Duration length = a_while();
  for (Member* member : {&replica, &cluster_.node(rng_.below(cluster_.nodes().size()))}) {
    if (kind == 0) member->crash(true);
    if (kind == 1) member->pause();
    if (kind == 2) isolate(*member, length);
    if (kind < 2) later(length, [member, kind] { kind == 0 ? member->start() : member->resume(); });
  }
}

void Faults::fail_writes() {
  Member& member = any();
  Disk& disk = member.machine.disk();
  rng_.chance(0.5) ? disk.fail_syncs(true) : disk.set_capacity(disk.used_bytes());
  told_to_stop_.insert(&member);
  later(a_while(), [&disk] { mend(disk); });
}

void Faults::fail_reads() {
  Member* member = any_forgetful();
  if (member == nullptr) return;
  member->machine.disk().fail_reads(true);
  corrupted_.insert(member);
  later(a_while(), [member] { mend(member->machine.disk()); });
}

void Faults::flaky_disk() {
  Member& member = cluster_.node(rng_.below(cluster_.nodes().size()));
  if (member.spare) return;
  const bool reads_too = std::ranges::count(forgetful_, &member) > 0 && rng_.chance(0.7);
  member.machine.disk().fail_at_random(0.3 / static_cast<double>(1 << rng_.below(9)), reads_too);
  (reads_too ? corrupted_ : told_to_stop_).insert(&member);
  later(3 * a_while(), [&member] { mend(member.machine.disk()); });
}

// After so many calls to its disk, and again as it recovers: in a flush, a merge or a copy of a peer.
void Faults::cut_power_at_a_step() {
  Member& member = cluster_.node(rng_.below(cluster_.nodes().size()));
  if (member.spare) return;
  for (uint64_t times = 1 + rng_.below(5); times > 0; --times) {
    member.start();
    const uint64_t step = member.machine.disk().changes() + 1 + rng_.below(rng_.chance(0.5) ? 8 : 60);
    world_.run_until([&] { return member.machine.disk().changes() >= step; }, 1s);
    member.crash(rng_.chance(0.8));
  }
  member.start();
}

// One that serves is refused, so mostly it is first silenced, for about as long as the leader takes to miss it.
void Faults::remove_node() {
  Member* member = any_forgetful();
  if (member == nullptr || member->is_replica) return;
  told_to_stop_.insert(member);
  const uint64_t kind = rng_.below(5);
  const Duration length = world_.between(1500ms, 5s);
  if (kind == 0) member->stop();
  if (kind == 1) member->crash(rng_.chance(0.5));
  if (kind == 2) member->pause();
  if (kind == 3) isolate(*member, length);
  if (kind < 3) later(length, [member, kind] { kind == 2 ? member->resume() : member->start(); });
  reshuffle_.remove_node(*member);
}

// It restarts on its directory at new addresses. The operator removes each old one.
void Faults::move_node() {
  Member& member = cluster_.node(rng_.below(cluster_.nodes().size()));
  if (std::ranges::count(forgetful_, &member) > 0 || may_stop(member)) return;
  const auto may_move = [&] {
    return member.node() != nullptr && member.node()->state() == feed::NodeState::kServing &&
           reshuffle_.may_move_a_node();
  };
  for (uint64_t moves = 1 + rng_.below(3); moves > 0 && may_move(); --moves) {
    Bytes former_address = member.node_options.self.peer_address;
    member.crash(rng_.chance(0.5));
    member.move();
    member.start();
    reshuffle_.remove_former_address(member, std::move(former_address));
    world_.run_until(may_move, a_while());
  }
}

// One after the other, nodes stop or die for long enough to be dropped. It may be most of them.
void Faults::thin_out_nodes() {
  std::deque<Member>& nodes = cluster_.nodes();
  for (size_t next = rng_.below(nodes.size()), count = rng_.below(nodes.size()); count > 0; --count) {
    Member& member = nodes[next++ % nodes.size()];
    if (member.spare) continue;
    rng_.chance(0.5) ? member.stop() : member.crash(rng_.chance(0.5));
    later(world_.between(3s, 8s), [&member] { member.start(); });
    if (rng_.chance(0.5)) world_.run_for(world_.between(0s, 2500ms));
  }
  if (rng_.chance(0.5)) move_node();
}

// The other nodes join the first. The worst moment to lose power is just as they begin to serve.
void Faults::grow() {
  std::deque<Member>& nodes = cluster_.nodes();
  if (!nodes.back().spare) return;
  for (Member& node : nodes) {
    if (std::exchange(node.spare, false)) node.start();
  }
  if (rng_.chance(0.3)) return;
  const auto serves = [](const Member& member) {
    return member.node() != nullptr && member.node()->state() == feed::NodeState::kServing;
  };
  world_.run_until([&] { return std::ranges::all_of(nodes, serves); }, 2s);
  for (Member* member : cluster_.members()) {
    member->crash(true);
    if (member->is_replica || member == &nodes.front()) member->start();
  }
}

void Faults::keep_disk_copy() {
  if (Member* member = any_forgetful()) disk_copies_[member].push_back(member->machine.disk().copy());
}

void Faults::lose_disk() {
  Member* member = any_forgetful();
  if (member == nullptr) return;
  const std::vector<DiskImage>& copies = disk_copies_[member];
  const size_t choice = rng_.below(copies.size() + 1);
  member->lose_disk(rng_.chance(0.5), choice < copies.size() ? copies[choice] : DiskImage{});
  start_later(*member);
}

void Faults::flip_bit() {
  Member* member = any_forgetful();
  if (member == nullptr) return;
  Disk& disk = member->machine.disk();
  const std::vector<Bytes> paths = disk.paths();
  if (paths.empty()) return;
  const Bytes& path = paths[rng_.below(paths.size())];
  const auto file = disk.open(path, io::Access::kBuffered);
  const uint64_t size = file.ok() ? (*file)->size() : 0;
  if (size == 0) return;
  if (member->is_replica && rng_.chance(0.3)) {
    disk.spoil_sector(path, rng_.below(size));
  } else {
    disk.flip_bit(path, rng_.below(size), static_cast<int>(rng_.below(8)));
  }
  corrupted_.insert(member);
}

}  // namespace lockstep::sim
