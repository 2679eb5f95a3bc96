# Prometheus alert rules for the metrics of `ramvol monitor`. Each has a section in docs/runbooks.md.
groups:
  - name: ramvol
    rules:
      - alert: RamvolVolumeLost
        # A lost volume with a short ttl can be deleted between two scrapes or evaluations.
        expr: >-
          ramvol_volumes{state="lost"} > 0
          or ignoring (state) round(increase(ramvol_volume_losses_total[10m])) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have lost a majority of their replicas"
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolvolumelost

      - alert: RamvolVolumeUnavailable
        expr: ramvol_volumes{state="unavailable"} > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} volumes have no quorum"
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolvolumeunavailable

      - alert: RamvolVolumeDegraded
        expr: ramvol_volumes{state="degraded"} > 0 or ramvol_root_healthy == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A volume or the root group has lacked a replica for 10 minutes
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolvolumedegraded

      - alert: RamvolVolumeNearlyFull
        expr: ramvol_nearly_full_volumes > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} volumes use 90% of their size or more"
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolvolumenearlyfull

      # Caches do not count, because they are evicted when their memory is needed.
      - alert: RamvolRebuildReserveLow
        expr: |
          (ramvol_reserved_bytes - 3 * ramvol_cache_bytes or ramvol_reserved_bytes)
             / ramvol_capacity_bytes > 0.88
          or ramvol_capacity_bytes
             - (ramvol_reserved_bytes - 3 * ramvol_cache_bytes or ramvol_reserved_bytes)
             < max without (node) (ramvol_node_reserved_bytes * ramvol_node_up) * 2
          or ramvol_rebuild_volumes{state="blocked"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Too little memory is unreserved to rebuild a node and create volumes
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolrebuildreservelow

      - alert: RamvolDaemonCrashLoop
        expr: increase(ramvol_node_daemon_starts_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: "The daemon of {{ $labels.node }} started more than 5 times in 10 minutes"
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvoldaemoncrashloop

      - alert: RamvolNodeDown
        expr: ramvol_node_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} does not report"
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolnodedown

      - alert: RamvolRootUnavailable
        expr: ramvol_root_up == 0 or absent(ramvol_root_up)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The root group or the monitor does not answer, so no other alert can fire
          runbook: /usr/share/doc/ramvol/docs/runbooks.md#ramvolrootunavailable
