#include "common/tls/secure_socket.h"

#include <openssl/err.h>

#include <array>

#include "common/base/check.h"

namespace lockstep::tls {
namespace {

constexpr size_t kHandshakeBytesMax = 16 * kKiB;
constexpr size_t kWaitingBytesMax = 2 * kKiB;
constexpr char kAlertRecord = SSL3_RT_ALERT;
constexpr char kHandshakeRecord = SSL3_RT_HANDSHAKE;

// Goes on with a handshake as far as the bytes so far allow. Gives whether it is complete, or OpenSSL's error.
Result<bool> advance_handshake(SSL* ssl) {
  const int result = SSL_do_handshake(ssl);
  if (result == 1 || SSL_get_error(ssl, result) == SSL_ERROR_WANT_READ) return result == 1;
  return failure("failed the TLS handshake ({})", last_error());
}

Bytes take_all(BIO* memory) {
  Bytes bytes(BIO_ctrl_pending(memory), '\0');
  BIO_read(memory, bytes.data(), static_cast<int>(bytes.size()));
  return bytes;
}

}  // namespace

// One call of `advance_handshake` on the worker. It may outlast its socket.
struct SecureSocket::Step {
  SecureSocket* socket = nullptr;
  Owned<SSL, SSL_free> ssl;
  Result<bool> is_complete = false;
};

Context make_context() {
  OPENSSL_init_ssl(OPENSSL_INIT_NO_LOAD_CONFIG, nullptr);  // the machine's file is for its own build of OpenSSL
  Context context(SSL_CTX_new(TLS_method()));
  CHECK(context);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  return context;
}

Bytes last_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason == nullptr ? "unknown error" : reason;
}

// OpenSSL reads straight from the bytes being delivered, and writes straight to the inner socket's output.
const BIO_METHOD* SecureSocket::transport() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "socket");
    BIO_meth_set_read_ex(method, [](BIO* bio, char* into, size_t size, size_t* length) {
      View& arriving = static_cast<SecureSocket*>(BIO_get_data(bio))->arriving_;
      *length = arriving.copy(into, size);
      arriving.remove_prefix(*length);
      BIO_clear_retry_flags(bio);
      if (*length == 0) BIO_set_retry_read(bio);
      return *length == 0 ? 0 : 1;
    });
    BIO_meth_set_write_ex(method, [](BIO* bio, const char* bytes, size_t size, size_t* length) {
      static_cast<SecureSocket*>(BIO_get_data(bio))->inner_->output().append(bytes, size);
      *length = size;
      return 1;
    });
    BIO_meth_set_ctrl(method, [](BIO*, int command, long, void*) { return command == BIO_CTRL_FLUSH ? 1L : 0L; });
    return method;
  }();
  return kMethod;
}

SecureSocket::SecureSocket(Shared& shared, std::unique_ptr<io::Socket> inner, Doorkeeper* doorkeeper, const Bytes& host)
    : shared_(shared), inner_(std::move(inner)), doorkeeper_(doorkeeper) {
  make_alarms(shared.loop);
  shared_.sockets.push_back(*this);
  inner_->start(*this);
  if (doorkeeper_ != nullptr) return;
  open_session();
  if (!host.empty() && X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(ssl_.get()), host.c_str()) != 1) {
    CHECK(SSL_set1_host(ssl_.get(), host.c_str()) == 1);
    SSL_set_tlsext_host_name(ssl_.get(), host.c_str());
  }
  if (Status begun = shake_hands(); !begun.ok()) end(std::move(begun));
}

SecureSocket::~SecureSocket() {
  if (step_) step_->socket = nullptr;
  end_session();
}

void SecureSocket::finish_sending() {
  end_session();
  inner_->finish_sending();
}

void SecureSocket::end_session() {
  if (!established_ || failed_ || (SSL_get_shutdown(ssl_.get()) & SSL_SENT_SHUTDOWN) != 0) return;
  encrypt();
  SSL_shutdown(ssl_.get());
  ERR_clear_error();
}

