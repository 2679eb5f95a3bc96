// clone() for a process that shares the caller's address space and thread-local storage. Such a
// process may make only raw system calls that cannot fail, because a failure sets errno.
#pragma once

#include <sched.h>

// ThreadSanitizer does not intercept this name. It would treat the call as a fork, and reset its
// own state in the shared memory.
extern "C" decltype(clone) clone_process asm("__clone");
