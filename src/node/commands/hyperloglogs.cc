#include "node/commands/arguments.h"
#include "node/commands/families.h"
#include "node/commands/string_value.h"
#include "node/data/types/hyperloglog.h"

namespace lockstep::commands {
namespace {

namespace hll = types::hyperloglog;
using keyspace::Object;

constexpr uint64_t kUnitsPerSketchRead = 16;

Object find_sketch(Call& call, View key) {
  const Object object = call.db.find(key, keyspace::Type::kString);
  if (object && (object.paged() || !hll::has_header(object.body()))) {  // a sketch is too short to be in pieces
    refuse("WRONGTYPE Key is not a valid HyperLogLog string value.");
  }
  return object;
}

bool patch(Object& object, const std::optional<hll::Patch>& change) {
  if (!change || change->bytes.empty()) return false;
  object.splice(change->offset, change->removed, change->bytes);
  return true;
}

bool raise(Call& call, Object& object, std::span<const hll::Register> registers) {
  bool changed = false;
  if (hll::is_dense(object.body())) {
    for (const hll::Register one : registers) changed |= patch(object, hll::raise_dense(object.body(), one));
  } else {
    call.txn().charge(kUnitsPerSketchRead);
    const bool in_place = registers.size() == 1 && call.context().catalog.has(Feature::kHyperLogLogsInPlace);
    if (const auto split = in_place ? hll::raise_in_run(object.body(), registers[0]) : std::nullopt) {
      changed = patch(object, split);
    } else if (const std::optional<Bytes> raised = hll::raise_sparse(object.body(), registers)) {
      object.set_body(*raised);
      changed = true;
    }
  }
  if (changed) patch(object, hll::forget_count(object.body()));
  return changed;
}

void pfadd(Call& call) {
  const View key = call.args[1];
  Object object = find_sketch(call, key);
  OwnEffect effect(call, object);
  const bool created = !object;
  if (created) object = String::put(call.db, key, hll::empty_sketch());
  std::vector<hll::Register> registers;
  registers.reserve(call.args.size());
  for (const View element : call.args.subspan(2)) {
    call.txn().charge(1 + element.size() / kKiB);
    registers.push_back(hll::register_for(element));
  }
  const bool changed = (!registers.empty() && raise(call, object, registers)) || created;
  if (changed) effect.record();
  if (changed) call.db.notify(keyspace::kString, "pfadd", key);
  call.reply.integer(changed ? 1 : 0);
}

// Returns whether any of them is dense.
bool merge_all(Call& call, hll::Registers& registers) {
  bool dense = false;
  for (const View key : call.args.subspan(1)) {
    const Object object = find_sketch(call, key);
    call.txn().charge(kUnitsPerSketchRead);
    if (!object) continue;
    hll::merge_into(registers, object.body());
    dense |= hll::is_dense(object.body());
  }
  return dense;
}

void pfcount(Call& call) {
  call.txn().charge(kUnitsPerSketchRead);
  if (call.args.size() == 2) {
    const Object object = find_sketch(call, call.args[1]);
    return call.reply.integer(object ? static_cast<int64_t>(hll::estimate(object.body())) : 0);
  }
  hll::Registers registers{};
  merge_all(call, registers);
  call.reply.integer(static_cast<int64_t>(hll::estimate(registers)));
}

void pfmerge(Call& call) {
  const View key = call.args[1];
  hll::Registers registers{};
  const bool dense = merge_all(call, registers);
  String(call.db, key, find_sketch(call, key)).assign(hll::encode(registers, dense));
  call.db.notify(keyspace::kString, "pfadd", key);
  call.reply.ok();
}

constexpr auto kCommands = std::to_array<Command>({
    {"pfadd", pfadd, -2, kWrite | kGrows | kFast, kOneKey, "key [element ...]", "Adds elements to a HyperLogLog."},
    {"pfcount", pfcount, -2, kRead, kAllKeys, "key [key ...]",
     "Estimates how many distinct elements were added to any of the keys."},
    {"pfmerge", pfmerge, -2, kWrite | kGrows, kAllKeys, "destination [source ...]",
     "Adds the elements of other HyperLogLogs to one."},
});

}  // namespace

Family hyperloglog_family() { return {"hyperloglog", kCommands}; }

}  // namespace lockstep::commands
