// Each line of released_messages.txt is a kind and its fields' types. Braces hold fields that more may
// follow, and parentheses those that are fixed.

#include <fstream>
#include <map>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "every_message.h"
#include "net/identity.h"

namespace moehub {
namespace {

template <typename T>
std::string shape_of(bool is_flat);

template <typename T>
std::string fields_of(bool is_flat) {
  return [&]<size_t... Places>(std::index_sequence<Places...>) {
    const std::vector<std::string> shapes{shape_of<boost::pfr::tuple_element_t<Places, T>>(is_flat)...};
    return fmt::to_string(fmt::join(shapes, ","));
  }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
}

template <typename T>
std::string shape_of(bool is_flat) {
  if constexpr (wire::Scalar<T>) {
    return fmt::format("{}{}", std::is_floating_point_v<T> ? "f" : std::is_signed_v<T> ? "i" : "", sizeof(T));
  } else if constexpr (requires { std::tuple_size<T>::value; }) {
    return fmt::format("[{}*{}]", std::tuple_size_v<T>, shape_of<typename T::value_type>(is_flat));
  } else if constexpr (wire::Sequence<T>) {
    return fmt::format("[{}]", shape_of<typename T::value_type>(is_flat));
  } else if constexpr (wire::Optional<T>) {
    return shape_of<typename T::value_type>(is_flat) + "?";
  } else {
    return is_flat ? fmt::format("({})", fields_of<T>(true)) : fmt::format("{{{}}}", fields_of<T>(false));
  }
}

bool only_appends_to(std::string_view released, std::string_view now) {
  for (const char expected : released) {
    const bool goes_on = expected == '}' && !now.starts_with('?');
    for (int depth = 0; goes_on && !now.empty() && (depth > 0 || now[0] != '}'); now.remove_prefix(1))
      depth += (now[0] == '{') - (now[0] == '}');
    if (!now.starts_with(expected)) return false;
    now.remove_prefix(1);
  }
  return true;
}

template <typename... Messages>
std::multimap<MessageKind, std::string> shapes_of() {
  return {{1, shape_of<Hello>(false)},
          {Messages::kKind, fmt::format("{{{}}}", fields_of<Messages>(FlatMessage<Messages>))}...};
}

TEST(ReleasedMessages, HaveOnlyGainedFields) {
  std::map<MessageKind, std::string> released;
  std::ifstream file(MOEHUB_RELEASED_MESSAGES);
  for (MessageKind kind = 0; file >> std::hex >> kind;) file >> released[kind];
  const auto shapes = shapes_of<MOEHUB_EVERY_MESSAGE>();
  for (const auto& [kind, shape] : shapes) {
    const std::string line = fmt::format("{:04x} {}", kind, shape);
    EXPECT_EQ(shapes.count(kind), 1) << line;
    EXPECT_TRUE(only_appends_to(released[kind], shape)) << "the last release cannot read\n" << line;
    EXPECT_TRUE(released[kind] == shape) << "raise kProtocolVersion once for each release, and list\n"
                                         << line;
  }
}

TEST(ReleasedMessages, AnyOtherChangeIsNoticed) {
  EXPECT_TRUE(only_appends_to("{4,[{1}],(8)}", "{4,[{1,{2}}],(8),[4]}"));
  for (const char* changed :
       {"{4,[{1}]}", "{8,[{1}],(8)}", "{4,[{1?}],(8)}", "{4,[{1}],(8,1)}", "{1,4,[{1}],(8)}"})
    EXPECT_FALSE(only_appends_to("{4,[{1}],(8)}", changed)) << changed;
}

}  // namespace
}  // namespace moehub
