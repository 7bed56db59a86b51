#include "admin/deploy/remote.h"

#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <random>
#include <thread>

#include <fmt/format.h>
#include <openssl/sha.h>
#include <boost/algorithm/string.hpp>

#include "admin/deploy/host_script.h"
#include "base/descriptor.h"
#include "base/files.h"
#include "base/spawn.h"

namespace moehub::deploy {
namespace {

// Becomes root, and runs the script that comes first on its input, after that script's length.
constexpr const char* kRemoteCommand =
    R"x(sh -c 's="sudo -n"; [ "$(id -u)" != 0 ] || s=; exec $s sh -c "read -r n; eval \"\$(head -c \$n)\""')x";

// ssh takes the first value that it is given, so the user's come before these.
constexpr std::array kDefaultOptions{"BatchMode=yes", "ConnectTimeout=10", "ServerAliveInterval=5",
                                     "ServerAliveCountMax=6", "LogLevel=ERROR"};

// A busy sshd, such as a jump host's, drops logins at random before it has greeted them.
constexpr const char* kDroppedAtOnce = "kex_exchange_identification";
constexpr unsigned kMostLogins = 6;

// Unlike a pipe, it needs nobody to read it meanwhile.
Result<Descriptor> memory_file(std::string_view contents) {
  Descriptor file(memfd_create("moehub", MFD_CLOEXEC));
  for (size_t done = 0; file && done < contents.size();) {
    const ssize_t written = pwrite(file.get(), &contents[done], contents.size() - done, done);
    if (written < 0) return fail_to("write", "a file in memory");
    done += written;
  }
  if (!file) return fail_to("make", "a file in memory");
  return file;
}

// A host's words go to the operator's terminal, so control characters are left out.
std::string text_of(const Descriptor& file) {
  std::string text(std::max<off_t>(0, lseek(file.get(), 0, SEEK_END)), '\0');
  text.resize(std::max<ssize_t>(0, pread(file.get(), text.data(), text.size(), 0)));
  std::erase_if(text, [](unsigned char c) { return std::iscntrl(c) && c != '\n' && c != '\t'; });
  return text;
}

}  // namespace

std::string sha256_of(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

Result<std::string> run_program(std::vector<std::string> argv, std::string_view input) {
  const std::array files{memory_file(input), memory_file({}), memory_file({})};
  for (const Result<Descriptor>& file : files) {
    if (!file) return tl::unexpected(file.error());
  }
  const auto& [in, out, errors] = files;
  argv.insert(argv.begin(), "/usr/bin/env");
  const Result<pid_t> child =
      spawn_process(argv, out->get(), errors->get(), ChildLifetime::kEndsWithCaller, in->get());
  if (!child) return tl::unexpected(child.error());
  int status = -1;
  while (waitpid(*child, &status, 0) < 0 && errno == EINTR) continue;
  if (status == 0) return text_of(*out);
  const std::string said = boost::trim_copy(text_of(*errors) + text_of(*out));
  return fail(said.empty() ? argv[1] + " failed without a word" : said);
}

Result<> check_destination(std::string_view destination) {
  const auto is_plain = [](std::string_view word) {
    return !word.empty() && word.front() != '-' && std::ranges::all_of(word, [](unsigned char c) {
      return std::isalnum(c) || c == '.' || c == '-' || c == '_' || c == ':';
    });
  };
  const size_t at = destination.find('@');
  if (is_plain(destination.substr(at + 1)) && (at == destination.npos || is_plain(destination.substr(0, at))))
    return {};
  return fail(fmt::format("{:?} is not a host name or address", destination));
}

void HostOrder::add(std::initializer_list<std::string_view> words) {
  for (const std::string_view word : words) {
    if (std::ranges::any_of(word, [](unsigned char c) { return std::iscntrl(c); })) unsendable_ = word;
    text_.append(word).push_back('\n');
  }
}

void HostOrder::add_contents(std::string_view bytes) {
  add({std::to_string(bytes.size()), sha256_of(bytes)});
  text_.append(bytes);
}

Result<std::string> Ssh::run(const std::string& destination, const HostOrder& order) const {
  if (!order.unsendable_.empty()) return fail(fmt::format("{:?} has a control character", order.unsendable_));
  return check_destination(destination).and_then([&] {
    std::vector<std::string> argv{"ssh", "-T"};
    for (const std::string& option : options_) argv.insert(argv.end(), {"-o", option});
    for (const char* option : kDefaultOptions) argv.insert(argv.end(), {"-o", option});
    argv.insert(argv.end(), {"--", destination, kRemoteCommand});
    const std::string input = fmt::format("{}\n{}", kHostScript.size(), kHostScript) + order.text_;
    for (unsigned login = 1;; ++login) {
      Result<std::string> said = run_program(argv, input);
      if (said || login == kMostLogins || !said.error().message.starts_with(kDroppedAtOnce)) return said;
      std::this_thread::sleep_for(std::chrono::milliseconds(std::random_device()() % (100U << login)));
    }
  });
}

}  // namespace moehub::deploy
