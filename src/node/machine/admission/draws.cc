#include "node/machine/admission/draws.h"

#include "node/machine/once/once.h"
#include "node/machine/run/named_keys.h"

namespace lockstep::machine {
namespace {

constexpr size_t kSeedsMax = 8192;  // in half a megabyte

}  // namespace

bool Draws::has_seed_by_number(const Request& request) const {
  return request.once && state_.draw_secret != 0 && hides_keys(request);
}

std::optional<uint64_t> Draws::seed_for(const Request& request, Instant now) {
  if (has_seed_by_number(request))
    return hash64(bytes_of(request.once->sequence), hash64(request.once->client, state_.draw_secret));
  forget_old(now);
  if (unclaimed_.empty()) return std::nullopt;
  const uint64_t fingerprint = fingerprint_of(request);
  const auto found = unclaimed_.lower_bound({fingerprint, 0});
  if (found == unclaimed_.end() || found->first != fingerprint) return std::nullopt;
  return unclaimed_.extract(found).value().second;
}

void Draws::on_refused(const Request* request, uint64_t seed, Instant now) {
  if (request != nullptr && !has_seed_by_number(*request) &&
      fingerprints_.emplace(seed, fingerprint_of(*request)).second)
    seeds_.emplace_back(now, seed);
  if (const auto found = fingerprints_.find(seed); found != fingerprints_.end())
    unclaimed_.emplace(found->second, seed);
  forget_old(now);
}

void Draws::forget_old(Instant now) {
  for (; !seeds_.empty() && (seeds_.size() > kSeedsMax || now - seeds_.front().first > kKept); seeds_.pop_front()) {
    const uint64_t seed = seeds_.front().second;
    unclaimed_.erase({fingerprints_.extract(seed).mapped(), seed});
  }
}

}  // namespace lockstep::machine
