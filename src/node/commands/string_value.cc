#include "node/commands/string_value.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "node/commands/arguments.h"

namespace lockstep::commands {

Extent clamp_extent(int64_t first, int64_t last, uint64_t size) {
  const auto end = static_cast<int64_t>(size);
  const auto from_start = [&](int64_t index) { return std::max<int64_t>(index < 0 ? end + index : index, 0); };
  first = from_start(first);
  last = std::min(from_start(last), end - 1);
  if (first > last) return {};
  return {static_cast<uint64_t>(first), static_cast<uint64_t>(last - first + 1)};
}

bool reads_in_parts(const Call& call, const String& string, uint64_t bytes) {
  const bool is_lone_read = call.context().stretch != nullptr;
  return is_lone_read && string.is_in_pieces() && (bytes > call.txn().limit().bytes / 4 || call.txn().streams());
}

void check_grown_size(const Call& call, uint64_t bytes) {
  if (!call.context().catalog.has(Feature::kStringsInPieces) || bytes > String::kGrownBytesMax) check_value_size(bytes);
}

OwnEffect::OwnEffect(const Call& call, const keyspace::Object& before)
    : call_(call),
      existed_(call.context().effects != nullptr && before),
      holds_until_(existed_ ? before.lasts_until() : keyspace::kNever),
      muted_(call.context().effects) {}

void OwnEffect::record() {
  const keyspace::Context& context = call_.context();
  if (context.effects == nullptr) return;
  muted_.reset();
  if (!existed_) context.record(call_.db.index(), {"DEL", call_.args[1]});  // it may have expired
  const Bytes name = absl::AsciiStrToUpper(to_absl(call_.args[0]));
  std::vector<View> words(call_.args.begin(), call_.args.end());
  words[0] = name;
  context.effects->add(call_.db.index(), words, holds_until_);
}

}  // namespace lockstep::commands
