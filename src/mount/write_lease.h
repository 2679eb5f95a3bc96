// Opening a file breaks its write lease (F_SETLEASE), and the resulting SIGIO can kill the holder.
#pragma once

namespace ramvol {

// Returns whether /proc/locks shows one for the file of `descriptor`, which may have O_PATH. Takes
// milliseconds, and may run on a HelperThread.
bool has_write_lease(int descriptor);

}  // namespace ramvol
