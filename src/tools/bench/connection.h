// A client connection that logs in, waits until its server serves, and comes back by itself after any failure.
#pragma once

#include <boost/circular_buffer.hpp>
#include <span>
#include <vector>

#include "common/io/env.h"
#include "node/resp/reply_parser.h"
#include "tools/bench/op.h"
#include "tools/bench/request.h"

namespace lockstep::bench {

// The servers under test, and how to talk to them.
struct Target {
  std::vector<Bytes> endpoints;
  Bytes password;
  Bytes authority_file;  // if given, the servers speak TLS
  bool strict = false;
  bool has_data = true;     // unlike a sentinel, or a node that sends its clients to another
  Duration timeout = 10s;   // of silence, after which a connection that is owed a reply is given up
  Duration patience = 60s;  // how long loading, verifying and coordination wait for a server that is away
};

using Tokens = std::span<const resp::Token>;

// The replies to one round trip.
struct Replies {
  Tokens tokens;
  std::span<const uint32_t> starts;    // of each reply, in `tokens`
  const resp::Token* error = nullptr;  // the first, at any depth

  Tokens operator[](size_t reply) const { return tokens.subspan(starts[reply]); }
};

// Whether an error says that the server is not serving; that the command had no effect; that trying again may work.
bool says_down(View error);
bool says_refused(View error);
bool says_transient(View error);

class Connection final : io::Socket::Handler {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual void on_room(Connection& connection) = 0;  // after logging in, and after each batch of replies
    virtual void on_replies(Connection& connection, Op& op, const Replies& replies) = 0;
    // Comes before `on_lost` for what was in flight. If `lasting`, the server refused the login or broke the protocol.
    virtual void on_down(Connection& connection, View cause, bool lasting) = 0;
    virtual void on_lost(Connection& connection, Op& op) = 0;
  };

  Connection(io::Env& env, const Target& target, uint32_t node, uint32_t depth, Owner& owner);

  uint32_t node() const { return node_; }
  bool has_room() const { return state_ == State::kOpen && !held_ && !flights_.full(); }
  bool idle() const { return flights_.empty(); }
  uint64_t sent() const { return sent_; }  // round trips since it last connected

  // Needs room, except from `on_replies` for the operation's next step. `write(Request&)` adds the commands.
  template <typename Write>
  void send(Op& op, Instant now, Write write) {
    Request request(socket_->output());
    write(request);
    if (flights_.empty()) heard_ = now;
    flights_.push_back({op, request.commands()});
    ++sent_;
  }
  void hold(bool held) { held_ = held; }  // keeps other operations off it
  void retire(Duration pause);            // takes no more, and connects anew once it is idle
  void check_timeout(Instant now);

  // For the owner.
  bool listed = false;
  int number = 0;
  bool for_watching = false;

 private:
  enum class State : uint8_t { kClosed, kLoggingIn, kOpen, kRetiring };
  struct Flight {
    Op op;
    uint32_t commands;
  };

  void connect();
  void close(Duration pause);
  void fail(View cause, bool lasting = false);
  resp::Parse take_replies(View& input, uint32_t count, Replies& replies);
  void on_data(View bytes) override;
  void on_closed(const Status& cause) override;

  io::Env& env_;
  const Target& target_;
  uint32_t node_;
  Owner& owner_;
  State state_ = State::kClosed;
  bool held_ = false;
  uint64_t sent_ = 0;
  Instant heard_;
  Duration pause_{};
  boost::circular_buffer<Flight> flights_;
  Bytes partial_;
  std::vector<resp::Token> tokens_;
  std::vector<uint32_t> starts_;
  std::unique_ptr<io::Alarm> reconnect_;
  std::unique_ptr<io::Socket> socket_;
};

}  // namespace lockstep::bench
