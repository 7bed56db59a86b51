# The deterministic simulator. As a test it runs fresh seeds, as many as the cores allow.
file(GLOB sim_sources CONFIGURE_DEPENDS tests/sim/*.cc)
add_executable(moehub_sim ${sim_sources})
target_include_directories(moehub_sim PRIVATE tests)
target_link_libraries(moehub_sim moehub_node moehub_load)
add_test(NAME simulator COMMAND moehub_sim)
add_test(NAME simulator_long_faults COMMAND moehub_sim --long-faults)
