if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_executable(layer_bench bench/layer_bench.cc bench/kernel_limits.cc)
  target_link_libraries(layer_bench moehub_model)
endif()
