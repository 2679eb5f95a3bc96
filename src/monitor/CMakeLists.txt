pkg_check_modules(httplib REQUIRED IMPORTED_TARGET cpp-httplib)

ramvol_add_library(monitor ramvol_root_client PkgConfig::httplib Threads::Threads)

# http_server.cc includes each file of the page as a string literal.
foreach(name status.html status.css status.js)
  file(READ page/${name} content)
  file(CONFIGURE OUTPUT page/${name}.inc CONTENT "R\"page(@content@)page\"\n" @ONLY)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page/${name})
endforeach()
target_include_directories(ramvol_monitor PRIVATE ${CMAKE_CURRENT_BINARY_DIR})
