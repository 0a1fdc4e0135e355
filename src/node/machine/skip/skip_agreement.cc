#include "node/machine/skip/skip_agreement.h"

#include <fmt/ranges.h>

#include "common/base/codec.h"
#include "common/base/numbers.h"
#include "log/raft/membership.h"
#include "node/machine/behaviour.h"

namespace lockstep::machine {
namespace {

constexpr View kConfirmation = "skipped ";
constexpr View kAdvice =
    "take --skip off every node, and start those that cannot get past on directories that hold only an empty file "
    "`node`, so that they copy one that did. To undo a mistake, use `lockstep restore --skip`";

// The start for which a place is a report, if it is one.
std::optional<feed::Incarnation> reported_in(View detail, OperationId skipped, feed::Incarnation origin) {
  const Bytes report = SkipAgreement::report_of(skipped);
  if (detail == report || detail == SkipAgreement::announcement_of(skipped)) return origin;
  const Bytes opening = report + " in ";
  return detail.starts_with(opening) ? parse_integer(detail.substr(opening.size())) : std::nullopt;
}

}  // namespace

Status SkipAgreement::check(const Checkpoint& state, const std::set<OperationId>& skipped) {
  const Position known_from = state.catalog.since3.skips.known_from;
  for (const OperationId& id : skipped) {
    if (!has_passed(state, id) || known_from == 0 || id.position < known_from) continue;
    return failure(
        "this node's data is past operation {}, which was not skipped. If other nodes have served with that --skip, "
        "start this one on an empty directory. Otherwise {}",
        id, kAdvice);
  }
  return {};
}

bool SkipAgreement::has_passed(const Checkpoint& state, OperationId skipped) {
  const auto is_it = [&](const auto& made) { return OperationId{made.position, made.index} == skipped; };
  return skipped.position <= state.position && std::ranges::none_of(state.catalog.since3.skips.made, is_it);
}

Bytes SkipAgreement::report_of(OperationId skipped) { return fmt::format("crashed {}", skipped); }

Bytes SkipAgreement::report_of(OperationId skipped, feed::Incarnation earlier) {
  return fmt::format("{} in {}", report_of(skipped), earlier);
}

Bytes SkipAgreement::announcement_of(OperationId skipped) { return fmt::format("skip {}", skipped); }

Bytes SkipAgreement::confirmation_of(OperationId skipped) { return fmt::format("{}{}", kConfirmation, skipped); }

Bytes SkipAgreement::survival_of(OperationId skipped) { return fmt::format("survived {}", skipped); }

std::vector<OperationId> SkipAgreement::confirmed_in(const feed::Entry& entry) {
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

SkipAgreement::SkipAgreement(const Checkpoint& state, const std::set<OperationId>& skipped)
    : roster_(state.roster), read_to_(state.position), version_(state.version), behaviour_(state.catalog.behaviour) {
  for (const OperationId& id : skipped) {
    if (id.position > state.position) skips_[id];
  }
  for (const keyspace::Skips::Made& made : state.catalog.since3.skips.made) {
    if (made.horizon > state.position) skips_[{made.position, made.index}].horizon = made.horizon;
  }
  if (!skips_.empty()) first_held_ = skips_.begin()->first.position;
}

void SkipAgreement::read(const feed::Entry& entry, feed::Incarnation own) {
  if (!reading_ || entry.position != read_to_ + 1) return;
  read_to_ = entry.position;
  if (has_feature(behaviour_, Feature::kSkipsAwaitAbsentNodes)) follow_absences(entry);
  Operation operation;
  each_operation(entry, roster_, [&](OperationId operation_id, feed::Incarnation origin, View bytes) {
    ++version_;
    if (kind_of(bytes) == Kind::kUpgrade) behaviour_ = std::max(behaviour_, known_to_all(roster_));
    if (operation_id.position < first_held_ || !operation.decode(bytes)) return;
    if (const std::optional<Fence> fence = fence_in(operation)) note(*fence, origin);
    if (const std::optional<Notice> notice = notice_in(bytes)) note(*notice);
    const bool is_place = operation.kind == Kind::kPlace;
    for (auto& [id, skip] : skips_) {
      if (operation_id < id) continue;
      if (is_place && operation.detail == confirmation_of(id)) skip.is_confirmed = true;
      if (skip.horizon == 0 || operation_id.position <= skip.horizon) skip.calls.note(operation.request, version_);
      if (skip.horizon != 0) continue;
      if (skip.version == 0) skip.version = version_;
      if (shows_past(bytes, id, skip.version) || (is_place && operation.detail == survival_of(id)))
        skip.was_survived = true;
      if (is_place && operation.detail == announcement_of(id)) skip.announcers.insert(origin);
      if (const auto start = is_place ? reported_in(operation.detail, id, origin) : std::nullopt)
        skip.note_report(*start);
    }
  });
  for (auto& [id, skip] : skips_) {
    if (skip.horizon == 0 && entry.position >= id.position) follow_reports(skip);
    if (skip.horizon != 0 || skip.announcers.empty() || !skip.absent.empty() || roster_.seats().empty()) continue;
    const auto is_awaited = [&](const auto& seat) { return skip.awaits(seat.first); };
    if (std::ranges::none_of(roster_.seats(), is_awaited)) skip.horizon = entry.position;
  }
  reading_ = entry.position < own || awaits_horizon();
}

// Only an operator, or a node that takes its place, ends the wait for one.
void SkipAgreement::follow_absences(const feed::Entry& entry) {
  const auto control = deserialize<raft::Control>(entry.control);
  if (!control) return;
  for (auto& [id, skip] : skips_) {
    if (entry.position <= id.position) continue;
    std::visit(Cases{[&](const raft::Remove& remove) {
                       if (remove.by_operator) return void(skip.absent.erase(remove.address));
                       for (const auto& [member, seat] : roster_.seats()) {
                         if (seat.member.peer_address == remove.address && skip.awaits(member))
                           skip.absent.insert(remove.address);
                       }
                     },
                     [&](const raft::Join& join) { skip.absent.erase(join.address); },
                     [&](const raft::CountCopies& counted) {
                       for (auto gone = std::ranges::find(counted.addresses, ""); gone != counted.addresses.end();
                            ++gone)
                         skip.absent.erase(*gone);
                     },
                     [&](const raft::Rebuild&) { skip.absent.clear(); }, [](const auto&) {}},
               *control);
  }
}

void SkipAgreement::Skip::note_report(feed::Incarnation start) {
  reporters.insert(start);
  unreported.erase(start);
}

void SkipAgreement::follow_reports(Skip& skip) const {
  for (const auto& [member, seat] : roster_.seats()) {
    if (!skip.reporters.contains(member)) skip.unreported[member] = {seat.member.peer_address, read_to_};
  }
}

// The others that have not reported are members no longer.
std::set<Bytes> SkipAgreement::awaited_reports(const Skip& skip) const {
  std::set<Bytes> addresses;
  if (skip.horizon != 0) return addresses;
  for (const auto& [incarnation, start] : skip.unreported) {
    if (start.last == read_to_ || skip.absent.contains(start.address)) addresses.insert(start.address);
  }
  return addresses;
}

// A horizon that came with the copy may still lie ahead.
bool SkipAgreement::awaits_horizon() const {
  const auto is_ahead = [&](const auto& skip) { return skip.second.horizon == 0 || skip.second.horizon > read_to_; };
  return std::ranges::any_of(skips_, is_ahead);
}

std::set<OperationId> SkipAgreement::skipped() const {
  std::set<OperationId> skipped;
  for (const auto& [id, skip] : skips_) skipped.insert(id);
  return skipped;
}

std::vector<Bytes> SkipAgreement::awaited() const {
  std::set<Bytes> addresses;
  for (const auto& [id, skip] : skips_) addresses.merge(awaited_reports(skip));
  if (!addresses.empty()) return {addresses.begin(), addresses.end()};
  for (const auto& seat : roster_.seats()) {
    if (std::ranges::any_of(skips_, [&](const auto& skip) { return skip.second.awaits(seat.first); }))
      addresses.insert(seat.second.member.peer_address);
  }
  for (const auto& [id, skip] : skips_) addresses.insert(skip.absent.begin(), skip.absent.end());
  return {addresses.begin(), addresses.end()};
}

Status SkipAgreement::obstacle() const {
  for (const auto& [id, skip] : skips_) {
    if (!skip.was_survived || skip.is_confirmed) continue;
    return failure(
        "the log shows that a node got past operation {}, so skipping it could lose or double the writes behind it. "
        "Nothing was changed: {}",
        id, kAdvice);
  }
  return {};
}

// It waits for the last report, since until then the positions can still change.
Status SkipAgreement::check_given_up(const std::set<Span>& given_up) const {
  for (const auto& [id, skip] : skips_) {
    if (skip.is_confirmed || skip.unreported.empty() || !awaited_reports(skip).empty()) continue;
    std::set<View> addresses;
    Position last = 0;
    for (const auto& [incarnation, start] : skip.unreported) {
      addresses.insert(start.address);
      last = std::max(last, start.last);
    }
    if (given_up.contains({id.position, last})) continue;
    return failure(
        "a start of {0} left no record of a crash on operation {1}, and may have answered the writes at positions {2} "
        "to {3}, which could do something else without it. Nothing was changed: start any such node that has been "
        "removed on its directory with the same --skip or, to give up those answers, add --give-up {2}-{3} on every "
        "node",
        fmt::join(addresses, " and of "), id, id.position, last);
  }
  return {};
}

bool SkipAgreement::may_announce(OperationId skipped) const {
  const auto skip = skips_.find(skipped);
  return skip != skips_.end() && skip->second.horizon == 0 && awaited_reports(skip->second).empty();
}

std::optional<OperationId> SkipAgreement::drop_untried(const std::set<OperationId>& crashed) {
  const auto is_untried = [&](const auto& skip) { return skip.second.horizon == 0 && !crashed.contains(skip.first); };
  const auto first = std::ranges::find_if(skips_, is_untried);
  if (first == skips_.end()) return std::nullopt;
  const OperationId untried = first->first;
  std::erase_if(skips_, is_untried);
  reading_ = awaits_horizon();
  return untried;
}

// Whoever sent a request before a horizon has left by then, so all its fences and notices have been read.
FirstRun::Fate SkipAgreement::fate_of(OperationId operation_id, const Attempt& attempt) const {
  for (const auto& [id, skip] : skips_) {
    if (id <= operation_id && operation_id.position <= skip.horizon) return noted_fate_of(attempt);
  }
  return Fate::kOpen;
}

// Each skip has its own calls, since a copy may have been saved before the next was given.
void SkipAgreement::visit_calls(OperationId operation_id, Visitor<void(const ScriptCalls&)> visit) const {
  for (const auto& [id, skip] : skips_) {
    if (id <= operation_id) visit(skip.calls);
  }
}

void SkipAgreement::on_entry_applied(Position position, keyspace::Skips& skips) {
  for (const auto& [id, skip] : skips_) {
    if (id.position == position) skips.made.push_back({id.position, id.index, skip.horizon});
  }
}

}  // namespace lockstep::machine
