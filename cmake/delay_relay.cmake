add_executable(delay_relay bench/delay_relay.cc)
target_link_libraries(delay_relay moehub_base Threads::Threads)
# The cluster tests look for it beside the program.
add_dependencies(moehub delay_relay)
