// Log entries as bytes, for whoever keeps them outside the log.
#pragma once

#include "log/feed/entry.h"

namespace lockstep::catchup {

void encode_entry(const feed::Entry& entry, Bytes& out);            // appends
std::vector<feed::Entry> decode_entries(const SharedBytes& bytes);  // whose checksum the caller has verified

}  // namespace lockstep::catchup
