#pragma once

#include <filesystem>
#include <memory>

#include "base/result.h"

namespace boost::asio::ssl {
class context;
}

namespace moehub {

// TLS 1.2 and 1.3, with forward secrecy only. Fails unless the key is the certificate's.
Result<std::shared_ptr<boost::asio::ssl::context>> load_server_tls(const std::filesystem::path& certificate,
                                                                   const std::filesystem::path& key);

}  // namespace moehub
