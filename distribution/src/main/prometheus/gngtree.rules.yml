# Alerts for one gngtree cluster. List this file under rule_files in the configuration of Prometheus.
groups:
  - name: gngtree
    rules:
      - alert: GngtreeNoLeader
        expr: absent(gngtree_node_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "No leader: queries work while most workers are connected, but builds and changes do not."
      - alert: GngtreeReadLeaseExpiring
        expr: gngtree_node_read_lease_seconds < 45
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches neither a leader nor most workers. At 0 it refuses reads."
      - alert: GngtreeLeaderAwaitsWorkers
        expr: gngtree_node_leader == 1 unless on (instance) gngtree_builds
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The leader takes no writes until half of the workers run."
      - alert: GngtreeFilesUnavailable
        expr: gngtree_blobs_unavailable > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} files have no reachable replica, so some queries or builds cannot finish."
      - alert: GngtreeQueriesFail
        expr: sum(rate(gngtree_query_failures_total[5m])) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Queries fail."
      - alert: GngtreeScheduleFailed
        expr: gngtree_schedule_failed == 1 or gngtree_schedule_overdue == 1
        labels: {severity: warning}
        annotations:
          summary: "The scheduled build of {{ $labels.dataset }} has failed or is overdue."
      - alert: GngtreeMemberDown
        expr: gngtree_member_alive == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down. Start it, or remove it."
      - alert: GngtreeFilesUnderReplicated
        expr: gngtree_blobs_under_replicated > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Repair is not catching up with {{ $value }} files."
      - alert: GngtreeZoneViolations
        expr: gngtree_blobs_zone_violations > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "A zone lacks live workers or disk space."
      - alert: GngtreeDiskAlmostFull
        expr: disk_free_bytes / disk_total_bytes < 0.2 and on (instance) gngtree_node_ready
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has less than 20% of its disk free."
