# Example Prometheus alerts. Scrape /metrics on every edge and lake node, as the job "tidewater",
# with a token from `tidewater token create --metrics`. `tidewater status` explains each of them.
groups:
  - name: tidewater
    rules:
      - alert: TidewaterNodeDown
        expr: up{job="tidewater"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is not answering. Start it, or declare it dead."

      - alert: TidewaterGroupWithoutLeader
        expr: max(tidewater_groups_without_leader) > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $value }} groups serve nothing. Bring back two members of each."

      - alert: TidewaterCatalogDown
        expr: sum(tidewater_driving) < 1 or absent(tidewater_driving)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Nobody leads the catalog, so nothing is created, moved, published or replaced.

      - alert: TidewaterLakeBehind
        expr: max(tidewater_oldest_unconfirmed_seconds) > 30
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The lake is {{ $value }} s behind. Check the lake nodes and the store."

      - alert: TidewaterBufferFilling
        expr: max(tidewater_fullest_buffer_ratio) > 0.5
        labels: { severity: page }
        annotations:
          summary: An edge's buffer is half full. Writes are refused as it fills.

      - alert: TidewaterDiskLow
        expr: min(tidewater_least_disk_free_bytes) < 20e9
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: An edge has under 20 GB of disk left. Add a node to its region.

      - alert: TidewaterRetentionWaiting
        expr: tidewater_retention_waiting > 0
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} expires no history until every node has answered it. Start those that are down, or declare them dead."

      - alert: TidewaterLeaseEnding
        # For the default lease of an hour.
        expr: tidewater_lease_seconds < 3000
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} reaches neither the lake nor the catalog, and stops serving in {{ $value }} s."

      - alert: TidewaterRefusingRequests
        expr: sum by (code) (rate(tidewater_http_errors_total{code=~"UNAVAILABLE|OUTCOME_UNKNOWN"}[5m])) > 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Clients get {{ $labels.code }} {{ $value }} times a second."

      - alert: TidewaterSlowEdge
        expr: increase(tidewater_raft_steps_total{step="slow"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} was slower than its peers, and gave up its groups. Check its CPU and network."

      - alert: TidewaterHungDisk
        expr: increase(tidewater_raft_steps_total{step="hung_disk"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} hung, and it gave up its groups. Check that disk."

      - alert: TidewaterDamageFound
        expr: increase(tidewater_damage_found_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} found damaged data, and repairs it from a peer. Check its disk."

      - alert: TidewaterJobStuck
        expr: sum(increase(tidewater_job_failures_total[5m])) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: A publish, move, evacuation or change of members keeps failing.
