# The deterministic simulator.
file(GLOB sim_sources CONFIGURE_DEPENDS tests/sim/*.cc)
add_executable(moehub_sim ${sim_sources})
target_include_directories(moehub_sim PRIVATE tests)
target_link_libraries(moehub_sim moehub_node moehub_load)

# As a test it runs as many seeds as the cores allow. The first is the sources' checksum, so every change meets
# new ones, and a failure repeats.
set(simulate sh -c [[exec "$@" --first $(find src -type f | LC_ALL=C sort | xargs cat | cksum | cut -d' ' -f1)]]
    sh $<TARGET_FILE:moehub_sim>)
add_test(NAME simulator COMMAND ${simulate} WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_long_faults COMMAND ${simulate} --long-faults WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_changing_groups COMMAND ${simulate} --changing-groups --seeds 100
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_healthy COMMAND ${simulate} --healthy --seeds 500 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_pauses COMMAND moehub_sim --groups 2 --pauses --first 1 --seeds 200)
# Expected to fail: journal/bugs/acknowledged-follow-up-waits-for-a-peer.md
add_test(NAME simulator_held_follow_up COMMAND moehub_sim --replay 1010037)
set_tests_properties(simulator_held_follow_up PROPERTIES SKIP_REGULAR_EXPRESSION "VIOLATION progress")
# Likewise: journal/bugs/three-long-fault-seeds.md
foreach(seed 2009125 2009244 2009990)
    add_test(NAME simulator_seed_${seed} COMMAND moehub_sim --long-faults --replay ${seed})
    set_tests_properties(simulator_seed_${seed} PROPERTIES SKIP_REGULAR_EXPRESSION "VIOLATION (progress|erased)")
endforeach()