void SecureSocket::open_session() {
  ssl_.reset(SSL_new(shared_.context.get()));
  CHECK(ssl_);
  SSL_set_app_data(ssl_.get(), this);
  doorkeeper_ == nullptr ? SSL_set_connect_state(ssl_.get()) : SSL_set_accept_state(ssl_.get());
  if (doorkeeper_ == nullptr || !shared_.worker) return use_transport();
  SSL_set_bio(ssl_.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));  // the worker must not touch this socket
}

void SecureSocket::use_transport() {
  BIO* bio = BIO_new(transport());
  CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_.get(), bio, bio);
}

void SecureSocket::begin_handshake() {
  open_session();
  inner_->pause_reading(false);
  on_data(std::exchange(hello_, {}));
}

void SecureSocket::start(io::Socket::Handler& handler) {
  handler_ = &handler;
  pause_reading(paused_);
}

void SecureSocket::make_alarms(io::Loop& loop) {
  encrypt_ = loop.alarm([this] { encrypt(); });
  report_ = loop.alarm([this] { report(); });
}

void SecureSocket::leave_loop() {
  encrypt();
  encrypt_.reset();
  report_.reset();
  inner_->leave_loop();
}

void SecureSocket::join_loop(io::Loop& loop) {
  make_alarms(loop);
  inner_->join_loop(loop);
  pause_reading(paused_);
}

void SecureSocket::pause_reading(bool paused) {
  paused_ = paused;
  const bool held = paused_ || handler_ == nullptr;
  if (established_) inner_->pause_reading(held || failed_ || !early_.empty());
  if (ending_ || (!held && !early_.empty())) report_->next_turn();
}

Bytes& SecureSocket::output() {
  encrypt_->this_turn();
  return output_.tail();
}

void SecureSocket::watch_drain() { inner_->watch_drain(); }

void SecureSocket::on_drained() {
  if (failed_ || handler_ == nullptr) return;
  if (output_.unsent().empty()) return handler_->on_drained();
  drain_owed_ = true;
}

void SecureSocket::flush() {
  encrypt();
  inner_->flush();
}

void SecureSocket::encrypt() {
  if (!established_ && !failed_) return;
  const View plain = output_.unsent();
  size_t written = 0;
  if (!failed_ && !plain.empty() && SSL_write_ex(ssl_.get(), plain.data(), plain.size(), &written) != 1)
    end(absl::UnavailableError(fmt::format("{}: {}", peer_address(), last_error())));
  failed_ ? output_.drop() : output_.consume(plain.size());
  if (std::exchange(drain_owed_, false)) inner_->watch_drain();
}

size_t SecureSocket::appetite() const {
  if (!ssl_) return kWaitingBytesMax;
  return established_ && handler_ != nullptr ? handler_->appetite() : kHandshakeBytesMax;
}

void SecureSocket::on_data(View bytes) {
  if (failed_ || peer_finished_) return;
  arriving_ = bytes;
  if (established_) {
    Bytes plain = io::BufferPool::of_this_thread().take();
    decrypt(plain);
    if (!plain.empty()) handler_->on_data(plain);
    return io::BufferPool::of_this_thread().give(std::move(plain));
  }

  if (Status progress = shake_hands(); !progress.ok()) return end(std::move(progress));
  if (established_) on_established();
}

void SecureSocket::on_established() {
  encrypt();
  decrypt(early_);
  pause_reading(paused_);
  if (doorkeeper_ != nullptr) std::exchange(doorkeeper_, nullptr)->on_handshake_ended(absl::OkStatus());
}

Status SecureSocket::denial(View what) const {
  return absl::PermissionDeniedError(fmt::format("{} {}; {}", peer_address(), what, shared_.hint));
}

