orbitwarp_add_module(plugins orbitwarp_run)

file(GLOB templates CONFIGURE_DEPENDS templates/*.in)
orbitwarp_embed_files(orbitwarp_plugins plugin_template ${CMAKE_CURRENT_SOURCE_DIR}/templates
                      ${templates})
