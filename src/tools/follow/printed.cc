#include "tools/follow/printed.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace lockstep::follow {

using transfer::must;

std::optional<Position> Printed::unknown_rebuild(Position from, Position copied,
                                                 std::span<const raft::Stamp> rebuilds) const {
  const std::vector<Mark> all = marks();
  for (const raft::Stamp& rebuild : rebuilds) {
    if (from < rebuild.position) continue;
    bool is_known = copied >= rebuild.position;
    for (const Mark& mark : all) {
      if (mark.reached < from) continue;
      if (mark.epoch < rebuild.term.epoch) return rebuild.position;
      is_known = true;
    }
    if (!is_known) return rebuild.position;
  }
  return std::nullopt;
}

std::optional<machine::OperationId> Printed::unknown_skip(Position from,
                                                          const std::set<machine::OperationId>& skipped) const {
  const std::vector<Mark> all = marks();
  for (const machine::OperationId& id : skipped) {
    const auto ran_it = [&](const Mark& mark) { return mark.reached >= from && mark.last_skip < id; };
    if (id.position <= from && std::ranges::any_of(all, ran_it)) return id;
  }
  return std::nullopt;
}

std::optional<Bytes> Printed::other_cluster(Position from, uint32_t ancestry) const {
  if (from == 0) return std::nullopt;
  const bool is_reached = std::ranges::any_of(marks(), [&](const Mark& mark) { return mark.reached >= from; });
  const auto may_be_its = [&](const Mark& mark) {
    return mark.reached >= from && (!is_reached || (ancestry != 0 && mark.ancestry == ancestry));
  };
  const Bytes parent = directory_.substr(0, directory_.rfind('/') + 1);
  for (const Bytes& name : must(disk_.list(parent))) {
    Bytes path = parent + name;
    if (path != directory_ && disk_.list(path).ok() && std::ranges::any_of(Printed(disk_, path).marks(), may_be_its))
      return path;
  }
  return std::nullopt;
}

void Printed::reach(const Mark& mark) {
  const auto is_alike = [&](const Mark& other) {
    return other.epoch == mark.epoch && other.last_skip == mark.last_skip;
  };
  const std::optional<Mark> before = std::exchange(own_, mark);
  if (before == mark) return;
  must(disk_.create(path_of(mark), io::Access::kBuffered).status());
  if (!before || !is_alike(*before)) must(disk_.sync_directory(directory_));
  for (const Mark& other : marks()) {
    if (is_alike(other) && other.reached < mark.reached)
      disk_.remove(path_of(other)).IgnoreError();  // another feed may have
  }
}

std::vector<Printed::Mark> Printed::marks() const {
  std::vector<Mark> found;
  for (const Bytes& name : must(disk_.list(directory_))) {
    const std::vector<absl::string_view> parts = absl::StrSplit(name, '-');
    Mark mark;
    if (parts.size() == 6 && parts[0] == "printed" && absl::SimpleAtoi(parts[1], &mark.epoch) &&
        absl::SimpleAtoi(parts[2], &mark.reached) && absl::SimpleAtoi(parts[3], &mark.last_skip.position) &&
        absl::SimpleAtoi(parts[4], &mark.last_skip.index) && absl::SimpleAtoi(parts[5], &mark.ancestry)) {
      found.push_back(mark);
    }
  }
  return found;
}

Bytes Printed::path_of(const Mark& mark) const {
  return fmt::format("{}/printed-{}-{}-{}-{}-{}", directory_, mark.epoch, mark.reached, mark.last_skip.position,
                     mark.last_skip.index, mark.ancestry);
}

}  // namespace lockstep::follow
