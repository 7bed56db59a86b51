# Builds the page, as one file, and the OpenAPI description into the binary.
foreach(asset page.html page.css page.js openapi.json)
  set(path ${PROJECT_SOURCE_DIR}/src/api/assets/${asset})
  string(REPLACE "." "_" variable ${asset})
  file(READ ${path} ${variable})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
endforeach()
string(CONFIGURE "${page_html}" page @ONLY)
string(CONFIGURE "${openapi_json}" openapi @ONLY)
file(CONFIGURE OUTPUT api_assets.cc @ONLY CONTENT [[
#include "api/assets.h"
constinit const std::string_view moehub::kPage = R"asset(@page@)asset";
constinit const std::string_view moehub::kOpenApi = R"asset(@openapi@)asset";
]])
target_sources(moehub_api PRIVATE ${PROJECT_BINARY_DIR}/api_assets.cc)
