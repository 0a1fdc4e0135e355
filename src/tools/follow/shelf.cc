#include "tools/follow/shelf.h"

#include "common/io/files.h"
#include "tools/transfer/errand.h"

namespace lockstep::follow {

using keyspace::Effects;

Effects::Load shelve(io::Disk& disk, const Bytes& directory, uint64_t number,
                     std::span<const Effects::Command> commands) {
  Bytes bytes;
  Encoder out(bytes);
  for (const Effects::Command& command : commands) {
    out.varint(command.database).fixed(command.holds_until).varint(command.words.size());
    for (const Bytes& word : command.words) out.string(word);
  }
  const Bytes name = fmt::format("effects-{}", number);
  const Status written = io::write_sealed(disk, directory, name, bytes);  // this is inside a write, which must go on
  const std::shared_ptr<void> removes(
      nullptr, [&disk, path = directory + "/" + name](void* /*nothing*/) { disk.remove(path).IgnoreError(); });
  return [&disk, directory, name, written, removes] {
    transfer::must(written);
    const Bytes read = transfer::must(io::read_sealed(disk, directory, name));
    std::vector<Effects::Command> loaded;
    for (Decoder in(read); !in.empty();) {
      Effects::Command& command = loaded.emplace_back();
      command.database = static_cast<int>(in.varint());
      command.holds_until = in.fixed<UnixMs>();
      for (size_t left = in.count(); left > 0; --left) command.words.emplace_back(in.string());
    }
    return loaded;
  };
}

}  // namespace lockstep::follow
