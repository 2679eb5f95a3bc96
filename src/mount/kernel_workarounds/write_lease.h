// Opening a file breaks its write lease (F_SETLEASE), and the resulting SIGIO can kill the holder.
//
// Test: test_futimens_breaks_no_write_lease.
// Removable once no probe opens a file.
#pragma once

#include <string>

namespace ramvol {

// Returns the text of /proc/locks, which takes milliseconds.
std::string read_lock_table();

// Returns whether `lock_table` shows one for the file of `descriptor`, which may have O_PATH. Both
// functions may run on a HelperThread.
bool has_write_lease(int descriptor, const std::string& lock_table);

}  // namespace ramvol
