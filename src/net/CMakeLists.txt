ramvol_add_library(net ramvol_auth ramvol_os OpenSSL::SSL)
