# moehub on a machine that miscomputes, for tests/cluster and bench/bad_core.py. It is never installed.
add_executable(moehub_bad_core ${commands} tests/support/bad_core_program.cc)
target_include_directories(moehub_bad_core PRIVATE tests)
target_link_libraries(moehub_bad_core moehub_admin moehub_import)
