# For `promtool test rules`. Each case names all the alerts that fire, so any other fails it.
# The service "calm" comes as near to firing as it can without.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 15s

tests:
  - name: both machines are lost, one after the other
    interval: 1m
    input_series:
      - {series: 'up{job="abreast",instance="a"}', values: 1 1 0x20}
      - {series: 'abreast_live{service="s",instance="a"}', values: 1 1 stale}
      - {series: 'abreast_serving{service="s",instance="a"}', values: 1 1 stale}
      - {series: 'abreast_live{service="s",instance="b"}', values: 1x14 stale}
      - {series: 'abreast_serving{service="s",instance="b"}', values: 0 0 1x12 stale}
      - {series: 'abreast_protected{service="s",instance="b"}', values: 1 1 0x12 stale}
      - {series: 'abreast_record_lost{service="s",instance="b"}', values: 0x14 stale}
      - {series: 'abreast_last_failover_timestamp_seconds{service="s"}', values: _ _ 120x12 stale}
      - {series: 'abreast_live{instance="spare"}', values: 1x20}
    promql_expr_test:
      - {expr: &firing 'count by (alertname, service) (ALERTS{alertstate="firing"})', eval_time: 1m}
      - expr: *firing
        eval_time: 4m
        exp_samples:
          - {labels: '{alertname="AbreastMachineDown"}', value: 1}
          - {labels: '{alertname="AbreastFailover",service="s"}', value: 1}
          - {labels: '{alertname="AbreastUnprotected",service="s"}', value: 1}
      - expr: count by (alertname) (ALERTS{alertname="AbreastFailover"})
        eval_time: 13m
      - expr: *firing
        eval_time: 17m
        exp_samples:
          - {labels: '{alertname="AbreastMachineDown"}', value: 1}
          - {labels: '{alertname="AbreastNotServing",service="s"}', value: 1}

  - name: a fleet's machines come back to the pool, from a service that is lost and one that is retired
    interval: 1m
    input_series:
      - {series: 'abreast_live{service="lost",instance="m1"}', values: 1x4 stale}
      - {series: 'abreast_serving{service="lost",instance="m1"}', values: 1x4 stale}
      - {series: 'abreast_live{service="calm",instance="m2"}', values: 1x4 stale}
      - {series: 'abreast_serving{service="calm",instance="m2"}', values: 1x4 stale}
      - {series: 'abreast_live{instance="m1"}', values: _x5 1x90}
      - {series: 'abreast_live{instance="m2"}', values: _x5 1x90}
      - {series: 'abreast_configured{service="lost",instance="m1"}', values: 1x95}
      - {series: 'abreast_configured{service="lost",instance="m2"}', values: 1x95}
      - {series: 'abreast_configured{service="calm",instance="m1"}', values: 1x3 stale}
      - {series: 'abreast_configured{service="calm",instance="m2"}', values: 1x3 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - expr: *firing
        eval_time: 10m
        exp_samples: &lost
          - {labels: '{alertname="AbreastNotServing",service="lost"}', value: 1}
      - {expr: *firing, eval_time: 90m, exp_samples: *lost}

  - name: a disk fails, and only one is left
    interval: 1m
    input_series:
      - {series: 'abreast_disk{service="s",machine="b",state="failing"}', values: 1x8}
      - {series: 'abreast_counted_disks{service="s",machine="a"}', values: 1x8}
      - {series: 'abreast_serving{service="s",machine="a"}', values: 1x8}
      - {series: 'abreast_disk{service="calm",machine="b",state="catching_up"}', values: 1x8}
      - {series: 'abreast_counted_disks{service="calm",machine="a"}', values: 1 1 1 1 2 1 1 1 1}
      - {series: 'abreast_serving{service="calm",machine="a"}', values: 1x8}
      - {series: 'abreast_counted_disks{service="in-memory",machine="a"}', values: 0x8}
      - {series: 'abreast_serving{service="in-memory",machine="a"}', values: 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 7m
        exp_samples:
          - {labels: '{alertname="AbreastDiskFailing",service="s"}', value: 1}
          - {labels: '{alertname="AbreastOneDiskLeft",service="s"}', value: 1}

  - name: a backup that should hear the clients does not
    interval: 15s
    input_series:
      - {series: 'abreast_backup_deaf{service="s"}', values: 1x8}
      - {series: 'abreast_protected{service="s"}', values: 1x8}
      - {series: 'abreast_backup_deaf{service="calm"}', values: 1 1 1 0 1 1 1 0 1}
      - {series: 'abreast_protected{service="calm"}', values: 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="AbreastBackupDeaf",service="s"}', value: 1}

  - name: a backup loses its way to the clients
    interval: 15s
    input_series:
      - {series: 'abreast_obstacle{service="s",obstacle="backup_cut_off"}', values: 1x8}
      - {series: 'abreast_obstacle{service="calm",obstacle="backup_untested"}', values: 1x8}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples:
          - {labels: '{alertname="AbreastBackupCutOff",service="s"}', value: 1}

  - name: a network that is mostly full, and one that was for a moment
    interval: 15s
    input_series:
      - {series: 'abreast_congested{service="s",machine="a"}', values: 0x3 1 1 1 0 1 1 1 0x8}
      - {series: 'abreast_congested{service="calm",machine="c"}', values: 0x5 1 1 0 0 0 1 0x7}
    promql_expr_test:
      - expr: *firing
        eval_time: 150s
        exp_samples:
          - {labels: '{alertname="AbreastCongested",service="s"}', value: 1}
      - {expr: 'count_over_time(ALERTS{service="calm"}[4m])', eval_time: 4m}
      - {expr: *firing, eval_time: 4m}

  - name: a switchover and a quick rejoin wake nobody
    interval: 15s
    input_series:
      - {series: 'abreast_live{service="s",instance="b"}', values: 1x20}
      - {series: 'abreast_serving{service="s",instance="a"}', values: 1x3 0x16}
      - {series: 'abreast_serving{service="s",instance="b"}', values: 0x4 1x15}
      - {series: 'abreast_protected{service="s",instance="b"}', values: 1x3 0x3 1x12}
      - {series: 'abreast_record_lost{service="s",instance="b"}', values: 0x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[5m])', eval_time: 5m}

  - name: trouble with etcd, a stuck loop, flapping and a bad image
    interval: 1m
    input_series:
      - {series: 'abreast_record_lost{service="wiped"}', values: 1x12}
      - {series: 'abreast_serving{service="wiped"}', values: 1x12}
      - {series: 'abreast_protected{service="wiped"}', values: 0x12}
      - {series: 'abreast_arbiter_silent_seconds{service="wiped"}', values: 0+60x12}
      - {series: 'abreast_record_lost{service="cut"}', values: 0x12}
      - {series: 'abreast_arbiter_silent_seconds{service="cut"}', values: 0+60x12}
      - {series: 'abreast_record_lost{service="calm"}', values: 0x12}
      - {series: 'abreast_arbiter_silent_seconds{service="calm"}', values: 2x12}
      - {series: 'abreast_live{instance="stuck"}', values: 0x12}
      - {series: 'abreast_epoch{service="flaps"}', values: 1+1x12}
      - {series: 'abreast_epoch{service="calm"}', values: 40x5 44x6}
      - {series: 'abreast_epoch{service="rebooted"}', values: 0x5 44x6}
      - {series: 'abreast_images_differed_total{service="bad"}', values: 0x5 1x6}
      - {series: 'abreast_images_differed_total{service="calm"}', values: 0x12}
      - {series: 'abreast_missed_pages_total{service="poked"}', values: 0x5 1x6}
      - {series: 'abreast_missed_pages_total{service="calm"}', values: 0x12}
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="AbreastRecordLost",service="wiped"}', value: 1}
          - {labels: '{alertname="AbreastArbiterSilent",service="cut"}', value: 1}
          - {labels: '{alertname="AbreastMachineDown"}', value: 1}
          - {labels: '{alertname="AbreastFlapping",service="flaps"}', value: 1}
          - {labels: '{alertname="AbreastImagesDiffer",service="bad"}', value: 1}
          - {labels: '{alertname="AbreastWritesMissed",service="poked"}', value: 1}

  - name: a service under strain
    interval: 1m
    input_series:
      - {series: 'abreast_output_hold_seconds_bucket{service="s",le="0.064"}', values: 0+980x10}
      - {series: 'abreast_output_hold_seconds_bucket{service="s",le="0.128"}', values: 0+1000x10}
      - {series: 'abreast_output_hold_seconds_bucket{service="s",le="+Inf"}', values: 0+1000x10}
      - {series: 'abreast_output_hold_seconds_bucket{service="calm",le="0.064"}', values: 0+995x10}
      - {series: 'abreast_output_hold_seconds_bucket{service="calm",le="0.128"}', values: 0+1000x10}
      - {series: 'abreast_output_hold_seconds_bucket{service="calm",le="+Inf"}', values: 0+1000x10}
      - {series: 'abreast_backup_lag_seconds_bucket{service="s",le="0.032"}', values: 0+80x10}
      - {series: 'abreast_backup_lag_seconds_bucket{service="s",le="0.064"}', values: 0+100x10}
      - {series: 'abreast_backup_lag_seconds_bucket{service="s",le="+Inf"}', values: 0+100x10}
      - {series: 'abreast_backup_lag_seconds_bucket{service="calm",le="0.032"}', values: 0+95x10}
      - {series: 'abreast_backup_lag_seconds_bucket{service="calm",le="0.064"}', values: 0+100x10}
      - {series: 'abreast_backup_lag_seconds_bucket{service="calm",le="+Inf"}', values: 0+100x10}
      - {series: 'abreast_miscompares_total{service="s"}', values: 0+6000x10}
      - {series: 'abreast_output_hold_seconds_count{service="s"}', values: 0+60000x10}
      - {series: 'abreast_miscompares_total{service="calm"}', values: 0+3600x10}
      - {series: 'abreast_output_hold_seconds_count{service="calm"}', values: 0+3600000x10}
      - {series: 'abreast_frames_not_received_total{service="s"}', values: 0+50x10}
      - {series: 'abreast_frames_not_sent_total{service="s"}', values: 0x10}
      - {series: 'abreast_frames_not_received_total{service="calm"}', values: 0x7 900x2}
      - {series: 'abreast_frames_not_sent_total{service="calm"}', values: 0x10}
      - {series: 'abreast_limit_used{service="s",limit="connections"}', values: 0 0 0 0 800x6}
      - {series: 'abreast_limit_size{service="s",limit="connections"}', values: 1000x10}
      - {series: 'abreast_limit_used{service="calm",limit="connections"}', values: 0 0 0 0 750x6}
      - {series: 'abreast_limit_size{service="calm",limit="connections"}', values: 1000x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AbreastOutputHeld",service="s"}', value: 1}
          - {labels: '{alertname="AbreastBackupLagging",service="s"}', value: 1}
          - {labels: '{alertname="AbreastMismatchStorm",service="s"}', value: 1}
          - {labels: '{alertname="AbreastFramesDropped",service="s"}', value: 1}
          - {labels: '{alertname="AbreastNearLimit",service="s"}', value: 1}

  - name: files that fill in fifty minutes are told of with forty to go, unlike a server that starts
    interval: 15s
    input_series:
      - {series: 'abreast_limit_used{service="s",limit="files"}', values: 0+5x60}
      - {series: 'abreast_limit_size{service="s",limit="files"}', values: 1000x60}
      - {series: 'abreast_limit_used{service="calm",limit="files"}', values: 200+1x60}
      - {series: 'abreast_limit_size{service="calm",limit="files"}', values: 1000x60}
      - {series: 'abreast_limit_used{service="starts",limit="memory"}', values: 0 500x59}
      - {series: 'abreast_limit_size{service="starts",limit="memory"}', values: 1000x60}
      - {series: 'abreast_limit_used{service="raised",limit="threads"}', values: 950x60}
      - {series: 'abreast_limit_size{service="raised",limit="threads"}', values: 1000x20 4000x39}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="AbreastNearLimit",service="raised"}', value: 1}
          - {labels: '{alertname="AbreastLimitRunningOut",service="raised"}', value: 1}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AbreastLimitRunningOut",service="s"}', value: 1}
      - {expr: 'count_over_time(ALERTS{alertstate="firing",service=~"starts|calm"}[15m])', eval_time: 15m}

  - name: refusals and dropped lines, but not old refusals that a new backup inherits
    interval: 1m
    input_series:
      - {series: 'abreast_limit_refusals_total{service="s",limit="files"}', values: 0x3 1x20}
      - {series: 'abreast_calls_refused_total{service="s",call="socket"}', values: 2x3 3x20}
      - {series: 'abreast_calls_refused_total{service="late",call="fork"}', values: _x12 1x12}
      - {series: 'abreast_calls_refused_total{service="late",call="others"}', values: 0x24}
      - {series: 'abreast_calls_refused_total{service="calm",call="x",instance="a"}', values: 2x24}
      - {series: 'abreast_calls_refused_total{service="calm",call="x",instance="b"}', values: _ _ _ 2x21}
      - {series: 'abreast_log_lines_dropped_total{service="s"}', values: 0x24}
      - {series: 'abreast_guest_log_lines_dropped_total{service="s"}', values: 0x3 9x20}
    promql_expr_test:
      - expr: *firing
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="AbreastLimitReached",service="s"}', value: 1}
          - {labels: '{alertname="AbreastCallsRefused",service="s"}', value: 1}
          - {labels: '{alertname="AbreastLogLinesDropped",service="s"}', value: 1}
      - expr: *firing
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="AbreastCallsRefused",service="late"}', value: 1}
      - {expr: *firing, eval_time: 23m}

  - name: the server stops accepting clients for a while
    interval: 1m
    input_series:
      - {series: 'abreast_not_accepting{service="s"}', values: 0 1 1 0x3}
      - {series: 'abreast_not_accepting{service="calm"}', values: 0x6}
    promql_expr_test:
      - expr: *firing
        eval_time: 2m
        exp_samples:
          - {labels: '{alertname="AbreastNotAccepting",service="s"}', value: 1}
      - {expr: *firing, eval_time: 4m}

  - name: a third seat is away, one is full, and an operator lets a machine serve alone
    interval: 1m
    input_series:
      - {series: 'abreast_other_seats{service="away",instance="b"}', values: 2 1x9}
      - {series: 'abreast_role{service="away",instance="b",role="backup"}', values: 1x10}
      - {series: 'abreast_other_seats{service="calm",instance="d"}', values: 2x3 1 2x5}
      - {series: 'abreast_role{service="calm",instance="d",role="backup"}', values: 1x10}
      - {series: 'abreast_keeping{service="failing",state="failing"}', values: 0 1x9}
      - {series: 'abreast_kept_bytes{service="full"}', values: 0 91x9}
      - {series: 'abreast_kept_limit_bytes{service="full"}', values: 100x10}
      - {series: 'abreast_kept_bytes{service="calm"}', values: 90x10}
      - {series: 'abreast_kept_limit_bytes{service="calm"}', values: 100x10}
      - {series: 'abreast_serves_alone{service="alone"}', values: 0 1x9}
      - {series: 'abreast_serving{service="alone"}', values: 0 1x9}
    promql_expr_test:
      - expr: *firing
        eval_time: 4m45s
        exp_samples:
          - {labels: '{alertname="AbreastSeatAway",service="away"}', value: 1}
          - {labels: '{alertname="AbreastKeeperFailing",service="failing"}', value: 1}
          - {labels: '{alertname="AbreastKeeperFailing",service="full"}', value: 1}
          - {labels: '{alertname="AbreastServingAlone",service="alone"}', value: 1}
