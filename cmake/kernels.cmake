target_link_libraries(moehub_kernels PUBLIC hwloc)

# The plain loops rely on the compiler to vectorise them, which GCC 12 does only at -O3.
target_compile_options(moehub_kernels PRIVATE $<$<CONFIG:Release>:-O3>)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL "x86_64")
  add_executable(kernel_bench bench/kernels.cc bench/kernel_limits.cc)
  target_link_libraries(kernel_bench moehub_model)
  foreach(name kernel_shapes kernel_attention kernel_latent)
    add_executable(${name} bench/${name}.cc bench/kernel_limits.cc)
    target_link_libraries(${name} moehub_model)
  endforeach()
endif()

# They write nothing that threads share. With TSan's checks the reference takes over ten minutes for a long answer,
# and TSan cannot run the resolvers of their clones.
set_source_files_properties(src/kernels/parity.cc src/kernels/plain.cc src/kernels/whole_row.cc
  PROPERTIES COMPILE_OPTIONS -fno-sanitize=thread)

# Checking every variable and sum of the unrolled loops takes GCC over six minutes a file. The heap is still checked.
if(MOEHUB_SANITIZE MATCHES "address" AND CMAKE_CXX_COMPILER_ID STREQUAL "GNU")
  file(GLOB vector_kernels src/kernels/vector/*.cc)
  set_source_files_properties(${vector_kernels} PROPERTIES
    COMPILE_OPTIONS "-fno-sanitize=undefined;-fno-sanitize-address-use-after-scope;--param=asan-stack=0")
endif()
