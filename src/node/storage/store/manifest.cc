#include "node/storage/store/manifest.h"

#include <algorithm>

#include "common/io/files.h"

namespace lockstep::store {
namespace {

constexpr View kFileName = "manifest";
constexpr View kMagic = "LSSTORE";
constexpr uint8_t kVersion = 2;

void encode_history(const Manifest& manifest, Encoder& out) {
  Serial<History>::put(out, manifest.history);
  for (const Manifest::RunEntry& run : manifest.runs) {
    Serial<Interval>::put(out, run.interval);
    for (const TableId& id : run.tables) out.varint(id.erasure_bytes);
  }
  out.varint(manifest.spaces.size());
  for (const Space space : manifest.spaces) out.varint(space);
  Serial<std::optional<Coverage>>::put(out, manifest.coverage);
}

void decode_history(Decoder& in, Manifest& manifest) {
  Serial<History>::get(in, manifest.history);
  if (!manifest.history.mark.is_known()) in.fail();
  for (Manifest::RunEntry& run : manifest.runs) {
    Serial<Interval>::get(in, run.interval);
    for (TableId& id : run.tables) id.erasure_bytes = in.varint();
  }
  for (size_t left = in.count(); left > 0; --left) manifest.spaces.insert(in.varint());
  Serial<std::optional<Coverage>>::get(in, manifest.coverage);
}

}  // namespace

Manifest Manifest::of(RunSpan runs, View checkpoint, const History& history) {
  Manifest manifest{.checkpoint = Bytes(checkpoint), .history = history};
  for (const auto& run : runs) {
    const Run::Contents& contents = run->contents();
    if (contents.tables.empty()) continue;
    RunEntry& entry = manifest.runs.emplace_back(RunEntry{contents.floor, contents.dropped, {}, contents.interval});
    for (const auto& table : contents.tables) entry.tables.push_back(table->id());
    for (const Run::Part& part : run->parts()) manifest.spaces.insert(part.segment->first().space);
  }
  return manifest;
}

std::set<uint64_t> Manifest::table_numbers() const {
  std::set<uint64_t> numbers;
  for (const RunEntry& run : runs) {
    for (const TableId& id : run.tables) numbers.insert(id.number);
  }
  return numbers;
}

void Manifest::make_unfinished() {
  checkpoint = kUnfinished;
  if (!coverage) coverage.emplace(Since::of(history.mark));
}

Bytes Manifest::encode() const {
  const uint8_t version = history.mark.is_known() ? kVersion : 1;
  Bytes bytes;
  Encoder out(bytes);
  out.raw(kMagic).fixed(version).string(checkpoint).varint(runs.size());
  for (const RunEntry& run : runs) {
    out.varint(run.floor.space).fixed(run.floor.hash).varint(run.dropped.size());
    for (const Space space : run.dropped) out.varint(space);
    out.varint(run.tables.size());
    for (const TableId& id : run.tables) {
      out.varint(id.number).varint(id.index.offset).varint(id.index.bytes).fixed(id.index_checksum);
    }
  }
  if (version > 1) encode_history(*this, out);
  return bytes;
}

Result<Manifest> Manifest::decode(View bytes) {
  Decoder in(bytes);
  if (in.raw(kMagic.size()) != kMagic) return failure("this is not the manifest of a Lockstep store");
  const auto version = in.fixed<uint8_t>();
  if (version == 0 || version > kVersion) {
    return failure("the store has format {} and this release reads up to {}; use a newer release", version, kVersion);
  }
  Manifest manifest{.checkpoint = Bytes(in.string())};
  for (size_t runs = in.count(); runs > 0 && in.ok(); --runs) {
    RunEntry& run = manifest.runs.emplace_back();
    run.floor = {static_cast<Space>(in.varint()), in.fixed<uint64_t>()};
    run.dropped.resize(in.count());
    for (Space& space : run.dropped) space = in.varint();
    for (size_t tables = in.count(); tables > 0 && in.ok(); --tables) {
      run.tables.push_back({in.varint(), {in.varint(), in.varint()}, in.fixed<uint64_t>()});
    }
  }
  if (version > 1) decode_history(in, manifest);
  if (!in.finished()) return absl::DataLossError("the store's manifest is malformed");
  return manifest;
}

Result<Manifest> load_manifest(io::Disk& disk, View directory) {
  const Result<Bytes> bytes = io::read_sealed(disk, directory, kFileName);
  if (absl::IsNotFound(bytes.status())) {
    // A new store saves a manifest before its first table.
    const Result<std::vector<Bytes>> names = disk.list(directory);
    if (names.ok() && std::ranges::any_of(*names, [](View name) { return table_number(name).has_value(); })) {
      return absl::DataLossError(fmt::format("{}/{} is missing", directory, kFileName));
    }
  }
  if (!bytes.ok() && io::is_to_blame(disk, fmt::format("{}/{}", directory, kFileName))) {
    return absl::DataLossError(bytes.status().message());
  }
  RETURN_IF_ERROR(bytes.status());
  return Manifest::decode(*bytes);
}

Result<Manifest> load_or_create_manifest(io::Disk& disk, View directory) {
  RETURN_IF_ERROR(disk.make_directory(directory));
  Result<Manifest> manifest = load_manifest(disk, directory);
  if (!absl::IsNotFound(manifest.status())) return manifest;
  RETURN_IF_ERROR(save_manifest(disk, directory, {}));
  return Manifest();
}

Status save_manifest(io::Disk& disk, View directory, const Manifest& manifest) {
  RETURN_IF_ERROR(disk.sync_directory(directory));  // the names of its tables must not be lost once it has its own
  return io::write_sealed(disk, directory, kFileName, manifest.encode());
}

Result<Runs> open_runs(io::Disk& disk, View directory, const Manifest& manifest, const OpenTables& open) {
  std::vector<TableId> ids;
  for (const Manifest::RunEntry& entry : manifest.runs) ids.insert(ids.end(), entry.tables.begin(), entry.tables.end());
  std::vector<Result<std::shared_ptr<Table>>> tables(ids.size());
  disk.overlap(ids.size(), [&](size_t index) {
    const auto found = open.find(ids[index].number);
    tables[index] = found != open.end() ? found->second : Table::open(disk, directory, ids[index]);
  });

  Runs runs;
  auto table = tables.begin();
  for (const Manifest::RunEntry& entry : manifest.runs) {
    Run::Contents contents{
        .id = runs.size(), .floor = entry.floor, .dropped = entry.dropped, .interval = entry.interval};
    for (; contents.tables.size() < entry.tables.size(); ++table) {
      RETURN_IF_ERROR(table->status());
      contents.tables.push_back(std::move(**table));
    }
    runs.push_back(std::make_shared<Run>(std::move(contents)));
  }
  return runs;
}

Status remove_strays(io::Disk& disk, View directory, const Manifest& manifest, const OpenTables& open) {
  // A killed process may have left the manifest unsynced, and the one before it may need these tables.
  RETURN_IF_ERROR(disk.sync_directory(directory));
  const std::set<uint64_t> named = manifest.table_numbers();
  const Result<std::vector<Bytes>> names = disk.list(directory);
  RETURN_IF_ERROR(names.status());
  std::vector<Bytes> strays;
  for (const Bytes& name : *names) {
    const std::optional<uint64_t> number = table_number(name);
    if (number && !named.contains(*number) && !open.contains(*number)) strays.push_back(name);
    if (name.starts_with("overflow-")) strays.push_back(name);  // see cache::OverflowFile
  }
  RETURN_IF_ERROR(io::remove_files(disk, directory, strays));
  // Their numbers will be used again.
  return disk.sync_directory(directory);
}

}  // namespace lockstep::store
