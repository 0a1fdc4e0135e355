#include "common/base/check.h"
#include "common/base/codec.h"
#include "node/machine/checkpoint.h"
#include "node/machine/operation.h"

using namespace lockstep;

// Whatever decodes must come back the same after it is encoded again.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const View input(reinterpret_cast<const char*>(data), size);
  std::ignore = machine::Checkpoint::decode(input);
  machine::Operation first;
  if (!first.decode(input) || first.kind != machine::Kind::kRequest) return 0;
  Bytes once;
  machine::encode_request(first.request, once);
  machine::Operation second;
  CHECK(second.decode(Decoder(once).string()));
  Bytes twice;
  machine::encode_request(second.request, twice);
  CHECK(once == twice);
  return 0;
}
