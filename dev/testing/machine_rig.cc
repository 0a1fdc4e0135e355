#include "testing/machine_rig.h"

#include <absl/strings/str_split.h>

#include "common/base/check.h"
#include "log/raft/membership.h"
#include "node/data/values/digest.h"
#include "node/machine/behaviour.h"
#include "node/resp/reply_parser.h"

namespace lockstep::testing {
namespace {

constexpr Duration kPatience = 1000s;

}  // namespace

Words split(const Bytes& text) { return absl::StrSplit(text, ' '); }

Parsed::Parsed(std::vector<Words> commands, bool transaction) : commands_(std::move(commands)) {
  for (const Words& words : commands_) {
    const std::vector<View>& args = args_.emplace_back(words.begin(), words.end());
    if (const commands::Command* command = commands::lookup(args)) steps_.push_back({command, args});
  }
  request = {.steps = steps_, .transaction = transaction};
}

WrittenLog::WrittenLog(uint64_t disk_bytes) {
  feed::Entry& join = add(serialize(raft::Control(raft::Join{
      "node", 1, serialize(feed::Member{.disk_bytes = disk_bytes, .behaviour_version = machine::kBehaviourVersion})})));
  join.control = *join.storage;
}

feed::Entry& WrittenLog::add(Bytes storage) {
  const Position position = entries.size() + 1;
  entries.push_back({.position = position,
                     .time = ++now,
                     .seed = position,
                     .storage = std::make_shared<const Bytes>(std::move(storage))});
  return entries.back();
}

void WrittenLog::propose(Bytes payload) {
  feed::Entry& entry = add(std::move(payload));
  entry.proposals.push_back({1, ++sequence_, *entry.storage});
}

void WrittenLog::write(const std::vector<Words>& commands) {
  Bytes payload;
  for (const Words& words : commands) machine::encode_request(Parsed({words}).request, payload);
  propose(std::move(payload));
}

void WrittenLog::upgrade() {
  Bytes payload;
  machine::encode_signal(machine::Kind::kUpgrade, {}, payload);
  propose(std::move(payload));
}

void WrittenLog::repeat_last() {
  entries.push_back(entries.back());
  ++entries.back().position;
  entries.back().time = ++now;
}

MachineRig::MachineRig(sim::World& in, Options given)
    : world(in), host(fmt::format("node{}", in.machines().size())), env(in.add_machine(host).env()), options(given) {
  restart();
}

MachineRig::~MachineRig() = default;

void MachineRig::restart() {
  machine.reset();
  std::unique_ptr<store::Store> store =
      options.on_disk
          ? store::open(env, {.directory = "store", .read_delay = options.read_delay}).value()
          : std::make_unique<MemoryStore>(
                env.loop, MemoryStore::Options{.read_delay = options.read_delay, .write_delay = 1ms}, image);
  machine = machine::Machine::open(env, std::move(store), *this).value();
  machine->set_memory(options.memory_bytes);
  received_ = machine->state().position;
}

void MachineRig::restart_as_sender() {
  machine.reset();
  outbox.abandon([](uint64_t) {});
  restart();
  pretended_ = machine->state().version;
}

void MachineRig::pretend_to_send(const feed::Entry& entry) {
  for (const feed::Proposal& proposal : entry.proposals) {
    proposed_ = proposal.sequence - 1;
    for (Decoder in(proposal.payload); !in.empty(); in.string())
      outbox.add({}, {.ticket = ++*pretended_, .expires = Instant::max()});
    CHECK(world.run_until([&] { return proposed_ == proposal.sequence; }, kPatience));
  }
}

machine::Machine::SnapshotPtr MachineRig::checkpoint() {
  machine::Machine::SnapshotPtr made;
  machine->checkpoint([&](machine::Machine::SnapshotPtr snapshot) { made = std::move(snapshot); });
  CHECK(world.run_until([&] { return made != nullptr; }, kPatience));
  return made;
}

void MachineRig::go_cold() {
  checkpoint();
  restart();
}

void MachineRig::receive(const WrittenLog& log, Position last) {
  last = std::min<Position>(last, log.entries.size());
  for (Position index = received_; pretended_ && index < last; ++index) pretend_to_send(log.entries[index]);
  while (received_ < last) machine->receive(log.entries[received_++], &outbox);
}

Duration MachineRig::play(const WrittenLog& log, Position last) {
  const Duration start = world.now();
  receive(log, last);
  CHECK(world.run_until([&] { return machine->state().position == received_; }, kPatience));
  return world.now() - start;
}

Bytes MachineRig::read(const Bytes& text) {
  const Parsed parsed({split(text)});
  Bytes out;
  resp::Reply reply(out, resp::Protocol::kResp2);
  machine::Backend::Waiter waiter{.wake = [](void*) {}};
  machine::Outcome outcome;
  for (;;) {
    const machine::Backend::Read result = machine->read(parsed.request, 0, reply, waiter, outcome);
    if (result == machine::Backend::Read::kCold) {
      CHECK(world.run_until([&] { return !waiter.hold->waiting(); }, kPatience));
    } else if (result == machine::Backend::Read::kOvertaken) {
      waiter.footing = machine::Backend::Footing::kCheckpoint;
    } else {
      return resp::describe(out);
    }
  }
}

Bytes MachineRig::digest() {
  const machine::Machine::SnapshotPtr snapshot = checkpoint();
  const machine::Checkpoint state = machine::Checkpoint::decode(snapshot->checkpoint()).value();
  return values::digest(*snapshot, state.catalog, state.time).value();
}

void MachineRig::on_damage(const Status& cause) { DIE(cause.ToString()); }

void MachineRig::on_own(uint64_t ticket, View reply, const machine::Outcome& outcome) {
  if (on_outcome) on_outcome(outcome);
  if (on_reply) on_reply(ticket, reply);
}

void MachineRig::on_signal(machine::Kind kind, feed::Incarnation /*origin*/, View /*detail*/) {
  if (kind != machine::Kind::kSweep) return;
  ++sweeps;
  swept_at = machine->state().time;
}

void MachineRig::on_entry_applied() {
  outbox.settle(machine->state().roster.seats().at(1).next_sequence, [](uint64_t) { DIE("a request got no reply"); });
  if (on_entry) on_entry();
}

uint64_t MachineRig::propose(Bytes payload) {
  if (on_proposal) on_proposal(std::move(payload));
  return ++proposed_;
}

}  // namespace lockstep::testing
