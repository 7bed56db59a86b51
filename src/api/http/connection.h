#pragma once

#include <atomic>
#include <memory>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "api/http/exchange.h"
#include "api/options.h"

namespace boost::asio::ssl {
class context;
}

namespace moehub {

using HttpSocket =
    boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// What the connections of one listener share.
struct Site {
  Site(const HttpLimits& limits, std::shared_ptr<boost::asio::ssl::context> tls)
      : limits(limits), tls(std::move(tls)) {}

  const HttpLimits limits;
  const std::shared_ptr<boost::asio::ssl::context> tls;  // null for plain HTTP
  std::atomic<uint32_t> connections = 0;
};

// Speaks HTTP/1.1 on `socket` until either side is done. Call it on the socket's thread.
void serve_connection(HttpSocket socket, std::shared_ptr<Site> site, HttpHandler& handler);

}  // namespace moehub
