// The Redis commands that put one part of a stream into a given state, whatever the time and the part's history.
#pragma once

#include "node/data/streams/group.h"

namespace lockstep::streams {

using Spelled = Visitor<void(std::span<const View> words)>;

Bytes id_text(Id id);

void spell_empty_stream(View key, Spelled take);
void spell_entry(View key, Id id, std::span<const View> strings, Spelled take);
void spell_totals(View key, const Totals& totals, Spelled take);
void spell_new_group(View key, View group, Spelled take);  // and the stream, if there is none
void spell_progress(View key, View group, const Progress& progress, Spelled take);
void spell_pending(View key, View group, const Pending& pending, Spelled take);  // of an entry that is in the stream

}  // namespace lockstep::streams
