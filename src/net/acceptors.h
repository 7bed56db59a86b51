#pragma once

#include <list>
#include <string>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/result.h"

namespace moehub {

using Acceptors = std::list<boost::asio::ip::tcp::acceptor>;

// Listens at each address of `host` that this machine has, since a caller may choose any. Port 0 picks one.
Result<Acceptors> listen_at(boost::asio::io_context& io, const std::string& host, uint16_t port);

}  // namespace moehub
