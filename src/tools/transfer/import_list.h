// What imports leave for each other in the cluster's list of imports (docs/formats/imports.md).
//
// The list is in the order in which its entries were last added, so it tells which of two events came first.
#pragma once

#include "tools/transfer/shard_file.h"
#include "tools/transfer/uploader.h"

namespace lockstep::transfer {

Bytes default_name(const Source::Slots& slots);  // such as "slots 0-5460,6000-6000"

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

  void add_flush(const Slots& slots);
  bool has_flush_since(View mark, const Slots& slots);

  // For an import whose source may be a shard.
  void add_filled(const Slots& slots, const std::vector<uint64_t>& sample);
  std::set<uint64_t> samples_outside(const Slots& slots);  // of those that filled none of these

 private:
  std::vector<Bytes> read() { return uploader_.enlist(""); }

  Uploader& uploader_;
};

}  // namespace lockstep::transfer
