#include "node/machine/prefetcher.h"

#include "common/base/codec.h"
#include "node/machine/named_keys.h"

namespace lockstep::machine {
namespace {

constexpr size_t kGatheredMax = 64;
constexpr size_t kKeysMax = 4096;  // of one request; it finds the rest when it runs
constexpr size_t kNameBytesMax = kKiB;

}  // namespace

Prefetcher::Prefetcher(const DryRun::Ground& ground)
    : cache_(ground.cache),
      runner_(ground.runner),
      state_(ground.state),
      alarm_(ground.env.loop.alarm([this] { look_up(); })) {}

void Prefetcher::add(const Request& request) {
  // Only a command on a key can find a tree's pages. A scan's listing would end with the hold.
  const bool on_a_key = request.steps.size() == 1 && request.steps[0].command->keys.first != 0;
  if (on_a_key && depths_.is_deep(Depths::kind_of(request))) return run_dry(request);
  if (keys_.empty()) alarm_->this_turn();
  size_t count = 0;
  for_each_named_key(request, state_.catalog, [&](store::Space space, View key) {
    if (++count > kKeysMax || key.size() > kNameBytesMax) return;
    if (keys_.size() == kGatheredMax) look_up();
    keys_.push_back({hash64(key), space, cache::Expected::Use::kLookup});
    Encoder(names_).string(key);
  });
}

void Prefetcher::look_up() {
  cache_.warm(keys_);
  Decoder names(names_);
  for (const cache::Expected& key : keys_) {
    const View name = names.string();
    if (key.state == cache::Expected::State::kCold) runner_.txn().read_ahead(key.space, name);
  }
  keys_.clear();
  names_.clear();
}

void Prefetcher::run_dry(const Request& request) {
  cache::Hold passing(cache_, [] {});
  const auto make_hold = [&]() -> cache::Hold& { return passing; };
  const uint16_t kind = Depths::kind_of(request);
  if (!runner_.load_keys(request, make_hold) || !depths_.spend(kind)) return;
  resp::Reply unwritten(nullptr, nullptr);
  Outcome outcome;
  const Runner::Run how{
      .purpose = Runner::Purpose::kScout, .now = state_.time, .clock = state_.time, .version = state_.version};
  if (runner_.run(&request, how, unwritten, outcome, make_hold) == Runner::End::kCold) depths_.went_deep(kind);
}

}  // namespace lockstep::machine
