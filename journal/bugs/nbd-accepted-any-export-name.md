# An NBD export accepted any export name

A client that asked for the export `a` at the socket of the volume `b` wrote to `b`. Both `ramvol nbd` and the nbdkit plugin now accept only the
empty name, which every recipe uses, and the name of the volume. `NBD_OPT_GO` and `NBD_OPT_INFO` get `NBD_REP_ERR_UNKNOWN` with a message.
`NBD_OPT_EXPORT_NAME` has no error reply, so that client is disconnected. `test_export_name_must_be_empty_or_the_volume_name` fails on 0.3.0
for both servers and both options.
