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
    for (const auto& [epoch, reached] : all) {
      if (reached < from) continue;
      if (epoch < rebuild.term.epoch) return rebuild.position;
      is_known = true;
    }
    if (!is_known) return rebuild.position;
  }
  return std::nullopt;
}

bool Printed::is_of_another_cluster(Position from) const {
  const auto reaches = [&](const Mark& mark) { return mark.second >= from; };
  if (from == 0 || std::ranges::any_of(marks(), reaches)) return false;
  const Bytes parent = directory_.substr(0, directory_.rfind('/') + 1);
  return std::ranges::any_of(must(disk_.list(parent)), [&](const Bytes& name) {
    return disk_.list(parent + name).ok() && std::ranges::any_of(Printed(disk_, parent + name).marks(), reaches);
  });
}

void Printed::reach(raft::Stamp stamp) {
  const Mark mark{stamp.term.epoch, stamp.position};
  const std::optional<Mark> before = std::exchange(own_, mark);
  if (before == mark) return;
  must(disk_.create(path_of(mark), io::Access::kBuffered).status());
  if (!before || before->first != mark.first) must(disk_.sync_directory(directory_));
  for (const Mark& other : marks()) {
    if (other.first == mark.first && other < mark) disk_.remove(path_of(other)).IgnoreError();  // another feed may have
  }
}

std::vector<Printed::Mark> Printed::marks() const {
  std::vector<Mark> found;
  for (const Bytes& name : must(disk_.list(directory_))) {
    const std::vector<absl::string_view> parts = absl::StrSplit(name, '-');
    Mark mark;
    if (parts.size() == 3 && parts[0] == "printed" && absl::SimpleAtoi(parts[1], &mark.first) &&
        absl::SimpleAtoi(parts[2], &mark.second)) {
      found.push_back(mark);
    }
  }
  return found;
}

Bytes Printed::path_of(Mark mark) const { return fmt::format("{}/printed-{}-{}", directory_, mark.first, mark.second); }

}  // namespace lockstep::follow
