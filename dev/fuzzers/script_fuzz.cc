// The first byte chooses a reader that we wrote (patterns, JSON, MessagePack, struct formats, shebangs) or Lua itself.
#include "common/base/check.h"
#include "testing/session.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using lockstep::View;
  constexpr std::array<View, 7> kReaders = {
      "return {ARGV[2]:find(ARGV[1])}",
      "return {ARGV[2]:gsub(ARGV[1], ARGV[2])}",
      "for a in ARGV[2]:gmatch(ARGV[1]) do end",
      "return cjson.encode(cjson.decode(ARGV[3]))",
      "return cmsgpack.pack(cmsgpack.unpack(ARGV[3]))",
      "return struct.pack(ARGV[1], struct.unpack(ARGV[1], ARGV[2]))",
      "return {cmsgpack.unpack_limit(ARGV[2], #ARGV[1], 1)}",
  };
  if (size == 0) return 0;
  static lockstep::testing::Session redis;
  redis.catalog.settings.work = {.units = 5000, .bytes = lockstep::kMiB};
  const View input(reinterpret_cast<const char*>(data) + 1, size - 1);
  const size_t choice = data[0] % (kReaders.size() + 2);
  const size_t split = std::min(input.find('\n'), input.size());
  if (choice < kReaders.size()) {
    const auto run = [&] {
      return redis({"EVAL_RO", kReaders[choice], "0", input.substr(0, split), input.substr(split), input});
    };
    CHECK(run() == run());
  } else if (choice == kReaders.size()) {
    redis({"EVAL_RO", input, "0"});
  } else {
    redis({"FUNCTION", "LOAD", input});
    redis("FCALL f 0");
    redis("FUNCTION FLUSH");
  }
  return 0;
}
