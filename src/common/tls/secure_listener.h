// Accepts connections, and keeps each until its TLS handshake is over.
#pragma once

#include "common/tls/secure_socket.h"

namespace lockstep::tls {

Result<std::unique_ptr<io::Listener>> listen_securely(SecureSocket::Shared& shared, io::Network& network, View address,
                                                      io::Traffic traffic, io::Network::Accept accept);

}  // namespace lockstep::tls
