#include "plan/config_keys.h"

#include <algorithm>
#include <cmath>
#include <regex>
#include <sstream>

#include <fmt/format.h>

namespace moehub {
namespace {

std::string quoted(std::string_view text) {
  std::ostringstream out;
  out << toml::toml_formatter(toml::value<std::string>(text), toml::format_flags::allow_unicode_strings);
  return out.str();
}

// `field` gives a reference to the value in its owner. `parse` gives an optional value from a TOML node.
template <typename Owner, typename Field, typename Parse, typename Format>
ConfigKey<Owner> key(const std::string& name, const std::string& expected, Field field, const Parse& parse,
                     Format format) {
  const auto read = [=](Owner& owner, const toml::node& node) {
    const auto value = parse(node);
    if (value) std::invoke(field, owner) = *value;
    return value.has_value();
  };
  return {name, expected, read, [=](const Owner& owner) { return format(std::invoke(field, owner)); }};
}

template <typename Owner, typename Field>
ConfigKey<Owner> count_key(const std::string& name, Field field, int64_t least, int64_t most) {
  const auto parse = [=](const toml::node& node) {
    const auto value = node.value_exact<int64_t>();
    return value && *value >= least && *value <= most ? value : std::nullopt;
  };
  return key<Owner>(name, fmt::format("a whole number from {} to {}", least, most), field, parse,
                    [](int64_t value) { return fmt::to_string(value); });
}

// The stored value is the written one times `unit`.
template <typename Owner, typename Field>
ConfigKey<Owner> number_key(const std::string& name, Field field, double least, double most, double unit) {
  const auto parse = [=](const toml::node& node) -> std::optional<double> {
    const auto value = node.value<double>();
    if (!value || !(*value >= least && *value <= most)) return {};
    return unit == 1 ? *value : std::round(*value * unit);
  };
  return key<Owner>(name, fmt::format("a number from {} to {}", least, most), field, parse,
                    [=](double value) { return fmt::to_string(value / unit); });
}

// A value written as a string. A bare integer, such as a port, is read as its digits.
template <typename Owner, typename Field, typename Parse, typename Format>
ConfigKey<Owner> worded_key(const std::string& name, const std::string& expected, Field field,
                            const Parse& parse, Format format) {
  const auto parse_node = [=](const toml::node& node) -> decltype(parse("")) {
    if (const auto* text = node.as_string()) return parse(text->get());
    if (const auto* number = node.as_integer()) return parse(fmt::to_string(number->get()));
    return {};
  };
  return key<Owner>(name, expected, field, parse_node,
                    [=](const auto& value) { return quoted(format(value)); });
}

template <typename Owner>
ConfigKey<Owner> text_key(const std::string& name, std::string Owner::* field) {
  const auto parse = [](std::string_view text) -> std::optional<std::string> {
    if (std::ranges::any_of(text, [](unsigned char c) { return c < ' '; })) return {};
    return std::string(text);
  };
  return worded_key<Owner>(name, "a string without control characters", field, parse, std::identity());
}

template <typename Value, typename Name>
auto one_of(std::vector<Value> values, Name name) {
  return [values = std::move(values), name](std::string_view text) {
    const auto found = std::ranges::find(values, text, name);
    return found == values.end() ? std::optional<Value>() : std::optional<Value>(std::in_place, *found);
  };
}

std::optional<std::string> parse_name(std::string_view text) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || c == '-' || c == '_'; };
  if (text.empty() || text.size() > 63 || !std::ranges::all_of(text, allowed)) return {};
  return std::string(text);
}

// A single string is a list of one.
auto list_of(const char* pattern) {
  return [item_pattern = std::regex(pattern, std::regex::icase)](
             const toml::node& node) -> std::optional<std::vector<std::string>> {
    std::vector<std::string> items;
    for (const toml::node& item : node.is_array() ? *node.as_array() : toml::array(node)) {
      items.push_back(item.value_or(std::string()));
      if (items.back().size() > 300 || !std::regex_match(items.back(), item_pattern)) return {};
    }
    return items;
  };
}

std::string format_list(std::vector<std::string> items) {
  for (std::string& item : items) item = moehub::quoted(std::string_view(item));
  return fmt::format("[{}]", fmt::join(items, ", "));
}

std::string format_size(uint64_t bytes) {
  if (bytes % (1 << 30) == 0) return fmt::format("{}GiB", bytes >> 30);
  return bytes % (1 << 20) == 0 ? fmt::format("{}MiB", bytes >> 20) : fmt::to_string(bytes);
}

ConfigKey<NodeConfig> endpoint_key(const std::string& name, Endpoint NodeConfig::* field) {
  return worded_key<NodeConfig>(name, R"("host:port", with a port from 1 to 65535)", field, &Endpoint::parse,
                                std::mem_fn(&Endpoint::to_string));
}

std::optional<Endpoint> parse_listen(std::string_view text) {
  if (text.empty()) return Endpoint{""};
  if (text.find_first_not_of("0123456789") == std::string_view::npos) return {};
  if (std::optional<Endpoint> with_port = Endpoint::parse(text)) return with_port;
  for (const std::string& spelling : {fmt::format("{}:1", text), fmt::format("[{}]:1", text)}) {
    const bool is_ambiguous = std::ranges::count(text, ':') == 1;
    if (const auto bare = Endpoint::parse(spelling); bare && !is_ambiguous) return Endpoint{bare->host};
  }
  return {};
}

template <typename Owner>
ConfigKey<Owner> flag_key(const std::string& name, bool Owner::* field) {
  return key<Owner>(
      name, "true or false", field, [](const toml::node& node) { return node.value_exact<bool>(); },
      [](bool value) { return fmt::to_string(value); });
}

