ramvol_add_library(auth ramvol_wire OpenSSL::Crypto)
