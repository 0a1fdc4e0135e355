// Every decoder of the log's wire and disk formats.
#include "common/base/check.h"
#include "common/base/hash.h"
#include "log/feed/channel.h"
#include "log/feed/roster.h"
#include "log/feed/runs.h"
#include "log/replica/admin_protocol.h"
#include "log/replica/outline.h"
#include "log/replica/peers.h"

namespace lockstep::log {
namespace {

// Whatever decodes must come back the same after it is encoded again.
template <typename T>
void fuzz_struct(View input) {
  const auto value = deserialize<T>(input);
  if (!value) return;
  const Bytes once = serialize(*value);
  CHECK(serialize(deserialize<T>(once).value()) == once);
}

// Chance will not find a checksum, so the input also serves as a record's contents, with a true one.
void fuzz_record(View input) {
  raft::parse_records(raft::Slice::of(Bytes(input)));
  Bytes sealed;
  Encoder(sealed).fixed(hash64(input)).raw(input);
  const auto records = raft::parse_records(raft::Slice::of(std::move(sealed)));
  feed::Roster roster;
  for (const raft::LogRecord& record : records.value_or(raft::Records())) {
    const feed::Entry entry = feed::to_entry(record);
    roster.observe(entry);
    for (const feed::Proposal& proposal : entry.proposals) roster.accept(proposal);
  }
  CHECK(feed::Roster::decode(roster.encode()).ok());
}

void fuzz_frame(View input) {
  Bytes bytes = "LLOG";
  Encoder(bytes).fixed(kFormatVersion).fixed(uint64_t{7}).fixed(uint64_t{1}).raw(input);
  parse_frame(raft::Slice::of(std::move(bytes)), 7, 1);
}

// The input is a series of pieces, as a link would deliver them.
void fuzz_channel(View input) {
  struct Wire final : wire::Link {
    void start(Handler& started) override { handler = &started; }
    void send(std::initializer_list<View> /*parts*/) override {}
    size_t unsent() const override { return 0; }
    void watch_drain() override {}
    void flush() override {}
    void pause_reading(bool /*paused*/) override {}
    Bytes peer_address() const override { return {}; }
    ClusterId peer_cluster() const override { return 0; }
    Handler* handler = nullptr;
  };
  struct Sink final : feed::Channel::Handler {
    void on_message(View head, raft::Slice bulk) override { bytes += head.size() + bulk.bytes.size(); }
    void on_closed(const Status& /*cause*/) override { closed = true; }
    size_t bytes = 0;
    bool closed = false;
  } sink;
  auto link = std::make_unique<Wire>();
  const Wire& wire = *link;
  const feed::Channel channel(std::move(link), sink);
  for (Decoder in(input); !in.empty() && !sink.closed;) wire.handler->on_message(in.string());
  CHECK(sink.bytes <= input.size());
}

constexpr std::array kTargets = {fuzz_struct<Packet>,
                                 fuzz_struct<feed::ToParent>,
                                 fuzz_struct<feed::ToChild>,
                                 fuzz_struct<feed::ToService>,
                                 fuzz_struct<feed::FromService>,
                                 fuzz_struct<AdminRequest>,
                                 fuzz_struct<AdminReply>,
                                 fuzz_struct<Root>,
                                 fuzz_struct<Outline>,
                                 fuzz_struct<SavedHardState>,
                                 fuzz_struct<raft::Control>,
                                 fuzz_struct<feed::Roster>,
                                 fuzz_record,
                                 fuzz_frame,
                                 fuzz_channel};

}  // namespace
}  // namespace lockstep::log

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using lockstep::log::kTargets;
  if (size > 0) kTargets[data[0] % kTargets.size()]({reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
