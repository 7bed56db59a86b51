cmake_minimum_required(VERSION 3.25)
project(moehub VERSION 0.15.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
# With relative paths, copies of the tree in other folders share their compiled files.
# The specs file below counts as part of the compiler, and its date differs in each copy.
set(CMAKE_CXX_COMPILER_LAUNCHER
    env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 CCACHE_COMPILERCHECK=content ccache)
if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release)
endif()
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(MOEHUB_SANITIZE "" CACHE STRING "A value for -fsanitize, such as address,undefined or thread")
option(MOEHUB_FUZZ "Build the fuzzers, with Clang" OFF)
if(MOEHUB_FUZZ)
  set(MOEHUB_SANITIZE fuzzer-no-link,address,undefined)
endif()

add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
# GCC 12 sees an overflow in a correct vector::insert at the end of an empty vector.
add_compile_options($<$<CXX_COMPILER_ID:GNU>:-Wno-stringop-overflow>)
# Its -fipa-modref can drop a field that wire::decode has read. clang-tidy refuses the flag that turns that off,
# so a specs file passes it. The kernels decode nothing, and are tested against their plain twins.
set(is_not_kernels $<NOT:$<STREQUAL:$<TARGET_PROPERTY:NAME>,moehub_kernels>>)
add_compile_options($<$<AND:$<CXX_COMPILER_ID:GNU>,${is_not_kernels}>:-specs=${PROJECT_SOURCE_DIR}/cmake/gcc.specs>)
add_compile_definitions(XXH_INLINE_ALL)
set_source_files_properties(src/base/version.cc PROPERTIES COMPILE_DEFINITIONS MOEHUB_VERSION="${PROJECT_VERSION}")
add_link_options(-fuse-ld=mold)
if(MOEHUB_SANITIZE)
  add_compile_options(-fsanitize=${MOEHUB_SANITIZE} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  add_link_options(-fsanitize=${MOEHUB_SANITIZE})
endif()
include_directories(src)

find_package(Threads REQUIRED)
find_package(absl REQUIRED)
find_package(GTest REQUIRED)
find_package(spdlog REQUIRED)
# An older build folder remembers the static libraries, which the system's security updates never reach.
unset(OPENSSL_SSL_LIBRARY CACHE)
unset(OPENSSL_CRYPTO_LIBRARY CACHE)
find_package(OpenSSL REQUIRED)
enable_testing()

# src/NAME becomes the library moehub_NAME, and tests/unit/NAME the program NAME_test.
function(moehub_folder name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/${name}/*.cc)
  if(sources)
    add_library(moehub_${name} STATIC ${sources})
    target_link_libraries(moehub_${name} PUBLIC ${ARGN})
  else()
    add_library(moehub_${name} INTERFACE)
    target_link_libraries(moehub_${name} INTERFACE ${ARGN})
  endif()
  file(GLOB tests CONFIGURE_DEPENDS tests/unit/${name}/*.cc)
  if(tests)
    add_executable(${name}_test ${tests})
    target_include_directories(${name}_test PRIVATE tests)
    # The C library first, or GoogleTest would get the regcomp of Oniguruma, which takes other flags.
    target_link_libraries(${name}_test -l:libc.so.6 moehub_${name} GTest::gmock GTest::gtest_main rapidcheck)
    # The longest programs take minutes on one core.
    foreach(shard RANGE 7)
      add_test(NAME ${name}_${shard} COMMAND ${name}_test --gtest_brief=1)
      set_tests_properties(${name}_${shard} PROPERTIES ENVIRONMENT "GTEST_TOTAL_SHARDS=8;GTEST_SHARD_INDEX=${shard}")
    endforeach()
  endif()
endfunction()

# Each folder depends only on those above it.
moehub_folder(base Threads::Threads OpenSSL::Crypto spdlog::spdlog)
moehub_folder(kernels moehub_base)
moehub_folder(text moehub_base sentencepiece onig utf8proc)
moehub_folder(model moehub_kernels moehub_text)
target_link_libraries(text_test moehub_model)  # for the presets
moehub_folder(import moehub_model)
moehub_folder(plan moehub_model)
moehub_folder(protocol moehub_plan)
moehub_folder(engine moehub_protocol)
moehub_folder(streams moehub_protocol absl::btree
              librocksdb.a libsnappy.a libgflags.a libz.a libbz2.a liblz4.a libzstd.a)
moehub_folder(supply moehub_protocol)
moehub_folder(groups moehub_protocol)
moehub_folder(membership moehub_groups)
moehub_folder(coordinator moehub_streams moehub_membership)
moehub_folder(net moehub_protocol OpenSSL::SSL)
moehub_folder(api moehub_groups moehub_net prometheus-cpp-core)
moehub_folder(node moehub_engine moehub_supply moehub_coordinator moehub_api)
moehub_folder(load moehub_plan OpenSSL::SSL)
moehub_folder(admin moehub_node moehub_load)

file(GLOB commands CONFIGURE_DEPENDS src/cli/*.cc)
add_executable(moehub ${commands})
target_link_libraries(moehub moehub_admin)

file(GLOB extras CONFIGURE_DEPENDS cmake/*.cmake)
foreach(extra ${extras})
  include(${extra})
endforeach()
