#include "client/outage.h"

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace ramvol {
namespace {

bool have_same_nodes(const Configuration& first, const Configuration& second) {
  return std::ranges::is_permutation(first.get_members(), second.get_members(), {},
                                     &Member::incarnation, &Member::incarnation);
}

}  // namespace

Error describe_outage(const VolumeRoute& route, const LinkTable& links,
                      const OutageEvidence& evidence) {
  std::vector<Address> addresses;
  for (const Member& member : route.configuration.get_members()) {
    addresses.push_back(member.address);
  }
  const bool is_majority_gone_without_root =
      evidence.is_root_lost && !route.configuration.has_quorum([&](const Member& member) {
        return !links.is_gone(member.incarnation);
      });
  if (route.is_lost || (is_majority_gone_without_root && evidence.has_member_answered &&
                        have_same_nodes(route.configuration, evidence.root_configuration))) {
    return {ErrorCode::kLost,
            fmt::format("volume \"{}\" has lost a majority of its anchors ({}) for good; "
                        "`ramvol volume salvage` copies what is left",
                        route.name, fmt::join(addresses, ", "))};
  }
  if (is_majority_gone_without_root) {
    return {ErrorCode::kNoQuorum,
            fmt::format("volume \"{}\" is lost unless it has moved: a majority of its last known "
                        "anchors ({}) is gone for good, and so is the root group; run `ramvol "
                        "cluster recover-root` to find out",
                        route.name, fmt::join(addresses, ", "))};
  }
  return {ErrorCode::kNoQuorum,
          fmt::format("volume \"{}\" is unavailable: no quorum of its replicas ({}) has answered; "
                      "see `ramvol status`",
                      route.name, fmt::join(addresses, ", "))};
}

}  // namespace ramvol
