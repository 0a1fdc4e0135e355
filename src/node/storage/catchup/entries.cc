#include "node/storage/catchup/entries.h"

#include "log/feed/runs.h"

namespace lockstep::catchup {

void encode_entry(const feed::Entry& entry, Bytes& out) {
  Encoder to(out);
  to.varint(entry.position).fixed(entry.term).varint(entry.time).fixed(entry.seed).string(entry.control);
  to.varint(entry.proposals.size());
  for (const feed::Proposal& proposal : entry.proposals) {
    to.varint(proposal.origin).varint(proposal.sequence).string(proposal.payload);
  }
}

std::vector<feed::Entry> decode_entries(const SharedBytes& bytes) {
  std::vector<feed::Entry> entries;
  for (Decoder in(*bytes); !in.empty();) {
    const size_t before = in.rest().size();
    feed::Entry& entry = entries.emplace_back();
    entry.position = in.varint();
    entry.term = in.fixed<raft::Term>();
    entry.time = static_cast<UnixMs>(in.varint());
    entry.seed = in.fixed<uint64_t>();
    entry.control = in.string();
    for (size_t left = in.count(); left > 0; --left) entry.proposals.push_back({in.varint(), in.varint(), in.string()});
    entry.storage = bytes;
    entry.bytes = before - in.rest().size();
    feed::unpack(entry);  // a backup by 0.2.0 copies packed runs as they are
  }
  return entries;
}

}  // namespace lockstep::catchup
