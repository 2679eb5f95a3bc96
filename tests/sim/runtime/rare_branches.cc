#include "sim/runtime/rare_branches.h"

#include <utility>
#include <vector>

#include "base/coverage.h"

namespace ramvol::sim {
namespace {

std::vector<RareBranchListener*> listeners;

}  // namespace

RareBranchListener::RareBranchListener(std::function<void(const char* name)> handler)
    : handler_(std::move(handler)) {
  listeners.push_back(this);
  rare_branch_observer = [](const char* name) {
    for (const RareBranchListener* listener : listeners) {
      listener->handler_(name);
    }
  };
}

RareBranchListener::~RareBranchListener() { std::erase(listeners, this); }

}  // namespace ramvol::sim
