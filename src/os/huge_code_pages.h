// Fewer TLB misses for a program whose every wake-up follows that of another process
// (journal/measurements/busy-requests.md).
#pragma once

namespace ramvol {

// Asks the kernel to keep the program's code in huge pages of the page cache, which all its
// processes share. The kernel does so in the background, if it can. The program must be linked with
// segments that are aligned to 2 MiB.
void request_huge_code_pages();

}  // namespace ramvol
