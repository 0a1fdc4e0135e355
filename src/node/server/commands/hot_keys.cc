#include "node/server/commands/hot_keys.h"

#include <cmath>

#include "common/base/hash.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr uint64_t kMeanGap = 128;             // commands; it varies, so as not to fall in step with a client's loop
constexpr uint32_t kHalfLife = (1 << 15) - 1;  // keys counted; so a count fits 16 bits
constexpr int kTagShift = 16;

Flow object_frequency(Call& call) {
  const std::array<View, 2> args{"exists", call.args[2]};
  const machine::Step step{commands::lookup(args), args};
  const std::optional<Answer> exists = call.connection.ask(call.request({&step, 1}), call.intent());
  if (!exists) return Flow::kLater;
  if (exists->failed()) return call.forward(*exists);
  resp::Reply reply = call.reply();
  exists->reply.starts_with(":0") ? reply.null()
                                  : reply.integer(call.clients.hot_keys.frequency(call.session.database, args[1]));
  return Flow::kDone;
}

}  // namespace

void HotKeys::Sampler::pick(const commands::Command& command, resp::Args args, int database,
                            Visitor<void(uint64_t key)> picked) {
  until_sample_ = 1 + rng_.below((2 * kMeanGap) - 1);
  if (command.name == "object|freq") return;
  commands::for_each_key(command, args, [&](size_t index) { picked(hash64(args[index], database)); });
}

void HotKeys::count(uint64_t key) {
  Slot& slot = slots_[key % kSlots];
  if (slot.count == 0) slot.tag = key >> kTagShift;
  slot.count += slot.tag == key >> kTagShift ? 1 : -1;
  if (++counted_ < kHalfLife) return;
  counted_ = 0;
  for (Slot& each : slots_) each.count /= 2;
}

int HotKeys::frequency(int database, View key) const {
  const uint64_t hash = hash64(key, database);
  const Slot& slot = slots_[hash % kSlots];
  return slot.tag == hash >> kTagShift ? static_cast<int>(16 * std::log2(1.0 + slot.count)) : 0;
}

std::vector<Handler> hot_key_handlers() { return {{"object|freq", object_frequency}}; }

}  // namespace lockstep::server
