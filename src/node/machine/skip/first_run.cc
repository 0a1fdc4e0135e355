#include "node/machine/skip/first_run.h"

#include <ranges>

#include "common/base/codec.h"
#include "common/base/numbers.h"

namespace lockstep::machine {
namespace {

constexpr View kNotice = "refused ";

}  // namespace

void each_operation(const feed::Entry& entry, feed::Roster& roster,
                    Visitor<void(OperationId, feed::Incarnation origin, View bytes)> visit) {
  roster.observe(entry);
  uint32_t index = 0;
  for (const feed::Proposal& proposal : entry.proposals) {
    if (!roster.accept(proposal)) continue;
    for (Decoder in(proposal.payload); !in.empty();) visit({entry.position, index++}, proposal.origin, in.string());
  }
}

std::optional<Fence> fence_in(const Operation& operation) {
  if (operation.kind != Kind::kAdmission) return std::nullopt;
  const std::optional<Word> word = deserialize<Word>(operation.detail);
  const auto* fence = word ? std::get_if<Fence>(&*word) : nullptr;
  return fence != nullptr ? std::optional(*fence) : std::nullopt;
}

std::optional<Notice> notice_for(const Outcome& outcome) {
  if (outcome.turned_down || outcome.blocked) return Notice{outcome.version};
  if (outcome.refused_steps.empty()) return std::nullopt;
  return Notice{outcome.version, {outcome.refused_steps.begin(), outcome.refused_steps.end()}};
}

std::optional<Notice> notice_in(View operation) {
  if (!operation.starts_with(static_cast<char>(Kind::kPlace)) || !operation.substr(1).starts_with(kNotice))
    return std::nullopt;
  std::optional<Notice> notice;
  for (const auto word : std::views::split(operation.substr(1 + kNotice.size()), ' ')) {
    const std::optional<int64_t> number = parse_integer(View(word.begin(), word.end()));
    if (!number) return std::nullopt;
    if (notice) {
      notice->steps.push_back(static_cast<uint32_t>(*number));
    } else {
      notice = Notice{static_cast<keyspace::Version>(*number)};
    }
  }
  return notice;
}

bool shows_past(View bytes, OperationId place, keyspace::Version version) {
  if (const std::optional<Notice> notice = notice_in(bytes)) return notice->version >= version;
  Operation operation;
  if (kind_of(bytes) == Kind::kRequest || !operation.decode(bytes)) return false;
  if (const std::optional<Fence> fence = fence_in(operation)) return (fence->bounced & ~Fence::kNoBounce) >= version;
  return operation.kind == Kind::kFinding && Decoder(operation.detail).varint() >= place.position;  // that of its audit
}

bool is_vague(const feed::Roster& roster, feed::Incarnation member) {
  return !has_feature(roster.seats().at(member).member.behaviour_version, Feature::kExactFences);
}

bool fares_alike(std::span<const NoEffect> at_first, std::span<const NoEffect> in_replay) {
  return std::ranges::all_of(in_replay, [&](const NoEffect& now) {
    const auto first = std::ranges::lower_bound(at_first, now.step, {}, &NoEffect::step);
    if (first == at_first.end() || first->step != now.step) return false;
    if (first->kind != NoEffect::Kind::kPartial) return true;  // it has been kept from having an effect
    return now.kind == first->kind && now.course == first->course && now.has_failed == first->has_failed &&
           std::ranges::includes(first->unmet, now.unmet);
  });
}

bool calls_by_hash(const Step& step) { return step.command->name.starts_with("evalsha"); }

std::optional<View> script_in(const Step& step) {
  if (step.command->name == "eval" && step.args.size() > 1) return step.args[1];
  if (step.command->name == "script|load" && step.args.size() > 2) return step.args[2];
  return std::nullopt;
}

void ScriptCalls::note(const Request& request, keyspace::Version version) {
  for (const Step& step : request.steps) {
    if (!calls_by_hash(step) || step.args.size() < 2) continue;
    last_of_all_ = version;
    if (const auto digest = script::Digest::parse(step.args[1])) last_[Bytes(digest->view())] = version;
  }
}

bool ScriptCalls::awaits(const script::Digest& digest, keyspace::Version from) const {
  const auto last = last_.find(digest.view());
  return last != last_.end() && last->second >= from;
}

Rerun FirstRun::rerun_of(OperationId operation_id, keyspace::Version version, const Request& request) const {
  Rerun rerun;
  if (const auto notice = notices_.find(version); notice != notices_.end()) rerun.refused_steps = notice->second;
  for (const Step& step : request.steps) {
    const std::optional<View> source = script_in(step);
    if (!source || source->size() > cache::kValueBytesMax) continue;
    const script::Digest digest = script::Digest::of(*source);
    bool awaited = false;
    visit_calls(operation_id, [&](const ScriptCalls& calls) { awaited = awaited || calls.awaits(digest, version); });
    if (awaited) rerun.scripts.push_back(*source);
  }
  visit_calls(operation_id, [&](const ScriptCalls& calls) { rerun.keeps_scripts |= calls.awaits_any(version); });
  return rerun;
}

// Nodes of 0.4.0 tell a client that a request had no effect only after its fence or notice. So any other request ran,
// or was never answered.
FirstRun::Fate FirstRun::noted_fate_of(const Attempt& attempt) const {
  if (fenced_.contains(attempt)) return Fate::kBounced;
  const auto notice = notices_.find(attempt.version);
  return notice != notices_.end() && notice->second.empty() ? Fate::kTurnedDown : Fate::kRan;
}

}  // namespace lockstep::machine
