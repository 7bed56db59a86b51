# The deterministic simulator.
file(GLOB sim_sources CONFIGURE_DEPENDS tests/sim/*.cc)
add_executable(moehub_sim ${sim_sources})
target_include_directories(moehub_sim PRIVATE tests)
target_link_libraries(moehub_sim moehub_node moehub_load)

# The first seed is the sources' checksum, so every change meets new ones, and a failure repeats on any machine.
set(simulate sh -c [[exec "$@" --first $(find src -type f | LC_ALL=C sort | xargs cat | cksum | cut -d' ' -f1)]]
    sh $<TARGET_FILE:moehub_sim>)
add_test(NAME simulator COMMAND ${simulate} --seeds 8000 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_long_faults COMMAND ${simulate} --long-faults --seeds 8000
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_changing_groups COMMAND ${simulate} --changing-groups --seeds 100
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_healthy COMMAND ${simulate} --healthy --seeds 500 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_bad_core COMMAND ${simulate} --bad-core --seeds 300 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_long_prompts COMMAND ${simulate} --long-prompts --seeds 200
    WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_wide_teams COMMAND ${simulate} --wide-teams --seeds 60 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
add_test(NAME simulator_pauses COMMAND moehub_sim --groups 2 --pauses --first 1 --seeds 200)
add_test(NAME simulator_pauses_of_large_experts
    COMMAND moehub_sim --groups 2 --pauses --large-experts --first 1 --seeds 200)
