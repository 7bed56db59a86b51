#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "api/http/exchange.h"
#include "api/http/site.h"

namespace moehub {

using HttpSocket =
    boost::asio::basic_stream_socket<boost::asio::ip::tcp, boost::asio::io_context::executor_type>;

// Speaks HTTP/1.1 on `socket` until either side is done. Call it on the socket's thread.
void serve_connection(HttpSocket socket, ConnectionTicket ticket, HttpHandler& handler);

}  // namespace moehub
