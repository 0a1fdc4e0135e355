// What imports leave for each other in the cluster's list of imports (docs/formats/imports.md).
//
// The list is in the order in which its entries were last added, so it tells which of two events came first.
#pragma once

#include "tools/transfer/shard_file.h"
#include "tools/transfer/uploader.h"

namespace lockstep::transfer {

Bytes default_name(const Source::Slots& slots);  // such as "slots 0-5460,6000-6000"
Bytes loading_mark_of(View name);

class ImportList {
 public:
  using Slots = Source::Slots;
  struct Name {
    Bytes text;
    bool is_later = false;
  };

  explicit ImportList(Uploader& uploader) : uploader_(uploader) {}

  void add(View mark) { uploader_.enlist(mark); }                  // a default name, or any other text
  std::vector<Name> default_names(const Slots& slots, View mark);  // that have any of these slots, beside that entry
  void add_default_name(View name);
  void add_given_name(View name, const Slots& filled);  // of an import that follows
  std::vector<Bytes> given_names(const Slots& slots);   // that have filled any of these

  void add_flush(const Slots& slots);
  bool has_flush_since(View mark, const Slots& slots);
  bool has_load_since(View mark);

  void add_emptied();  // once the whole cluster has been flushed, so that no earlier import has keys in it

  void add_shard(const Slots& slots);  // of a live source
  // Call it before adding any name, and before using ONCE. Older releases left no entry, or only their default name,
  // which a later import takes for its own.
  void keep_older_imports();
  // Where any key may be of another shard than the one that has keys in these slots.
  Slots slots_of_other_shards(const Slots& slots);

  void add_filled(const Slots& slots);  // by a file that may be a shard's

 private:
  std::vector<Bytes> read() { return uploader_.enlist(""); }
  std::vector<Bytes> read_since(View mark);

  Uploader& uploader_;
};

}  // namespace lockstep::transfer
