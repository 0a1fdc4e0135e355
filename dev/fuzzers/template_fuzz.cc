#include "common/base/check.h"
#include "node/resp/reply_parser.h"
#include "tools/bench/template.h"

// Whatever parses must write exactly the commands that it counts.
extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lockstep;
  const View text(reinterpret_cast<const char*>(data), size);
  const Result<bench::Template> command = bench::Template::parse(text);
  if (!command.ok() || text.find("bytes") != View::npos) return 0;  // a value may be 512 MB
  Bytes out, scratch;
  bench::Request request(out);
  command->write({}, request, scratch);
  uint32_t found = 0;
  CHECK(resp::ReplyParser().feed(out, [&](View) { ++found; }));
  CHECK(found == request.commands());
  return 0;
}
