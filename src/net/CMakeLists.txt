ramvol_add_library(net ramvol_base OpenSSL::SSL OpenSSL::Crypto)
