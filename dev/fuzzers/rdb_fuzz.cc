// The input as the contents of a file and of a payload. Whatever RESTORE takes must survive DUMP and RESTORE again.
#include "common/base/check.h"
#include "node/rdb/reader.h"
#include "node/resp/reply_parser.h"
#include "testing/session.h"

namespace lockstep::rdb {
namespace {

class Ignore final : public FileSink {
  ValueSink& key(const Key& /*key*/) override { return value_; }
  void unsupported(View /*what*/, bool /*of_key*/) override {}
  void library(View /*source*/) override {}
  Discard value_;
};

void as_file(View contents) {
  const Bytes bytes = "REDIS0011" + Bytes(contents);
  Input in(bytes.size(),
           [&, next = size_t{0}]() mutable { return View(bytes).substr(std::exchange(next, next + 7), 7); });
  Ignore sink;
  try {
    read_file(in, sink);
  } catch (const Malformed& error) {
    CHECK(!error.cause.empty());
  }
}

void as_payload(View contents) {
  Bytes payload(contents);
  Encoder(payload).fixed<uint16_t>(kRedis72Version);
  Checksum checksum;
  checksum.process_bytes(payload.data(), payload.size());
  Encoder(payload).fixed<uint64_t>(checksum.checksum());
  static testing::Session redis;
  if (redis({"RESTORE", "k", "0", payload, "REPLACE"}) != "OK") return;
  const Bytes dumped = redis.raw({{"DUMP", "k"}});
  View rest = dumped;
  resp::Token token;
  resp::next_token(rest, token);
  CHECK(redis({"RESTORE", "k", "0", token.text, "REPLACE"}) == "OK");
  CHECK(redis.raw({{"DUMP", "k"}}) == dumped);
  redis("XINFO STREAM k FULL");
  redis("XADD k * f v");
  redis({"LOCKSTEP", "EXTEND", "k", payload});
  redis.sweep();
}

}  // namespace
}  // namespace lockstep::rdb

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const lockstep::View contents(reinterpret_cast<const char*>(data), size);
  lockstep::rdb::as_file(contents);
  lockstep::rdb::as_payload(contents);
  return 0;
}
