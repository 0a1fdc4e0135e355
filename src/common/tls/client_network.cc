#include <openssl/err.h>
#include <openssl/pem.h>

#include <ctime>

#include "common/io/file_watch.h"
#include "common/tls/secure_listener.h"
#include "common/tls/tls.h"

namespace lockstep::tls {
namespace {

Owned<BIO, BIO_free> reader_of(View text) {
  return Owned<BIO, BIO_free>(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
}

int no_passphrase(char* /*into*/, int /*size*/, int /*writing*/, void* /*data*/) { return -1; }

UnixMs expiry_of(const X509& certificate) {
  std::tm time{};
  return ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time) == 1 ? UnixMs{timegm(&time)} * 1000 : 0;
}

class ClientNetwork final : public io::Network {
 public:
  ClientNetwork(io::Env& env, View certificate_file, View key_file, Callback<void(UnixMs)> on_loaded)
      : inner_(env.network),
        certificate_file_(certificate_file),
        key_file_(key_file),
        on_loaded_(std::move(on_loaded)),
        shared_{env.loop, nullptr, "does the client use TLS, and trust the certificate?",
                "-ERR this port takes only TLS connections\r\n"},
        files_(env, {certificate_file_, key_file_},
               [this](const std::vector<Bytes>& texts) { return take(texts[0], texts[1]); }) {
    shared_.worker = env.loop.worker("handshakes", io::Urgency::kPrompt);
  }
  Status start() { return files_.start(); }

  Result<std::unique_ptr<io::Listener>> listen(View address, io::Traffic traffic, Accept accept) override {
    if (traffic != io::Traffic::kClients) return inner_.listen(address, traffic, std::move(accept));
    return listen_securely(shared_, inner_, address, traffic, std::move(accept));
  }
  std::unique_ptr<io::Socket> connect(View address) override { return inner_.connect(address); }

 private:
  Status take(View certificates, View key) {
    Context context = make_context();
    SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
    SSL_CTX_set_cipher_list(context.get(), "ECDHE+AESGCM:ECDHE+CHACHA20");

    const auto chain = reader_of(certificates);
    UnixMs expires_at = INT64_MAX;
    const auto next = [&] {
      Owned<X509, X509_free> certificate(PEM_read_bio_X509(chain.get(), nullptr, no_passphrase, nullptr));
      if (certificate) expires_at = std::min(expires_at, expiry_of(*certificate));
      return certificate;
    };
    if (SSL_CTX_use_certificate(context.get(), next().get()) != 1) {
      return failure("{} holds no usable certificate in PEM form ({})", certificate_file_, last_error());
    }
    while (const auto issuer = next()) SSL_CTX_add1_chain_cert(context.get(), issuer.get());
    if (ERR_GET_REASON(ERR_peek_last_error()) != PEM_R_NO_START_LINE)  // which is how a whole file ends
      return failure("{} has a certificate that is cut short or damaged ({})", certificate_file_, last_error());
    ERR_clear_error();

    const Owned<EVP_PKEY, EVP_PKEY_free> parsed(
        PEM_read_bio_PrivateKey(reader_of(key).get(), nullptr, no_passphrase, nullptr));
    if (!parsed)
      return failure("{} holds no private key in PEM form without a passphrase ({})", key_file_, last_error());
    if (SSL_CTX_use_PrivateKey(context.get(), parsed.get()) != 1 || SSL_CTX_check_private_key(context.get()) != 1) {
      return failure("{} is not the key of {} ({})", key_file_, certificate_file_, last_error());
    }
    shared_.context = std::move(context);  // open connections keep the old one alive
    if (on_loaded_) on_loaded_(expires_at);
    return absl::OkStatus();
  }

  io::Network& inner_;
  const Bytes certificate_file_;
  const Bytes key_file_;
  Callback<void(UnixMs)> on_loaded_;
  SecureSocket::Shared shared_;
  io::FileWatch files_;
};

}  // namespace

Result<std::unique_ptr<io::Network>> make_client_network(io::Env& env, View certificate_file, View key_file,
                                                         Callback<void(UnixMs)> on_loaded) {
  auto network = std::make_unique<ClientNetwork>(env, certificate_file, key_file, std::move(on_loaded));
  RETURN_IF_ERROR(network->start());
  return network;
}

}  // namespace lockstep::tls
