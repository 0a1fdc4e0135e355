#include "tools/transfer/client.h"

#include "common/base/logging.h"
#include "common/base/numbers.h"
#include "common/base/passwords.h"

namespace lockstep::transfer {

Client::Client(Errand& errand, Bytes address, const Login& login, Duration silence_max)
    : errand_(errand),
      address_(std::move(address)),
      password_(login.password()),
      password_flag_(login.password_flag),
      silence_max_(silence_max),
      logging_in_(!password_.empty()),
      socket_((login.tls ? *login.tls : errand.env().network).connect(address_)),
      heard_(errand.now()) {
  socket_->start(*this);
  if (!logging_in_) return;
  login.user == "default" ? send({"AUTH", password_}) : send({"AUTH", login.user, password_});
}

void Client::send(View encoded) {
  if (!closed_.ok()) return;
  socket_->output() += encoded;
  socket_->flush();
  if (!diverted_) heard_ = errand_.now();
}

void Client::send(std::initializer_list<View> args) {
  Bytes encoded;
  resp::encode_request(args, encoded);
  send(encoded);
}

Result<Bytes> Client::receive() {
  while (true) {
    errand_.wait([&] { return !replies_.empty() || !status().ok(); });
    if (replies_.empty()) return status();
    Bytes reply = std::move(replies_.front());
    replies_.pop_front();
    const bool of_login = std::exchange(logging_in_, false);
    if (reply.starts_with("-NOAUTH"))
      fail("{} wants a password: put it in a file, and name that with {}", address_, password_flag_);
    if (!of_login) return reply;
    if (reply.starts_with('-'))
      fail("{} refused the login: {}", address_, quoted(without_password(parse(reply).text, password_)));
  }
}

Bytes Client::ask(std::initializer_list<View> args) {
  send(args);
  Bytes reply = must(receive());
  if (reply.starts_with('-')) fail("{} refused {}: {}", address_, *args.begin(), quoted(parse(reply).text));
  return reply;
}

void Client::close(const Status& cause) { closed_.Update(cause); }

Status Client::status() {
  if (closed_.ok() && errand_.now() - heard_ > silence_max_) closed_ = failure("{} has stopped answering", address_);
  return closed_;
}

void Client::on_data(View bytes) {
  heard_ = errand_.now();
  errand_.wake();
  if (diverted_) return diverted_(bytes);
  if (!closed_.ok() || parser_.feed(bytes, [&](View reply) { replies_.emplace_back(reply); })) return;
  closed_ = failure("{} does not speak the Redis protocol", address_);
}

void Client::on_closed(const Status& cause) {
  closed_.Update(failure("the connection to {} ended: {}", address_, cause.ok() ? "it hung up" : message_of(cause)));
  errand_.wake();
}

bool is_passing(View reply) {
  constexpr auto kErrors =
      std::to_array<View>({"-BUSY ", "-CLUSTERDOWN ", "-INDOUBT ", "-LOADING ", "-MOVED ", "-NOTRUN ", "-TRYAGAIN "});
  return reply.starts_with('-') && std::ranges::any_of(kErrors, [&](View start) { return reply.starts_with(start); });
}

resp::Value parse(View reply) {
  resp::Value value;
  resp::parse_value(reply, value);
  return value;
}

View info_field(View info, View name) {
  const size_t line = info.find(fmt::format("\n{}:", name));
  if (line == View::npos) return {};
  const View rest = info.substr(line + name.size() + 2);
  return rest.substr(0, rest.find('\r'));
}

UnixMs milliseconds_in(std::span<const resp::Value> time) {
  return parse_integer(time[0].text).value_or(0) * 1000 + parse_integer(time[1].text).value_or(0) / 1000;
}

int64_t number_in(View field, View name) {
  const size_t at = field.find(fmt::format("{}=", name));
  if (at == View::npos) return 0;
  const View rest = field.substr(at + name.size() + 1);
  return parse_integer(rest.substr(0, rest.find_first_of(",\r"))).value_or(0);
}

}  // namespace lockstep::transfer
