# http_server.cc overrides Stream and calls Server::process_request, whose signatures differ from
# version 0.18 on. Version 0.11 has no public interface that limits the size and time of a request.
pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib>=0.11.4 cpp-httplib<0.18)

ramvol_add_library(monitor ramvol_root_client PkgConfig::httplib Threads::Threads)

# http_server.cc includes each file of the page as a string literal.
foreach(name status.html status.css status.js)
  file(READ page/${name} content)
  file(CONFIGURE OUTPUT page/${name}.inc CONTENT "R\"page(@content@)page\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
endforeach()
target_include_directories(ramvol_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
