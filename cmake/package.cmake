# Installing and packaging. The program needs only libc and OpenSSL from its host: every other shared library that it uses
# is copied to lib/ beside it when it is built, and to ../lib/moehub/ when it is installed.

set_target_properties(moehub PROPERTIES
  BUILD_WITH_INSTALL_RPATH ON
  INSTALL_RPATH "$ORIGIN/../lib/moehub;$ORIGIN/lib")
# DT_RPATH, unlike DT_RUNPATH, also serves the libraries' own dependencies.
target_link_options(moehub PRIVATE LINKER:--disable-new-dtags LINKER:--as-needed)
add_custom_command(TARGET moehub POST_BUILD
  COMMAND ${CMAKE_COMMAND} -DPROGRAM=$<TARGET_FILE:moehub> -DDESTINATION=${CMAKE_BINARY_DIR}/lib
          -P ${CMAKE_SOURCE_DIR}/scripts/copy_libraries.cmake)

install(TARGETS moehub DESTINATION bin)
install(DIRECTORY ${CMAKE_BINARY_DIR}/lib/ DESTINATION lib/moehub)
install(FILES deploy/moehub@.service deploy/moehub-gateway.service deploy/moehub-clock.service
        DESTINATION lib/systemd/system)
install(DIRECTORY deploy/ DESTINATION share/moehub PATTERN debian EXCLUDE PATTERN *.service EXCLUDE)
install(DIRECTORY examples DESTINATION share/moehub PATTERN __pycache__ EXCLUDE)
# The manual, with all that it links to. Examples are in share/moehub too, since small images drop share/doc.
install(DIRECTORY docs journal deploy examples DESTINATION share/doc/moehub
        PATTERN debian EXCLUDE PATTERN __pycache__ EXCLUDE)
install(FILES README.md CHANGELOG.md DESTINATION share/doc/moehub OPTIONAL)

# The terms of the libraries that are linked in or copied.
file(STRINGS packages.txt libraries REGEX "-dev$")
foreach(library ${libraries} libprotobuf-lite32 libstdc++6)
  file(REAL_PATH /usr/share/doc/${library}/copyright terms)
  install(FILES ${terms} DESTINATION share/doc/moehub/licenses RENAME ${library} OPTIONAL)
endforeach()

set(CPACK_GENERATOR DEB TGZ)
set(CPACK_PACKAGE_FILE_NAME moehub-${PROJECT_VERSION}-linux-x86_64)
set(CPACK_PACKAGE_CONTACT "The moehub project")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "Serves a mixture-of-experts model spread over many machines")
set(CPACK_PACKAGE_DESCRIPTION "Coordinators and workers behind an OpenAI-compatible API, in one program.")
set(CPACK_STRIP_FILES bin/moehub)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libc6 (>= 2.36), libssl3, passwd, procps")
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS "jq, openssh-client")
file(GLOB CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${CMAKE_SOURCE_DIR}/deploy/debian/*)
include(CPack)
