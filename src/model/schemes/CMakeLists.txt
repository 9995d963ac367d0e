# Nothing refers to a scheme but its own static registrar, so an archive would drop it. Whatever
# links orbitwarp_schemes gets the object files instead, and exports the scheme API to plugins.
file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
add_library(orbitwarp_scheme_objects OBJECT ${sources})
# Built-in schemes can include only what plugins can.
target_include_directories(orbitwarp_scheme_objects PRIVATE ${PROJECT_SOURCE_DIR}/include)

add_library(orbitwarp_schemes INTERFACE)
target_link_libraries(orbitwarp_schemes INTERFACE orbitwarp_scheme_objects
                      $<TARGET_OBJECTS:orbitwarp_scheme_objects> orbitwarp_model)
set(export_list ${CMAKE_CURRENT_SOURCE_DIR}/exported_symbols.list)
target_link_options(orbitwarp_schemes INTERFACE LINKER:--dynamic-list=${export_list})
set_property(TARGET orbitwarp_schemes PROPERTY INTERFACE_LINK_DEPENDS ${export_list})
