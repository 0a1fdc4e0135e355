// The libraries of functions, as records in `Catalog::functions`.
#pragma once

#include "node/script/engine.h"

namespace lockstep::script {

struct Library {
  Bytes name;
  std::vector<Function> functions;
  Bytes source;
  FIELDS(name, functions, source)
};

// Each call may throw CommandError.
class Libraries {
 public:
  explicit Libraries(commands::Scope& scope) : scope_(scope), txn_(scope.context.txn) {}

  void add(View source, bool replace);
  // A library that a skipped operation had removed gives way, in that replay, to one that was loaded in its place.
  void spare(View name);
  void spare_all();
  bool is_spared(View name);
  bool remove(View name);
  // Their sources may take most of the work limit, so they are copied one at a time.
  struct Stored {
    Library load() const;

    Bytes name;
    cache::Record record;
  };
  std::vector<Stored> all();  // by name

  struct Callee {
    const Program& program;
    size_t index;
  };
  std::optional<Callee> find(View function);  // in any case

  // For walking a snapshot: the library that a record holds, if it holds one.
  static std::optional<Library> in_record(View name, View value);

 private:
  cache::Record record(char kind, View name);

  commands::Scope& scope_;
  cache::Txn& txn_;
};

}  // namespace lockstep::script
