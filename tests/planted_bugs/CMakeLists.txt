# `make planted-bugs` runs the checks. This only notices a patch that the code has left behind.
add_test(NAME planted_bugs_apply
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/run.py --dry-run)
