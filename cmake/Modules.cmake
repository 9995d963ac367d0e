# Defines the library orbitwarp_<name> from the sources below the current directory, except those in
# EXCLUDE_DIRECTORY. The remaining arguments are the libraries that it links.
function(orbitwarp_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 module "" EXCLUDE_DIRECTORY "")
  file(GLOB_RECURSE sources RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} CONFIGURE_DEPENDS *.cpp)
  if(module_EXCLUDE_DIRECTORY)
    list(FILTER sources EXCLUDE REGEX "^${module_EXCLUDE_DIRECTORY}/")
  endif()
  add_library(orbitwarp_${name} STATIC ${sources})
  target_include_directories(orbitwarp_${name} PUBLIC ${PROJECT_SOURCE_DIR}/include
                                                      ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(orbitwarp_${name} PUBLIC ${module_UNPARSED_ARGUMENTS})
endfunction()
