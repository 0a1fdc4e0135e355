#include "node/machine/request_parts.h"

#include "common/base/codec.h"

namespace lockstep::machine {
namespace {

using keyspace::kPartSpace;

constexpr size_t kPartBytes = kMiB - (4 * kKiB);  // of all but the join, which has fewer
constexpr cache::WorkLimit kNoLimit{UINT64_MAX, UINT64_MAX};

struct Name {
  feed::Incarnation origin;
  uint64_t id;
  uint64_t index;
};

// Those of a node that has left, which will never send their join.
void erase_abandoned_parts(const feed::Roster& roster, cache::Txn& txn) {
  txn.scan(kPartSpace, 0, txn.size(kPartSpace).records + 1, [&](View name, View /*head*/) {
    if (!roster.seats().contains(load<Name>(name.data()).origin)) txn.erase_unread(kPartSpace, name, kPartBytes);
  });
}

}  // namespace

void split_into_parts(View request, uint64_t id, Visitor<void(View detail, bool is_join)> send) {
  for (size_t index = 0; index <= request.size() / kPartBytes; ++index) {
    const View bytes = request.substr(index * kPartBytes, kPartBytes);
    Bytes detail;
    Encoder(detail).raw(kPart).fixed(id).varint(index).raw(bytes);
    send(detail, bytes.size() < kPartBytes);
  }
}

PartJoiner::Step PartJoiner::advance(View operation, feed::Incarnation origin, const feed::Roster& roster,
                                     cache::Cache& cache, cache::Hold& hold) {
  Decoder in(operation.substr(1 + kPart.size()));
  const Name own{origin, in.fixed<uint64_t>(), in.varint()};
  if (!in.ok() || in.rest().size() > kPartBytes) return Step::kStored;
  const bool is_join = in.rest().size() < kPartBytes;
  const Name name = is_join ? Name{origin, own.id, request_.size() / kPartBytes} : own;
  if (is_join && name.index == own.index) {
    request_.append(in.rest());
    return Step::kJoined;
  }

  cache::Txn txn(cache);
  txn.begin(kNoLimit, &hold);
  cache::Record record;
  try {
    if (!is_join && own.index == 0) erase_abandoned_parts(roster, txn);
    record = txn.find(kPartSpace, bytes_of(name));
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): without a limit, the run is cold
  }
  if (txn.cold()) {
    txn.abort_and_wait(hold);
    return Step::kCold;
  }
  const bool goes_on = is_join && record.exists();
  if (goes_on) {
    if (request_.empty()) request_.reserve((std::min(own.index, txn.size(kPartSpace).records) + 1) * kPartBytes);
    request_.append(record.value());
  }
  is_join ? record.erase() : record.assign(in.rest());
  txn.commit();
  return goes_on ? Step::kGoesOn : Step::kStored;
}

}  // namespace lockstep::machine
