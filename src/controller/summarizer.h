// Describes volumes, nodes and the cluster for users.
#pragma once

#include <string>

#include "base/principal.h"
#include "controller/placement/reconciler.h"
#include "controller/upgrade/upgrader.h"

namespace ramvol {

class Summarizer {
 public:
  Summarizer(ControllerContext& context, const Reconciler& reconciler, const Rebuilder& rebuilder,
             const Upgrader& upgrader)
      : context_(context),
        state_(context.state),
        reconciler_(reconciler),
        rebuilder_(rebuilder),
        upgrader_(upgrader) {}

  [[nodiscard]] control::VolumeSummary summarize_volume(const Volume& volume) const;
  // These two list what `claims` may read in the tenant of the given name.
  [[nodiscard]] control::VolumePage list_volumes_after(const Claims& claims,
                                                       const QualifiedName& name) const;
  [[nodiscard]] control::CachePage list_caches_after(const Claims& claims,
                                                     const QualifiedName& key) const;
  // With `has_counters`, each node has its counters instead of its daemon_path.
  [[nodiscard]] control::NodeList list_nodes(bool has_counters = false) const;
  [[nodiscard]] control::ClusterStatus summarize_cluster(const control::ClusterView& view) const;

 private:
  ControllerContext& context_;
  ClusterState& state_;
  const Reconciler& reconciler_;
  const Rebuilder& rebuilder_;
  const Upgrader& upgrader_;
};

}  // namespace ramvol
