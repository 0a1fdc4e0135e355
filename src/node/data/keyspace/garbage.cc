#include "node/data/keyspace/garbage.h"

#include "node/data/keyspace/body.h"
#include "node/storage/tree/whole.h"

namespace lockstep::keyspace {
namespace {

constexpr uint64_t kRecordsPerStep = 16;
constexpr uint64_t kRecordsPerFurtherStep = 128;  // since each may have only two pages
constexpr size_t kPagesGathered = 256;
constexpr int kRoundsPerStep = 4;
constexpr size_t kPagesPerRound = 64;

Bytes name_at(uint64_t height) { return Bytes("r").append(bytes_of(height)); }

}  // namespace

void leave_pages(const Database& db, View garbage) {
  if (garbage.empty()) return;
  cache::Txn& txn = db.context().txn;
  Contents& contents = db.context().catalog.databases[db.index()];
  txn.find(contents.pages, name_at(contents.garbage)).assign(garbage);
  assign(txn, contents.garbage, contents.garbage + 1);
}

void leave_garbage(const Database& db, Type type, View body) {
  Bytes garbage;
  if (type == Type::kStream) {
    tree::add_garbage(body.substr(kStreamTreeOffset), garbage);
  } else if (has_tree(body)) {
    tree::add_garbage(body.substr(contents_offset(body)), garbage);
    if (has_index(body)) tree::add_garbage(load<tree::PageId>(index_name(body).data()), garbage);
  }
  leave_pages(db, garbage);
}

void reclaim_garbage(const Database& db, SweepWidth width) {
  cache::Txn& txn = db.context().txn;
  Contents& contents = db.context().catalog.databases[db.index()];
  Bytes garbage;
  const uint64_t records = kRecordsPerStep + (width.items - 1) * kRecordsPerFurtherStep;
  for (uint64_t taken = 0; taken < records && contents.garbage > 0; ++taken) {
    assign(txn, contents.garbage, contents.garbage - 1);
    cache::Record record = txn.find(contents.pages, name_at(contents.garbage));
    garbage.insert(0, record.value());
    record.erase();
    if (garbage.size() >= kPagesGathered * width.items * sizeof(tree::PageId)) break;
  }
  for (int round = 0; round < kRoundsPerStep && !garbage.empty(); ++round)
    tree::reclaim(txn, contents.pages, garbage, kPagesPerRound * width.items, kMiB * width.bytes);
  leave_pages(db, garbage);
}

}  // namespace lockstep::keyspace
