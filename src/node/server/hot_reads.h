// Plain reads of hot keys, which a client thread takes from request to reply without the loop. Anything else, and any
// read that turns out cold, long or faulty, is left where it is for the loop to dispatch.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/io/loop.h"
#include "node/machine/request.h"
#include "node/resp/request_parser.h"
#include "node/server/commands/hot_keys.h"
#include "node/server/session.h"

namespace lockstep::server {

class Clients;

class HotReads {
 public:
  explicit HotReads(Clients& clients) : clients_(clients) {}

  // As io::Socket::Handler::on_data_aside, for a connection that has answered all before `input`.
  size_t answer(Session& session, View input, Bytes& replies, size_t thread);
  void collect();  // on the loop: adds what the threads have counted to the node's figures

 private:
  static constexpr size_t kTogether = 16;  // requests of a pipeline, whose keys the processor fetches side by side

  struct Parsed {
    resp::Arguments arguments;
    const commands::Command* command = nullptr;
    size_t bytes = 0;
  };
  struct alignas(64) Thread {
    std::array<Parsed, kTogether> parsed;
    HotKeys::Sampler sampler;
    uint64_t commands = 0;
    uint64_t input_bytes = 0;
    absl::flat_hash_map<const commands::Command*, Tally> tallies;
    std::vector<uint64_t> sampled_keys;
  };

  bool parse(View input, Parsed& parsed) const;
  bool run(const Session& session, const Parsed& parsed, Instant now, Bytes& replies, size_t number);

  Clients& clients_;
  std::array<std::unique_ptr<Thread>, io::kClientThreadsMax> threads_;
};

}  // namespace lockstep::server
