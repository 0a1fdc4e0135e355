#include "node/server/threads/exchange.h"

#include "common/base/codec.h"
#include "common/io/interleave.h"

namespace lockstep::server {
namespace {

constexpr size_t kUsualBytes = 1000;  // of the requests that the loop takes at once

}  // namespace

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

bool Exchange::add_request(const Header& header, View request) {
  io::interleave();
  const std::lock_guard lock(mutex_);
  Bytes& requests = for_loop_.requests;
  const bool was_empty = requests.empty();
  if (was_empty) requests.reserve(std::max(sizeof header + request.size(), kUsualBytes));
  Encoder(requests).fixed(header).raw(request);
  for_loop_.weight += weight_of(request);
  return was_empty;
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
