#include "node/machine/admission/allowances.h"

namespace lockstep::machine {
namespace {

// Bytes are charged for once they have been copied, so a small allowance has to bound them too.
constexpr uint64_t kBytesPerUnit = 8 * kKiB;

constexpr uint64_t kScriptRecords = 32;  // until behaviour 3, which has a cache::FootprintLimit instead

cache::WorkLimit limit_of(uint64_t units, uint64_t records, uint64_t disk_units) {
  return {units, units < Allowances::kOrdinaryUnits ? units * kBytesPerUnit : UINT64_MAX, records, disk_units};
}

}  // namespace

uint64_t Allowances::unforeseen_records(const Request& request, uint32_t behaviour) {
  uint64_t records = 0;
  for (const Step& step : request.steps) {
    const bool counted = !has_feature(behaviour, Feature::kFootprintLimits) && step.command->has(commands::kHidden);
    records += counted ? kScriptRecords + step.args.size() : kOrdinaryRecords;
  }
  return std::min(records, kOrdinaryRecords) + request.watches.size();
}

bool Allowances::holds(const Terms& terms) const {
  return terms.heavy() || static_cast<int16_t>(terms.until - mark()) >= 0;
}

uint64_t Allowances::grant(const Terms& terms, size_t request_bytes) const {
  if (terms.scale == 0) return 0;
  return std::max(small_units(request_bytes), holds(terms) ? uint64_t{1} << terms.scale : 0);
}

cache::WorkLimit Allowances::grant(const Request& request, size_t request_bytes, uint32_t behaviour) const {
  const uint64_t units = grant(*request.terms, request_bytes);
  const uint64_t planned = request.terms->plan ? request.terms->plan->records : 0;
  return limit_of(units, unforeseen_records(request, behaviour) + planned + planned / 8,
                  has_feature(behaviour, Feature::kDiskUnits) ? units : UINT64_MAX);
}

cache::WorkLimit Allowances::grant_plain(const Terms& terms, size_t request_bytes) const {
  const uint64_t units = grant(terms, request_bytes);
  return limit_of(units, kOrdinaryRecords, units);
}

void Allowances::spend(const Terms& terms, size_t request_bytes, uint64_t units) {
  if (!terms.heavy()) spent_ += units - std::min(units, small_units(request_bytes));
}

void Allowances::bounce(feed::Incarnation origin, uint32_t connection, keyspace::Version version) {
  bounces_[origin][connection] = version;
}

void Allowances::fence(feed::Incarnation origin, uint32_t connection, keyspace::Version bounced) {
  const auto node = bounces_.find(origin);
  if (node == bounces_.end()) return;
  const auto found = node->second.find(connection);
  if (found != node->second.end() && found->second == bounced) node->second.erase(found);
  if (node->second.empty()) bounces_.erase(node);
}

const Allowances::Bounces& Allowances::bounces_of(feed::Incarnation origin) const {
  static const Bounces kNone;
  const auto found = bounces_.find(origin);
  return found == bounces_.end() ? kNone : found->second;
}

void Allowances::keep_members(const feed::Roster& roster) {
  std::erase_if(bounces_, [&](const auto& node) { return !roster.seats().contains(node.first); });
}

}  // namespace lockstep::machine
