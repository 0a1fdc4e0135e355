// One TLS connection, over any socket.
#pragma once

#include <openssl/ssl.h>

#include "common/io/env.h"
#include "common/io/output_buffer.h"
#include "common/io/schedule.h"

namespace lockstep::tls {

template <auto kFree>
struct Freer {
  void operator()(auto* object) const { kFree(object); }
};
template <typename T, auto kFree>
using Owned = std::unique_ptr<T, Freer<kFree>>;
using Context = Owned<SSL_CTX, SSL_CTX_free>;

Context make_context();
Bytes last_error();  // OpenSSL's, which it then forgets

class SecureSocket final : public io::Socket, public io::ChainLink, io::Socket::Handler {
 public:
  // What the sockets of one network share.
  struct Shared {
    io::Loop& loop;
    Context context;
    Bytes hint;           // what to check, when a handshake fails
    Bytes plain_refusal;  // sent to a peer that connects without TLS
    io::Chain<SecureSocket> sockets;
    // If set, it computes the handshakes of accepted connections. A certificate's signature takes milliseconds, for
    // which the loop would serve nobody. The context must then have no callbacks.
    std::unique_ptr<io::Worker> worker;
  };

  // Follows an accepted connection's handshake. The last call may destroy the socket.
  class Doorkeeper {
   public:
    virtual ~Doorkeeper() = default;
    virtual void on_handshake_wanted() = 0;                   // it waits for `begin_handshake`
    virtual void on_handshake_computing(bool computing) = 0;  // on the worker
    virtual void on_handshake_ended(const Status& outcome) = 0;
  };

  // With no doorkeeper, this is the end that connects, and a certificate must be for `host`.
  SecureSocket(Shared& shared, std::unique_ptr<io::Socket> inner, Doorkeeper* doorkeeper, const Bytes& host = {});
  ~SecureSocket() override;

  static SecureSocket& of(const SSL* ssl) { return *static_cast<SecureSocket*>(SSL_get_app_data(ssl)); }
  Bytes secret_name;       // of the secret that it was made with, if any
  void begin_handshake();  // from here on it holds OpenSSL's buffers
  void end(Status cause);

  void start(io::Socket::Handler& handler) override;
  void leave_loop() override;
  void join_loop(io::Loop& loop) override;
  Bytes& output() override;
  size_t unsent() const override { return output_.unsent().size() + inner_->unsent(); }
  uint64_t sent() const override { return inner_->sent(); }
  uint64_t written() const override { return inner_->written() + output_.unsent().size() + output_.dropped(); }
  void watch_drain() override;
  void flush() override;
  io::Socket& carrier() override { return *inner_; }
  void finish_sending() override;
  size_t undelivered() const override { return inner_->undelivered(); }
  void pause_reading(bool paused) override;
  size_t unread() const override { return inner_->unread(); }
  bool peer_has_finished() const override { return inner_->peer_has_finished(); }
  void probe_peer(bool on) const override { inner_->probe_peer(on); }
  Duration silence() const override { return inner_->silence(); }
  Bytes peer_address() const override { return inner_->peer_address(); }
  Bytes local_address() const override { return inner_->local_address(); }

 private:
  struct Step;

  static const BIO_METHOD* transport();
  void on_data(View bytes) override;
  size_t appetite() const override;
  void on_drained() override;
  void on_closed(const Status& cause) override;

  void make_alarms(io::Loop& loop);
  void open_session();
  void use_transport();
  void end_session();
  Status denial(View what) const;
  Status shake_hands();
  void begin_step();
  void end_step();
  void on_established();
  void decrypt(Bytes& into);
  void encrypt();
  void report();

  Shared& shared_;
  std::unique_ptr<io::Socket> inner_;
  Doorkeeper* doorkeeper_;
  io::Socket::Handler* handler_ = nullptr;
  Owned<SSL, SSL_free> ssl_;
  std::shared_ptr<Step> step_;  // meanwhile only the worker may use `ssl_`
  std::unique_ptr<io::Alarm> encrypt_;
  std::unique_ptr<io::Alarm> report_;
  View arriving_;  // what OpenSSL has yet to take of the bytes in `on_data`
  io::OutputBuffer output_;
  Bytes hello_;  // came before the handshake could begin
  Bytes early_;  // came with the end of the handshake
  size_t handshake_bytes_ = 0;
  std::optional<Status> ending_;  // not yet reported
  bool established_ = false;
  bool paused_ = false;
  bool peer_finished_ = false;
  bool failed_ = false;
  bool drain_owed_ = false;
};

}  // namespace lockstep::tls
