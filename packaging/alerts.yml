# Prometheus alert rules for Abreast. Scrape every machine as the job "abreast", at least every 15 s.
# Each alert has a section of its name in runbook.md.
groups:
  - name: abreast
    rules:
      - alert: AbreastNotServing
        # A service whose machines have all gone has no series left, so its past stands in for it.
        expr: |
          max by (service) (last_over_time(abreast_live{service!=""}[1h]))
            unless on (service) abreast_serving == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No machine is answering the clients of {{ $labels.service }}.
          runbook: runbook.md#abreastnotserving

      - alert: AbreastUnprotected
        expr: abreast_serving == 1 and abreast_protected == 0 and abreast_record_lost == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.machine }} serves {{ $labels.service }} alone. If it fails, the state is lost."
          runbook: runbook.md#abreastunprotected

      - alert: AbreastRecordLost
        expr: max by (service) (abreast_record_lost) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: etcd has lost the record of {{ $labels.service }}, so no failover is possible.
          runbook: runbook.md#abreastrecordlost

      - alert: AbreastArbiterSilent
        expr: abreast_arbiter_silent_seconds > 10 and abreast_record_lost == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.machine }} cannot write to etcd. Another failure could stop {{ $labels.service }}."
          runbook: runbook.md#abreastarbitersilent

      - alert: AbreastImagesDiffer
        expr: increase(abreast_images_differed_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A checkpoint left the backup of {{ $labels.service }} unlike its primary.
          runbook: runbook.md#abreastimagesdiffer

      - alert: AbreastMachineDown
        expr: up{job="abreast"} == 0 or abreast_live == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Abreast on {{ $labels.instance }} is down or stuck.
          runbook: runbook.md#abreastmachinedown

      - alert: AbreastFailover
        expr: time() - max by (service) (abreast_last_failover_timestamp_seconds) < 600
        labels: {severity: warning}
        annotations:
          summary: The primary of {{ $labels.service }} failed, and its backup took over.
          runbook: runbook.md#abreastfailover

      - alert: AbreastFlapping
        expr: |
          max by (service) (abreast_epoch) - max by (service) (abreast_epoch offset 10m > 0) >= 5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} has changed epoch {{ $value }} times in ten minutes."
          runbook: runbook.md#abreastflapping

      - alert: AbreastOutputHeld
        expr: histogram_quantile(0.99, rate(abreast_output_hold_seconds_bucket[2m])) > 0.064
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: One response of {{ $labels.service }} in a hundred is held for over 64 ms.
          runbook: runbook.md#abreastoutputheld

      - alert: AbreastBackupLagging
        expr: histogram_quantile(0.9, rate(abreast_backup_lag_seconds_bucket[2m])) > 0.032
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The backup of {{ $labels.service }} is falling behind, and may be dropped.
          runbook: runbook.md#abreastbackuplagging

      - alert: AbreastMismatchStorm
        expr: |
          rate(abreast_miscompares_total[2m]) > 10
            and rate(abreast_miscompares_total[2m]) > 0.05 * rate(abreast_output_hold_seconds_count[2m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The replicas of {{ $labels.service }} disagree on over 5% of responses.
          runbook: runbook.md#abreastmismatchstorm

      - alert: AbreastFramesDropped
        expr: rate(abreast_frames_not_received_total[2m]) + rate(abreast_frames_not_sent_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.machine }} is dropping packets of {{ $labels.service }}."
          runbook: runbook.md#abreastframesdropped

      - alert: AbreastConnectionsNearLimit
        expr: abreast_connections > 0.9 * abreast_max_connections
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} has over 90% of the connections that it may have."
          runbook: runbook.md#abreastconnectionsnearlimit
