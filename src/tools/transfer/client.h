// A connection to a server of the Redis protocol.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "node/resp/reply_parser.h"
#include "tools/transfer/errand.h"

namespace lockstep::transfer {

struct Login {
  Bytes user = "default";
  std::function<Bytes()> password;          // as of now, since it may be rotated. None is sent if it is empty
  std::shared_ptr<io::Network> tls;         // null for plain TCP
  Bytes password_flag = "--password-file";  // to name in errors
};

class Client final : private io::Socket::Handler {
 public:
  // By default it bears as much silence as a Redis replica does.
  Client(Errand& errand, Bytes address, const Login& login, Duration silence_max = 60s);

  void send(View encoded);
  void send(std::initializer_list<View> args);
  Result<Bytes> receive();  // the bytes of the next reply, or why none will come. A refused login throws
  Bytes ask(std::initializer_list<View> args);  // throws unless the reply is a success

  // Hands all further input to `take`, for a link that stops being replies.
  void divert(Callback<void(View bytes)> take) { diverted_ = std::move(take); }
  void close(const Status& cause);
  Status status();  // a failure once it is closed or has long been silent
  const Bytes& address() const { return address_; }

 private:
  void on_data(View bytes) override;
  void on_closed(const Status& cause) override;

  Errand& errand_;
  Bytes address_;
  Bytes password_;
  Bytes password_flag_;
  Duration silence_max_;
  bool logging_in_;
  std::unique_ptr<io::Socket> socket_;
  resp::ReplyParser parser_;
  std::deque<Bytes> replies_;  // no more than the caller has asked for
  Callback<void(View)> diverted_;
  Status closed_;
  Instant heard_;
};

bool is_passing(View reply);            // an error that the same request may not get later, or at another node
resp::Value parse(View reply);          // of a whole reply, into which it points
View info_field(View info, View name);  // empty if there is none
UnixMs milliseconds_in(std::span<const resp::Value> time);  // of the two items of TIME's reply
int64_t number_in(View field, View name);                   // of INFO, such as `keys=5,expires=2`; or 0

}  // namespace lockstep::transfer
