#include "node/member/client_thread_reads.h"

namespace lockstep::node {

ClientThreadReads::ClientThreadReads(io::Env& env, const Options& options, Adopt adopt)
    : env_(env),
      cold_(std::make_shared<machine::ColdReads::Shared>(options.memory_bytes, options.read_delay)),
      adopt_(std::make_shared<Adopt>(std::move(adopt))) {}

bool ClientThreadReads::serves(Instant now, size_t thread) {
  const SharedCopy::Reader copy(shared_copy_, thread);
  walls_[thread].forget();
  return copy && copy->lease.is_current(now, walls_[thread].at(now, env_.loop));
}

ClientThreadReads::Read ClientThreadReads::read(const machine::Request& request, Instant now, resp::Reply& reply,
                                                size_t thread, machine::ColdReads* cold_reads, Waiter& waiter,
                                                machine::Outcome& outcome) {
  const SharedCopy::Reader copy(shared_copy_, thread);
  const UnixMs wall = walls_[thread].at(now, env_.loop);
  if (!copy || !copy->lease.is_current(now, wall)) {
    waiter.hold.reset();
    return Read::kLong;
  }
  const machine::Machine::Reader reader{thread, copy->lease.log_time(now), copy->lease.log_time_doubt_ms(now, wall),
                                        waiter.snapshot.get(), cold_reads};
  const auto run = [&] { return copy->machine->read_on_thread(request, reader, reply, outcome); };
  if (cold_reads != nullptr) return cold_reads->run(copy->machine->store(), waiter, run);
  return run() ? Read::kDone : Read::kLong;
}

size_t ClientThreadReads::confirm(machine::ReadStamps stamps, bool timely, Instant now, size_t thread) {
  const SharedCopy::Reader copy(shared_copy_, thread);
  if (!copy) return 0;
  const UnixMs latest_time =
      timely ? 0 : copy->lease.log_time(now) + copy->lease.log_time_doubt_ms(now, walls_[thread].at(now, env_.loop));
  return copy->machine->confirm(stamps, latest_time, thread);
}

std::shared_ptr<machine::ColdReads> ClientThreadReads::make_cold_reads(io::Loop& loop) {
  return std::make_shared<machine::ColdReads>(loop, env_, cold_, [this](machine::ColdReads::Offer offer) {
    env_.loop.post([weak = std::weak_ptr(adopt_), offer = std::move(offer)] {
      if (const auto adopt = weak.lock()) (*adopt)(offer);
    });
  });
}

}  // namespace lockstep::node
