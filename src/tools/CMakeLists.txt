orbitwarp_add_module(tools orbitwarp_cluster)

file(GLOB templates CONFIGURE_DEPENDS plugin/templates/*.in)
orbitwarp_embed_files(orbitwarp_tools plugin_template ${CMAKE_CURRENT_SOURCE_DIR}/plugin/templates
                      ${templates})

include(${PROJECT_SOURCE_DIR}/cmake/ReportTemplate.cmake)
orbitwarp_generate_report_template(${CMAKE_CURRENT_BINARY_DIR}/report.html)
orbitwarp_embed_files(orbitwarp_tools report ${CMAKE_CURRENT_BINARY_DIR} report.html)
