# Assembles the files of web/ and the JavaScript libraries into one HTML file at `output_file`.
function(orbitwarp_generate_report_template output_file)
  set(web_directory ${PROJECT_SOURCE_DIR}/web)
  find_file(CHART_JS chart.js/chart.min.js PATHS /usr/share/javascript REQUIRED)
  find_file(D3_ARRAY_JS d3-array/dist/d3-array.min.js PATHS /usr/share/nodejs REQUIRED)
  find_file(D3_GEO_JS d3-geo/dist/d3-geo.min.js PATHS /usr/share/nodejs REQUIRED)
  set(libraries ${CHART_JS} ${D3_ARRAY_JS} ${D3_GEO_JS}
                ${web_directory}/vendor/topojson-client.min.js)
  set(report_libraries "")
  foreach(library IN LISTS libraries)
    file(READ ${library} content)
    string(APPEND report_libraries "${content}\n;\n")
  endforeach()

  # An import map of data URLs lets the modules import each other without a bundler.
  file(GLOB modules CONFIGURE_DEPENDS ${web_directory}/scripts/*.js)
  list(APPEND modules ${web_directory}/vendor/svgcanvas.esm.js)
  set(report_imports "{}")
  foreach(module IN LISTS modules)
    cmake_path(GET module STEM name)
    file(READ ${module} content HEX)
    string(REGEX REPLACE "(..)" "%\\1" content "${content}")
    string(JSON report_imports SET "${report_imports}" ${name} "\"data:text/javascript,${content}\"")
  endforeach()

  file(READ ${web_directory}/report.css report_style)
  file(READ ${web_directory}/vendor/land-110m.json report_land)
  configure_file(${web_directory}/report.html.in ${output_file} @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${libraries} ${modules}
               ${web_directory}/report.css ${web_directory}/vendor/land-110m.json)
endfunction()
