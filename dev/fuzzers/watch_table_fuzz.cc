// Any notes leave a watch table that a checkpoint keeps whole, and any bytes are safe to decode as one.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/base/check.h"
#include "node/machine/behaviour.h"
#include "node/machine/watch_table.h"

using namespace lockstep;

namespace {

Bytes encoded(const machine::WatchTable& table, uint32_t behaviour) {
  Bytes bytes;
  Encoder out(bytes);
  table.encode(out, behaviour);
  return bytes;
}

std::optional<machine::WatchTable> decoded(View bytes, uint32_t behaviour) {
  machine::WatchTable table;
  Decoder in(bytes);
  table.decode(in, behaviour);
  return in.finished() ? std::optional(std::move(table)) : std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  decoded({reinterpret_cast<const char*>(data), size}, machine::kBehaviourVersion);
  FuzzedDataProvider input(data, size);
  const auto choose = [&](uint64_t bound) { return input.ConsumeIntegralInRange<uint64_t>(0, bound - 1); };
  const auto behaviour = input.ConsumeIntegralInRange<uint32_t>(4, machine::kBehaviourVersion);
  machine::WatchTable steady;
  machine::WatchTable restarted;
  UnixMs now = 0;
  for (keyspace::Version version = 1; input.remaining_bytes() > 0; ++version) {
    now += static_cast<UnixMs>(choose(256) * choose(256));
    const feed::Incarnation origin = choose(3);
    const Bytes note = machine::kWatchNoteKind + input.ConsumeRandomLengthString(64);
    const machine::Request executed{.guard = machine::Guard{.commands = choose(2), .watch = choose(8)}};
    const machine::Request request{.guard = machine::Guard{.commands = choose(2), .address = choose(2), .number = 1}};
    for (machine::WatchTable* table : {&steady, &restarted}) {
      table->on_time(now, behaviour);
      table->on_transaction(executed, origin, {.discarded = version % 2 == 0}, behaviour);
      table->on_note(origin, note, version, now, behaviour);
    }
    restarted = decoded(encoded(restarted, behaviour), behaviour).value();
    CHECK(encoded(steady, behaviour) == encoded(restarted, behaviour));
    CHECK(steady.watches_met_by(request, origin) == restarted.watches_met_by(request, origin));
  }
  return 0;
}
