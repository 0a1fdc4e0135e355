#include "node/server/routing/slots.h"

#include <boost/crc.hpp>

namespace lockstep::server {

uint16_t slot_of(View key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  if (close != View::npos && close > open + 1) key = key.substr(open + 1, close - open - 1);
  boost::crc_optimal<16, 0x1021, 0, 0, false, false> crc;
  crc.process_bytes(key.data(), key.size());
  return crc.checksum() % kSlots;
}

}  // namespace lockstep::server
