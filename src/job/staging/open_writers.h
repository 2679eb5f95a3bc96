// Finds the files of a local tree that are open for writing, whichever process holds them.
#pragma once

namespace ramvol {

// Returns whether a file below the directory `root` is open for writing, or mapped from such a
// descriptor. Also true if that cannot be ruled out. It opens every file, and needs CAP_LEASE.
bool may_have_open_writer(int root);

}  // namespace ramvol
