#include "node/data/keyspace/remains.h"

#include "node/data/keyspace/body.h"
#include "node/storage/tree/whole.h"

namespace lockstep::keyspace {
namespace {

constexpr uint64_t kRecordsPerStep = 16;
constexpr size_t kPagesGathered = 256;
constexpr int kRoundsPerStep = 4;

Bytes name_at(uint64_t height) { return Bytes("r").append(bytes_of(height)); }

}  // namespace

void leave_pages(const Database& db, View remains) {
  if (remains.empty()) return;
  cache::Txn& txn = db.context().txn;
  Contents& contents = db.context().catalog.databases[db.index()];
  txn.find(contents.pages, name_at(contents.remains)).assign(remains);
  assign(txn, contents.remains, contents.remains + 1);
}

void leave_remains(const Database& db, Type type, View body) {
  Bytes remains;
  if (type == Type::kStream) {
    tree::add_remains(body.substr(kStreamTreeOffset), remains);
  } else if (has_tree(body)) {
    tree::add_remains(body.substr(contents_offset(body)), remains);
    if (has_index(body)) tree::add_remains(load<tree::PageId>(index_name(body).data()), remains);
  }
  leave_pages(db, remains);
}

void reclaim_remains(const Database& db) {
  cache::Txn& txn = db.context().txn;
  Contents& contents = db.context().catalog.databases[db.index()];
  Bytes remains;
  for (uint64_t taken = 0; taken < kRecordsPerStep && contents.remains > 0; ++taken) {
    assign(txn, contents.remains, contents.remains - 1);
    cache::Record record = txn.find(contents.pages, name_at(contents.remains));
    remains.insert(0, record.value());
    record.erase();
    if (remains.size() >= kPagesGathered * sizeof(tree::PageId)) break;
  }
  for (int round = 0; round < kRoundsPerStep && !remains.empty(); ++round) tree::reclaim(txn, contents.pages, remains);
  leave_pages(db, remains);
}

}  // namespace lockstep::keyspace
