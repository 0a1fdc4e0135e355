// The store's decoders, behind their checksums: the first byte picks one.
#include "node/storage/catchup/protocol.h"
#include "node/storage/store/inflow.h"
#include "node/storage/store/manifest.h"
#include "sim/world.h"

namespace lockstep::store {
namespace {

void fuzz_block(View input) {
  Decoder in(input);
  const View name = in.string();
  Bytes block = Bytes(kBlockHeaderBytes, '\0').append(in.string());
  seal_block(block, {});
  Bytes scratch;
  search_blocks(Bytes(block).append(in.rest()), {}, name, scratch);

  Decoder records(open_block(block, {}).value_or(View()));
  for (BlockEntry record = BlockEntry::decode(records); records.ok(); record = BlockEntry::decode(records)) {
    CHECK(head_of(record, scratch).value_or(View()).size() <= Listing::kHeadBytes);
  }
}

void fuzz_segment(View input) {
  Decoder in(input);
  const auto anywhere = in.fixed<uint64_t>();
  const Segment segment = Segment::decode(in);
  if (!in.ok()) return;
  const uint64_t first = segment.first().hash;
  const uint64_t last = segment.last().hash;
  for (const uint64_t hash : {first, last, std::clamp(anywhere, first, last)}) {
    segment.prefetch(hash);
    segment.block_end(segment.seek(hash));
    const std::optional<Extent> blocks = segment.locate(hash);
    CHECK(blocks.has_value() == segment.may_hold(hash));
    CHECK(!blocks || blocks->end() - segment.extent().offset <= segment.extent().bytes);
  }
}

void fuzz_manifest(View input) {
  const Result<Manifest> manifest = Manifest::decode(input);
  if (manifest.ok()) CHECK(Manifest::decode(manifest->encode())->encode() == manifest->encode());
}

void fuzz_index(View input) { decode_index(input, kMiB); }

// Whatever a donor's chunk is made into must open as a table.
void fuzz_chunk(View input) {
  deserialize<catchup::Message>(input);
  sim::World world(1);
  io::Env& env = world.add_machine("node").env();
  CHECK(env.disk.make_directory("store").ok());
  Spares spares(env, "store", 0, [] {});
  TableFactory factory{env.disk, "store", spares};
  Inflow inflow(factory, {}, Depth::kNewer, 64);
  inflow.add({Bytes(input), true}).IgnoreError();
  for (const Inflow::Piece& piece : inflow.take_pieces())
    CHECK(!piece.table || Table::open(env.disk, "store", *piece.table).ok());
}

}  // namespace
}  // namespace lockstep::store

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace lockstep::store;
  constexpr std::array kTargets = {fuzz_block, fuzz_segment, fuzz_manifest, fuzz_index, fuzz_chunk};
  if (size > 0) kTargets[data[0] % kTargets.size()]({reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}
