#include "node/machine/foresight.h"

#include "common/base/codec.h"
#include "common/base/numbers.h"

namespace lockstep::machine {
namespace {

constexpr View kConfirmation = "skipped ";

}  // namespace

Status Foresight::check(const Checkpoint& state, const std::set<OperationId>& skipped) {
  const Position known_from = state.catalog.since3.skips.known_from;
  for (const OperationId& id : skipped) {
    if (!has_passed(state, id) || known_from == 0 || id.position < known_from) continue;
    return failure(
        "this node's data is past operation {}.{}, which was not skipped. If no node has served with that --skip, take "
        "it off every node, and start those that cannot get past on directories that hold only an empty file `node`. "
        "If one has, start this node on an empty directory",
        id.position, id.index);
  }
  return {};
}

bool Foresight::has_passed(const Checkpoint& state, OperationId skipped) {
  const auto is_it = [&](const auto& made) { return OperationId{made.position, made.index} == skipped; };
  return skipped.position <= state.position && std::ranges::none_of(state.catalog.since3.skips.made, is_it);
}

Bytes Foresight::announcement_of(OperationId skipped) {
  return fmt::format("skip {}.{}", skipped.position, skipped.index);
}

Bytes Foresight::confirmation_of(OperationId skipped) {
  return fmt::format("{}{}.{}", kConfirmation, skipped.position, skipped.index);
}

std::vector<OperationId> Foresight::confirmed_in(const feed::Entry& entry) {
  std::vector<OperationId> confirmed;
  for (const feed::Proposal& proposal : entry.proposals) {
    for (Decoder in(proposal.payload); !in.empty();) {
      const View bytes = in.string();
      if (!bytes.starts_with(static_cast<char>(Kind::kPlace)) || !bytes.substr(1).starts_with(kConfirmation)) continue;
      const View text = bytes.substr(1 + kConfirmation.size());
      const std::optional<int64_t> position = parse_integer(text.substr(0, text.find('.')));
      const std::optional<int64_t> index = parse_integer(text.substr(text.find('.') + 1));
      if (position && index) confirmed.push_back({static_cast<Position>(*position), static_cast<uint32_t>(*index)});
    }
  }
  return confirmed;
}

Foresight::Foresight(const Checkpoint& state, const std::set<OperationId>& skipped)
    : roster_(state.roster), read_to_(state.position), version_(state.version) {
  for (const OperationId& id : skipped) {
    if (id.position > state.position) skips_[id];
  }
  for (const keyspace::Skips::Made& made : state.catalog.since3.skips.made) {
    if (made.horizon > state.position) skips_[{made.position, made.index}].horizon = made.horizon;
  }
  if (!skips_.empty()) first_held_ = skips_.begin()->first.position;
}

void Foresight::read(const feed::Entry& entry, feed::Incarnation own) {
  if (!reading_ || entry.position != read_to_ + 1) return;
  read_to_ = entry.position;
  Operation operation;
  each_operation(entry, roster_, [&](OperationId operation_id, feed::Incarnation origin, View bytes) {
    ++version_;
    if (operation_id.position < first_held_ || !operation.decode(bytes)) return;
    const std::optional<Fence> fence = fence_in(operation);
    if (fence) note(*fence, origin);
    if (const std::optional<Notice> notice = notice_in(bytes)) note(*notice);
    for (auto& [id, skip] : skips_) {
      if (operation.kind == Kind::kPlace && operation.detail == confirmation_of(id)) skip.is_confirmed = true;
      if (skip.horizon == 0 && operation.kind == Kind::kRequest)
        skip.scarcity.note(operation.request, bytes.size(), id < operation_id && is_vague(roster_, origin));
      if (operation_id < id) continue;
      if (skip.horizon == 0 || operation_id.position <= skip.horizon) skip.calls.note(operation.request, version_);
      if (skip.horizon != 0) continue;
      if (skip.version == 0) skip.version = version_;
      if (fence && fence->bounced >= skip.version && is_vague(roster_, origin)) skip.obscured = true;
      if (operation.kind == Kind::kPlace && operation.detail == announcement_of(id)) skip.announcers.insert(origin);
    }
  });
  for (auto& [id, skip] : skips_) {
    if (skip.horizon != 0 || skip.obscured || skip.announcers.empty() || roster_.seats().empty()) continue;
    const auto is_awaited = [&](const auto& seat) { return skip.awaits(seat.first); };
    if (std::ranges::none_of(roster_.seats(), is_awaited)) skip.horizon = entry.position;
  }
  // A horizon that came with the copy may still lie ahead.
  const auto is_ahead = [&](const auto& skip) { return skip.second.horizon == 0 || skip.second.horizon > read_to_; };
  reading_ = entry.position < own || std::ranges::any_of(skips_, is_ahead);
}

std::vector<Bytes> Foresight::awaited() const {
  std::vector<Bytes> addresses;
  for (const auto& seat : roster_.seats()) {
    if (std::ranges::any_of(skips_, [&](const auto& skip) { return skip.second.awaits(seat.first); }))
      addresses.push_back(seat.second.member.peer_address);
  }
  return addresses;
}

Status Foresight::obstacle() const {
  for (const auto& [id, skip] : skips_) {
    if (!skip.obscured) continue;
    return failure(
        "a node of release 0.3.0 got past operation {}.{}, and its log does not show which of the later writes ran, so "
        "skipping it could lose or double some. Nothing was changed. If that node ran it, take --skip off every node; "
        "`lockstep restore --skip` can still undo it. If it had the same --skip, start one node with 0.3.0 again",
        id.position, id.index);
  }
  return {};
}

Status Foresight::go_on(const keyspace::Catalog& catalog, const cache::Cache& cache) {
  for (const auto& [id, skip] : skips_) {
    if (skip.is_confirmed || !skip.scarcity.is_possible(catalog, cache)) continue;
    return failure(
        "the cluster may have lacked room or scripts after operation {}.{}, and the log of an older release does not "
        "show which writes were refused for that, so skipping it could apply some. Nothing was changed. If a node ran "
        "it, take "
        "--skip off every node; `lockstep restore --skip` can still undo it. If none can, start one node with that "
        "release and the same --skip",
        id.position, id.index);
  }
  first_held_ = UINT64_MAX;
  return {};
}

// Whoever sent a request before a horizon has left by then, so all its fences and notices have been read.
Precedent::Fate Foresight::fate_of(OperationId operation_id, const Attempt& attempt) const {
  for (const auto& [id, skip] : skips_) {
    if (id <= operation_id && operation_id.position <= skip.horizon) return noted_fate_of(attempt);
  }
  return Fate::kOpen;
}

// Each skip has its own calls, since a copy may have been saved before the next was given.
void Foresight::visit_calls(OperationId operation_id, Visitor<void(const ScriptCalls&)> visit) const {
  for (const auto& [id, skip] : skips_) {
    if (id <= operation_id) visit(skip.calls);
  }
}

void Foresight::on_entry_applied(Position position, keyspace::Skips& skips) {
  for (const auto& [id, skip] : skips_) {
    if (id.position == position) skips.made.push_back({id.position, id.index, skip.horizon});
  }
}

}  // namespace lockstep::machine
