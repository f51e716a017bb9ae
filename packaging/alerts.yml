# Prometheus alert rules for Abreast. Scrape every machine as the job "abreast", at least every 15 s.
# Each alert has a section of its name in runbook.md.
groups:
  - name: abreast
    rules:
      - alert: AbreastNotServing
        # A service is wanted while any machine has settings for it, or runs it. For a machine that
        # no longer says which those are, its past stands in.
        expr: |
          max by (service) (
            abreast_configured
              or abreast_live{service!=""}
              or (last_over_time(abreast_live{service!=""}[1h]) unless on (instance) abreast_configured))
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
          summary: "{{ $labels.machine }} serves {{ $labels.service }} with no backup that could take over."
          runbook: runbook.md#abreastunprotected

      - alert: AbreastSeatAway
        expr: abreast_other_seats < 2 and on (instance) abreast_role{role="backup"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The keeper or spare of {{ $labels.service }} is away, so the loss of a replica would stop the service.
          runbook: runbook.md#abreastseataway

      - alert: AbreastKeeperFailing
        expr: avg_over_time(abreast_keeping{state="failing"}[1m]) > 0.5 or abreast_kept_bytes > 0.9 * abreast_kept_limit_bytes
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.machine }} is failing or nearly full, and may not hold the answers of {{ $labels.service }}."
          runbook: runbook.md#abreastkeeperfailing

      - alert: AbreastServingAlone
        expr: abreast_serves_alone == 1 and abreast_serving == 1
        labels: {severity: critical}
        annotations:
          summary: An operator has let {{ $labels.machine }} answer for {{ $labels.service }} alone.
          runbook: runbook.md#abreastservingalone

      - alert: AbreastBackupCutOff
        expr: max by (service) (abreast_obstacle{obstacle=~"backup_cut_off|backup_unheard|backup_lossy|clients_unreached"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: The backup of {{ $labels.service }} cannot reach its clients, so a takeover would fail.
          runbook: runbook.md#abreastbackupcutoff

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

      - alert: AbreastWritesMissed
        expr: increase(abreast_missed_pages_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.machine }} found writes to the memory of {{ $labels.service }} that tracking had missed."
          runbook: runbook.md#abreastwritesmissed

      - alert: AbreastDiskFailing
        # A disk that is tried again may seem well for a moment, so most scrapes will do.
        expr: sum by (service, machine) (avg_over_time(abreast_disk{state=~"slow|failing"}[1m])) > 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.machine }} is slow, full or failing, and can't keep the state of {{ $labels.service }}.
          runbook: runbook.md#abreastdiskfailing

      - alert: AbreastOneDiskLeft
        expr: abreast_counted_disks == 1 and abreast_serving == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only one disk could bring {{ $labels.service }} back after a power cut.
          runbook: runbook.md#abreastonediskleft

      - alert: AbreastArchiveOld
        expr: time() - max by (service) (abreast_last_archive_timestamp_seconds > 0) > 26 * 3600
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: No archive of {{ $labels.service }} has been saved for over a day.
          runbook: runbook.md#abreastarchiveold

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

      - alert: AbreastCongested
        # A queue may drain and fill again between two scrapes, so most of them will do.
        expr: max by (service, machine) (avg_over_time(abreast_congested[1m])) > 0.5
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The network of {{ $labels.machine }} or of its backup is full, and clients of {{ $labels.service }} wait for it.
          runbook: runbook.md#abreastcongested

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

      - alert: AbreastBackupDeaf
        expr: abreast_backup_deaf == 1 and abreast_protected == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The backup of {{ $labels.service }} does not hear its clients, so a failover would stall them for longer.
          runbook: runbook.md#abreastbackupdeaf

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

      - alert: AbreastNearLimit
        expr: max by (service, limit) (abreast_limit_used / abreast_limit_size) > 0.75
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.service }} uses {{ $value | humanizePercentage }} of its limit on {{ $labels.limit }}."
          runbook: runbook.md#abreastnearlimit

      - alert: AbreastLimitRunningOut
        # Over 90%, or over 10% and growing so that it is full within an hour. Only what the server
        # stores is extrapolated: the rest comes and goes with the load.
        expr: |
          max by (service, limit) (abreast_limit_used / abreast_limit_size) > 0.9
            or max by (service, limit) (
              predict_linear(abreast_limit_used{limit=~"memory|machine_memory|disk|files|file_names"}[10m], 3600) > abreast_limit_size
                and deriv(abreast_limit_used[2m]) > 0
                and abreast_limit_used > 0.1 * abreast_limit_size)
        for: 150s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.service }} is about to reach its limit on {{ $labels.limit }}, on both machines at once."
          runbook: runbook.md#abreastlimitrunningout

      - alert: AbreastLimitReached
        expr: |
          max by (service, limit) (abreast_limit_refusals_total)
            > max by (service, limit) (min_over_time(abreast_limit_refusals_total[10m]))
        labels:
          # At these the service holds back a flood, or clients that don't read, and no call fails.
          severity: '{{ if match "half_open|_buffers" $labels.limit }}warning{{ else }}critical{{ end }}'
        annotations:
          summary: "{{ $labels.service }} has reached its limit on {{ $labels.limit }}."
          runbook: runbook.md#abreastlimitreached

      - alert: AbreastNotAccepting
        expr: max by (service) (abreast_not_accepting) == 1
        labels: {severity: critical}
        annotations:
          summary: The server of {{ $labels.service }} takes no new client.
          runbook: runbook.md#abreastnotaccepting

      - alert: AbreastProbeFailing
        expr: max by (service) (abreast_probe_failing) == 1
        labels: {severity: critical}
        annotations:
          summary: The server of {{ $labels.service }} fails its probe.
          runbook: runbook.md#abreastprobefailing

      - alert: AbreastCallsRefused
        # By call, so that one which is known to be harmless can be silenced. A call's series
        # begins with its first refusal, and those from the server's start are left out.
        expr: |
          max by (service, call) (abreast_calls_refused_total)
            > max by (service, call) (min_over_time(abreast_calls_refused_total[10m]))
          or max by (service, call) (abreast_calls_refused_total)
            unless on (service, call) (abreast_calls_refused_total offset 10m)
            and on (service) (abreast_calls_refused_total offset 10m)
        labels: {severity: warning}
        annotations:
          summary: The server of {{ $labels.service }} has lately been refused {{ $labels.call }}.
          runbook: runbook.md#abreastcallsrefused

      - alert: AbreastLogLinesDropped
        expr: |
          increase(abreast_log_lines_dropped_total[10m]) + increase(abreast_guest_log_lines_dropped_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A log on {{ $labels.machine }} is stuck or full, and lines are being dropped.
          runbook: runbook.md#abreastloglinesdropped
