#include "common/base/check.h"
#include "testing/requests.h"

using namespace lockstep;

// The same requests and errors must be found however the input is cut.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size < 2) return 0;
  const View input(reinterpret_cast<const char*>(data) + 1, size - 1);
  const resp::RequestLimits limits{.arguments = 5, .bytes = 80};
  CHECK(testing::requests_in(input, input.size(), limits) == testing::requests_in(input, 1 + data[0] % 16, limits));
  return 0;
}
