if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_executable(machine_limits bench/machine_limits.cc bench/kernel_limits.cc)
  target_link_libraries(machine_limits moehub_kernels)
endif()
