#include "net/acceptors.h"

#include <set>

#include <fmt/core.h>

namespace moehub {

using boost::asio::ip::tcp;

Result<Acceptors> listen_at(boost::asio::io_context& io, const std::string& host, uint16_t port) {
  boost::system::error_code error;
  std::set<boost::asio::ip::address> addresses;  // IPv4 first
  for (const auto& entry : tcp::resolver(io).resolve(host, "0", tcp::resolver::passive, error))
    addresses.insert(entry.endpoint().address());
  const auto is_elsewhere = [&error] {
    return error == boost::system::errc::address_not_available ||
           error == boost::system::errc::address_family_not_supported;
  };
  Acceptors acceptors;
  for (const auto& address : addresses) {
    try {
      port = acceptors.emplace_back(io, tcp::endpoint(address, port)).local_endpoint().port();
    } catch (const boost::system::system_error& failure) {
      error = failure.code();
      if (is_elsewhere()) continue;
      acceptors.clear();
      break;
    }
  }
  if (!acceptors.empty()) return acceptors;
  return fail(fmt::format("cannot listen on {}:{}: {}{}", host, port, error.message(),
                          is_elsewhere() ? "; behind NAT, set the node's `listen`" : ""));
}

}  // namespace moehub
