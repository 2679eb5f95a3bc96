ramvol_add_library(net ramvol_wire OpenSSL::SSL OpenSSL::Crypto)
