#include "common/base/logging.h"
#include "common/io/address.h"
#include "common/tls/secure_socket.h"
#include "common/tls/tls.h"

namespace lockstep::tls {
namespace {

class DialingNetwork final : public io::Network {
 public:
  DialingNetwork(io::Env& env, Context context)
      : inner_(env.network),
        shared_{env.loop, std::move(context),
                "does it use TLS, with a certificate for that name from that authority?"} {}

  Result<std::unique_ptr<io::Listener>> listen(View address, io::Traffic traffic, Accept accept) override {
    return inner_.listen(address, traffic, std::move(accept));
  }
  std::unique_ptr<io::Socket> connect(View address) override {
    const Bytes host = io::Address::parse(address).value().host;
    return std::make_unique<SecureSocket>(shared_, inner_.connect(address), nullptr, host);
  }

 private:
  io::Network& inner_;
  SecureSocket::Shared shared_;
};

}  // namespace

Result<std::unique_ptr<io::Network>> make_dialing_network(io::Env& env, View authority_file, View certificate_file,
                                                          View key_file) {
  Context context = make_context();
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  if (SSL_CTX_load_verify_file(context.get(), Bytes(authority_file).c_str()) != 1) {
    return failure("{} holds no certificate in PEM form ({})", quoted(authority_file), last_error());
  }
  if (!certificate_file.empty()) {
    if (SSL_CTX_use_certificate_chain_file(context.get(), Bytes(certificate_file).c_str()) != 1) {
      return failure("{} holds no certificate in PEM form ({})", quoted(certificate_file), last_error());
    }
    if (SSL_CTX_use_PrivateKey_file(context.get(), Bytes(key_file).c_str(), SSL_FILETYPE_PEM) != 1 ||
        SSL_CTX_check_private_key(context.get()) != 1) {
      return failure("{} does not hold that certificate's key in PEM form ({})", quoted(key_file), last_error());
    }
  }
  return std::make_unique<DialingNetwork>(env, std::move(context));
}

}  // namespace lockstep::tls
