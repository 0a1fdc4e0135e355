// The requests that wait behind a connection's first one. The next few hundred are parsed once, into a queue, where
// each read may be run early. The rest are only searched for a write.
#pragma once

#include "node/resp/request_parser.h"
#include "node/server/connection/argument_places.h"
#include "node/server/connection/early_read.h"
#include "node/server/connection/inbox.h"

namespace lockstep::server {

class Preview {
 public:
  // `first_bytes` is the length of the first request in the inbox, or 0 until that is known.
  Preview(const Inbox& inbox, const uint32_t& first_bytes) : inbox_(inbox), first_bytes_(first_bytes) {}

  struct Parsed {
    const commands::Command* command = nullptr;
    std::unique_ptr<EarlyRead> early_read;
    uint64_t offset = 0;  // in the inbox
    uint32_t bytes = 0;
    ArgumentPlaces places;
  };
  // The request that has just become the first, if it is in the queue. The caller takes its early read.
  Parsed* next() { return queue_ && queue_->first < queue_->parsed.size() ? &take_next() : nullptr; }
  void shrink();  // frees an empty queue

  bool write_follows();     // for certain
  bool write_may_follow();  // also in a request that is too long to be seen whole
  // One for the node itself, which may take long. Before the first is parsed.
  bool begins_with_slow_local() const;

  // The hashes of the keys of the next few reads, unless they have been given before.
  using Warm = Visitor<void(std::span<const uint64_t>)>;
  void visit_next_keys(Warm visit);

  // `run` makes or continues an early read, for each read that has had none and each whose cold records have come. It
  // may drop one. Once it has returned false, it is given no new reads. `arguments` is scratch space.
  void try_reads(resp::Arguments& arguments, Warm warm,
                 Visitor<bool(const machine::Step&, std::unique_ptr<EarlyRead>&)> run);
  void drop_early_reads();
  size_t held_bytes() const { return queue_ ? queue_->early_read_bytes + queue_->parsed.size() * sizeof(Parsed) : 0; }

 private:
  struct Queue {
    std::vector<Parsed> parsed;
    // Places in that.
    size_t first = 0;
    size_t first_unwarmed = 0;
    size_t first_untried = 0;
    std::vector<size_t> cold;
    size_t early_read_bytes = 0;
  };

  uint64_t start() const { return inbox_.offset() + first_bytes_; }
  View input_at(uint64_t offset) const;
  void arguments_of(const Parsed& parsed, resp::Arguments& arguments) const;
  Parsed& take_next();
  bool parse_one();
  void drop_taken();
  void visit_keys_from(size_t place, Warm visit);
  void note(const commands::Command* command, resp::Args args, uint64_t end);

  const Inbox& inbox_;
  const uint32_t& first_bytes_;
  std::unique_ptr<Queue> queue_;
  // Offsets in the inbox.
  uint64_t searched_until_ = 0;
  uint64_t last_write_end_ = 0;
};

}  // namespace lockstep::server
