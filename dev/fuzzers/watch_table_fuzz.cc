// Any notes leave a watch table that a checkpoint keeps whole, and any bytes are safe to decode as one.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/base/check.h"
#include "node/machine/watch_table.h"

using namespace lockstep;

namespace {

Bytes encoded(const machine::WatchTable& table) {
  Bytes bytes;
  Encoder out(bytes);
  table.encode(out);
  return bytes;
}

std::optional<machine::WatchTable> decoded(View bytes) {
  machine::WatchTable table;
  Decoder in(bytes);
  table.decode(in);
  return in.finished() ? std::optional(std::move(table)) : std::nullopt;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  decoded({reinterpret_cast<const char*>(data), size});
  FuzzedDataProvider input(data, size);
  const auto choose = [&](uint64_t bound) { return input.ConsumeIntegralInRange<uint64_t>(0, bound - 1); };
  machine::WatchTable steady;
  machine::WatchTable restarted;
  UnixMs now = 0;
  for (keyspace::Version version = 1; input.remaining_bytes() > 0; ++version) {
    now += static_cast<UnixMs>(choose(256) * choose(256));
    const feed::Incarnation origin = choose(3);
    const Bytes note = machine::kWatchNoteKind + input.ConsumeRandomLengthString(64);
    const machine::Guard executed{.commands = choose(2), .watch = choose(8)};
    const machine::Request request{.guard = machine::Guard{.commands = choose(2), .address = choose(2), .number = 1}};
    for (machine::WatchTable* table : {&steady, &restarted}) {
      table->on_time(now);
      table->on_transaction(executed, {});
      table->on_note(origin, note, version, now);
    }
    restarted = decoded(encoded(restarted)).value();
    CHECK(encoded(steady) == encoded(restarted));
    CHECK(steady.watches_met_by(request, origin) == restarted.watches_met_by(request, origin));
  }
  return 0;
}
