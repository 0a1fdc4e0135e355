// What imports leave for each other in the cluster's list of imports (docs/formats/imports.md).
//
// The list is in the order in which its entries were last added, so it tells which of two events came first.
#pragma once

#include "tools/transfer/source.h"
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
  struct Follower {
    Bytes run;  // an id without spaces
    Bytes name;
  };

  explicit ImportList(Uploader& uploader) : uploader_(uploader) {}

  std::vector<Bytes> add(View entry);                              // returns the others, the latest first
  std::vector<Name> default_names(const Slots& slots, View mark);  // that have any of these slots, beside that entry

  void add_flush(const Slots& slots);
  bool has_flush_since(View mark, const Slots& slots);
  bool has_load_since(View mark);

  void add_follower(const Follower& follower);
  void add_end_of(const Follower& follower);
  std::vector<Follower> followers();  // that are not known to have ended

 private:
  std::vector<Bytes> read() { return add(""); }
  std::vector<Bytes> read_since(View mark);

  Uploader& uploader_;
};

}  // namespace lockstep::transfer
