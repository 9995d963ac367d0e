// Asio's TLS stream. Asio is slow to compile, so no other header includes this one.
#pragma once

#include <utility>

// Asio 1.22 uses std::exchange without including <utility>.
#include <asio.hpp>
#include <asio/ssl.hpp>

#include "base/tls/tls_acceptor.h"

namespace orbitwarp {

using TlsStream = asio::ssl::stream<asio::ip::tcp::socket>;

inline std::unique_ptr<TlsStream> create_tls_stream(asio::io_context& context,
                                                    AuthenticatedClient client) {
  asio::ip::tcp::socket socket(context, asio::ip::tcp::v4(),
                               fcntl(client.socket.get(), F_DUPFD_CLOEXEC, 0));
  return std::make_unique<TlsStream>(std::move(socket), client.session.release());
}

}  // namespace orbitwarp
