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

struct Part {
  Name name;
  View bytes;

  bool is_join() const { return bytes.size() < kPartBytes; }
};

std::optional<Part> decode_part(View operation, feed::Incarnation origin) {
  Decoder in(operation.substr(1 + kPart.size()));
  const Name name{origin, in.fixed<uint64_t>(), in.varint()};
  if (!in.ok() || in.rest().size() > kPartBytes) return std::nullopt;
  return Part{name, in.rest()};
}

void erase_parts_of_others(const feed::Roster& roster, cache::Txn& txn) {
  txn.scan(kPartSpace, 0, txn.size(kPartSpace).records + 1, [&](View name, View /*head*/) {
    if (!roster.seats().contains(load<Name>(name.data()).origin)) txn.erase_unread(kPartSpace, name, kPartBytes);
  });
}

// Returns false if that was cold. It is then undone, and the hold is waiting.
bool transact(cache::Cache& cache, cache::Hold& hold, Visitor<void(cache::Txn&)> body) {
  cache::Txn txn(cache);
  txn.begin(kNoLimit, &hold);
  try {
    body(txn);
  } catch (const cache::OverWorkLimit&) {  // NOLINT(bugprone-empty-catch): without a limit, the run is cold
  }
  const bool is_cold = txn.cold();
  is_cold ? txn.abort_and_wait(hold) : txn.commit();
  return !is_cold;
}

}  // namespace

size_t argument_bytes(const Request& request) {
  size_t bytes = 0;
  for (const Step& step : request.steps) {
    for (const View arg : step.args) bytes += sizeof(View) + arg.size();
  }
  return bytes;
}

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
  const std::optional<Part> part = decode_part(operation, origin);
  if (!part) return Step::kStored;
  const Name own = part->name;
  const View bytes = part->bytes;
  const bool is_join = part->is_join();
  const Name name = is_join ? Name{origin, own.id, request_.size() / kPartBytes} : own;
  if (is_join && name.index == own.index) {
    request_.append(bytes);
    return Step::kJoined;
  }

  bool goes_on = false;
  const bool is_done = transact(cache, hold, [&](cache::Txn& txn) {
    if (!is_join && own.index == 0) erase_parts_of_others(roster, txn);  // behaviour 4 erases them only here
    cache::Record record = txn.find(kPartSpace, bytes_of(name));
    if (txn.cold()) return;
    goes_on = is_join && record.exists();
    if (goes_on) {
      if (request_.empty()) request_.reserve((std::min(own.index, txn.size(kPartSpace).records) + 1) * kPartBytes);
      request_.append(record.value());
    }
    is_join ? record.erase() : record.assign(bytes);
  });
  return !is_done ? Step::kCold : goes_on ? Step::kGoesOn : Step::kStored;
}

bool erase_abandoned_parts(const feed::Roster& roster, cache::Cache& cache, Visitor<cache::Hold&()> make_hold) {
  if (!cache.sizes().contains(kPartSpace)) return true;
  return transact(cache, make_hold(), [&](cache::Txn& txn) { erase_parts_of_others(roster, txn); });
}

std::optional<Bytes> PartCollector::add(View operation, feed::Incarnation origin) {
  const std::optional<Part> part = decode_part(operation, origin);
  if (!part) return std::nullopt;
  const auto found = begun_.try_emplace({origin, part->name.id}).first;
  Bytes& request = found->second;
  if (part->name.index != request.size() / kPartBytes) request.clear();  // it is sent again, or a part was missed
  if (part->name.index == request.size() / kPartBytes) request.append(part->bytes);
  if (!part->is_join()) return std::nullopt;
  return std::move(begun_.extract(found).mapped());
}

}  // namespace lockstep::machine
