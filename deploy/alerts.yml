# Prometheus rules, for scrape jobs named tidepool-node and tidepool-store that cover one cluster.
# docs/operations.md says what to do about each.
groups:
  - name: tidepool
    rules:
      - alert: TidepoolDown
        expr: absent(tidepool_ready{job="tidepool-node"} == 1)
        for: 15s
        labels: {severity: page}
        annotations: {summary: No node is serving.}

      - alert: TidepoolStoreNotReady
        expr: up{job="tidepool-store"} == 0 or tidepool_ready{job="tidepool-store"} == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is out. One more may stop the cluster."}

      - alert: TidepoolStoreFull
        expr: max_over_time(tidepool_store_full[1m]) == 1
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is full."}

      - alert: TidepoolDiskFilling
        expr: predict_linear(tidepool_store_free_bytes[6h], 2 * 86400) < 0 or tidepool_store_free_bytes < 10e9
        for: 15m
        labels: {severity: page}
        annotations: {summary: "The disk of {{ $labels.instance }} is nearly full, or will be in two days."}

      - alert: TidepoolNodeNotReady
        expr: up{job="tidepool-node"} == 0 or tidepool_ready{job="tidepool-node"} == 0 or tidepool_dead_nodes > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is not serving."}

      - alert: TidepoolNodeDemoted
        expr: max_over_time(tidepool_demoted[5m]) == 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is slow or flapping. It was demoted, and the other nodes took over its share."}

      - alert: TidepoolRepeatedRecoveries
        expr: max(changes(tidepool_era[15m])) > 2
        labels: {severity: ticket}
        annotations: {summary: Nodes keep being evicted.}

      - alert: TidepoolSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(tidepool_wait_seconds_bucket{cause="commit"}[5m]))) > 0.02
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: The slowest 1% of commits take over 20 ms.}

      - alert: TidepoolCheckpointsBehind
        expr: tidepool_untrimmed_log_bytes > 48 * 1024 * 1024
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "The log of {{ $labels.instance }} is nearly full, and then commits wait."}

      - alert: TidepoolBackupBehind
        expr: time() - max(tidepool_restorable_timestamp_seconds) > 300 unless max(tidepool_standby_timestamp_seconds) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: The last minutes could not be restored.}

      - alert: TidepoolSpoolFilling
        expr: max(tidepool_spool_budget_percent) > 50
        labels: {severity: page}
        annotations: {summary: Commits that wait for a backup have used half of their budget.}

      - alert: TidepoolArchiveGap
        expr: max(tidepool_archive_gaps) > 0
        labels: {severity: page}
        annotations: {summary: "An archive has a gap, and nothing newer can be restored from it."}

      - alert: TidepoolSiteClosed
        expr: max(tidepool_site_closed) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: A paired site that is no standby takes no writes.}

      - alert: TidepoolStandbyBehind
        expr: time() - max(tidepool_standby_timestamp_seconds > 0) > 60
        for: 5m
        labels: {severity: page}
        annotations: {summary: The standby is more than a minute behind the first site.}

      - alert: TidepoolAdmitsCleartext
        expr: tidepool_admits_cleartext == 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lets other machines log in without TLS."}

      - alert: TidepoolCertificateExpiring
        expr: tidepool_certificate_expiry_timestamp_seconds{of!="revocation_list"} - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate ({{ $labels.of }}) that {{ $labels.instance }} uses expires within two weeks."}

      - alert: TidepoolLoginsAboutToFail
        expr: tidepool_certificate_expiry_timestamp_seconds - time() < 12 * 3600
        labels: {severity: page}
        annotations: {summary: "A certificate or list ({{ $labels.of }}) that {{ $labels.instance }} uses expires within 12 hours."}

      - alert: TidepoolReloadFailed
        expr: tidepool_reload_failed == 1
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} kept its earlier certificate or secret, and may not start again."}

      - alert: TidepoolDamageFound
        expr: increase(tidepool_store_checksum_failures_total[1h]) > 0 or tidepool_store_lost_items > 0
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} has read damaged data from its disk."}

      - alert: TidepoolUnknownOutcomes
        expr: sum(increase(tidepool_engine_errors_total{sqlstate="08007"}[15m])) > 0
        labels: {severity: ticket}
        annotations: {summary: Clients were told that the outcome of a commit is unknown.}

      - alert: TidepoolTransactionInDoubt
        expr: max(tidepool_oldest_prepared_transaction_seconds) > 300
        labels: {severity: page}
        annotations: {summary: "A prepared transaction has not been finished, and keeps its locks."}
