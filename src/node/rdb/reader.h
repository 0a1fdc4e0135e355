// Reads what any Redis up to 8.12, and Valkey up to 9.2, writes. Safe on any input: each call may throw Malformed,
// possibly after some calls of the sink. It does not look for an element that is in a collection twice.
#pragma once

#include "node/rdb/input.h"
#include "node/rdb/sink.h"

namespace lockstep::rdb {

void read_file(Input& in, FileSink& sink);

// A payload is what DUMP and FUNCTION DUMP give: contents, a version and a checksum.
std::optional<View> payload_contents(View payload, Known known = Known::kAll);  // none if either of those is wrong

// Reads a type and a value. If it is of a kind that has no place here, skips it and says what it is.
std::optional<Bytes> read_value(Input& in, ValueSink& sink);

void read_stream(Input& in, Code code, ValueSink& sink);  // its part of `read_value`

}  // namespace lockstep::rdb
