#include "node/storage/store/manifest.h"

#include <algorithm>
#include <set>

#include "common/io/files.h"

namespace lockstep::store {
namespace {

constexpr View kFileName = "manifest";
constexpr View kMagic = "LSSTORE";
constexpr uint8_t kVersion = 1;

}  // namespace

Manifest Manifest::of(RunSpan runs, View checkpoint) {
  Manifest manifest{.checkpoint = Bytes(checkpoint)};
  for (const auto& run : runs) {
    const Run::Contents& contents = run->contents();
    if (contents.tables.empty()) continue;
    RunEntry& entry = manifest.runs.emplace_back(RunEntry{contents.floor, contents.dropped});
    for (const auto& table : contents.tables) entry.tables.push_back(table->id());
  }
  return manifest;
}

Bytes Manifest::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.raw(kMagic).fixed(kVersion).string(checkpoint).varint(runs.size());
  for (const RunEntry& run : runs) {
    out.varint(run.floor.space).fixed(run.floor.hash).varint(run.dropped.size());
    for (const Space space : run.dropped) out.varint(space);
    out.varint(run.tables.size());
    for (const TableId& id : run.tables) {
      out.varint(id.number).varint(id.index.offset).varint(id.index.bytes).fixed(id.index_checksum);
    }
  }
  return bytes;
}

Result<Manifest> Manifest::decode(View bytes) {
  Decoder in(bytes);
  if (in.raw(kMagic.size()) != kMagic) return failure("this is not the manifest of a Lockstep store");
  if (const auto version = in.fixed<uint8_t>(); version != kVersion) {
    return failure("the store has format {} and this release reads format {}; use a newer release", version, kVersion);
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
  // One that opens and cannot be read has a bad sector.
  if (!bytes.ok() && disk.open(fmt::format("{}/{}", directory, kFileName), io::Access::kBuffered).ok()) {
    return absl::DataLossError(bytes.status().message());
  }
  RETURN_IF_ERROR(bytes.status());
  return Manifest::decode(*bytes);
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
    Run::Contents contents{.id = runs.size(), .floor = entry.floor, .dropped = entry.dropped};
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
  std::set<uint64_t> named;
  for (const Manifest::RunEntry& run : manifest.runs) {
    for (const TableId& id : run.tables) named.insert(id.number);
  }
  const Result<std::vector<Bytes>> names = disk.list(directory);
  RETURN_IF_ERROR(names.status());
  std::vector<Bytes> strays;
  for (const Bytes& name : *names) {
    const std::optional<uint64_t> number = table_number(name);
    if (number && !named.contains(*number) && !open.contains(*number)) strays.push_back(name);
  }
  RETURN_IF_ERROR(io::remove_files(disk, directory, strays));
  // Their numbers will be used again.
  return disk.sync_directory(directory);
}

}  // namespace lockstep::store