Status SecureSocket::shake_hands() {
  if (handshake_bytes_ == 0 && !arriving_.empty() && arriving_[0] != kHandshakeRecord && arriving_[0] != kAlertRecord) {
    if (doorkeeper_ != nullptr) inner_->output() += shared_.plain_refusal;
    return denial("does not speak TLS");
  }
  if (handshake_bytes_ > kHandshakeBytesMax) return denial("sent too long a TLS handshake");
  if (!ssl_) {
    hello_ = arriving_;
    inner_->pause_reading(true);
    doorkeeper_->on_handshake_wanted();
    return absl::OkStatus();
  }
  handshake_bytes_ += arriving_.size();
  if (doorkeeper_ != nullptr && shared_.worker) {
    begin_step();
    return absl::OkStatus();
  }
  const Result<bool> is_complete = advance_handshake(ssl_.get());
  if (!is_complete.ok()) return denial(message_of(is_complete.status()));
  established_ = *is_complete;
  return absl::OkStatus();
}

void SecureSocket::begin_step() {
  CHECK(!step_);
  inner_->pause_reading(true);
  const View bytes = std::exchange(arriving_, {});
  BIO_write(SSL_get_rbio(ssl_.get()), bytes.data(), static_cast<int>(bytes.size()));
  SSL_up_ref(ssl_.get());
  step_ = std::make_shared<Step>(Step{this, Owned<SSL, SSL_free>(ssl_.get())});
  doorkeeper_->on_handshake_computing(true);
  shared_.worker->run([step = step_] { step->is_complete = advance_handshake(step->ssl.get()); },
                      [step = step_] {
                        if (step->socket != nullptr) step->socket->end_step();
                      });
}

void SecureSocket::end_step() {
  const Result<bool> is_complete = std::exchange(step_, nullptr)->is_complete;
  doorkeeper_->on_handshake_computing(false);
  if (failed_) return;
  inner_->output() += take_all(SSL_get_wbio(ssl_.get()));
  if (!is_complete.ok()) return end(denial(message_of(is_complete.status())));
  if (!*is_complete) return inner_->pause_reading(false);
  established_ = true;
  const Bytes rest = take_all(SSL_get_rbio(ssl_.get()));
  arriving_ = rest;
  use_transport();
  on_established();
}

void SecureSocket::decrypt(Bytes& into) {
  std::array<char, SSL3_RT_MAX_PLAIN_LENGTH> record;
  while (!arriving_.empty()) {
    size_t length = 0;
    if (SSL_read_ex(ssl_.get(), record.data(), record.size(), &length) == 1) {
      into.append(record.data(), length);
      continue;
    }
    const int error = SSL_get_error(ssl_.get(), 0);
    if (error == SSL_ERROR_WANT_READ) break;
    if (error == SSL_ERROR_ZERO_RETURN) return end(absl::OkStatus());
    return end(absl::UnavailableError(fmt::format("{}: {}", peer_address(), last_error())));
  }
}

void SecureSocket::on_closed(const Status& cause) {
  const bool too_soon = cause.ok() && !established_;
  end(too_soon ? absl::UnavailableError(peer_address() + " closed the connection during the TLS handshake") : cause);
}

void SecureSocket::end(Status cause) {
  if (failed_ || (cause.ok() && std::exchange(peer_finished_, true))) return;
  failed_ = !cause.ok();
  if (failed_) inner_->pause_reading(true);
  ending_ = std::move(cause);
  report_->this_turn();
}

void SecureSocket::report() {
  if (doorkeeper_ != nullptr) return doorkeeper_->on_handshake_ended(*std::exchange(ending_, std::nullopt));
  if (handler_ == nullptr) return;
  if (!paused_ && !early_.empty()) {
    const Bytes bytes = std::exchange(early_, {});
    pause_reading(false);
    return handler_->on_data(bytes);
  }
  if (ending_ && (failed_ || !paused_)) handler_->on_closed(*std::exchange(ending_, std::nullopt));
}

}  // namespace lockstep::tls
