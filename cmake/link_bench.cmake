add_executable(link_bench bench/link_bench.cc)
target_link_libraries(link_bench moehub_net)
