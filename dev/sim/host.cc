// The simulated listeners and sockets.
#include "common/base/check.h"
#include "common/io/address.h"
#include "sim/pipe.h"

namespace lockstep::sim {
namespace {

// Answers on the way back from `in`, if anyone is left there to hear.
void send_reset(Pipe& in) {
  if (const std::shared_ptr<Pipe> back = in.back.lock()) back->send([&pipe = *back] { pipe.broken = true; });
}

}  // namespace

class Host::Socket final : public io::Socket {
 public:
  Socket(Host& host, std::shared_ptr<Pipe> in, std::shared_ptr<Pipe> out, uint16_t port, Bytes peer)
      : host_(host), in_(std::move(in)), out_(std::move(out)), port_(port), peer_(std::move(peer)) {
    if (!host_.loop_.running()) return;
    open_ = true;
    host_.sockets_[number_] = this;
    in_->wake_reader = [this] {
      if (in_->established && !std::exchange(connected_, true)) send_soon();
      read_soon();
    };
    out_->wake_writer = [this] {
      if (!output_.empty()) send_soon();
    };
  }
  ~Socket() override {
    flush();
    close();
  }

  void start(Handler& handler) override {
    handler_ = &handler;
    read_soon();
  }
  void leave_loop() override {
    loop_ = nullptr;
    ++moves_;
    send_planned_ = read_planned_ = false;
  }
  void join_loop(io::Loop& loop) override {
    loop_ = &dynamic_cast<Turns&>(loop);
    send_soon();
    read_soon();
  }
  Bytes& output() override {
    send_soon();
    return output_;
  }
  size_t unsent() const override { return output_.size() - sent_; }
  uint64_t sent() const override { return total_sent_; }
  uint64_t written() const override { return total_sent_ + dropped_ + output_.size() - sent_; }
  void watch_drain() override {
    drain_watched_ = true;
    send_soon();
  }
  void pause_reading(bool paused) override {
    if (std::exchange(paused_, paused) && !paused) read_soon();
  }
  size_t unread() const override { return in_->received.size(); }
  bool peer_has_finished() const override { return has_read_all_ || in_->finished || in_->broken; }
  void probe_peer(bool on) const override { probes_ = on; }
  Duration silence() const override {
    if (!probes_) return host_.network_.timeline_.now() - in_->received_at;
    return host_.network_.passable(*in_) && host_.network_.passable(*out_) ? 0us : Duration::max();
  }
  Bytes peer_address() const override { return peer_; }
  Bytes local_address() const override { return fmt::format("{}:{}", host_.name_, port_); }

  void flush() override {
    if (!open_ || in_->broken) drop_unsent();
    const sim::Network::Timing& timing = host_.network_.timing_;
    Rng& rng = host_.network_.timeline_.rng();
    while (connected_ && host_.loop_.running() && unsent() > 0 && out_->unread_bytes < timing.window_bytes) {
      size_t length = std::min(unsent(), timing.window_bytes - out_->unread_bytes);
      if (rng.chance(timing.split_chance)) length = 1 + rng.below(length);
      transmit(output_.substr(sent_, length));
      total_sent_ += length;
      sent_ += length;
    }
    if (sent_ > output_.size() / 2) output_.erase(0, std::exchange(sent_, 0));
  }

  Bytes take_back(size_t kept) override {
    Bytes rest = output_.substr(sent_ + kept);
    output_.resize(sent_ + kept);
    return rest;
  }

  void finish_sending() override {
    flush();
    drop_unsent();
    if (open_ && !std::exchange(finished_, true)) out_->send([&pipe = *out_] { pipe.finished = true; });
  }
  size_t undelivered() const override { return out_->unread_bytes; }

  void begin_connecting(uint16_t port) {
    connected_ = false;
    out_->send([&pipe = *out_, port, self = local_address()] { pipe.to.accept(pipe, port, self); });
    host_.loop_.post_after(host_.network_.timing_.connect_limit, if_open([this] {
                             if (!connected_) break_off();
                           }));
  }

