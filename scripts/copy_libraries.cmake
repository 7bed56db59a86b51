# cmake -DPROGRAM=FILE -DDESTINATION=DIR -P copy_libraries.cmake
# Copies the shared libraries that the program loads, except for libc's and OpenSSL's, which the system keeps up to date.

file(REMOVE_RECURSE ${DESTINATION})
file(GET_RUNTIME_DEPENDENCIES EXECUTABLES ${PROGRAM} RESOLVED_DEPENDENCIES_VAR libraries
  PRE_EXCLUDE_REGEXES "^ld-linux" "^lib(c|m|dl|rt|pthread|ssl|crypto)\\.so")
file(MAKE_DIRECTORY ${DESTINATION})
foreach(library ${libraries})
  cmake_path(GET library FILENAME name)
  file(COPY_FILE ${library} ${DESTINATION}/${name})
endforeach()
