#include "node/server/threads/exchange.h"

#include "common/io/interleave.h"

namespace lockstep::server {

Exchange::Reply::Reply(uint64_t request_number, View reply, const machine::Outcome& outcome)
    : number(request_number),
      text(reply),
      weight(outcome.reply_weight),
      version(outcome.version),
      failed(outcome.failed),
      turned_down(outcome.turned_down),
      refused_as_full(outcome.refused_as_full) {}

machine::Outcome Exchange::Reply::outcome() const {
  return {.refused_as_full = refused_as_full,
          .turned_down = turned_down,
          .failed = failed,
          .reply_weight = weight,
          .version = version};
}

bool Exchange::add_request(const machine::Request& request, uint64_t number, View operation) {
  io::interleave();
  const std::lock_guard lock(mutex_);
  for_loop_.submissions.push_back({number, request.expires, request.reply_room, request.connection, request.protocol});
  for_loop_.operations += operation;
  return for_loop_.submissions.size() == 1;
}

bool Exchange::add_reply(Reply reply) {
  io::interleave();
  const std::lock_guard lock(mutex_);
  replies_.push_back(std::move(reply));
  return replies_.size() == 1;
}

void Exchange::note_return() {
  const std::lock_guard lock(mutex_);
  for_loop_.has_returned = true;
}

void Exchange::forget_return() {
  const std::lock_guard lock(mutex_);
  for_loop_.has_returned = false;
}

Exchange::ForLoop Exchange::take_for_loop() {
  io::interleave();
  const std::lock_guard lock(mutex_);
  return std::exchange(for_loop_, {});
}

std::vector<Exchange::Reply> Exchange::take_replies() {
  io::interleave();
  const std::lock_guard lock(mutex_);
  return std::exchange(replies_, {});
}

}  // namespace lockstep::server
