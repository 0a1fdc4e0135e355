// Which of several imports goes on: of those with one name, or with default names that share a slot, the last to start.
//
// An import *claims* its name when it starts, which ends those that are still checking their sources. Only once its own
// source has proved sound does it *take over* the name, which ends those that are writing. Both go by ONCE ids.
// Imports that follow share import mode, which the last of them to end turns off.
#pragma once

#include "tools/transfer/import_list.h"

namespace lockstep::transfer {

class Claim {
 public:
  using Slots = Source::Slots;

  // Without a name, `ask_slots` gives the default one.
  Claim(Errand& errand, const Destination& destination, View name, View source, Visitor<Slots()> ask_slots);

  const Bytes& name() const { return name_; }
  ImportList& list() { return list_; }

  // Fails if a later import has begun. `take_ids` ends the writes of the imports of one name. One that `flushes` those
  // slots also ends those that have their default names.
  void take_over(const Slots& written, bool flushes, Visitor<void(View name)> take_ids);
  void begin_loading(const Slots& filled);
  // Fails if another import has taken over from that uploader, or has flushed what was loaded.
  void expect_unharmed(Uploader& writer);
  // Around a command that deletes or moves all keys. Both fail if a later import may have keys among them, and the
  // second then tells that one.
  void before_touching_all();
  void after_touching_all();

  void expect_import_mode();  // fails unless this cluster and user can have it
  void begin_following();     // before taking over
  void end_following();       // if that has begun, whatever has come of it. It only warns if it fails

 private:
  Bytes loading_mark() const { return loading_mark_of(name_); }

  Errand& errand_;
  const Destination& destination_;
  bool has_default_name_;
  Bytes name_;
  Slots filled_;
  std::optional<ImportList::Follower> follower_;
  Uploader holder_{errand_, destination_};
  ImportList list_{holder_};
};

}  // namespace lockstep::transfer
