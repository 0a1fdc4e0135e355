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
  for_loop_.submissions.push_back({number, request.expires, request.reply_room, request.connection, request.protocol,
                                   request.follows_reads, request.is_modest});
  for_loop_.operations += operation;
  return for_loop_.submissions.size() == 1;
}

bool Exchange::add_replies(std::vector<Reply>& replies) {
  io::interleave();
  const std::lock_guard lock(mutex_);
  const bool was_empty = replies_.empty();
  was_empty ? replies_.swap(replies) : void(std::ranges::move(replies, std::back_inserter(replies_)));
  replies.clear();
  return was_empty;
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
