#include "node/storage/store/run_stack.h"

#include <algorithm>

namespace lockstep::store {
namespace {

void edit(std::shared_ptr<const Run>& run, Visitor<void(Run::Contents&)> change) {
  Run::Contents contents = run->contents();
  change(contents);
  run = std::make_shared<Run>(std::move(contents));
}

template <typename Vector, typename Range>
void append(Vector& vector, const Range& more) {
  vector.insert(vector.end(), more.begin(), more.end());
}

}  // namespace

RunStack::RunStack(Runs runs, History history, const Tables& lent, size_t joined_tables_max)
    : history_(history), next_run_id_(runs.size()), joined_tables_max_(joined_tables_max) {
  for (const auto& run : runs) adopt(run->contents().tables);
  adopt(lent);
  replace(std::move(runs));
}

const std::shared_ptr<const Runs>& RunStack::runs_with(Space space) const {
  return std::ranges::find(spilled_drops_, space) == spilled_drops_.end() ? runs_ : no_runs_;
}

std::shared_ptr<const Runs> RunStack::runs_from_any_thread() const {
  const std::lock_guard lock(mutex_);
  return runs_;
}

void RunStack::replace(Runs runs) {
  auto shared = std::make_shared<const Runs>(std::move(runs));
  const std::lock_guard lock(mutex_);
  runs_.swap(shared);
}

uint64_t RunStack::spilled_bytes() const {
  uint64_t bytes = 0;
  for (const auto& run : spilled()) bytes += run->data_bytes();
  return bytes;
}

size_t RunStack::index_of(uint64_t run_id) const {
  const auto found = std::ranges::find(*runs_, run_id, &Run::id);
  CHECK(found != runs_->end());
  return found - runs_->begin();
}

void RunStack::spill(Tables tables, std::span<const Space> dropped) {
  append(spilled_drops_, dropped);
  if (tables.empty()) return;
  adopt(tables);
  for (const auto& table : tables) written_bytes_ += table->data_bytes();
  Runs runs = *runs_;
  const Interval interval{history_.mark.position, Interval::kOpen};
  runs.insert(
      runs.begin(),
      std::make_shared<Run>(Run::Contents{
          .id = next_run_id_++, .tables = std::move(tables), .interval = interval, .written_bytes = written_bytes_}));
  if (spilled_count_ == 0 || !join_newest(runs)) ++spilled_count_;
  replace(std::move(runs));
}

void RunStack::checkpoint(Mark mark) {
  const bool begins_history = !history_.mark.is_known() || !mark.may_descend_from(history_.mark);
  if (std::exchange(spills_lack_erasures_, false) || begins_history) forget_before(mark);
  history_.mark = mark;
  Runs runs = *runs_;
  for (auto& run : std::span(runs).first(spilled_count_))
    edit(run, [&](Run::Contents& contents) { contents.interval.through = mark.position; });
  // Joined to an old run, a few changes would make all of that seem new.
  if (spilled_count_ == 1 && !mark.is_known()) join_newest(runs);
  if (!spilled_drops_.empty()) {
    for (auto& [output_id, drops] : merge_drops_) append(drops, spilled_drops_);
    for (auto& run : runs) edit(run, [&](Run::Contents& contents) { append(contents.dropped, spilled_drops_); });
  }
  spilled_drops_.clear();
  spilled_count_ = 0;
  replace(std::move(runs));
}

bool RunStack::join_newest(Runs& runs) const {
  const auto plain = [&](const auto& run) {
    return !run->parts().empty() && run->floor() == Point() && run->contents().dropped.empty() &&
           !merge_drops_.contains(run->id());
  };
  if (runs.size() < 2 || tables_.size() > joined_tables_max_ || !plain(runs[0]) || !plain(runs[1])) return false;
  if (runs[1]->parts().back().segment->last() >= runs[0]->parts().front().segment->first()) return false;
  edit(runs[1], [&](Run::Contents& contents) {
    append(contents.tables, runs[0]->contents().tables);
    contents.interval.widen(runs[0]->interval());
    contents.written_bytes = written_bytes_;
  });
  runs.erase(runs.begin());
  return true;
}

uint64_t RunStack::begin_merge(uint64_t newest_input_id) {
  const size_t index = index_of(newest_input_id);
  if (index < spilled_count_) ++spilled_count_;
  Runs runs = *runs_;
  runs.insert(runs.begin() + static_cast<ptrdiff_t>(index),
              std::make_shared<Run>(Run::Contents{.id = next_run_id_,
                                                  .interval = runs[index]->interval(),
                                                  .written_bytes = runs[index]->contents().written_bytes}));
  replace(std::move(runs));
  merge_drops_.try_emplace(next_run_id_);
  return next_run_id_++;
}

size_t RunStack::resume_merge(size_t index) {
  const Run& output = *(*runs_)[index];
  if (output.parts().empty() || output.floor() != Point()) return 0;
  const RunSpan below = RunSpan(*runs_).subspan(index + 1);
  const Point reached = output.parts().back().segment->last();
  const size_t count =
      std::ranges::find_if(below, [&](const auto& run) { return run->floor() <= reached; }) - below.begin();
  if (count > 0) merge_drops_.try_emplace(output.id());
  return count;
}

void RunStack::advance_merge(uint64_t output_id, size_t input_count, std::shared_ptr<Table> table,
                             std::optional<Point> floor) {
  const size_t index = index_of(output_id);
  Runs runs = *runs_;
  const auto inputs = runs.begin() + static_cast<ptrdiff_t>(index) + 1;
  if (table) adopt({table});
  edit(runs[index], [&](Run::Contents& contents) {
    if (table) contents.tables.push_back(std::move(table));
    append(contents.dropped, merge_drops_.at(output_id));
    for (const auto& input : std::span(inputs, input_count)) contents.interval.widen(input->interval());
  });
  if (floor) {
    for (auto& run : std::span(inputs, input_count)) {
      edit(run, [&](Run::Contents& contents) { contents.floor = std::max(contents.floor, *floor); });
    }
  } else {
    runs.erase(inputs, inputs + static_cast<ptrdiff_t>(input_count));
    if (index < spilled_count_) spilled_count_ -= input_count;
    merge_drops_.erase(output_id);
  }
  replace(std::move(runs));
}

void RunStack::forget_erasures_of(uint64_t run_id) {
  const Position through = (*runs_)[index_of(run_id)]->interval().through;
  through == Interval::kOpen ? void(spills_lack_erasures_ = true) : forget_before({through});
}

Tables RunStack::take_unused() {
  Tables unused;
  for (std::shared_ptr<Table>& table : tables_) {
    if (table.use_count() > 1 || table->is_lent()) continue;
    disk_bytes_ -= table->file_bytes();
    memory_bytes_ -= table->memory_bytes();
    unused.push_back(std::move(table));
  }
  std::erase(tables_, nullptr);
  return unused;
}

uint64_t RunStack::leaving_bytes() const {
  uint64_t bytes = disk_bytes_;
  for (const auto& run : *runs_) {
    for (const auto& table : run->contents().tables) bytes -= table->file_bytes();
  }
  return bytes;
}

uint64_t RunStack::leaving_memory_bytes() const {
  uint64_t bytes = memory_bytes_;
  for (const auto& run : *runs_) bytes -= run->index_bytes();
  return bytes;
}

void RunStack::adopt(const Tables& tables) {
  for (const auto& table : tables) {
    disk_bytes_ += table->file_bytes();
    memory_bytes_ += table->memory_bytes();
    tables_.push_back(table);
  }
}

}  // namespace lockstep::store
