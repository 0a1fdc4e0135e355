#include "tools/bench/discovery.h"

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "common/io/address.h"
#include "tools/bench/bulk_job.h"

namespace lockstep::bench {
namespace {

// The host at that place in the answer to the command, and the port behind it.
Result<Bytes> ask_address(const Target& target, const std::vector<Bytes>& command, size_t place) {
  const Result<Answer> answer = ask_any(target, command);
  RETURN_IF_ERROR(answer.status());
  const std::optional<int64_t> port = parse_integer(answer->text(place + 1).value_or(""));
  if (!port) return failure("no server is named for {}", quoted(command.back()));
  return io::Address{answer->text(place).value_or(""), static_cast<uint16_t>(*port)}.text();
}

}  // namespace

Result<std::vector<Bytes>> discover_servers(Target target, const std::vector<Bytes>& masters) {
  target.has_data = target.strict = false;
  const Result<Answer> hello = ask_any(target, {"HELLO"});  // which every user may send
  RETURN_IF_ERROR(hello.status());
  const std::optional<Bytes> mode = hello->text(std::ranges::find(hello->values, "mode") - hello->values.begin() + 1);
  if (mode == "cluster") {
    const Result<Bytes> master = ask_address(target, {"CLUSTER", "SLOTS"}, 2);
    RETURN_IF_ERROR(master.status());
    return std::vector{*master};
  }
  if (mode != "sentinel") return target.endpoints;
  std::vector<Bytes> named;
  for (const Bytes& master : masters) {
    const Result<Bytes> address = ask_address(target, {"SENTINEL", "GET-MASTER-ADDR-BY-NAME", master}, 0);
    RETURN_IF_ERROR(address.status());
    if (std::ranges::count(named, *address) == 0) named.push_back(*address);
  }
  return named;
}

}  // namespace lockstep::bench
