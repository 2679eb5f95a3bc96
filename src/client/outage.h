// The error for a volume whose group does not answer.
#pragma once

#include "link/link_table.h"
#include "wire/volume_route.h"

namespace ramvol {

struct OutageEvidence {
  bool is_root_lost = false;
  Configuration root_configuration;
  // A member has answered during this outage, so the route is as recent as that member's log.
  bool has_member_answered = false;
};

// Returns kLost or kNoQuorum, with what is known about the members.
//
// The group may have moved since `route` was current, so the loss of those members proves nothing.
// Only the root knows. The exception is a root group that was lost on the volume's own anchors, as
// on three nodes: a survivor then shows that neither group has left them.
Error describe_outage(const VolumeRoute& route, const LinkTable& links,
                      const OutageEvidence& evidence);

}  // namespace ramvol
