# docs/runbook/alerts.md says what each alert means and what to do. The thresholds suit the default
# settings, and the one on spending is a budget that you should replace with your own.
groups:
  - name: tidemark-database
    rules:
      - alert: TidemarkNoTides
        expr: |
          count by (database) (up{job=~"tidemark-.+"})
          unless sum by (database) (rate(tidemark_tides_total[1m])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Nobody is gathering {{ $labels.database }}, so no write reaches another replica."

      - alert: TidemarkSlowToShow
        expr: |
          histogram_quantile(0.99,
            sum by (database, from_region, le) (rate(tidemark_visible_seconds_bucket[5m]))) > 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "One write in a hundred from {{ $labels.from_region }} takes over 2 s to show in {{ $labels.database }}."

      - alert: TidemarkCorruptObject
        expr: increase(tidemark_corrupt_objects_total[15m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} has read an object that fails its checksum."

      - alert: TidemarkHeldBack
        expr: |
          max by (database) (tidemark_tidemark_lag_tides)
          / (sum by (database) (rate(tidemark_tides_total[5m])) > 0) > 300
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "The tidemark of {{ $labels.database }} is {{ $value | humanizeDuration }} behind."

      - alert: TidemarkReplicaGathering
        expr: max by (database) (tidemark_gathering{job="tidemark-replica"}) == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "A replica is gathering {{ $labels.database }}, because no compactor is."

      - alert: TidemarkNoCompactor
        expr: |
          count by (database) (up{job=~"tidemark-.+"})
          unless sum by (database) (tidemark_compacting) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Nobody is compacting {{ $labels.database }}, so its bucket is growing."

      - alert: TidemarkCompactionBacklog
        expr: |
          max by (database) (tidemark_fold_backlog_tides)
          / (sum by (database) (rate(tidemark_tides_total[5m])) > 0) > 300
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The snapshot of {{ $labels.database }} is {{ $value | humanizeDuration }} behind."

      - alert: TidemarkCompactionFailing
        expr: increase(tidemark_compaction_failures_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Compactions keep failing on {{ $labels.instance }}."

      - alert: TidemarkSweepFailing
        expr: increase(tidemark_sweep_failures_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot delete what the snapshot has absorbed."

      - alert: TidemarkMirrorBehind
        # Each new file is missing for a moment, and filling a mirror takes minutes.
        expr: min_over_time(tidemark_place_missing_files[15m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.place }} of {{ $labels.database }} lacks files."

      - alert: TidemarkMirrorUpkeepFailing
        expr: increase(tidemark_place_heal_failures_total[5m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot fill or sweep the mirror {{ $labels.place }}."

      - alert: TidemarkMirrorSilent
        expr: count by (database, place) (avg_over_time(tidemark_place_silent[5m]) > 0.5)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The mirror {{ $labels.place }} of {{ $labels.database }} does not answer {{ $value }} of its users."

      - alert: TidemarkPlaceLost
        # A place that some compactor still reaches keeps the quorum its spare.
        expr: |
          max by (database, place) (tidemark_place_silent{job="tidemark-compactor"}) == 1
          and on (database) max by (database) (tidemark_spare_places{mode="quorum"}) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.database }} has lost its place {{ $labels.place }}, and goes on in the other two."

      - alert: TidemarkNoSparePlace
        # One compactor that reaches every place is enough.
        expr: max by (database) (avg_over_time(tidemark_spare_places{mode="quorum"}[2m])) < 0.5
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.database }} has lost a place of its quorum, and cannot lose another."

      - alert: TidemarkExpiryOverdue
        expr: max by (database) (tidemark_expiry_overdue_seconds) > 7200
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "Rows of {{ $labels.database }} are {{ $value | humanizeDuration }} past their deadline."

      - alert: TidemarkGapsStretched
        expr: max by (database) (tidemark_gap_doublings * tidemark_gathering) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.database }} is slowing down for a throttled store or busy replicas."

      - alert: TidemarkGathererFlapping
        expr: sum by (database) (increase(tidemark_takeovers_total[15m])) > 5
        labels: { severity: ticket }
        annotations:
          summary: "The gatherer of {{ $labels.database }} keeps changing."

      - alert: TidemarkWritesOverruled
        expr: sum by (database) (rate(tidemark_overruled_writes_total[10m])) > 10
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Deletes in {{ $labels.database }} overrule {{ $value | humanize }} writes a second."

      - alert: TidemarkSpending
        expr: sum by (database) (rate(tidemark_store_dollars_total[1h])) * 3600 > 150
        for: 1h
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.database }} costs ${{ $value | humanize }} an hour."

  - name: tidemark-process
    rules:
      - alert: TidemarkProcessDown
        expr: up{job=~"tidemark-.+"} == 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TidemarkReplicaNotReady
        expr: tidemark_ready{job="tidemark-replica"} == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is refusing writes."

      - alert: TidemarkReplicaStale
        expr: |
          quantile_over_time(0.5, tidemark_pull_age_seconds[5m]) > 1
          and tidemark_ready == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} takes writes, but its reads are often stale."

      - alert: TidemarkSlowSaves
        expr: histogram_quantile(0.99, rate(tidemark_save_seconds_bucket[5m])) > 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "One write in a hundred takes {{ $labels.instance }} over a second."

      - alert: TidemarkUnknownWrites
        expr: increase(tidemark_http_unknown_writes_total[5m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} keeps leaving the outcome of writes unknown."

      - alert: TidemarkOverloaded
        expr: sum without (call) (rate(tidemark_http_requests_total{code="overloaded"}[5m])) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is turning requests away."

      - alert: TidemarkShortOfCpu
        expr: avg_over_time(tidemark_cpu_pressure[5m]) > 0.5
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is short of CPU, and is slowing down or refusing requests."

      - alert: TidemarkColdReadsLimited
        expr: rate(tidemark_throttled_reads_total[5m]) > 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is refusing cold reads, because the store is throttling."

      - alert: TidemarkClockSkew
        expr: abs(tidemark_clock_skew_seconds) > 2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the store's."

      - alert: TidemarkClockHoldsExpiry
        expr: max by (database) (tidemark_slowest_clock_lag_seconds) > 300
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A clock that is behind delays the expiry of rows and keys by {{ $value | humanizeDuration }}."

      - alert: TidemarkStoreErrors
        expr: |
          sum without (kind) (rate(tidemark_store_failures_total[5m]))
          / sum without (kind) (rate(tidemark_store_requests_total[5m])) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the bucket requests of {{ $labels.instance }} fail."

      - alert: TidemarkLocalCopyFailing
        expr: increase(tidemark_local_copy_failures_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot keep its copy of the rows on disk."

      - alert: TidemarkReloadFailed
        expr: tidemark_reload_errors > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} could not reload a file, and still uses its old contents."

      - alert: TidemarkAuditLogFailing
        expr: increase(tidemark_audit_failures_total[5m]) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log, and is refusing writes."
