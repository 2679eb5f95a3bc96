# The library crashed at exit and after `fork`

**Found by** an independent, model-run test of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| A static attachment with writes in flight aborted the program | OpenSSL's exit handler had run, and the next TLS connection failed a check | The library disables that handler when it is loaded |
| A failing C call in an exit handler wrote to freed memory | The thread's last error was a `std::string`, which `exit` destroys first | It is an array of 4 KiB |
| The `exit` of a forked child aborted its parent | The child's destructors removed the parent's sockets from their shared epoll set | A child neither uses nor destroys an inherited client. Its calls fail with `invalid_argument` |

**Cost.** One `getpid` for each call. A program that initializes OpenSSL before it loads the library with `dlopen` keeps OpenSSL's handler.

**Tests.** `tests/system/test_library_lifetime.py`.