  bool leads_to(const Host& peer) const { return &out_->to == &peer; }
  void break_off() {
    in_->received.clear();
    in_->broken = true;
    read_soon();
  }

  void close() {
    if (!std::exchange(open_, false)) return;
    host_.sockets_.erase(number_);
    in_->wake_reader = nullptr;
    out_->wake_writer = nullptr;
    in_->abandoned = true;
    if (!host_.powered_) return;
    const bool rude = in_->broken || !in_->received.empty();
    if (rude || !finished_) out_->send([&pipe = *out_, rude] { (rude ? pipe.broken : pipe.finished) = true; });
  }

 private:
  template <typename Step>
  Task if_open(Step step) {
    return [&host = host_, number = number_, step] {
      if (host.sockets_.contains(number)) step();
    };
  }

  void drop_unsent() { dropped_ += output_.size() - std::exchange(sent_, output_.size()); }

  void transmit(Bytes bytes) {
    host_.network_.timeline_.record(bytes);
    host_.bytes_sent_ += bytes.size();
    out_->unread_bytes += bytes.size();
    const size_t size = bytes.size();
    Task arrive = [&pipe = *out_, &timeline = host_.network_.timeline_, bytes = std::move(bytes)] {
      if (pipe.abandoned) return send_reset(pipe);
      pipe.received_at = timeline.now();
      if (!pipe.broken) pipe.received += bytes;
    };
    out_->send(std::move(arrive), size);
  }

  // What was planned on another thread's loop is void.
  template <typename Step>
  Task if_still_here(Step step) {
    return if_open([this, moves = moves_, step] {
      if (moves == moves_) step();
    });
  }

  void send_soon() {
    if (loop_ == nullptr || std::exchange(send_planned_, true)) return;
    loop_->send_later(if_still_here([this] {
      send_planned_ = false;
      flush();
      if (unsent() == 0 && !in_->broken && handler_ != nullptr && std::exchange(drain_watched_, false)) {
        handler_->on_drained();
      }
    }));
  }

  void read_soon() {
    if (handler_ == nullptr || loop_ == nullptr || std::exchange(read_planned_, true)) return;
    loop_->post(if_still_here([this] {
      read_planned_ = false;
      read();
    }));
  }

  Bytes take(size_t bytes_max) {
    Bytes bytes = in_->received.substr(0, bytes_max);
    in_->received.erase(0, bytes.size());
    in_->unread_bytes -= bytes.size();
    if (in_->wake_writer) in_->wake_writer();
    return bytes;
  }

  void read() {
    if (!paused_ && !in_->received.empty()) {
      const Bytes bytes = take(handler_->appetite());
      if (!in_->received.empty() || in_->finished || in_->broken) read_soon();
      if (bytes.size() % 2 == 0) handler_->on_data_coming(bytes);
      handler_->on_data(bytes);
    } else if (in_->broken) {
      close();
      handler_->on_closed(absl::UnavailableError(
          fmt::format("{}: {}", peer_, connected_ ? "Connection reset by peer" : "Connection refused")));
    } else if (!paused_ && std::exchange(in_->finished, false)) {
      has_read_all_ = true;
      handler_->on_closed(absl::OkStatus());
    }
  }

  Host& host_;
  const uint64_t number_ = ++host_.sockets_made_;
  const std::shared_ptr<Pipe> in_;
  const std::shared_ptr<Pipe> out_;
  const uint16_t port_;
  const Bytes peer_;
  Turns* loop_ = &host_.loop_;
  uint64_t moves_ = 0;
  Handler* handler_ = nullptr;
  Bytes output_;
  uint64_t total_sent_ = 0;
  uint64_t dropped_ = 0;
  size_t sent_ = 0;
  bool open_ = false;
  mutable bool probes_ = false;
  bool connected_ = true;
  bool paused_ = false;
  bool finished_ = false;  // sending
  bool has_read_all_ = false;
  bool drain_watched_ = false;
  bool send_planned_ = false;
  bool read_planned_ = false;
};

class Host::Listener final : public io::Listener {
 public:
  Listener(Host& host, uint16_t port, Accept accept)
      : host_(host), port_(port), accept_(std::make_shared<Accept>(std::move(accept))) {
    host_.listeners_[port_] = this;
  }
  ~Listener() override {
    std::erase_if(host_.listeners_, [this](const auto& entry) { return entry.second == this; });
  }

