# The monitor depends on private interfaces of cpp-httplib

The monitor overrides `httplib::Stream` and calls `Server::process_request`, because Debian 12's version 0.11.4 has no public way to limit the size and
the duration of a request. The library's history shows that `process_request` gained four parameters in 0.18.0, and `Stream` a pure virtual
method in 0.19.0. With either, the build would fail with a compiler error that does not name the cause. CMake now requires a version from 0.11.4 up to, and
not including, 0.18. Only 0.11.4 was built. A move to the public limits has to wait until the supported distribution has them.
