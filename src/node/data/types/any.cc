#include "node/data/types/any.h"

#include "node/data/keyspace/field_deadlines.h"
#include "node/data/types/layout.h"
#include "node/data/types/name_tree.h"
#include "node/data/types/score.h"
#include "node/storage/tree/page.h"
#include "node/storage/tree/whole.h"

namespace lockstep::types {

using keyspace::Type;

keyspace::Object copy(const keyspace::Database& from_db, keyspace::Object from, keyspace::Database to_db, View to_key) {
  const View body = from.body();
  if (!has_tree(body)) return to_db.create(to_key, from.type(), body);
  const size_t offset = contents_offset(body);
  keyspace::Object to = to_db.create(to_key, from.type(), body.substr(0, offset));
  if (keyspace::has_index(body)) {
    const tree::PageId id = to_db.new_id();
    to_db.context().txn.fresh(to.page_space(), bytes_of(id));
    to.splice(1, sizeof id, bytes_of(id));
    to.set_paged(true);
    keyspace::IndexHome index(to_db, to);
    tree::copy(keyspace::IndexHome(from_db, from), index);
  }
  keyspace::BodyHome home(to_db, to, offset);
  tree::copy(keyspace::BodyHome(from_db, from, offset), home);
  return to;
}

Status walk(const store::Snapshot& snapshot, store::Space pages, Type type, View body,
            Visitor<void(View element, View detail)> visit) {
  if (!has_tree(body)) {
    for (Packed packed(body); packed.more();) {
      const View element = packed.next();
      visit(element, type == Type::kHash ? packed.next() : View());
    }
    return {};
  }
  return tree::walk(snapshot, pages, body.substr(contents_offset(body)), [&](View item) {
    if (type == Type::kList) {
      visit(item, {});
    } else if (type == Type::kSortedSet) {
      const Scored scored = Scored::unpack(item);
      visit(scored.member, bytes_of(scored.score));
    } else {
      NameTree::unpack(item, visit);
    }
  });
}

Status walk_timed(const store::Snapshot& snapshot, store::Space pages, View body,
                  Visitor<void(View field, View value, UnixMs deadline)> visit) {
  keyspace::StoredFieldDeadlines deadlines(snapshot, pages, body);
  Status status;
  RETURN_IF_ERROR(tree::walk(snapshot, pages, body.substr(keyspace::kTimedOffset), [&](View item) {
    const Result<UnixMs> deadline = deadlines.of(NameTree::key_of(item));
    status.Update(deadline.status());
    if (status.ok()) NameTree::unpack(item, [&](View field, View value) { visit(field, value, *deadline); });
  }));
  return status;
}

View encoding(Type type, View body) {
  switch (layout_of(body)) {
    case Layout::kPacked:
      return "listpack";
    case Layout::kIntegers:
      return "intset";
    case Layout::kIndexed:
    case Layout::kBuffered:
      return "skiplist";
    case Layout::kTree:
    case Layout::kTimed:
      break;
  }
  if (type == Type::kHash || type == Type::kSet) return "hashtable";
  return tree::is_leaf(body.substr(kTreeOffset)) ? "listpack" : "quicklist";
}

}  // namespace lockstep::types
