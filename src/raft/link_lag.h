// The committed pages that one node lacks, in all groups that this node leads.
//
// If the other followers fail, renewals wait until that node has stored them all, over one link.
#pragma once

#include <cstdint>
#include <memory>
#include <utility>

namespace ramvol {

// One group's part of the total.
class LinkLag {
 public:
  explicit LinkLag(std::shared_ptr<std::uint64_t> total_pages)
      : total_pages_(std::move(total_pages)) {}
  ~LinkLag() {
    if (total_pages_) {
      set_pages(0);
    }
  }
  LinkLag(LinkLag&& other) noexcept
      : total_pages_(std::move(other.total_pages_)), pages_(std::exchange(other.pages_, 0)) {}
  LinkLag& operator=(LinkLag&& other) noexcept {
    std::swap(total_pages_, other.total_pages_);
    std::swap(pages_, other.pages_);
    return *this;
  }

  [[nodiscard]] std::uint64_t get_pages() const { return pages_; }
  [[nodiscard]] std::uint64_t get_total_pages() const { return *total_pages_; }
  void set_pages(std::uint64_t pages) { *total_pages_ += pages - std::exchange(pages_, pages); }

 private:
  std::shared_ptr<std::uint64_t> total_pages_;
  std::uint64_t pages_ = 0;
};

}  // namespace ramvol
