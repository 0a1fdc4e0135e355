#include "node/server/commands/hot_keys.h"

#include <cmath>

#include "common/base/codec.h"
#include "common/base/hash.h"
#include "node/commands/arguments.h"
#include "node/server/clients.h"

namespace lockstep::server {
namespace {

constexpr Duration kHalfLife = 10s;
constexpr Duration kSpanMin = 1s;
constexpr float kLeadMin = 0.25;  // below it a key is forgotten
constexpr int kFrequencyMax = 255;
// These bound the work for one sample.
constexpr size_t kArgumentsMax = 1024;
constexpr size_t kOperationBytesMax = kMiB;
constexpr size_t kListedByDefault = 10;

uint32_t tag_of(uint64_t hash) { return static_cast<uint32_t>(hash >> 32); }

void visit_keys(const commands::Command& command, resp::Args args, int database,
                Visitor<void(const HotKeys::Key&)> visit) {
  commands::for_each_key(command, args, [&](size_t index) {
    if (index < kArgumentsMax) visit(HotKeys::Key::of(database, args[index]));
  });
}

// `redis-cli --hotkeys` asks about every key, so a key is taken to exist unless memory shows that it does not.
Flow object_frequency(Call& call) {
  if (const auto cause = call.connection.read_refusal()) return call.connection.refuse(*cause);
  const int database = call.session.database;
  const View key = call.args[2];
  resp::Reply reply = call.reply();
  call.clients.backend.is_known_absent(database, key) ? reply.null()
                                                      : reply.integer(call.clients.hot_keys.frequency(database, key));
  return Flow::kDone;
}

bool is_cut(View name) { return name.size() > HotKeys::kNameBytesMax; }

// A pattern may match the beginning of a name and not all of it.
bool may_see(const Session& session, View name) {
  const commands::Rules* rules = session.rules;
  return rules == nullptr || rules->allows_every_key() || (!is_cut(name) && rules->allows_key(name, false));
}

void list_hot_keys(Call& call) {
  if (call.args.size() > 3) refuse(commands::wrong_arity(call.command->name));
  const size_t wanted = call.args.size() == 3 ? commands::to_count(call.args[2]) : kListedByDefault;
  std::vector<HotKeys::Rates> shown;
  for (const HotKeys::Rates& key : call.clients.hot_keys.busiest_first(call.session.database)) {
    if (shown.size() < wanted && may_see(call.session, key.name)) shown.push_back(key);
  }
  resp::Reply reply = call.reply();
  reply.array(shown.size());
  for (const auto& [name, reads, writes] : shown) {
    reply.array(3);
    is_cut(name) ? reply.bulk(fmt::format("{}...", name.substr(0, HotKeys::kNameBytesMax))) : reply.bulk(name);
    reply.integer(std::llround(reads));
    reply.integer(std::llround(writes));
  }
}

}  // namespace

HotKeys::Key HotKeys::Key::of(int database, View name) {
  return {hash64(name, database), database, name.substr(0, kNameBytesMax + 1)};
}

void HotKeys::Sampler::pick(const commands::Command& command, resp::Args args, int database,
                            Visitor<void(const Key&)> picked) {
  until_sample_ = gaps_.next();
  if (command.has(commands::kRead) && !command.has(commands::kWrite) && command.name != "object|freq")
    visit_keys(command, args, database, picked);
}

void HotKeys::Reads::add(const Key& key) { Encoder(encoded_).fixed(key.hash).fixed(key.database).string(key.name); }

void HotKeys::count_reads(const Reads& reads) {
  for (Decoder in(reads.encoded_); !in.empty();) count_read({in.fixed<uint64_t>(), in.fixed<int>(), in.string()});
}

void HotKeys::count_writes(View operation) {
  machine::Operation decoded;
  if (operation.size() > kOperationBytesMax || !decoded.decode(operation) || decoded.kind != machine::Kind::kRequest)
    return;
  int database = decoded.request.database;
  for (const auto& [command, args] : decoded.request.steps) {
    if (command->name == "select") database = static_cast<int>(parse_integer(args[1]).value_or(database));
    if (command->has(commands::kWrite))
      visit_keys(*command, args, database, [this](const Key& key) { count(key, &Slot::writes); });
  }
}

void HotKeys::count(const Key& key, float Slot::* uses) {
  if (!halving_->pending()) {
    since_ = loop_.now();
    halving_->after(kHalfLife);
  }
  Slot& slot = slots_[key.hash % kSlots];
  if (slot.lead <= 0) {
    slot = {.tag = tag_of(key.hash)};
  } else if (slot.tag != tag_of(key.hash)) {
    slot.lead -= 1;
    return;
  } else if (!slot.key) {
    slot.key = std::make_unique<Named>(key.database, Bytes(key.name));
  }
  slot.lead += 1;
  slot.*uses += 1;
}

void HotKeys::halve() {
  since_ += (loop_.now() - since_) / 2;
  bool has_any = false;
  for (Slot& slot : slots_) {
    for (float* count : {&slot.lead, &slot.reads, &slot.writes}) *count /= 2;
    if (slot.lead < kLeadMin) slot = {};
    has_any = has_any || slot.lead > 0;
  }
  if (has_any) halving_->after(kHalfLife);
}

std::vector<HotKeys::Rates> HotKeys::busiest_first(int database) const {
  const std::chrono::duration<double> span = std::max(loop_.now() - since_, kSpanMin);
  const double rate_of_one = machine::SampleGaps::kMean / span.count();
  std::vector<Rates> keys;
  for (const Slot& slot : slots_) {
    if (slot.key && slot.key->database == database)
      keys.push_back({slot.key->name, slot.reads * rate_of_one, slot.writes * rate_of_one});
  }
  std::ranges::sort(keys, std::greater{}, [](const Rates& key) { return key.reads + key.writes; });
  return keys;
}

int HotKeys::frequency(int database, View name) const {
  const uint64_t hash = Key::of(database, name).hash;
  const Slot& slot = slots_[hash % kSlots];
  if (!slot.key || slot.tag != tag_of(hash)) return 0;
  return std::min(static_cast<int>(16 * std::log2(1 + slot.reads + slot.writes)), kFrequencyMax);
}

std::vector<Handler> hot_key_handlers() {
  return {{"object|freq", object_frequency, kShowsCluster}, {"lockstep|hotkeys", list_hot_keys}};
}

}  // namespace lockstep::server
