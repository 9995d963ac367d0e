# Embeds files in `target`. The remaining arguments are paths, absolute or relative to `directory`.
# The generated header "embedded/<name>_files.h" declares
#
#   const std::map<std::string_view, std::string_view>& orbitwarp::get_<name>_files();
#
# which maps each path, relative to `directory`, to the content of the file. A file outside
# `directory` is listed by its file name.
function(orbitwarp_embed_files target name directory)
  set(definitions "")
  set(entries "")
  set(paths "")
  foreach(file IN LISTS ARGN)
    cmake_path(ABSOLUTE_PATH file BASE_DIRECTORY ${directory} OUTPUT_VARIABLE path)
    cmake_path(RELATIVE_PATH path BASE_DIRECTORY ${directory} OUTPUT_VARIABLE key)
    if(key MATCHES "^\\.\\./")
      cmake_path(GET path FILENAME key)
    endif()
    list(LENGTH paths index)
    list(APPEND paths ${path})
    set(symbol orbitwarp_${name}_${index})
    # A compiler cache may not see the input of .incbin, so the source holds its hash.
    file(SHA256 ${path} hash)
    set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
    string(APPEND definitions "// SHA-256 ${hash}\n"
           "asm(R\"(.pushsection .rodata\n${symbol}_begin: .incbin \"${path}\"\n"
           "${symbol}_end: .popsection)\");\n"
           "extern \"C\" const char ${symbol}_begin[], ${symbol}_end[];\n")
    string(APPEND entries "      {\"${key}\", {${symbol}_begin, ${symbol}_end}},\n")
  endforeach()

  set(include_directory ${CMAKE_CURRENT_BINARY_DIR}/generated)
  set(stem ${include_directory}/embedded/${name}_files)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embedded_files.h.in ${stem}.h @ONLY)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/embedded_files.cpp.in ${stem}.cpp @ONLY)
  set_source_files_properties(${stem}.cpp PROPERTIES OBJECT_DEPENDS "${paths}"
                                                     COMPILE_OPTIONS -fno-lto)
  target_sources(${target} PRIVATE ${stem}.cpp)
  target_include_directories(${target} PRIVATE ${include_directory})
endfunction()
