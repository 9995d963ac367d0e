# The headers and the CMake package that plugins are built against. The build tree has the layout of
# an installation prefix, so the program finds them in the same way in both.

include(CMakePackageConfigHelpers)

set(package_directory ${PROJECT_BINARY_DIR}/lib/cmake/OrbitWarp)
foreach(file OrbitWarpConfig.cmake CheckMathImports.cmake)
  configure_file(cmake/package/${file} ${package_directory}/${file} COPYONLY)
endforeach()
write_basic_package_version_file(${package_directory}/OrbitWarpConfigVersion.cmake
                                 COMPATIBILITY SameMinorVersion)
# CREATE_LINK first removes an existing link, which the build of a plugin may be using.
if(NOT EXISTS ${PROJECT_BINARY_DIR}/include)
  file(CREATE_LINK ${PROJECT_SOURCE_DIR}/include ${PROJECT_BINARY_DIR}/include SYMBOLIC)
endif()

install(DIRECTORY include/orbitwarp DESTINATION include)
install(DIRECTORY ${package_directory} DESTINATION lib/cmake)
install(DIRECTORY examples/plugins DESTINATION share/orbitwarp/examples PATTERN build EXCLUDE)
