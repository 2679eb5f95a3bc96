// Opening a file breaks its write lease (F_SETLEASE), and the resulting SIGIO can kill the holder.
//
// Test: test_futimens_breaks_no_write_lease.
// Removable once no probe opens a file.
#pragma once

#include <set>
#include <string>

namespace ramvol {

// The files of the machine that had one at construction. May be used on a HelperThread.
class WriteLeases {
 public:
  // Reads /proc/locks, which takes milliseconds, and is quadratic in the number of locks.
  WriteLeases();

  // `descriptor` may have O_PATH.
  [[nodiscard]] bool contains_file(int descriptor) const;

 private:
  std::set<std::string> file_ids_;  // As MAJOR:MINOR:INODE.
};

}  // namespace ramvol
