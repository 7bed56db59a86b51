# tests/fuzz/NAME_fuzz.cc is a libFuzzer program. Other builds only compile it, so that it cannot go stale.

file(GLOB fuzz_sources CONFIGURE_DEPENDS tests/fuzz/*_fuzz.cc)
if(MOEHUB_FUZZ)
  # Clang ignores their target pragmas. No fuzzer runs them, and instrumenting each takes over 15 minutes.
  set_source_files_properties(src/kernels/vector/avx2.cc src/kernels/vector/avx512.cc src/kernels/vector/amx.cc
    PROPERTIES COMPILE_OPTIONS "-march=icelake-server;-fno-sanitize=all;-g0")
  add_custom_target(fuzzers)
  foreach(source ${fuzz_sources})
    cmake_path(GET source STEM name)
    add_executable(${name} ${source})
    target_include_directories(${name} PRIVATE tests ${CMAKE_BINARY_DIR}/generated)
    target_link_libraries(${name} moehub_net moehub_engine moehub_import -fsanitize=fuzzer)
    add_dependencies(fuzzers ${name})
  endforeach()
else()
  add_library(fuzzers OBJECT ${fuzz_sources})
  target_link_libraries(fuzzers moehub_base)
  target_include_directories(fuzzers PRIVATE tests ${CMAKE_BINARY_DIR}/generated)
endif()

# Lists every struct that has a kKind, so that a new message is fuzzed and tested without anyone remembering to add it.
file(GLOB_RECURSE headers RELATIVE ${CMAKE_SOURCE_DIR}/src src/*.h)
foreach(header ${headers})
  file(READ src/${header} text)
  string(REGEX MATCHALL "\nstruct [A-Za-z]+ {| MessageKind kKind =" marks "${text}")
  string(REPLACE ";" "" marks "${marks}")
  string(REGEX MATCHALL "\nstruct [A-Za-z]+ { MessageKind" messages "${marks}")
  if(messages)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS src/${header})
    string(APPEND message_includes "#include \"${header}\"\n")
    list(TRANSFORM messages REPLACE "\nstruct ([A-Za-z]+) .*" "\\1")
    list(APPEND message_types ${messages})
  endif()
endforeach()
list(JOIN message_types ", " message_types)
file(CONFIGURE OUTPUT generated/every_message.h CONTENT
  "#pragma once\n${message_includes}#define MOEHUB_EVERY_MESSAGE ${message_types}\n")
target_include_directories(protocol_test PRIVATE ${CMAKE_BINARY_DIR}/generated)
target_compile_definitions(protocol_test PRIVATE
  MOEHUB_RELEASED_MESSAGES="${PROJECT_SOURCE_DIR}/tests/unit/protocol/released_messages.txt")
