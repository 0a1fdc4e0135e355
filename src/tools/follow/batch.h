// The commands of one transaction of an export.
//
// A key's new value may need several transactions. It is then *staged*: built under another name, and renamed in the
// last of them. So a target that is cut off meanwhile still has the old value.
#pragma once

#include <optional>

#include "node/data/keyspace/effects.h"

namespace lockstep::follow {

struct Batch {
  // Those of a write from `first` up to `end`.
  const keyspace::Effects::Write* write = nullptr;
  size_t first = 0;
  size_t end = 0;
  bool is_staged = false;  // a standby has them already, on a list

  size_t size() const { return end - first; }
  // Places count from `first`. It goes on until `visit` returns false.
  void each(Visitor<bool(const keyspace::Effects::Command&, size_t place)> visit) const;
};

// Which of a batch's commands build a staged value: some at its start, and some at its end.
struct Staging {
  using Key = std::pair<int, Bytes>;  // with its database

  // `open` is that of the batch before. `goes_on`: the batch ends in the middle of a write or of a key.
  static Staging of(Batch batch, const std::optional<Key>& open, bool goes_on);

  // Whether all its commands build one new value, so that cutting it shows no part.
  static bool is_one_value(Batch batch, const std::optional<Key>& open) {
    const Staging staging = of(batch, open, true);
    return staging.open && staging.open_first == 0 && !staging.finished;
  }

  static std::optional<Key> only_key(Batch batch);  // if all its commands build on one key

  bool covers(size_t place) const { return (finished && place < finished_end) || (open && place >= open_first); }

  std::optional<Key> finished;  // an earlier batch began its value
  size_t finished_end = 0;
  std::optional<Key> open;  // a later batch will finish its value
  size_t open_first = 0;
};

}  // namespace lockstep::follow
