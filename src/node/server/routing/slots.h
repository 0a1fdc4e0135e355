// Redis Cluster's hash slots.
#pragma once

#include "common/base/bytes.h"

namespace lockstep::server {

constexpr size_t kSlots = 16384;
uint16_t slot_of(View key);

}  // namespace lockstep::server