template <typename C>
std::vector<ConfigKey<C>> with_cut_keys(std::vector<ConfigKey<C>> keys) {
  keys.insert(
      keys.end(),
      {
          worded_key<C>(
              "layout", R"("auto", "spans", "per-layer" or "mixed")",
              [](auto& c) -> auto& { return c.cut.kind; },
              one_of<std::optional<LayoutKind>>(
                  {std::nullopt, LayoutKind::kSpans, LayoutKind::kPerLayer, LayoutKind::kMixed}, layout_name),
              layout_name),
          count_key<C>(
              "spans", [](auto& c) -> auto& { return c.cut.spans; }, 0, 1024),
          count_key<C>(
              "shards_per_layer", [](auto& c) -> auto& { return c.cut.shards_per_layer; }, 0, 1024),
      });
  return keys;
}

ConfigKey<Settings> speculation_key() {
  const auto name = [](Speculation it) -> std::string_view {
    return it == Speculation::kAuto ? "auto" : "off";
  };
  return worded_key<Settings>("speculation", R"("auto" or "off")", &Settings::speculation,
                              one_of<Speculation>({Speculation::kAuto, Speculation::kOff}, name), name);
}

// Files of 0.13.1 may ask for a seventh API lane, whose number is now the supply lane's. They get six.
std::vector<ConfigKey<Settings>> with_released_api_lanes(std::vector<ConfigKey<Settings>> keys) {
  auto& read = std::ranges::find(keys, "api_lanes", &ConfigKey<Settings>::name)->read;
  read = [strictly = read](Settings& settings, const toml::node& node) {
    return node.value_exact<int64_t>() == 7 ? strictly(settings, toml::value<int64_t>(6))
                                            : strictly(settings, node);
  };
  return keys;
}

}  // namespace

const std::vector<ConfigKey<ClusterConfig>>& cluster_keys() {
  using C = ClusterConfig;
  static const std::vector<ConfigKey<C>> keys = with_cut_keys<C>({
      text_key("model", &C::model),
      text_key("secret_file", &C::secret_file),
      text_key("keys_file", &C::keys_file),
      text_key("tls_certificate", &C::tls_certificate),
      text_key("tls_key", &C::tls_key),
      text_key("tls_ca", &C::tls_ca),
      key<C>("allowed_origins", R"(a list such as ["https://app.example:8443"], with no paths or wildcards)",
             &C::allowed_origins, list_of(R"([a-z][a-z0-9+.-]*://[\w.:\[\]-]+)"), &format_list),
      number_key<C>("rtt_ms", &C::rtt_ms, 0, 10'000, 1),
  });
  return keys;
}

const std::vector<ConfigKey<Settings>>& setting_keys() {
#define MOEHUB_COUNT_KEY(name, value, least, most) count_key<Settings>(#name, &Settings::name, least, most),
#define MOEHUB_DURATION_KEY(name, value, least, most) \
  number_key<Settings>(#name "_s", &Settings::name, least, most, kSecond),
  static const std::vector<ConfigKey<Settings>> keys =
      with_released_api_lanes({MOEHUB_SETTINGS(MOEHUB_COUNT_KEY, MOEHUB_DURATION_KEY) speculation_key()});
  return keys;
}

const std::vector<ConfigKey<NodeConfig>>& node_keys() {
  using N = NodeConfig;
  static const std::vector<ConfigKey<N>> keys{
      worded_key<N>("name", "1 to 63 letters, digits, - and _", &N::name, &parse_name, std::identity()),
      worded_key<N>("role", R"("coordinator" or "worker")", &N::role,
                    one_of<Role>({Role::kCoordinator, Role::kWorker}, role_name), role_name),
      count_key<N>("group", &N::group, 0, 65'535),
      flag_key("spare", &N::spare),
      text_key("machine", &N::machine),
      text_key("site", &N::site),
      endpoint_key("link", &N::link),
      endpoint_key("api", &N::api),
      worded_key<N>("listen", R"("host" or "host:port", such as "0.0.0.0")", &N::listen, &parse_listen,
                    [](const Endpoint& bound) { return bound.port != 0 ? bound.to_string() : bound.host; }),
      text_key("data_dir", &N::data_dir),
      worded_key<N>("memory", R"(a size such as "32GiB")", &N::memory, &parse_byte_size, format_size),
      worded_key<N>("max_expert_share", R"(a fraction such as "10/48")", &N::max_expert_share, &Share::parse,
                    [](Share share) { return fmt::format("{}/{}", share.numerator, share.denominator); }),
      count_key<N>("threads", &N::threads, 1, 256),
      count_key<N>("speed", &N::speed, 1, 100'000),
  };
  return keys;
}

const std::vector<ConfigKey<GroupConfig>>& group_keys() {
  using G = GroupConfig;
  static const std::vector<ConfigKey<G>> keys = with_cut_keys<G>({
      count_key<G>("number", &G::number, 0, 65'535),
      text_key("model", &G::model),
      flag_key("standby", &G::standby),
      count_key<G>("hub_lanes", &G::hub_lanes, 0, kFirstApiLane - kFirstHubLane),
      count_key<G>("planned_streams", &G::planned_streams, 0, 1'000'000),
  });
  return keys;
}

const std::vector<ConfigKey<ListedModel>>& model_keys() {
  static const std::vector<ConfigKey<ListedModel>> keys{
      text_key("path", &ListedModel::path),
      key<ListedModel>("aliases", R"(a list of names such as ["chat"], of letters, digits and . : / @ + _ -)",
                       &ListedModel::aliases, list_of(R"([\w.:/@+-]+)"), &format_list),
  };
  return keys;
}

}  // namespace moehub
