#include "admin/deploy/former_hosts.h"

#include <sstream>

#include "base/files.h"

namespace moehub::deploy {
namespace {

std::filesystem::path list_beside(const std::string& cluster_file) {
  return std::filesystem::path(cluster_file).replace_filename(kFormerHostsFile);
}

Result<std::string> read_list(const std::filesystem::path& file) {
  return is_absent(file) ? Result<std::string>() : read_file(file);
}

}  // namespace

Result<FormerHosts> read_former_hosts(const std::string& cluster_file) {
  return read_list(list_beside(cluster_file)).map([](const std::string& text) {
    FormerHosts former;
    std::istringstream lines{std::string(without_bom(text))};
    for (std::string line; std::getline(lines, line);) {
      std::istringstream words(line);
      const bool is_given_up = (words >> std::ws).peek() == '#';
      if (is_given_up) words.ignore();
      std::string name;
      if (!(words >> name)) continue;
      FormerHost& host = former[name];
      host.is_given_up = is_given_up;
      for (std::string secret; words >> secret;) host.secrets.insert(secret);
    }
    return former;
  });
}

Result<> write_former_hosts(const std::string& cluster_file, const FormerHosts& former) {
  std::string text;
  for (const auto& [name, host] : former) {
    text += (host.is_given_up ? "# " : "") + name;
    for (const std::string& secret : host.secrets) text += " " + secret;
    text += "\n";
  }
  const std::filesystem::path file = list_beside(cluster_file);
  return read_list(file).and_then(
      [&](const std::string& before) { return before == text ? Result<>() : rewrite_file(file, text); });
}

}  // namespace moehub::deploy
