# promtool test rules alerts.test.yml
# A value is one minute. "0+50x60" starts at 0 and rises by 50, 60 times.
rule_files: [alerts.yml]
tests:
  - name: TallystickNodeDown fires
    interval: 1m
    input_series:
      - {series: 'up{instance="n1",job="tallystick"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeDown
        exp_alerts:
          - exp_labels: {severity: critical, instance: n1, job: tallystick}
            exp_annotations: {summary: "The node at n1 does not answer.", runbook: "docs/guides/operations.md#tallysticknodedown"}
  - name: TallystickNodeDown stays quiet
    interval: 1m
    input_series:
      - {series: 'up{instance="n1",job="tallystick"}', values: 1 0 1x58}
    alert_rule_test:
      - {eval_time: 1m, alertname: TallystickNodeDown, exp_alerts: []}
      - {eval_time: 45m, alertname: TallystickNodeDown, exp_alerts: []}

  - name: TallystickNodeStuck fires
    interval: 1m
    input_series:
      - {series: 'tallystick_healthy{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeStuck
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0"}
            exp_annotations: {summary: "The node of a is running but stuck.", runbook: "docs/guides/operations.md#tallysticknodestuck"}
  - name: TallystickNodeStuck stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_healthy{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickNodeStuck, exp_alerts: []}

  - name: TallystickNodeCutOff fires
    interval: 1m
    input_series:
      - {series: 'tallystick_standing{member="a",group="0",standing="cut_off"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeCutOff
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0", standing: cut_off}
            exp_annotations: {summary: "The node of a cannot reach a quorum.", runbook: "docs/guides/operations.md#tallysticknodecutoff"}
  - name: TallystickNodeCutOff stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_standing{member="a",group="0",standing="cut_off"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickNodeCutOff, exp_alerts: []}

  - name: TallystickGroupHalted fires
    interval: 1m
    input_series:
      - {series: 'tallystick_halted{member="a",group="1"}', values: 0x9 1x50}
    alert_rule_test:
      - eval_time: 12m
        alertname: TallystickGroupHalted
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "1"}
            exp_annotations: {summary: "a sees that group 1 does not certify what is published.", runbook: "docs/guides/operations.md#tallystickgrouphalted"}
  - name: TallystickGroupHalted stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_halted{member="a",group="1"}', values: 0 1 0x58}
    alert_rule_test:
      - {eval_time: 1m, alertname: TallystickGroupHalted, exp_alerts: []}
      - {eval_time: 45m, alertname: TallystickGroupHalted, exp_alerts: []}

  - name: TallystickNoMemberToSpare fires, also if the other member is heard
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_alive{member="a",group="0",peer="a"}', values: 1x60}
      - {series: 'tallystick_peers_alive{member="a",group="0",peer="b"}', values: 1x60}
      - {series: 'tallystick_voters{member="a",group="0"}', values: 1x60}
      - {series: 'tallystick_quorum{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNoMemberToSpare
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0"}
            exp_annotations: {summary: "One more failure would stop group 0.", runbook: "docs/guides/operations.md#tallysticknomembertospare"}
  - name: TallystickNoMemberToSpare fires if the other member only says that it votes
    interval: 1m
    input_series:
      - {series: 'tallystick_voters{member="a",group="0"}', values: 2x60}
      - {series: 'tallystick_voters_slow{member="a",group="0"}', values: 1x60}
      - {series: 'tallystick_quorum{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNoMemberToSpare
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0"}
            exp_annotations: {summary: "One more failure would stop group 0.", runbook: "docs/guides/operations.md#tallysticknomembertospare"}
  - name: TallystickNoMemberToSpare stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_voters_slow{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_voters{member="a",group="0"}', values: 2x60}
      - {series: 'tallystick_quorum{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickNoMemberToSpare, exp_alerts: []}

  - name: TallystickPeerDown fires
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_alive{member="a",group="0",peer="b"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickPeerDown
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", peer: b}
            exp_annotations: {summary: "a does not hear b.", runbook: "docs/guides/operations.md#tallystickpeerdown"}
  - name: TallystickPeerDown stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_alive{member="a",group="0",peer="b"}', values: 0 0 0 1x57}
    alert_rule_test:
      - {eval_time: 2m, alertname: TallystickPeerDown, exp_alerts: []}
      - {eval_time: 45m, alertname: TallystickPeerDown, exp_alerts: []}

  - name: TallystickPeerMisbehaving fires
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_messages_rejected_total{member="a",group="0",peer="b"}', values: 0x39 7x20}
      - {series: 'tallystick_peers_equivocations_total{member="a",group="0",peer="b"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickPeerMisbehaving
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0", peer: b}
            exp_annotations: {summary: "b has sent a what no honest node sends.", runbook: "docs/guides/operations.md#tallystickpeermisbehaving"}
  - name: TallystickPeerMisbehaving fires on tallystick_peers_equivocations_total
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_messages_rejected_total{member="a",group="0",peer="b"}', values: 7x60}
      - {series: 'tallystick_peers_equivocations_total{member="a",group="0",peer="b"}', values: 0x39 1x20}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickPeerMisbehaving
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0", peer: b}
            exp_annotations: {summary: "b has sent a what no honest node sends.", runbook: "docs/guides/operations.md#tallystickpeermisbehaving"}
  - name: TallystickPeerMisbehaving stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_messages_rejected_total{member="a",group="0",peer="b"}', values: 7x60}
      - {series: 'tallystick_peers_equivocations_total{member="a",group="0",peer="b"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickPeerMisbehaving, exp_alerts: []}

  - name: TallystickMemberProvenFaulty fires
    interval: 1m
    input_series:
      - {series: 'tallystick_evidence_cases{member="a",group="0",peer="b"}', values: 0x5 1x55}
      - {series: 'tallystick_evidence_cases{member="a",group="0",peer="c"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickMemberProvenFaulty
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0", peer: b}
            exp_annotations: {summary: "a holds evidence that b signed two conflicting votes.", runbook: "docs/guides/operations.md#tallystickmemberprovenfaulty"}
  - name: TallystickMemberProvenFaulty stays quiet once the key is replaced
    interval: 1m
    input_series:
      - {series: 'tallystick_evidence_cases{member="a",group="0",peer="b"}', values: 1x30 0x30}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickMemberProvenFaulty, exp_alerts: []}

  - name: TallystickAppAbusingTags fires
    interval: 1m
    input_series:
      - {series: 'tallystick_signatures_members_suspected{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickAppAbusingTags
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "a has caught an app sending bad signatures.", runbook: "docs/guides/operations.md#tallystickappabusingtags"}
  - name: TallystickAppAbusingTags stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_signatures_members_suspected{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickAppAbusingTags, exp_alerts: []}

  - name: TallystickNodeShunned fires
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_shunned{member="a",group="0",peer="b"}', values: 1x60}
      - {series: 'tallystick_peers_alive{member="a",group="0",peer="b"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeShunned
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", peer: b}
            exp_annotations: {summary: "b is up, but the others let it lead nothing.", runbook: "docs/guides/operations.md#tallysticknodeshunned"}
  - name: TallystickNodeShunned stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_peers_shunned{member="a",group="0",peer="b"}', values: 1x60}
      - {series: 'tallystick_peers_alive{member="a",group="0",peer="b"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickNodeShunned, exp_alerts: []}

  - name: TallystickNodeBehind fires
    interval: 1m
    input_series:
      - {series: 'tallystick_standing{member="a",group="0",standing="catching_up"}', values: 0x60}
      - {series: 'tallystick_partitions_abstaining{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_rebuild_batches_behind{member="a",group="0"}', values: 50000x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeBehind
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a has not caught up for ten minutes.", runbook: "docs/guides/operations.md#tallysticknodebehind"}
  - name: TallystickNodeBehind fires on tallystick_partitions_abstaining
    interval: 1m
    input_series:
      - {series: 'tallystick_standing{member="a",group="0",standing="catching_up"}', values: 1x5 0x54}
      - {series: 'tallystick_partitions_abstaining{member="a",group="0"}', values: 2x60}
      - {series: 'tallystick_rebuild_batches_behind{member="a",group="0"}', values: 40x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeBehind
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a has not caught up for ten minutes.", runbook: "docs/guides/operations.md#tallysticknodebehind"}
  - name: TallystickNodeBehind fires on tallystick_standing
    interval: 1m
    input_series:
      - {series: 'tallystick_standing{member="a",group="0",standing="catching_up"}', values: 1x60}
      - {series: 'tallystick_partitions_abstaining{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_rebuild_batches_behind{member="a",group="0"}', values: 40x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickNodeBehind
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", standing: catching_up}
            exp_annotations: {summary: "The node of a has not caught up for ten minutes.", runbook: "docs/guides/operations.md#tallysticknodebehind"}
  - name: TallystickNodeBehind stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_standing{member="a",group="0",standing="catching_up"}', values: 1x5 0x54}
      - {series: 'tallystick_partitions_abstaining{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_rebuild_batches_behind{member="a",group="0"}', values: 40x60}
    alert_rule_test:
      - {eval_time: 5m, alertname: TallystickNodeBehind, exp_alerts: []}
      - {eval_time: 45m, alertname: TallystickNodeBehind, exp_alerts: []}

  - name: TallystickPartitionsLeaderless fires
    interval: 1m
    input_series:
      - {series: 'tallystick_partitions_leaderless{member="a",group="0"}', values: 3x60}
      - {series: 'tallystick_standing{member="a",group="0",standing="current"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickPartitionsLeaderless
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0"}
            exp_annotations: {summary: "Partitions of group 0 are waiting for a leader.", runbook: "docs/guides/operations.md#tallystickpartitionsleaderless"}
  - name: TallystickPartitionsLeaderless stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_partitions_leaderless{member="a",group="0"}', values: 3 0x59}
      - {series: 'tallystick_standing{member="a",group="0",standing="current"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 0m, alertname: TallystickPartitionsLeaderless, exp_alerts: []}
      - {eval_time: 45m, alertname: TallystickPartitionsLeaderless, exp_alerts: []}

  - name: TallystickLeadersChanging fires
    interval: 1m
    input_series:
      - {series: 'tallystick_leader_changes_total{member="a",group="0"}', values: 0+50x60}
      - {series: 'tallystick_partitions{member="a",group="0"}', values: 1000x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickLeadersChanging
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "Leaders keep changing in group 0.", runbook: "docs/guides/operations.md#tallystickleaderschanging"}
  - name: TallystickLeadersChanging stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_leader_changes_total{member="a",group="0"}', values: 0x19 300x40}
      - {series: 'tallystick_partitions{member="a",group="0"}', values: 1000x60}
    alert_rule_test:
      - {eval_time: 23m, alertname: TallystickLeadersChanging, exp_alerts: []}
      - {eval_time: 45m, alertname: TallystickLeadersChanging, exp_alerts: []}

  - name: TallystickDiskFull fires
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_refusing{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskFull
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0"}
            exp_annotations: {summary: "The node of a refuses publishes for lack of room.", runbook: "docs/guides/operations.md#tallystickdiskfull"}
  - name: TallystickDiskFull stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_refusing{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickDiskFull, exp_alerts: []}

  - name: TallystickDiskFilling fires
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_free_bytes{member="a",group="0"}', values: 100000-500x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskFilling
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The disk of a will be full within six hours.", runbook: "docs/guides/operations.md#tallystickdiskfilling"}
  - name: TallystickDiskFilling stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_free_bytes{member="a",group="0"}', values: 100000-50x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickDiskFilling, exp_alerts: []}

  - name: TallystickDiskSlow fires
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_flush_seconds_total{member="a",group="0"}', values: 0+50x60}
      - {series: 'tallystick_disk_flushes_total{member="a",group="0"}', values: 0+500x60}
      - {series: 'tallystick_disk_unsaved_bytes{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The disk of a does not keep up.", runbook: "docs/guides/operations.md#tallystickdiskslow"}
  - name: TallystickDiskSlow fires on tallystick_disk_unsaved_bytes
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_flush_seconds_total{member="a",group="0"}', values: 0+50x60}
      - {series: 'tallystick_disk_flushes_total{member="a",group="0"}', values: 0+10000x60}
      - {series: 'tallystick_disk_unsaved_bytes{member="a",group="0"}', values: 900000000x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskSlow
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The disk of a does not keep up.", runbook: "docs/guides/operations.md#tallystickdiskslow"}
  - name: TallystickDiskSlow stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_disk_flush_seconds_total{member="a",group="0"}', values: 0+50x60}
      - {series: 'tallystick_disk_flushes_total{member="a",group="0"}', values: 0+10000x60}
      - {series: 'tallystick_disk_unsaved_bytes{member="a",group="0"}', values: 1000000x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickDiskSlow, exp_alerts: []}

  - name: TallystickDiskDamaged fires
    interval: 1m
    input_series:
      - {series: 'tallystick_scrub_damage_waiting{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_scrub_repaired_total{member="a",group="0"}', values: 0x30 1x29}
      - {series: 'tallystick_disk_damaged_reads_total{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a has found damaged or missing history.", runbook: "docs/guides/operations.md#tallystickdiskdamaged"}
  - name: TallystickDiskDamaged fires on tallystick_scrub_damage_waiting
    interval: 1m
    input_series:
      - {series: 'tallystick_scrub_damage_waiting{member="a",group="0"}', values: 1x60}
      - {series: 'tallystick_scrub_repaired_total{member="a",group="0"}', values: 4x60}
      - {series: 'tallystick_disk_damaged_reads_total{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a has found damaged or missing history.", runbook: "docs/guides/operations.md#tallystickdiskdamaged"}
  - name: TallystickDiskDamaged fires on tallystick_disk_damaged_reads_total
    interval: 1m
    input_series:
      - {series: 'tallystick_scrub_damage_waiting{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_scrub_repaired_total{member="a",group="0"}', values: 4x60}
      - {series: 'tallystick_disk_damaged_reads_total{member="a",group="0"}', values: 0x30 1x29}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskDamaged
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a has found damaged or missing history.", runbook: "docs/guides/operations.md#tallystickdiskdamaged"}
  - name: TallystickDiskDamaged stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_scrub_damage_waiting{member="a",group="0"}', values: 0x60}
      - {series: 'tallystick_scrub_repaired_total{member="a",group="0"}', values: 4x60}
      - {series: 'tallystick_disk_damaged_reads_total{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickDiskDamaged, exp_alerts: []}

  - name: TallystickColdStoreFailing fires
    interval: 1m
    input_series:
      - {series: 'tallystick_cold_failures_total{member="a",group="0"}', values: 0+5x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickColdStoreFailing
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The object store of a fails, or is too slow.", runbook: "docs/guides/operations.md#tallystickcoldstorefailing"}
  - name: TallystickColdStoreFailing fires on tallystick_cold_overdue_seconds
    interval: 1m
    input_series:
      - {series: 'tallystick_cold_overdue_seconds{member="a",group="0"}', values: 0+60x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickColdStoreFailing
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The object store of a fails, or is too slow.", runbook: "docs/guides/operations.md#tallystickcoldstorefailing"}
  - name: TallystickColdStoreFailing stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_cold_failures_total{member="a",group="0"}', values: 0x40 1x19}
      - {series: 'tallystick_cold_overdue_seconds{member="a",group="0"}', values: 20x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickColdStoreFailing, exp_alerts: []}

  - name: TallystickColdStoreDamaged fires
    interval: 1m
    input_series:
      - {series: 'tallystick_cold_faults_total{member="a",group="0"}', values: 0x30 1x29}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickColdStoreDamaged
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The object store of a has lost or altered history.", runbook: "docs/guides/operations.md#tallystickcoldstoredamaged"}
  - name: TallystickColdStoreDamaged stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_cold_faults_total{member="a",group="0"}', values: 4x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickColdStoreDamaged, exp_alerts: []}

  - name: TallystickOverloaded fires
    interval: 1m
    input_series:
      - {series: 'tallystick_clients_slices_held_total{member="a",group="0"}', values: 0+900x60}
      - {series: 'tallystick_clients_slices_taken_total{member="a",group="0"}', values: 0+1000x60}
      - {series: 'tallystick_replica_busy_seconds_total{member="a",group="0"}', values: 0+30x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a is offered more than it can take.", runbook: "docs/guides/operations.md#tallystickoverloaded"}
  - name: TallystickOverloaded fires on tallystick_replica_busy_seconds_total
    interval: 1m
    input_series:
      - {series: 'tallystick_clients_slices_held_total{member="a",group="0"}', values: 0+10x60}
      - {series: 'tallystick_clients_slices_taken_total{member="a",group="0"}', values: 0+1000x60}
      - {series: 'tallystick_replica_busy_seconds_total{member="a",group="0"}', values: 0+58x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickOverloaded
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a is offered more than it can take.", runbook: "docs/guides/operations.md#tallystickoverloaded"}
  - name: TallystickOverloaded stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_clients_slices_held_total{member="a",group="0"}', values: 0+10x60}
      - {series: 'tallystick_clients_slices_taken_total{member="a",group="0"}', values: 0+1000x60}
      - {series: 'tallystick_replica_busy_seconds_total{member="a",group="0"}', values: 0+30x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickOverloaded, exp_alerts: []}

  - name: TallystickGroupNearlyFull fires
    interval: 1m
    input_series:
      - {series: 'tallystick_replica_usual_percent{member="a",group="0"}', values: 64x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickGroupNearlyFull
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The replica of a in group 0 is nearly full.", runbook: "docs/guides/operations.md#tallystickgroupnearlyfull"}
  - name: TallystickGroupNearlyFull stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_replica_usual_percent{member="a",group="0"}', values: 55x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickGroupNearlyFull, exp_alerts: []}

  - name: TallystickGroupNotRunning fires
    interval: 1m
    input_series:
      - {series: 'tallystick_groups_not_running{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickGroupNotRunning
        exp_alerts:
          - exp_labels: {severity: critical, member: a, group: "0"}
            exp_annotations: {summary: "The node of a lists a group that is not running.", runbook: "docs/guides/operations.md#tallystickgroupnotrunning"}
  - name: TallystickGroupNotRunning stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_groups_not_running{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickGroupNotRunning, exp_alerts: []}

  - name: TallystickOpenFilesRunningOut fires
    interval: 1m
    input_series:
      - {series: 'process_files_open_files{member="a",group="0",job="tallystick"}', values: 900x60}
      - {series: 'process_files_max_files{member="a",group="0",job="tallystick"}', values: 1000x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickOpenFilesRunningOut
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", job: tallystick}
            exp_annotations: {summary: "The node of a is near its limit on open files.", runbook: "docs/guides/operations.md#tallystickopenfilesrunningout"}
  - name: TallystickOpenFilesRunningOut stays quiet
    interval: 1m
    input_series:
      - {series: 'process_files_open_files{member="a",group="0",job="tallystick"}', values: 700x60}
      - {series: 'process_files_max_files{member="a",group="0",job="tallystick"}', values: 1000x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickOpenFilesRunningOut, exp_alerts: []}

  - name: TallystickConnectionsRunningOut fires
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_connections_used{member="a",group="0",peer="a"}', values: 700x60}
      - {series: 'tallystick_shares_connections_limit{member="a",group="0",peer="a"}', values: 1000x60}
      - {series: 'tallystick_shares_connections_used{member="a",group="0",peer="b"}', values: 150x60}
      - {series: 'tallystick_shares_connections_limit{member="a",group="0",peer="b"}', values: 250x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickConnectionsRunningOut
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The node of a will soon turn apps away.", runbook: "docs/guides/operations.md#tallystickconnectionsrunningout"}
  - name: TallystickConnectionsRunningOut stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_connections_used{member="a",group="0",peer="a"}', values: 600x60}
      - {series: 'tallystick_shares_connections_limit{member="a",group="0",peer="a"}', values: 1000x60}
      - {series: 'tallystick_shares_connections_used{member="a",group="0",peer="b"}', values: 150x60}
      - {series: 'tallystick_shares_connections_limit{member="a",group="0",peer="b"}', values: 250x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickConnectionsRunningOut, exp_alerts: []}

  - name: TallystickDiskShareFillingUp fires
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_disk_used_bytes{member="a",group="0",peer="b"}', values: 850x60}
      - {series: 'tallystick_shares_disk_limit_bytes{member="a",group="0",peer="b"}', values: 1000x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskShareFillingUp
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", peer: b}
            exp_annotations: {summary: "The apps of b have nearly filled its share of the disks.", runbook: "docs/guides/operations.md#tallystickdisksharefillingup"}
  - name: TallystickDiskShareFillingUp fires for a share of nothing
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_disk_used_bytes{member="a",group="0",peer="b"}', values: 0x60}
      - {series: 'tallystick_shares_disk_limit_bytes{member="a",group="0",peer="b"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickDiskShareFillingUp
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", peer: b}
            exp_annotations: {summary: "The apps of b have nearly filled its share of the disks.", runbook: "docs/guides/operations.md#tallystickdisksharefillingup"}
  - name: TallystickDiskShareFillingUp stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_disk_used_bytes{member="a",group="0",peer="b"}', values: 750x60}
      - {series: 'tallystick_shares_disk_limit_bytes{member="a",group="0",peer="b"}', values: 1000x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickDiskShareFillingUp, exp_alerts: []}

  - name: TallystickRegistersFillingUp fires
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_registers_percent{member="a",group="0"}', values: 55x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickRegistersFillingUp
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The commits of a have filled over half of their allowance.", runbook: "docs/guides/operations.md#tallystickregistersfillingup"}
  - name: TallystickRegistersFillingUp stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_registers_percent{member="a",group="0"}', values: 45x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickRegistersFillingUp, exp_alerts: []}

  - name: TallystickAppNearItsCap fires
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_app_bytes_fullest_percent{member="a",group="0"}', values: 85x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickAppNearItsCap
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "An app of a has nearly reached its cap.", runbook: "docs/guides/operations.md#tallystickappnearitscap"}
  - name: TallystickAppNearItsCap stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_app_bytes_fullest_percent{member="a",group="0"}', values: 75x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickAppNearItsCap, exp_alerts: []}

  - name: TallystickGovernanceShareFillingUp fires
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_governance_authority_used_bytes{member="a",group="0",peer="b"}', values: 850x60}
      - {series: 'tallystick_shares_governance_authority_limit_bytes{member="a",group="0",peer="b"}', values: 1000x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickGovernanceShareFillingUp
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0", peer: b}
            exp_annotations: {summary: "The share of b in the governance log is nearly used up.", runbook: "docs/guides/operations.md#tallystickgovernancesharefillingup"}
  - name: TallystickGovernanceShareFillingUp stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_governance_apps_used_bytes{member="a",group="0",peer="b"}', values: 750x60}
      - {series: 'tallystick_shares_governance_apps_limit_bytes{member="a",group="0",peer="b"}', values: 1000x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickGovernanceShareFillingUp, exp_alerts: []}

  - name: TallystickPublisherIdsRunningOut fires
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_publisher_ids_stock_percent{member="a",group="0"}', values: 85x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickPublisherIdsRunningOut
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "Publisher IDs are running out at the node of a.", runbook: "docs/guides/operations.md#tallystickpublisheridsrunningout"}
  - name: TallystickPublisherIdsRunningOut stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_shares_publisher_ids_fullest_percent{member="a",group="0",peer="b"}', values: 75x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickPublisherIdsRunningOut, exp_alerts: []}

  - name: TallystickProposalAwaitsVote fires
    interval: 1m
    input_series:
      - {series: 'tallystick_proposals_awaiting_vote{member="a",group="0"}', values: 1x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickProposalAwaitsVote
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "A proposal awaits the vote of a.", runbook: "docs/guides/operations.md#tallystickproposalawaitsvote"}
  - name: TallystickProposalAwaitsVote stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_proposals_awaiting_vote{member="a",group="0"}', values: 0x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickProposalAwaitsVote, exp_alerts: []}

  - name: TallystickClockWrong fires
    interval: 1m
    input_series:
      - {series: 'tallystick_clock_seconds{member="a",group="0"}', values: 20+60x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickClockWrong
        exp_alerts:
          - exp_labels: {severity: warning, member: a, group: "0"}
            exp_annotations: {summary: "The clock of a differs from that of Prometheus.", runbook: "docs/guides/operations.md#tallystickclockwrong"}
  - name: TallystickClockWrong stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_clock_seconds{member="a",group="0"}', values: 1+60x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickClockWrong, exp_alerts: []}

  - name: TallystickGatewayDown fires
    interval: 1m
    input_series:
      - {series: 'up{job="tallystick-gateway",instance="g"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickGatewayDown
        exp_alerts:
          - exp_labels: {severity: critical, job: tallystick-gateway, instance: g}
            exp_annotations: {summary: "The gateway at g does not answer.", runbook: "docs/guides/operations.md#tallystickgatewaydown"}
  - name: TallystickGatewayDown stays quiet
    interval: 1m
    input_series:
      - {series: 'up{job="tallystick-gateway",instance="g"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickGatewayDown, exp_alerts: []}

  - name: TallystickGatewayServesNobody fires
    interval: 1m
    input_series:
      - {series: 'tallystick_gateway_claim_held{app="a/b",instance="g"}', values: 0x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickGatewayServesNobody
        exp_alerts:
          - exp_labels: {severity: critical, app: a/b}
            exp_annotations: {summary: "No gateway holds the claim to a/b.", runbook: "docs/guides/operations.md#tallystickgatewayservesnobody"}
  - name: TallystickGatewayServesNobody stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_gateway_claim_held{app="a/b",instance="g"}', values: 1x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickGatewayServesNobody, exp_alerts: []}

  - name: TallystickGatewayRefusesBatches fires
    interval: 1m
    input_series:
      - {series: 'tallystick_gateway_batches_total{app="a/b",error="REQUEST_TIMED_OUT"}', values: 0+60x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickGatewayRefusesBatches
        exp_alerts:
          - exp_labels: {severity: warning, app: a/b}
            exp_annotations: {summary: "Over 5% of the batches of a/b fail at the gateway.", runbook: "docs/guides/operations.md#tallystickgatewayrefusesbatches"}
  - name: TallystickGatewayRefusesBatches stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_gateway_batches_total{app="a/b",error="REQUEST_TIMED_OUT"}', values: 7x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickGatewayRefusesBatches, exp_alerts: []}

  - name: TallystickConsumerFallingBehind fires
    interval: 1m
    input_series:
      - {series: 'tallystick_gateway_lag_records{app="a/b",group="desk"}', values: 2000+100x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: TallystickConsumerFallingBehind
        exp_alerts:
          - exp_labels: {severity: warning, app: a/b, group: desk}
            exp_annotations: {summary: "The group desk of a/b is falling behind.", runbook: "docs/guides/operations.md#tallystickconsumerfallingbehind"}
  - name: TallystickConsumerFallingBehind stays quiet
    interval: 1m
    input_series:
      - {series: 'tallystick_gateway_lag_records{app="a/b",group="desk"}', values: 90000-100x60}
    alert_rule_test:
      - {eval_time: 45m, alertname: TallystickConsumerFallingBehind, exp_alerts: []}
