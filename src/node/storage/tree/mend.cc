// Looking at a tree's separators, and shortening those that reach past a key into its value.
#include "node/storage/tree/page.h"
#include "node/storage/tree/pending.h"

namespace lockstep::tree {

bool Tree::holds(View item) const {
  const Location location = seek(item);
  for (const Location::Step& step : location.path_) {
    if (is_leaf(step.page)) break;
    for (PendingReader changes(Inner(step.page).pending(step.index)); changes.more();) {
      if (const Change change = changes.next(); change.item == item) return change.adds;
    }
  }
  return location.rest() == View();
}

// The inner pages on the way to any place from `first` to `last`, each after those below it. The root has no record.
void Tree::each_inner(View page, std::optional<cache::Record> record, View first, View last,
                      Visitor<void(View page, std::optional<cache::Record> record)> visit) const {
  if (is_leaf(page)) return;
  if (const Inner inner(page); inner.height() > 1) {
    for (uint32_t child = route(page, first), end = route(page, last); child <= end; ++child) {
      const cache::Record below = open_child(home_, inner, child);
      each_inner(below.value(), below, first, last, visit);
    }
  }
  visit(page, record);
}

void Tree::each_separator(View after, View last, Visitor<void(View separator)> visit) const {
  each_inner(home_.root(), std::nullopt, after, last, [&](View page, std::optional<cache::Record> /*record*/) {
    for (uint32_t child = route(page, after) + 1, end = route(page, last); child <= end; ++child)
      visit(Inner(page).separator(child));
  });
}

void Tree::cut_separators(View key, View last) {
  each_inner(home_.root(), std::nullopt, key, last, [&](View page, std::optional<cache::Record> record) {
    std::vector<Child> children = children_of(page);
    const uint32_t first = route(page, key) + 1;
    const uint32_t end = route(page, last) + 1;
    if (first >= end) return;
    for (uint32_t child = first; child < end; ++child) children[child].separator = key;
    const Bytes edited = inner_page(page[0], children);
    record ? record->assign(edited) : home_.splice_root(0, page.size(), edited);
  });
}

}  // namespace lockstep::tree
