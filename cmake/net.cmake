# For src/net/cipher_library.cc.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  target_link_libraries(moehub_net PUBLIC IPSec_MB)
endif()
