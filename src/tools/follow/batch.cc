#include "tools/follow/batch.h"

#include "tools/transfer/effect.h"

namespace lockstep::follow {

using keyspace::Effects;

void Batch::each(Visitor<bool(const Effects::Command&, size_t place)> visit) const {
  if (write == nullptr) return;
  size_t place = 0;
  write->visit(first, end, [&](std::span<const Effects::Command> some) {
    return std::ranges::all_of(some, [&](const auto& command) { return visit(command, place++); });
  });
}

// A new value begins with a DEL or SET, and goes on for as long as the commands name that key alone.
Staging Staging::of(Batch batch, const std::optional<Key>& open, bool goes_on) {
  Staging staging{.open = open};
  if (batch.size() == 0 || (!open && !goes_on)) return staging;
  const auto end_value = [&](size_t place) {
    if (open && !staging.finished) staging = {open, place};
    staging.open.reset();
  };
  batch.each([&](const Effects::Command& command, size_t place) {
    const std::vector<View> args(command.words.begin(), command.words.end());
    const transfer::Effect effect(*commands::lookup(args), command.database, args);
    std::optional<Key> key;
    if (effect.keys.size() == 1) key.emplace(command.database, effect.keys[0].name);
    if (effect.blind || key != staging.open) end_value(place);
    if (effect.blind) {
      staging.open = std::move(key);
      staging.open_first = place;
    }
    return true;
  });
  if (!goes_on) end_value(batch.size());
  return staging;
}

std::optional<Staging::Key> Staging::only_key(Batch batch) {
  std::optional<Key> key;
  batch.each([&](const Effects::Command& first, size_t /*place*/) {
    const std::vector<View> args(first.words.begin(), first.words.end());
    const transfer::Effect effect(*commands::lookup(args), first.database, args);
    if (effect.keys.size() == 1) key.emplace(first.database, effect.keys[0].name);
    return false;
  });
  return key && is_one_value(batch, key) ? key : std::nullopt;
}

}  // namespace lockstep::follow
