#include "node/data/keyspace/catalog.h"

#include "node/data/keyspace/error.h"

namespace lockstep::keyspace {
namespace {

// The last behaviour version up to that one which added to the catalog.
uint32_t format_of(uint32_t behaviour) { return behaviour >= 6 ? 6 : std::min<uint32_t>(behaviour, 3); }

}  // namespace

Catalog::Catalog() : scripts(++last_space), functions(++last_space) { add_databases(); }

void Catalog::add_databases() {
  while (database_count() < settings.databases) databases.push_back({.keys = ++last_space, .pages = ++last_space});
  upheavals.resize(databases.size());
}

Space Catalog::new_space(cache::Txn& txn) {
  if (last_space == UINT32_MAX) refuse("ERR this cluster has been flushed too often to be flushed again");
  assign(txn, last_space, last_space + 1);
  return last_space;
}

Catalog Catalog::copy_for_reads() {
  Removals other_removals{.versions = {}, .deadlines = {}, .original = &removals};
  std::map<Bytes, uint64_t> other_memory_bytes;
  std::map<Bytes, uint64_t> other_disk_bytes;
  RecentPrograms other_programs(0);
  const auto swap_large_parts = [&] {
    std::swap(removals, other_removals);
    since2.memory_bytes.swap(other_memory_bytes);
    since3.disk_bytes.swap(other_disk_bytes);
    std::swap(since3.programs, other_programs);
  };
  swap_large_parts();
  Catalog copy = *this;
  swap_large_parts();
  return copy;
}

void DatabaseSet::set(cache::Txn& txn, int database, bool is_in) {
  uint64_t& word = words[database / 64];
  if (contains(database) != is_in) assign(txn, word, word ^ uint64_t{1} << database % 64);
}

Bytes Catalog::encode() const {
  Bytes bytes = static_cast<char>(format_of(behaviour)) + serialize(*this);
  if (behaviour >= 2) bytes += serialize(since2);
  if (behaviour >= 3) bytes += serialize(settings.default_consistency) + serialize(since3);
  if (behaviour >= 6) bytes += serialize(settings.import_mode) + serialize(since6);
  const bool has_purge = purge.position != 0;
  const bool has_imported = imported != DatabaseSet() || has_purge;  // no part before it may be left out
  if (brief_once.numbers != 0 || has_imported) bytes += serialize(brief_once);
  if (has_imported) bytes += bytes_of(imported);
  if (has_purge) bytes += serialize(purge);
  if (behaviour < 3 && !since3.skips.made.empty()) bytes += serialize(since3.skips);
  return bytes;
}

Result<Catalog> Catalog::decode(View bytes) {
  const uint32_t format = Decoder(bytes).fixed<uint8_t>();
  if (format < 1 || format != format_of(format))
    return failure("the keyspace has a format that this release does not know");
  Catalog catalog;
  catalog.databases.clear();
  catalog.upheavals.clear();
  catalog.removals.versions.clear();
  catalog.removals.deadlines.clear();
  Decoder in(bytes.substr(1));
  Serial<Catalog>::get(in, catalog);
  if (format >= 2) Serial<Since2>::get(in, catalog.since2);
  if (format >= 3) {
    Serial<Settings::Consistency>::get(in, catalog.settings.default_consistency);
    Serial<Since3>::get(in, catalog.since3);
  } else if (!in.empty()) {
    Serial<Skips>::get(in, catalog.since3.skips);
  }
  if (format >= 6) {
    Serial<bool>::get(in, catalog.settings.import_mode);
    Serial<Since6>::get(in, catalog.since6);
    if (!in.empty()) Serial<BriefOnce>::get(in, catalog.brief_once);
    if (!in.empty()) catalog.imported = in.fixed<DatabaseSet>();
    if (!in.empty()) Serial<Purge>::get(in, catalog.purge);
  }
  catalog.settings.databases = std::clamp(catalog.database_count(), kDatabasesMin, kDatabasesMax);
  if (!in.finished() || catalog.database_count() != catalog.settings.databases ||
      catalog.upheavals.size() != catalog.databases.size() || catalog.removals.versions.size() != Removals::kSlots ||
      catalog.removals.deadlines.size() != Removals::kSlots) {
    return absl::DataLossError("the keyspace's catalog is damaged");
  }
  return catalog;
}

}  // namespace lockstep::keyspace
