# Alerting rules for Prometheus. Name this file under `rule_files`, and scrape each cluster's nodes as one job.
groups:
  - name: lanternpost
    rules:
      - alert: LanternpostNodeDown
        expr: up == 0 and on (job) max_over_time(lanternpost_ready[1d])
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: This node does not answer for its metrics.
      - alert: LanternpostShardsLeaderless
        expr: lanternpost_shards_leaderless > 0
        for: 10s
        labels:
          severity: critical
        annotations:
          summary: Some shards have no leader in reach, so sends to them are refused.
      - alert: LanternpostShardsDegraded
        expr: lanternpost_shards_degraded > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: Some shards are short of a replica. One more loss would stop them.
      - alert: LanternpostDiskHung
        expr: lanternpost_disk_hung > 0
        for: 10s
        labels:
          severity: critical
        annotations:
          summary: This node's disk has hung, so it stores nothing.
      - alert: LanternpostNodeSlow
        expr: lanternpost_slow_disk + lanternpost_slow_link + lanternpost_slow_process > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: This node is demoted, because its disk, its network or its process is slow.
      - alert: LanternpostReplicasWaiting
        expr: lanternpost_replicas_waiting > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: This node waits for other replicas to answer, or for you. Read `cluster status`.
      - alert: LanternpostRepairsWaiting
        expr: lanternpost_repairs_waiting > 0
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: This node can't read some of its history.
      - alert: LanternpostNoBackup
        expr: max by (job) (lanternpost_backup_followed) == 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: No backup follows this cluster.
      - alert: LanternpostFilesAtRisk
        expr: lanternpost_files_short_shards + lanternpost_files_lost_pieces + lanternpost_files_unreadable_pieces + lanternpost_files_refused + lanternpost_files_bucket_failing > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: A node lacks pieces of files, or has no room for them. See `cluster status`.
      - alert: LanternpostBackupBehind
        expr: min by (job) (lanternpost_backup_age_seconds and lanternpost_backup_has_follower == 1) > 2
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: A restore would lose more than 2 s.
      - alert: LanternpostBackupStopped
        expr: max by (job) (lanternpost_backup_stopped_shards) > 0
        labels:
          severity: critical
        annotations:
          summary: The backup has stopped, so a restore would lose all messages since then.
      - alert: LanternpostBucketBackupBehind
        expr: max by (job) (lanternpost_backup_bucket_age_seconds) > 8 or sum by (job) (lanternpost_backup_bucket_uncopied_shards) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: The nodes' backup in the bucket is behind, or lacks some shards.
      - alert: LanternpostBucketBackupHeldUp
        expr: max by (job) (lanternpost_bucket_stalled_seconds) > 60 or max by (job) (lanternpost_bucket_restore_refuses) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: A job in the bucket gets no further, or a restore from there would refuse. `cluster status` says why.
      - alert: LanternpostOldHistoryLost
        expr: sum by (job) (lanternpost_bucket_lost_objects) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: The bucket has lost old messages, which no one can read until `cluster mend` puts them back.
      - alert: LanternpostBucketLosesObjects
        expr: sum by (job) (delta(lanternpost_bucket_damaged_objects[1h])) > 0
        labels:
          severity: warning
        annotations:
          summary: The bucket has lost or damaged objects, so a restore may have failed until they were mended.
      - alert: LanternpostBucketNotTrimmed
        expr: max by (job) (lanternpost_bucket_trimming_fails) > 0
        for: 3h
        labels:
          severity: warning
        annotations:
          summary: The nodes can't delete from the bucket, so it grows over twice as fast as it should.
      - alert: LanternpostLedgerDown
        expr: sum by (job) (lanternpost_ledger_down_shards + lanternpost_ledger_waiting_shards) > 0
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Sign-ups and changes are refused, and shards that wait for the ledger take no messages.
      - alert: LanternpostLedgerIncomplete
        expr: sum by (job) (lanternpost_ledger_incomplete_shards) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: There is no whole ledger, so a restore would begin a quarantine.
      - alert: LanternpostBackupLacksFiles
        expr: max by (job) (lanternpost_backup_files_behind) > 0
        for: 5m
        labels:
          severity: critical
        annotations:
          summary: A follower is behind on files, so a restore from it could lose some, and sends of files may fail.
      - alert: LanternpostFollowerFailing
        expr: min by (job) (lanternpost_backup_silent_followers) > 0 or min by (job) (lanternpost_backup_slowest_seconds) > 2
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: One of the followers is silent or behind. Shards wait for a silent one after a power cut.
      - alert: LanternpostDiskFilling
        expr: predict_linear(lanternpost_disk_free_bytes[1d], 14 * 86400) < 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: This node's disk would be full within two weeks. History is kept for good, so add room or nodes.
      - alert: LanternpostCallsRefused
        expr: rate(lanternpost_refused_total[5m]) > 0.01 * rate(lanternpost_calls_total[5m])
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: This node refuses over 1% of calls, for overload, a rate limit or a lost majority.
      - alert: LanternpostNearCapacity
        expr: rate(lanternpost_core_round_seconds_sum[5m]) > 0.7 or lanternpost_core_threads_free == 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: This node is near its capacity. Add nodes.
      - alert: LanternpostLogSlow
        expr: rate(lanternpost_log_write_seconds_sum[5m]) / rate(lanternpost_log_write_seconds_count[5m]) > 0.02
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: This disk takes over 20 ms to sync. Sends wait for it if another replica is slow or missing too.
