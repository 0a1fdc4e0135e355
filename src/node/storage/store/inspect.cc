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

Status salvage(io::Disk& disk, View directory, View checkpoint) {
  RETURN_IF_ERROR(disk.make_directory(directory));
  Manifest manifest = load_manifest(disk, directory).value_or(Manifest());
  manifest.checkpoint = checkpoint;
  for (Manifest::RunEntry& run : manifest.runs) {
    std::erase_if(run.tables, [&](const TableId& id) { return !inspect_table(disk, directory, id).damage.ok(); });
  }
  RETURN_IF_ERROR(save_manifest(disk, directory, manifest));
  return remove_strays(disk, directory, manifest);
}

}  // namespace lockstep::store
