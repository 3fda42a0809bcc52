# Alert rules for Prometheus. Give each cluster a scrape job of its own, whose name begins with "muster".
groups:
  - name: muster
    rules:
      - alert: MusterGroupsWithoutPrimary
        expr: max by (job) (muster_replicas_without_primary) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Some objects do not answer. `muster status` says what to do."}
      - alert: MusterNeedsTrustDisk
        expr: muster_needs_trust_disk == 1
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Start the nodes that are down, or see `muster status` about vouching for this node's disk."}
      - alert: MusterReplicasDiffer
        expr: muster_digest_mismatches_total > 0
        labels: {severity: page}
        annotations: {summary: "A group's replicas have differed, which is a bug. See `muster status`."}
      - alert: MusterNodeFull
        expr: muster_full == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The node is short of memory or disk, and refuses new data. See `muster usage`."}
      - alert: MusterNodeDown
        expr: up{job=~"muster.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The node does not answer. Start it, or drain it if it is gone for good."}
      - alert: MusterReplicasBehind
        expr: muster_replicas_recovering + muster_backups_lagging > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Some replicas have not caught up, so another failure may stop their groups."}
      - alert: MusterCannotAbsorbAZone
        expr: sum by (job) (muster_state_bytes) / sum by (job) (muster_state_limit_bytes) > 2 / 3
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Two thirds of the nodes could not hold all the data. Add nodes, or drop old runs."}
      - alert: MusterMovesUnfinished
        expr: max by (job) (muster_groups_unsettled) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Groups have been moving for half an hour. `muster status` says what they wait for."}
      - alert: MusterCredentials
        expr: muster_certificate_expiry_timestamp_seconds - time() < 30 * 86400 or muster_credentials_reload_failing == 1
        labels: {severity: warning}
        annotations: {summary: "The node's certificate expires within 30 days, or its new credentials cannot be used."}
      # A node forgets the last backup when it restarts, so the rule looks back. A new cluster has a day to make its first.
      - alert: MusterBackupIsOld
        expr: |
          time() - max by (job) (max_over_time(muster_last_backup_timestamp_seconds[26h])) > 26 * 3600
          and count by (job) (last_over_time(muster_last_backup_timestamp_seconds[7d] offset 26h))
        labels: {severity: warning}
        annotations: {summary: "No backup has been finished for 26 hours."}
