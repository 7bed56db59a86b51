#include "node/takeovers.h"

#include <random>
#include <sstream>

#include <fmt/core.h>

#include "base/files.h"

namespace moehub {

std::filesystem::path takeover_file(const std::filesystem::path& cluster_file, GroupId group) {
  return cluster_file.parent_path() / fmt::format("group-{}.takeover", group);
}

Result<> note_takeover(const std::filesystem::path& cluster_file, GroupId group) {
  std::random_device random;
  const uint64_t number = std::uniform_int_distribution<uint64_t>(1)(random);
  const std::filesystem::path file = takeover_file(cluster_file, group);
  // It is no secret, and the service must read it whatever the operator's umask.
  return rewrite_file(file, fmt::format("{}\n", number)).map([&] {
    using std::filesystem::perms;
    std::filesystem::permissions(file, perms::group_read | perms::others_read,
                                 std::filesystem::perm_options::add);
  });
}

Result<uint64_t> read_takeover(const std::filesystem::path& cluster_file, GroupId group) {
  const std::filesystem::path file = takeover_file(cluster_file, group);
  if (std::error_code error; !std::filesystem::exists(file, error) && !error) return 0;
  return read_file(file).and_then([&](const std::string& text) -> Result<uint64_t> {
    uint64_t number = 0;
    std::istringstream(std::string(without_bom(text))) >> number;
    if (number == 0) return fail(fmt::format("{} does not begin with a positive number", file.string()));
    return number;
  });
}

}  // namespace moehub
