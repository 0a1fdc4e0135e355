#include "node/data/streams/spelling.h"

#include "common/base/numbers.h"

namespace lockstep::streams {

Bytes id_text(Id id) { return fmt::format("{}-{}", id.ms, id.sequence); }

// Only a group can make a stream without giving it a last id.
void spell_empty_stream(View key, Spelled take) {
  spell_new_group(key, "", take);
  take(std::to_array<View>({"XGROUP", "DESTROY", key, ""}));
}

void spell_entry(View key, Id id, std::span<const View> strings, Spelled take) {
  const Bytes text = id_text(id);
  std::vector<View> words = {"XADD", key, text};
  words.insert(words.end(), strings.begin(), strings.end());
  take(words);
}

void spell_totals(View key, const Totals& totals, Spelled take) {
  take(std::to_array<View>({"XSETID", key, id_text(totals.last), "ENTRIESADDED", fmt::to_string(totals.entries_added),
                            "MAXDELETEDID", id_text(totals.greatest_deleted)}));
}

void spell_new_group(View key, View group, Spelled take) {
  take(std::to_array<View>({"XGROUP", "CREATE", key, group, "0", "MKSTREAM"}));
}

void spell_progress(View key, View group, const Progress& progress, Spelled take) {
  take(std::to_array<View>({"XGROUP", "SETID", key, group, id_text(progress.last_delivered), "ENTRIESREAD",
                            IntegerText(progress.entries_read).view()}));
}

void spell_pending(View key, View group, const Pending& pending, Spelled take) {
  take(std::to_array<View>({"XCLAIM", key, group, pending.consumer, "0", id_text(pending.id), "TIME",
                            IntegerText(pending.delivered).view(), "RETRYCOUNT", IntegerText(pending.deliveries).view(),
                            "FORCE", "JUSTID"}));
}

}  // namespace lockstep::streams
