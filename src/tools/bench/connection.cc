#include "tools/bench/connection.h"

#include <absl/strings/strip.h>

#include "common/base/logging.h"
#include "common/base/passwords.h"

namespace lockstep::bench {
namespace {

constexpr Duration kReconnectPause = 100ms;

// A node runs no further write on a connection to which it has said one of these.
bool invites_resend(View error) {
  return error.starts_with("LOADING") || error.starts_with("CLUSTERDOWN") || error.starts_with("TRYAGAIN");
}

}  // namespace

// A connection that has written gets NOTRUN for every cause, so only the reason tells.
bool says_down(View error) {
  return error.starts_with("LOADING") || error.starts_with("CLUSTERDOWN") ||
         error.starts_with("NOTRUN this node is catching up") || error.starts_with("NOTRUN this node cannot reach");
}

bool says_refused(View error) {
  return invites_resend(error) || error.starts_with("NOTRUN") || error.starts_with("OOM");
}

bool says_transient(View error) { return says_refused(error) || error.starts_with("INDOUBT"); }

Connection::Connection(io::Env& env, const Target& target, uint32_t node, uint32_t depth, Owner& owner)
    : env_(env), target_(target), node_(node), owner_(owner), flights_(depth), reconnect_(env.loop.alarm([this] {
        connect();
      })) {
  connect();
}

void Connection::connect() {
  socket_ = env_.network.connect(target_.endpoints[node_]);
  socket_->start(*this);
  state_ = State::kLoggingIn;
  Op none;
  send(none, env_.loop.now(), [this](Request& request) {
    if (!target_.password.empty()) request.command("AUTH", target_.password);
    if (target_.strict) request.command("CONSISTENCY", "STRICT");
    // Any read fails until the server serves.
    target_.has_data ? request.command("EXISTS", "bench:ready") : request.command("PING");
  });
  sent_ = 0;
}

void Connection::close(Duration pause) {
  state_ = State::kClosed;
  held_ = false;
  socket_.reset();
  reconnect_->after(pause);
}

void Connection::fail(View cause, bool lasting) {
  if (state_ == State::kLoggingIn) flights_.clear();
  state_ = State::kClosed;
  owner_.on_down(*this, cause, lasting);
  for (; !flights_.empty(); flights_.pop_front()) owner_.on_lost(*this, flights_.front().op);
  partial_.clear();
  close(kReconnectPause);
}

void Connection::retire(Duration pause) {
  pause_ = std::exchange(state_, State::kRetiring) == State::kRetiring ? std::max(pause_, pause) : pause;
}

void Connection::check_timeout(Instant now) {
  if (!flights_.empty() && now - heard_ > target_.timeout) fail("no reply in time");
}

resp::Parse Connection::take_replies(View& input, uint32_t count, Replies& replies) {
  tokens_.clear();
  starts_.clear();
  View rest = input;
  size_t error = SIZE_MAX;
  while (starts_.size() < count) {
    starts_.push_back(tokens_.size());
    for (int64_t missing = 1; missing > 0; missing += tokens_.back().children() - 1) {
      const resp::Parse parse = resp::next_token(rest, tokens_.emplace_back());
      if (parse == resp::Parse::kMalformed) input = rest;
      if (parse != resp::Parse::kDone) return parse;
      if (tokens_.back().type == resp::Type::kError) error = std::min(error, tokens_.size() - 1);
    }
  }
  input = rest;
  replies = {tokens_, starts_, error == SIZE_MAX ? nullptr : &tokens_[error]};
  return resp::Parse::kDone;
}

void Connection::on_data(View bytes) {
  heard_ = env_.loop.now();
  const bool buffered = !partial_.empty();
  View input = buffered ? View(partial_.append(bytes)) : bytes;
  while (!input.empty()) {
    if (flights_.empty()) return fail("it sent a reply that nothing asked for", true);
    Replies replies;
    const resp::Parse parse = take_replies(input, flights_.front().commands, replies);
    if (parse == resp::Parse::kIncomplete) break;
    if (parse == resp::Parse::kMalformed)
      return fail("it sent what is not the Redis protocol: " + quoted(without_password(input, target_.password)), true);
    Op op = flights_.front().op;
    flights_.pop_front();
    if (state_ != State::kLoggingIn) {
      const auto bars_writes = [](const resp::Token& token) {
        return token.type == resp::Type::kError && invites_resend(token.text);
      };
      if (replies.error != nullptr && std::ranges::any_of(replies.tokens, bars_writes)) retire(0us);
      owner_.on_replies(*this, op, replies);
    } else if (replies.error != nullptr) {
      return fail(without_password(replies.error->text, target_.password), !says_transient(replies.error->text));
    } else {
      state_ = State::kOpen;
    }
  }
  if (buffered) {
    partial_.erase(0, partial_.size() - input.size());
  } else {
    partial_ = input;
  }
  if (state_ == State::kRetiring && flights_.empty()) return close(pause_);
  if (has_room()) owner_.on_room(*this);
}

void Connection::on_closed(const Status& cause) {
  if (state_ == State::kLoggingIn && partial_.starts_with('-')) {  // turned away with one reply for the whole login
    const View error = View(partial_).substr(1, partial_.find('\r') - 1);
    return fail(without_password(error, target_.password), !says_transient(error));
  }
  // The owner names the server itself.
  const absl::string_view text = absl::StripPrefix(cause.message(), target_.endpoints[node_] + ": ");
  fail(cause.ok() ? "it closed the connection" : from_absl(text), absl::IsPermissionDenied(cause));
}

}  // namespace lockstep::bench
