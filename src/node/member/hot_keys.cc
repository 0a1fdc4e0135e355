#include "node/member/hot_keys.h"

#include "common/base/hash.h"
#include "common/io/files.h"

namespace lockstep::node {
namespace {

constexpr View kFileName = "hot";
constexpr size_t kBytesMax = 64 * kMiB;  // some millions of names, which a disk takes a minute or two to read
constexpr size_t kBytesMin = 16 * kKiB;  // fewer records are back within a moment anyway
constexpr Duration kListingPeriod = 60s;
constexpr size_t kListedPerTurn = 1024;
constexpr size_t kReloadedAtOnce = 128;

}  // namespace

HotKeys::HotKeys(io::Env& env, const Options& options)
    : disk_(env.disk),
      directory_(options.directory),
      bytes_max_(std::min({options.memory_bytes / 64, options.self.disk_bytes / 1024, kBytesMax})),
      next_reload_(env.loop.alarm([this] { reload_some(); })),
      next_listing_(env.loop.alarm([this] { list_periodically(); })),
      worker_(env.loop.worker("hot-keys", io::Urgency::kPrompt)) {}

void HotKeys::attach(cache::Cache& cache) {
  cache_ = &cache;
  reload_.emplace();
  auto names = std::make_shared<Bytes>();
  worker_->run([this, names] { *names = io::read_sealed(disk_, directory_, kFileName).value_or(Bytes()); },
               [this, names, attachment = ++attachments_] {
                 if (!reload_ || attachment != attachments_) return;
                 reload_->rest = reload_->names = std::move(*names);
                 reload_some();
               });
}

// A list that is only partly reloaded is better than the one that the cache would give.
void HotKeys::detach() {
  if (cache_ == nullptr) return;
  if (!reload_) listing_.emplace();
  while (listing_) list_some();
  reload_.reset();
  next_reload_->cancel();
  next_listing_->cancel();
  cache_ = nullptr;
}

void HotKeys::forget(Callback<void(const Status&)> done) {
  if (listing_) listing_.emplace();
  auto status = std::make_shared<Status>();
  worker_->run(
      [this, status] {
        saved_hash_ = 0;
        *status = io::remove_sealed(disk_, directory_, kFileName);
      },
      [status, done = std::move(done)]() mutable { done(*status); });
}

// It ends once the cache is full, since what clients have asked for meanwhile is worth more.
void HotKeys::reload_some() {
  // Unused records would be missing from the next list.
  for (View fetched = reload_->fetched; !fetched.empty();)
    fetched = cache::Footprint::read(
        fetched, [&](const store::Key& key) { cache_->count_as_hot(key); }, [](const auto& /*range*/) {});
  const View rest = reload_->rest;
  if (rest.empty() || cache_->memory_bytes() > cache_->budget_bytes() / 8 * 7) {
    reload_.reset();
    return next_listing_->after(kListingPeriod);
  }
  View later = rest;
  for (size_t count = 0; count < kReloadedAtOnce && !later.empty(); ++count)
    later = cache::Footprint::read(later, [](const auto& /*record*/) {}, [](const auto& /*range*/) {});
  const View part = rest.substr(0, rest.size() - later.size());
  cache::Hold& hold = reload_->hold.emplace(*cache_, [this] { next_reload_->next_turn(); });
  reload_->fetched = part.substr(0, part.size() - hold.fetch(part).size());
  reload_->rest.remove_prefix(reload_->fetched.size());
  if (!hold.waiting()) next_reload_->next_turn();
}

// So that there is a list after a crash too.
void HotKeys::list_periodically() {
  if (!listing_) listing_.emplace();
  list_some();
  listing_ ? next_listing_->next_turn() : next_listing_->after(kListingPeriod);
}

void HotKeys::list_some() {
  cache::Footprint some;
  const bool more = cache_->visit_hot(listing_->walk, kListedPerTurn, [&](const store::Key& key) { some.add(key); });
  listing_->names += some.take();
  if (more && listing_->names.size() < bytes_max_) return;
  Bytes names = std::move(listing_->names);
  listing_.reset();
  if (names.size() < kBytesMin) return;
  names.resize(std::min(names.size(), bytes_max_));  // a name that is cut short ends the list
  worker_->run(
      [this, names = std::move(names)] {
        const uint64_t hash = hash64(names);
        if (hash != saved_hash_ && io::write_sealed(disk_, directory_, kFileName, names).ok()) saved_hash_ = hash;
      },
      nullptr);
}

}  // namespace lockstep::node
