#include "node/machine/checkpoint.h"

#include "common/base/codec.h"
#include "node/machine/behaviour.h"

namespace lockstep::machine {

Bytes Checkpoint::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.varint(catalog.behaviour);
  out.fixed(cluster).varint(position).varint(time).varint(version).fixed(fingerprint).fixed(audited_to);
  out.string(roster.encode()).string(catalog.encode()).varint(sizes.size());
  for (const auto& [space, size] : sizes) out.varint(space).varint(size.records).varint(size.bytes);
  if (catalog.has(Feature::kAllowances)) Serial<Allowances>::put(out.varint(last_sweep), allowances);
  if (catalog.has(Feature::kFootprintLimits)) Serial<Links>::put(out, links);
  if (catalog.has(Feature::kWatchTable)) watches.encode(out.fixed(draw_secret), catalog.behaviour);
  return bytes;
}

Result<Checkpoint> Checkpoint::decode(View bytes) {
  Checkpoint state;
  if (bytes.empty()) return state;
  Decoder in(bytes);
  const uint64_t format = in.varint();
  if (format == 0 || format > kBehaviourVersion) {
    return failure("the checkpoint has format {}, and this program reads up to {}: upgrade it", format,
                   kBehaviourVersion);
  }
  state.cluster = in.fixed<ClusterId>();
  state.position = in.varint();
  state.time = static_cast<UnixMs>(in.varint());
  state.version = in.varint();
  state.fingerprint = in.fixed<uint64_t>();
  state.audited_to = in.fixed<uint64_t>();
  Result<feed::Roster> roster = feed::Roster::decode(in.string());
  Result<keyspace::Catalog> catalog = keyspace::Catalog::decode(in.string());
  for (size_t left = in.count(); left > 0; --left) {
    const auto space = static_cast<store::Space>(in.varint());
    state.sizes[space] = {in.varint(), in.varint()};
  }
  if (has_feature(format, Feature::kAllowances)) {
    state.last_sweep = in.varint();
    Serial<Allowances>::get(in, state.allowances);
  }
  if (has_feature(format, Feature::kFootprintLimits)) Serial<Links>::get(in, state.links);
  if (has_feature(format, Feature::kWatchTable)) {
    state.draw_secret = in.fixed<uint64_t>();
    state.watches.decode(in, format);
  }
  if (!in.finished() || !roster.ok() || !catalog.ok()) return absl::DataLossError("the checkpoint is malformed");
  state.roster = *std::move(roster);
  state.catalog = *std::move(catalog);
  state.catalog.behaviour = format;
  return state;
}

}  // namespace lockstep::machine