  Bytes address() const override { return fmt::format("{}:{}", host_.name_, port_); }

  void offer(std::unique_ptr<io::Socket> socket) {
    host_.loop_.post([accept = std::weak_ptr(accept_), socket = std::move(socket)]() mutable {
      if (const std::shared_ptr<Accept> alive = accept.lock()) (*alive)(std::move(socket));
    });
  }

 private:
  Host& host_;
  const uint16_t port_;
  std::shared_ptr<Accept> accept_;
};

Host::Host(sim::Network& network, Loop& loop, View name)
    : network_(network), loop_(loop), name_(name), number_(network.hosts_.size()) {
  CHECK(network_.hosts_.emplace(name_, this).second);
}

uint16_t Host::free_port() {
  constexpr uint16_t kFirstEphemeral = 32768;
  do {
    last_port_ = std::max<uint16_t>(last_port_ + 1, kFirstEphemeral);
  } while (listeners_.contains(last_port_));
  return last_port_;
}

Result<std::unique_ptr<io::Listener>> Host::listen(View address, io::Traffic /*traffic*/, Accept accept) {
  const Result<io::Address> parsed = io::Address::parse(address);
  RETURN_IF_ERROR(parsed.status());
  if (parsed->host != name_ && !parsed->is_loopback() && !parsed->is_wildcard()) {
    return failure("cannot listen on {}: this machine is {}", address, name_);
  }
  if (listeners_.contains(parsed->port)) return failure("cannot listen on {}: Address already in use", address);
  return std::make_unique<Listener>(*this, parsed->port == 0 ? free_port() : parsed->port, std::move(accept));
}

std::unique_ptr<io::Socket> Host::connect(View address) {
  // An address that names no machine is refused like port 0 of this one.
  const io::Address parsed = io::Address::parse(address).value_or(io::Address{});
  const auto diverted = network_.diversions_.find(parsed.host);
  const Bytes& target = diverted == network_.diversions_.end() ? parsed.host : diverted->second;
  const auto named = network_.hosts_.find(parsed.is_loopback() ? name_ : target);
  const bool known = named != network_.hosts_.end();
  Host& peer = known ? *named->second : *this;

  const auto in = std::make_shared<Pipe>(peer, *this);
  const auto out = std::make_shared<Pipe>(*this, peer);
  in->back = out;
  out->back = in;
  out->from_caller = true;
  auto socket = std::make_unique<Socket>(*this, in, out, free_port(), Bytes(address));
  if (loop_.running()) socket->begin_connecting(known ? parsed.port : 0);
  return socket;
}

void Host::accept(Pipe& in, uint16_t port, const Bytes& peer) {
  const auto listener = listeners_.find(port);
  const std::shared_ptr<Pipe> out = in.back.lock();
  if (listener == listeners_.end() || !out) return send_reset(in);
  out->send([&pipe = *out] { pipe.established = true; });
  listener->second->offer(std::make_unique<Socket>(*this, in.shared_from_this(), out, port, peer));
}

void Host::reset(const Host& peer) {
  for (const auto& [number, socket] : sockets_) {
    if (socket->leads_to(peer)) socket->break_off();
  }
}

void Host::close_all() {
  listeners_.clear();
  while (!sockets_.empty()) sockets_.begin()->second->close();
}

void Host::set_powered(bool powered) {
  if (!std::exchange(powered_, powered) && powered) network_.retry_held();
}

}  // namespace lockstep::sim
