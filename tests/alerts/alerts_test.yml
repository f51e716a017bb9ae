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
    promql_expr_test:
      - expr: *firing
        eval_time: 12m
        exp_samples:
          - {labels: '{alertname="AbreastRecordLost",service="wiped"}', value: 1}
          - {labels: '{alertname="AbreastArbiterSilent",service="cut"}', value: 1}
          - {labels: '{alertname="AbreastMachineDown"}', value: 1}
          - {labels: '{alertname="AbreastFlapping",service="flaps"}', value: 1}
          - {labels: '{alertname="AbreastImagesDiffer",service="bad"}', value: 1}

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
      - {series: 'abreast_connections{service="s"}', values: 950x10}
      - {series: 'abreast_max_connections{service="s"}', values: 1000x10}
      - {series: 'abreast_connections{service="calm"}', values: 900x10}
      - {series: 'abreast_max_connections{service="calm"}', values: 1000x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m}
      - expr: *firing
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="AbreastOutputHeld",service="s"}', value: 1}
          - {labels: '{alertname="AbreastBackupLagging",service="s"}', value: 1}
          - {labels: '{alertname="AbreastMismatchStorm",service="s"}', value: 1}
          - {labels: '{alertname="AbreastFramesDropped",service="s"}', value: 1}
          - {labels: '{alertname="AbreastConnectionsNearLimit",service="s"}', value: 1}
