# For `promtool test rules`. Each test lists all the alerts that fire, so it also shows that the others stay silent.
rule_files: [../../../../../distribution/src/alerts.yml]
evaluation_interval: 1m
tests:
  - name: an election pages nobody, and a group that stays stuck does
    interval: 1m
    input_series:
      - {series: 'muster_replicas_without_primary{job="muster", instance="a"}', values: 0 4 0 4 4}
      - {series: 'muster_needs_trust_disk{job="muster", instance="a"}', values: 0 1 0 1 1}
      - {series: 'muster_replicas_without_primary{job="muster-2", instance="b"}', values: 0x4}
    promql_expr_test:
      - {eval_time: 1m, expr: &firing 'count by (alertname, job) (ALERTS{alertstate="firing"})', exp_samples: []}
      - eval_time: 4m
        expr: *firing
        exp_samples:
          - {labels: '{alertname="MusterGroupsWithoutPrimary", job="muster"}', value: 1}
          - {labels: '{alertname="MusterNeedsTrustDisk", job="muster"}', value: 1}

  - name: each trouble of a node fires once it has lasted
    interval: 1m
    input_series:
      - {series: 'muster_digest_mismatches_total{job="muster", instance="a"}', values: 0 1x40}
      - {series: 'muster_full{job="muster", instance="a"}', values: 0 1x40}
      - {series: 'up{job="muster", instance="b"}', values: 1 0x40}
      - {series: 'up{job="another", instance="z"}', values: 0x41}
      - {series: 'muster_replicas_recovering{job="muster", instance="a"}', values: 0 2x40}
      - {series: 'muster_backups_lagging{job="muster", instance="a"}', values: 0x41}
      - {series: 'muster_replicas_recovering{job="muster", instance="c"}', values: 0x41}
      - {series: 'muster_backups_lagging{job="muster", instance="c"}', values: 0 2x40}
      - {series: 'muster_groups_unsettled{job="muster", instance="a"}', values: 0 3x40}
    promql_expr_test:
      - {eval_time: 0m, expr: *firing, exp_samples: []}
      - {eval_time: 1m, expr: *firing, exp_samples: [&differ {labels: '{alertname="MusterReplicasDiffer", job="muster"}', value: 1}]}
      - eval_time: 31m
        expr: *firing
        exp_samples:
          - *differ
          - {labels: '{alertname="MusterNodeFull", job="muster"}', value: 1}
          - {labels: '{alertname="MusterNodeDown", job="muster"}', value: 1}
          - {labels: '{alertname="MusterReplicasBehind", job="muster"}', value: 2}
          - {labels: '{alertname="MusterMovesUnfinished", job="muster"}', value: 1}

  - name: another cluster's room does not hide a full one
    interval: 1m
    input_series:
      - {series: 'muster_state_bytes{job="muster", instance="a"}', values: 70x11}
      - {series: 'muster_state_limit_bytes{job="muster", instance="a"}', values: 100x11}
      - {series: 'muster_state_bytes{job="muster-2", instance="b"}', values: 60x11}
      - {series: 'muster_state_limit_bytes{job="muster-2", instance="b"}', values: 1000x11}
    promql_expr_test:
      - {eval_time: 11m, expr: *firing, exp_samples: [{labels: '{alertname="MusterCannotAbsorbAZone", job="muster"}', value: 1}]}

  - name: a certificate that ends within 30 days, and credentials that cannot be loaded
    interval: 1m
    input_series:
      - {series: 'muster_certificate_expiry_timestamp_seconds{job="muster", instance="a"}', values: 2592090x2}
      - {series: 'muster_credentials_reload_failing{job="muster", instance="b"}', values: 0 0 1}
    promql_expr_test:
      - {eval_time: 1m, expr: *firing, exp_samples: []}
      - {eval_time: 2m, expr: *firing, exp_samples: [{labels: '{alertname="MusterCredentials", job="muster"}', value: 2}]}

  - name: a backup after two hours counts through a restart, and a cluster without any has 26 hours
    interval: 1h
    input_series:
      - {series: 'muster_last_backup_timestamp_seconds{job="muster", instance="a"}', values: 0 0 7200 7200 0x30}
      - {series: 'muster_last_backup_timestamp_seconds{job="muster-2", instance="b"}', values: _x10 0x30}
    promql_expr_test:
      - {eval_time: 27h, expr: *firing, exp_samples: []}
      - {eval_time: 29h, expr: *firing, exp_samples: [&old {labels: '{alertname="MusterBackupIsOld", job="muster"}', value: 1}]}
      - {eval_time: 37h, expr: *firing, exp_samples: [*old, {labels: '{alertname="MusterBackupIsOld", job="muster-2"}', value: 1}]}
