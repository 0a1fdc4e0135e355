// Runs the reads of client threads on a node's copy. It is the only part of a node that those threads touch.
//
// The loop *offers* the copy, with the lease under which it may be read, and withdraws it as soon as the node may have
// stopped serving. A read that finds no offer, or a lease that has ended, is left to the loop.
#pragma once

#include "node/machine/reads/cold_reads.h"
#include "node/member/options.h"
#include "node/member/shared_copy.h"

namespace lockstep::node {

// One thread's last reading of the wall clock. It serves all reads that come with the same reading of the other clock.
class alignas(64) WallClockReading {
 public:
  UnixMs at(Instant now, io::Loop& loop) {
    if (now_ != now) set(now, loop.wall_ms());
    return wall_;
  }
  void set(Instant now, UnixMs wall) {
    now_ = now;
    wall_ = wall;
  }
  void forget() { set(Instant::min(), 0); }

 private:
  Instant now_;
  UnixMs wall_ = 0;
};

class ClientThreadReads {
 public:
  using Read = machine::Backend::Read;
  using Waiter = machine::Backend::Waiter;
  using Adopt = Callback<void(const machine::ColdReads::Offer&)>;

  // `adopt` is called on the loop, with the records that threads have read from the disk.
  ClientThreadReads(io::Env& env, const Options& options, Adopt adopt);

  // These two are for the loop, and as in SharedCopy.
  void offer(machine::Machine& machine, const Lease::Terms& lease) { shared_copy_.offer({&machine, lease}); }
  void withdraw() { shared_copy_.withdraw(); }

  // The rest is for any thread, and as in machine::Backend.
  bool serves(Instant now, size_t thread);
  Read read(const machine::Request& request, Instant now, resp::Reply& reply, size_t thread,
            machine::ColdReads* cold_reads, Waiter& waiter, machine::Outcome& outcome);
  Read read_plain(machine::PlainRead& read, resp::Reply& reply, Waiter& waiter);
  size_t confirm(machine::ReadStamps stamps, bool timely, Instant now, size_t thread);
  void expect_keys(int database, std::span<const uint64_t> hashes, size_t thread) {
    if (const SharedCopy::Reader copy(shared_copy_, thread); copy) copy->machine->expect_keys(database, hashes, thread);
  }
  std::shared_ptr<machine::ColdReads> make_cold_reads(io::Loop& loop);
  const machine::ColdReads::Shared& cold_counts() const { return *cold_; }

 private:
  io::Env& env_;
  std::array<WallClockReading, io::kClientThreadsMax> walls_;
  SharedCopy shared_copy_;
  const std::shared_ptr<machine::ColdReads::Shared> cold_;
  const std::shared_ptr<Adopt> adopt_;  // records may be on their way when this ends
};

[[gnu::always_inline]] inline ClientThreadReads::Read ClientThreadReads::read_plain(machine::PlainRead& read,
                                                                                    resp::Reply& reply,
                                                                                    Waiter& waiter) {
  const SharedCopy::Reader copy(shared_copy_, read.thread);
  if (!copy || !copy->lease.is_current(read.now, read.wall)) {
    waiter.hold.reset();
    return Read::kLong;
  }
  const machine::Machine::Reader reader{read.thread, copy->lease.log_time(read.now),
                                        copy->lease.log_time_doubt_ms(read.now, read.wall), nullptr, read.cold_reads};
  return read.cold_reads->run(copy->machine->store(), waiter,
                              [&] { return copy->machine->read_on_thread(read, reader, reply); });
}

}  // namespace lockstep::node
