#include "os/huge_code_pages.h"

#include <link.h>
#include <sys/mman.h>

#include <bit>
#include <span>

namespace ramvol {

// The first object is the program.
void request_huge_code_pages() {
  const auto advise_object = [](dl_phdr_info* object, std::size_t /*size*/, void* /*context*/) {
    for (const ElfW(Phdr) & segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
      if (segment.p_type == PT_LOAD && (segment.p_flags & PF_X) != 0) {
        madvise(std::bit_cast<void*>(object->dlpi_addr + segment.p_vaddr), segment.p_memsz,
                MADV_HUGEPAGE);
      }
    }
    return 1;
  };
  dl_iterate_phdr(advise_object, nullptr);
}

}  // namespace ramvol
