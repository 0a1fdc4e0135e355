#include "common/base/check.h"
#include "common/base/codec.h"
#include "node/machine/checkpoint.h"
#include "node/machine/strain.h"

using namespace lockstep;

// Whatever decodes must come back the same after it is encoded again, and be the same by both decoders.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const View input(reinterpret_cast<const char*>(data), size);
  std::ignore = machine::Checkpoint::decode(input);
  if (const std::optional<machine::Strain> strain = machine::strain_in(input))
    CHECK(machine::parse_strain(machine::detail_of(*strain)).value().index() == strain->index());
  machine::Operation first;
  const bool is_request = first.decode(input) && first.kind == machine::Kind::kRequest;
  if (machine::PlainOperation plain; plain.decode(input)) {
    CHECK(is_request);
    machine::PlainOperation again;
    again.decode_again(input, *plain.step.command);
    CHECK(std::ranges::equal(again.step.args, plain.step.args));
    const machine::Request same{.steps = {&plain.step, 1},
                                .database = plain.database,
                                .privilege = plain.privilege,
                                .user = first.request.user,
                                .terms = plain.terms};
    CHECK(machine::operation_of(same) == machine::operation_of(first.request));
  }
  if (!is_request) return 0;
  Bytes once;
  machine::encode_request(first.request, once);
  machine::Operation second;
  CHECK(second.decode(Decoder(once).string()));
  Bytes twice;
  machine::encode_request(second.request, twice);
  CHECK(once == twice);
  return 0;
}
