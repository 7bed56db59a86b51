# The plain loops rely on the compiler to vectorise them, which GCC 12 does only at -O3.
target_compile_options(moehub_kernels PRIVATE $<$<CONFIG:Release>:-O3>)
