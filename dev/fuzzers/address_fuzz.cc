// What operators type: whatever is accepted prints as text that means the same.
#include "common/base/check.h"
#include "common/base/size.h"
#include "common/io/address.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lockstep;
  const View text(reinterpret_cast<const char*>(data), size);
  if (const auto address = io::Address::parse(text); address.ok()) {
    const auto again = io::Address::parse(address->text());
    CHECK(again.ok() && again->host == address->host && again->port == address->port);
  }
  if (const auto bytes = parse_size(text); bytes.ok()) CHECK(parse_size(format_size(*bytes)) == bytes);
  return 0;
}
