# Usage: cmake -DBINARY=FILE -P CheckMathImports.cmake
# Fails if FILE imports a function of libm whose result can depend on the processor or the version.

cmake_minimum_required(VERSION 3.20)

execute_process(COMMAND nm --undefined-only --portability "${BINARY}" OUTPUT_VARIABLE imports
                COMMAND_ERROR_IS_FATAL ANY)
string(REGEX REPLACE "[@ ][^\n]*\n" ";" imports "${imports}")
set(functions "a?(sin|cos|tan)h?|sincos|atan2|exp(2|10|m1)?|log(2|10|1p)?|pow|cbrt|hypot|erfc?")
list(FILTER imports INCLUDE REGEX "^(c?(${functions})|[lt]gamma|[jy][01n])[fl]?$")
if(imports)
  list(JOIN imports ", " names)
  message(FATAL_ERROR "${BINARY} calls ${names} from <cmath>, whose results differ between "
                      "processors. Use the functions of <orbitwarp/math.h>.")
endif()
