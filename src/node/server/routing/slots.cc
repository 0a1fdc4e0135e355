#include "node/server/routing/slots.h"

#include <boost/crc.hpp>

#include "node/commands/hash_tag.h"

namespace lockstep::server {

uint16_t slot_of(View key) {
  const View tag = commands::hash_tag(key);
  boost::crc_optimal<16, 0x1021, 0, 0, false, false> crc;
  crc.process_bytes(tag.data(), tag.size());
  return crc.checksum() % kSlots;
}

}  // namespace lockstep::server
