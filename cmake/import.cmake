# A fused multiply-add rounds differently, and an import must give the same bytes on every machine.
target_compile_options(moehub_import PRIVATE -ffp-contract=off -O3)
target_link_libraries(moehub moehub_import)
