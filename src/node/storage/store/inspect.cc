#include "node/storage/store/inspect.h"

#include "node/storage/store/cursor.h"
#include "node/storage/store/manifest.h"

namespace lockstep::store {
namespace {

Status check_table(io::Disk& disk, View directory, const TableId& id, Inspection::TableFacts& facts) {
  const Result<std::shared_ptr<Table>> table = Table::open(disk, directory, id);
  RETURN_IF_ERROR(table.status());
  facts.file_bytes = (*table)->file_bytes();
  facts.index_bytes = (*table)->memory_bytes();

  const Run run({.tables = {*table}});
  RunCursor cursor(run, {}, Window(kMiB));
  Bytes scratch;
  Point previous;
  while (cursor.next() && (cursor.record().erased() || cursor.value(scratch))) {
    ++(cursor.record().erased() ? facts.erasures : facts.values);
    const Point point = Point::of(cursor.key());
    const Run::Part* part = run.part_at(point);
    if (point < previous || part == nullptr || !part->segment->may_hold(point.hash)) {
      return absl::DataLossError(fmt::format("{} is damaged: its records do not match its index", facts.path));
    }
    previous = point;
  }
  return cursor.status();
}

Inspection::TableFacts inspect_table(io::Disk& disk, View directory, const TableId& id) {
  Inspection::TableFacts facts{.path = table_path(directory, id.number)};
  facts.damage = check_table(disk, directory, id, facts);
  return facts;
}

// Where the table has records, at most. If its own index is damaged, those of its neighbours tell.
Range range_of(io::Disk& disk, View directory, std::span<const TableId> tables, size_t place) {
  const auto span_of = [&](size_t index) -> std::optional<std::pair<Point, Point>> {
    if (index >= tables.size()) return std::nullopt;
    const Result<std::shared_ptr<Table>> table = Table::open(disk, directory, tables[index]);
    if (!table.ok()) return std::nullopt;
    return std::pair((*table)->segments().front().first(), (*table)->segments().back().last());
  };
  Range range;
  if (const auto own = span_of(place)) {
    range.from = own->first;
    if (own->second.next() != Point()) range.until = own->second.next();
    return range;
  }
  if (const auto before = place > 0 ? span_of(place - 1) : std::nullopt) range.from = before->second;
  if (const auto after = span_of(place + 1)) range.until = after->first;
  return range;
}

// Its range then lacks the values of its run's interval. It lacks the erasures too, if they had anything to hide.
void leave_out(io::Disk& disk, View directory, Manifest& manifest, size_t run, size_t place) {
  std::vector<TableId>& tables = manifest.runs[run].tables;
  const Range range = range_of(disk, directory, tables, place);
  const Position after = manifest.runs[run].interval.after;
  const bool uncovers = std::ranges::any_of(std::span(manifest.runs).subspan(run + 1), [&](const auto& older) {
    return !range.until || older.floor < *range.until;
  });
  for (auto [part, since] : manifest.coverage->within(range)) {
    since.values = std::min(since.values, after);
    if (uncovers) since.erasures.position = std::min(since.erasures.position, after);
    manifest.coverage->set(part, since);
  }
  manifest.history.horizon.raise_to(manifest.history.mark);
  tables.erase(tables.begin() + static_cast<ptrdiff_t>(place));
}

// It looks twice, since an error may pass. One that is not the table's fault, as a lack of descriptors, is returned.
Result<bool> is_lost(io::Disk& disk, View directory, const TableId& id) {
  if (inspect_table(disk, directory, id).damage.ok()) return false;
  const Status damage = inspect_table(disk, directory, id).damage;
  if (!absl::IsDataLoss(damage)) RETURN_IF_ERROR(damage);
  return !damage.ok();
}

bool is_oldest_other_damaged(io::Disk& disk, View directory, const Manifest& manifest, uint64_t suspect) {
  for (size_t run = manifest.runs.size(); run-- > 0;) {
    for (const TableId& table : manifest.runs[run].tables) {
      if (table.number != suspect) return !inspect_table(disk, directory, table).damage.ok();
    }
  }
  return false;
}

}  // namespace

Result<Inspection> inspect(io::Disk& disk, View directory) {
  Result<Manifest> manifest = load_manifest(disk, directory);
  RETURN_IF_ERROR(manifest.status());
  Inspection inspection{.checkpoint = std::move(manifest->checkpoint)};
  for (const Manifest::RunEntry& run : manifest->runs) {
    auto& tables = inspection.runs.emplace_back();
    for (const TableId& id : run.tables) tables.push_back(inspect_table(disk, directory, id));
  }
  return inspection;
}

Status check_whole(io::Disk& disk, View directory) {
  const Result<Inspection> found = inspect(disk, directory);
  RETURN_IF_ERROR(found.status());
  if (found->checkpoint == kUnfinished) return failure("it is unfinished");
  for (const auto& run : found->runs) {
    for (const Inspection::TableFacts& table : run) RETURN_IF_ERROR(table.damage);
  }
  return {};
}

Status salvage(io::Disk& disk, View directory, std::optional<uint64_t> suspect, bool is_wrong) {
  RETURN_IF_ERROR(disk.make_directory(directory));
  const Result<Manifest> found = load_manifest(disk, directory);
  if (!absl::IsDataLoss(found.status()) && !absl::IsNotFound(found.status())) RETURN_IF_ERROR(found.status());
  Manifest manifest = found.value_or(Manifest());
  const bool is_useless = !manifest.history.mark.is_known() || (is_wrong && !manifest.coverage);
  manifest.make_unfinished();
  if (suspect && is_oldest_other_damaged(disk, directory, manifest, *suspect)) suspect.reset();  // so all are read
  for (size_t run = 0; run < manifest.runs.size(); ++run) {
    const std::vector<TableId>& tables = manifest.runs[run].tables;
    for (size_t place = tables.size(); place-- > 0;) {
      if (suspect && tables[place].number != *suspect) continue;
      const Result<bool> lost = is_lost(disk, directory, tables[place]);
      RETURN_IF_ERROR(lost.status());
      if (*lost) leave_out(disk, directory, manifest, run, place);
    }
  }
  if (found.ok() && manifest.table_numbers() == found->table_numbers()) return {};
  if (is_useless) manifest = {};
  manifest.make_unfinished();
  RETURN_IF_ERROR(save_manifest(disk, directory, manifest));
  return remove_strays(disk, directory, manifest);
}

}  // namespace lockstep::store
