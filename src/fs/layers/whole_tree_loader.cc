#include "fs/layers/whole_tree_loader.h"

#include <utility>

#include "base/coverage.h"

namespace ramvol {
namespace {

constexpr std::size_t kItemsPerSlice = 16'000;  // About 5,000 files, and 5 ms.

}  // namespace

void WholeTreeLoader::await_tree(Callback<void> callback) {
  callbacks_.push_back(std::move(callback));
  start_loading();
}

void WholeTreeLoader::start_loading() {
  if (!std::exchange(is_loading_, true)) {
    load_slice();
  }
}

// A slice that waits for no node is followed by an empty read, which returns to the event loop.
void WholeTreeLoader::load_slice() {
  const auto continue_loading = [this](const auto& result) {
    result ? load_slice() : finish_loading(tl::unexpected(result.error()));
  };
  if (!tree_.try_access([this] { tree_.load_items(kItemsPerSlice); })) {
    mark_rare_branch("fs.loads_whole_index");
    tree_.await_index(continue_loading);
  } else if (!tree_.is_whole()) {
    channel_.read_extents({}, continue_loading, /*min_log_index=*/0);
  } else {
    finish_loading({});
  }
}

void WholeTreeLoader::finish_loading(const Result<void>& result) {
  is_loading_ = false;
  if (!result) {
    channel_.record_error(result.error());
  }
  for (const Callback<void>& callback : std::exchange(callbacks_, {})) {
    callback(result);
  }
}

}  // namespace ramvol
