# Prometheus alert rules, for one cluster.
groups:
  - name: lockstep
    rules:
      - alert: LockstepHasNoLeader
        expr: (sum(lockstep_log_leads) or vector(0)) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The log has no leader, so the cluster answers nothing."
          description: "Start the replicas that are down. `lockstep status` says what is awaited."
      - alert: LockstepReplicaIsMissing
        expr: (sum(lockstep_log_ready) or vector(0)) < max(lockstep_log_replicas)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "A log replica is down or cannot vote."
          description: "Restart or replace it, and stop no other replica meanwhile."
      - alert: LockstepMemberIsDown
        expr: up{job=~"lockstep-(log|node)"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          description: "Start it again. It catches up by itself."
      - alert: LockstepAbsentNodeStillCounts
        expr: max by (address) (lockstep_log_node_absent) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No data node runs at {{ $labels.address }}, but it still counts. The log fills once over half are away."
          description: "Start it again. If it is gone for good or now at another address, run `lockstep remove-node {{ $labels.address }}`."
      - alert: LockstepLeaderKeepsChanging
        expr: sum(increase(lockstep_log_terms_led_total[15m])) > 4
        labels: {severity: warning}
        annotations:
          summary: "The log has had {{ $value | humanize }} elections in 15 minutes."
          description: "Look for a slow disk, a starved CPU or packet loss on the replicas."
      - alert: LockstepFollowerLags
        expr: max by (address) (lockstep_log_follower_lag_entries) > 5000
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The replica {{ $labels.address }} lacks {{ $value | humanize }} entries."
          description: "Look at its disk and its network, and stop no other replica meanwhile."
      - alert: LockstepLogIsFull
        expr: lockstep_log_full == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The log cannot trim, so writes are refused."
          description: "Bring back a majority of the data nodes, or raise --retain."
      - alert: LockstepClocksDisagree
        expr: abs(lockstep_log_wall_clock_seconds - timestamp(lockstep_log_wall_clock_seconds)) > 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanize }} s off."
          description: "Mend its time service. Keys expire by the clock of a majority of replicas."
      - alert: LockstepNodeIsNotServing
        expr: lockstep_node_state{state="serving"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses commands."
          description: "`lockstep status` says whether it is catching up or cut off."
      - alert: LockstepNodeIsTooSlow
        expr: lockstep_node_too_slow == 1 or increase(lockstep_node_times_too_slow_total[10m]) > 2
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot keep up with the writes, and stops serving."
          description: "Look for a CPU quota, a busy neighbour or a slow disk. Mend or replace the machine."
      - alert: LockstepCopyWasRepaired
        expr: increase(lockstep_node_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found its copy damaged or different, and replaced it."
          description: "Read its output, and check its disk and memory."
      - alert: LockstepDataNearsItsLimit
        expr: max(lockstep_node_stored_bytes / lockstep_node_stored_limit_bytes) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The data has reached {{ $value | humanizePercentage }} of its limit."
          description: "Raise --disk on every node, or delete keys."
      - alert: LockstepSmallNodeSetsTheLimits
        expr: max(lockstep_node_has_small_node) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A node with much less --disk or --memory than most lowers the limits of the whole cluster."
          description: "`lockstep status` names it. Restart it with more, or stop and remove it."
      - alert: LockstepOnceIdsNearTheirLimit
        expr: max(lockstep_node_once_ids_percent) > 85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "ONCE ids take {{ $value }}% of their room. At 100%, new ones get OOM."
          description: "Have clients use their ids again or give them an early UNTIL, or raise --disk and --memory on every node."
      - alert: LockstepImportHasStopped
        expr: min(lockstep_node_import_idle_seconds) > 60
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Import mode is on, but no import or export writes. Keys that have expired keep their room."
          description: "Start it again, or end the mode with `CONFIG SET import-mode no`."
      - alert: LockstepCommandsAreRefused
        expr: rate(lockstep_node_refused_commands_total[5m]) > 0.01 * rate(lockstep_node_commands_processed_total[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of its commands."
          description: "It is overloaded, catching up or cut off. Its clients' errors say which."
      # A write counts as slow if it takes 20 ms more than twice its node's lockstep_node_distance_seconds.
      - alert: LockstepWritesAreSlow
        expr: rate(lockstep_node_slow_writes_total[5m]) > 0.01 * rate(lockstep_node_writes_total[5m])
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of the writes through {{ $labels.instance }} take 20 ms more than its distance from the log explains."
          description: "The dashboard's 'p99 of a write, by stage' shows where the time goes."
      - alert: LockstepWritesAreInDoubt
        expr: increase(lockstep_node_in_doubt_writes_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Clients of {{ $labels.instance }} were not told the fate of some writes."
          description: "Each took effect once or not at all. Look for a lost majority or overload."
      - alert: LockstepLoginsAreFailing
        expr: rate(lockstep_node_acl_access_denied_auth_total[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Logins to {{ $labels.instance }} keep failing."
          description: "Look for a client with a withdrawn password, or a stranger."
      - alert: LockstepCertificateExpires
        expr: lockstep_node_certificate_days_left < 14
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has {{ $value | humanize }} days left."
          description: "Replace its --tls-cert-file and --tls-key-file. The node takes them without a restart."
      # A replica forgets the figure when it restarts, so this looks back.
      - alert: LockstepBackupIsOld
        expr: time() - max(max_over_time(lockstep_log_backed_up_to_seconds[14d]) > 0) > 26 * 3600
        labels: {severity: warning}
        annotations:
          summary: "The last backup is {{ $value | humanizeDuration }} old."
          description: "Read the output of `lockstep backup`, and run it again. For a following backup, lower this rule's 26 hours."
      - alert: LockstepHasNoBackup
        expr: max(max_over_time(lockstep_log_backed_up_to_seconds[14d])) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup has been made in 14 days, or ever."
          description: "Start the service lockstep-backup on one machine, or set the chart's backup.volumeGb."
