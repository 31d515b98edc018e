# Example alert rules. docs/operations.md describes the metrics, and what to do about each state.
# The thresholds assume the default lease_duration of 4 s.
groups:
  - name: gyrefs
    rules:
      - alert: GyreFSNoLeader
        expr: count by (cluster) (last_over_time(gyrefs_lease_margin_seconds[1h])) unless on (cluster) gyrefs_leader
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Cluster {{ $labels.cluster }} has no leader. Check the managers and the block servers."
      - alert: GyreFSDataLost
        expr: gyrefs_lost_bytes > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize1024 }}B of file data in {{ $labels.cluster }} cannot be recovered."
      - alert: GyreFSApplicationErrors
        expr: increase(gyrefs_io_error_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Applications on {{ $labels.process }} have received EIO."
      - alert: GyreFSProcessDown
        expr: up{job="gyrefs"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "No daemon answers at {{ $labels.instance }}."
      - alert: GyreFSDiskDown
        expr: gyrefs_disk_up == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Block server {{ $labels.disk }} is down or hung."
      - alert: GyreFSDiskHung
        expr: gyrefs_disk_hung == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.process }} does not complete its I/O."
      - alert: GyreFSDiskSlow
        expr: gyrefs_disk_state{state="slow"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.disk }} is much slower than the others."
      - alert: GyreFSDiskNeedsRebuild
        expr: gyrefs_disk_needs_rebuild == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Block server {{ $labels.disk }} keeps failing or stays out of service."
      - alert: GyreFSMediaErrors
        expr: increase(gyrefs_media_error_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.process }} has had unreadable sectors."
      - alert: GyreFSRepairStalled
        expr: gyrefs_repair_backlog_bytes > 0 and delta(gyrefs_repair_backlog_bytes[10m]) >= 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize1024 }}B lack full redundancy, and repair makes no progress."
      - alert: GyreFSSingleManager
        expr: gyrefs_members{member_role="manager", state="active"} < 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Cluster {{ $labels.cluster }} has no manager to fail over to."
      - alert: GyreFSMemberExpelled
        expr: increase(gyrefs_forced_expulsion_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.process }} says who was expelled and why."
      - alert: GyreFSNodeLapsed
        expr: increase(gyrefs_committed_lapse_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The log of {{ $labels.process }} says which node has lost its lease, and why."
      - alert: GyreFSRecoveryStalled
        expr: sum by (cluster) (gyrefs_members{state!="active"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The recovery of an expelled member does not finish. Run gyrefs status."
      - alert: GyreFSLeaseMarginLow
        expr: gyrefs_lease_margin_seconds{role="node"} < 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} renews its lease late. Check its network and its load."
      - alert: GyreFSFencedIO
        expr: increase(gyrefs_fenced_request_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has refused I/O from an expelled node that was still running."
      - alert: GyreFSCorruptFrames
        expr: increase(gyrefs_rpc_corrupt_frames_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has received frames with a wrong checksum. Its log names the peers."
      - alert: GyreFSLongWaiter
        expr: gyrefs_longest_wait_seconds > 15
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.process }} has waited {{ $value | humanizeDuration }} for another member. Run gyrefs waiters."
      - alert: GyreFSSlowWrites
        expr: histogram_quantile(0.99, sum by (cluster, le) (rate(gyrefs_write_latency_seconds_bucket[5m]))) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The 99th percentile of the write latency is {{ $value | humanizeDuration }}."
      - alert: GyreFSLowSpace
        expr: gyrefs_free_bytes / gyrefs_capacity_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Only {{ $value | humanizePercentage }} of {{ $labels.cluster }} is free."
      - alert: GyreFSMetadataLost
        expr: gyrefs_metadata_lost == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.process }} reports that metadata may be lost. Run gyrefs status."
      - alert: GyreFSDiskAwaitsAdmission
        expr: gyrefs_disk_awaits_admission == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.process }} is not admitted. Run gyrefs status."
      - alert: GyreFSNeedsRepair
        expr: gyrefs_needs_repair == 1 or gyrefs_metadata_needs_salvage == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cluster }} has damaged metadata. Unmount the nodes, and run gyrefs fsck --repair."
      - alert: GyreFSMetadataNearlyFull
        expr: gyrefs_metadata_nearly_full == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The metadata area of {{ $labels.process }} is nearly full. Delete files."
