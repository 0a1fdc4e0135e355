// What a data node says, unasked, on Service::kRoom: how full the cluster is, and what `status` should warn of.
#pragma once

#include "common/base/serial.h"

namespace lockstep::log {

// It sets the cluster's limits, though most nodes are much larger.
struct SmallNode {
  Bytes address;
  bool is_memory = false;  // else these are sizes of --disk
  uint64_t bytes = 0;
  uint64_t usual_bytes = 0;
  FIELDS(address, is_memory, bytes, usual_bytes)
};

struct Room {
  uint64_t stored_bytes = 0;
  uint64_t limit_bytes = 0;                     // past it, writes that add data are refused
  std::optional<uint64_t> import_idle_seconds;  // only in import mode: since an import source last wrote
  bool refuses_once_ids = false;                // new ones
  std::vector<SmallNode> small_nodes;
  Bytes purge;  // what this node is doing for one
};

}  // namespace lockstep::log

// The last four fields are left out if they say nothing, so that such a room is that of release 0.6.0.
template <>
struct lockstep::Serial<lockstep::log::Room> {
  static void put(Encoder& out, const log::Room& room) {
    out.varint(room.stored_bytes).varint(room.limit_bytes);
    if (!room.import_idle_seconds && !room.refuses_once_ids && room.small_nodes.empty() && room.purge.empty()) return;
    Serial<std::optional<uint64_t>>::put(out, room.import_idle_seconds);
    Serial<bool>::put(out, room.refuses_once_ids);
    Serial<std::vector<log::SmallNode>>::put(out, room.small_nodes);
    if (!room.purge.empty()) out.string(room.purge);
  }
  static void get(Decoder& in, log::Room& room) {
    room = {in.varint(), in.varint()};
    if (in.empty()) return;
    Serial<std::optional<uint64_t>>::get(in, room.import_idle_seconds);
    Serial<bool>::get(in, room.refuses_once_ids);
    Serial<std::vector<log::SmallNode>>::get(in, room.small_nodes);
    if (!in.empty()) room.purge = in.string();
  }
};
