# Prometheus alert rules for one member's nodes, which must be scraped as job "tallystick", and for its gateways, as "tallystick-gateway".
# Each has an entry in docs/guides/operations.md, and cases in alerts.test.yml.
groups:
  - name: tallystick
    rules:
      - alert: TallystickNodeDown
        expr: up{job="tallystick"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node at {{ $labels.instance }} does not answer."
          runbook: docs/guides/operations.md#tallysticknodedown

      - alert: TallystickNodeStuck
        expr: tallystick_healthy == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node of {{ $labels.member }} is running but stuck."
          runbook: docs/guides/operations.md#tallysticknodestuck

      - alert: TallystickNodeCutOff
        expr: tallystick_standing{standing="cut_off"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node of {{ $labels.member }} cannot reach a quorum."
          runbook: docs/guides/operations.md#tallysticknodecutoff

      - alert: TallystickGroupHalted
        expr: tallystick_halted == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} sees that group {{ $labels.group }} does not certify what is published."
          runbook: docs/guides/operations.md#tallystickgrouphalted

      - alert: TallystickNoMemberToSpare
        expr: >-
          tallystick_voters == tallystick_quorum
          or (tallystick_voters > tallystick_quorum and tallystick_voters - tallystick_voters_slow <= tallystick_quorum)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "One more failure would stop group {{ $labels.group }}."
          runbook: docs/guides/operations.md#tallysticknomembertospare

      - alert: TallystickPeerDown
        expr: tallystick_peers_alive == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} does not hear {{ $labels.peer }}."
          runbook: docs/guides/operations.md#tallystickpeerdown

      - alert: TallystickPeerMisbehaving
        expr: >-
          increase(tallystick_peers_messages_rejected_total[15m]) > 0
          or increase(tallystick_peers_equivocations_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.peer }} has sent {{ $labels.member }} what no honest node sends."
          runbook: docs/guides/operations.md#tallystickpeermisbehaving

      - alert: TallystickMemberProvenFaulty
        expr: tallystick_evidence_cases > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.member }} holds evidence that {{ $labels.peer }} signed two conflicting votes."
          runbook: docs/guides/operations.md#tallystickmemberprovenfaulty

      - alert: TallystickAppAbusingTags
        expr: tallystick_signatures_members_suspected > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.member }} has caught an app sending bad signatures."
          runbook: docs/guides/operations.md#tallystickappabusingtags

      - alert: TallystickNodeShunned
        expr: tallystick_peers_shunned == 1 and tallystick_peers_alive == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} is up, but the others let it lead nothing."
          runbook: docs/guides/operations.md#tallysticknodeshunned

      - alert: TallystickNodeBehind
        expr: >-
          tallystick_standing{standing="catching_up"} == 1
          or ignoring (standing) tallystick_partitions_abstaining > 0
          or ignoring (standing) tallystick_rebuild_batches_behind > 10000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node of {{ $labels.member }} has not caught up for ten minutes."
          runbook: docs/guides/operations.md#tallysticknodebehind

      - alert: TallystickPartitionsLeaderless
        expr: tallystick_partitions_leaderless > 0 and ignoring (standing) tallystick_standing{standing="current"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Partitions of group {{ $labels.group }} are waiting for a leader."
          runbook: docs/guides/operations.md#tallystickpartitionsleaderless

      - alert: TallystickLeadersChanging
        expr: increase(tallystick_leader_changes_total[5m]) > tallystick_partitions / 10
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Leaders keep changing in group {{ $labels.group }}."
          runbook: docs/guides/operations.md#tallystickleaderschanging

      - alert: TallystickDiskFull
        expr: tallystick_disk_refusing == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The node of {{ $labels.member }} refuses publishes for lack of room."
          runbook: docs/guides/operations.md#tallystickdiskfull

      - alert: TallystickDiskFilling
        expr: predict_linear(tallystick_disk_free_bytes[1h], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.member }} will be full within six hours."
          runbook: docs/guides/operations.md#tallystickdiskfilling

      - alert: TallystickDiskSlow
        expr: >-
          rate(tallystick_disk_flush_seconds_total[5m]) / rate(tallystick_disk_flushes_total[5m]) > 0.05
          or tallystick_disk_unsaved_bytes > 768 * 1024 * 1024
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.member }} does not keep up."
          runbook: docs/guides/operations.md#tallystickdiskslow

      - alert: TallystickDiskDamaged
        expr: >-
          tallystick_scrub_damage_waiting > 0 or increase(tallystick_scrub_repaired_total[1h]) > 0
          or increase(tallystick_disk_damaged_reads_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The node of {{ $labels.member }} has found damaged or missing history."
          runbook: docs/guides/operations.md#tallystickdiskdamaged

      - alert: TallystickColdStoreFailing
        expr: increase(tallystick_cold_failures_total[5m]) > 0 or tallystick_cold_overdue_seconds > 900
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The object store of {{ $labels.member }} fails, or is too slow."
          runbook: docs/guides/operations.md#tallystickcoldstorefailing

      - alert: TallystickColdStoreDamaged
        expr: increase(tallystick_cold_faults_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The object store of {{ $labels.member }} has lost or altered history."
          runbook: docs/guides/operations.md#tallystickcoldstoredamaged

      - alert: TallystickOverloaded
        expr: >-
          rate(tallystick_clients_slices_held_total[5m]) > rate(tallystick_clients_slices_taken_total[5m]) / 2
          or rate(tallystick_replica_busy_seconds_total[5m]) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node of {{ $labels.member }} is offered more than it can take."
          runbook: docs/guides/operations.md#tallystickoverloaded

      - alert: TallystickGroupNearlyFull
        expr: tallystick_replica_usual_percent >= 60
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The replica of {{ $labels.member }} in group {{ $labels.group }} is nearly full."
          runbook: docs/guides/operations.md#tallystickgroupnearlyfull

      - alert: TallystickGroupNotRunning
        expr: tallystick_groups_not_running > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The node of {{ $labels.member }} lists a group that is not running."
          runbook: docs/guides/operations.md#tallystickgroupnotrunning

      - alert: TallystickOpenFilesRunningOut
        expr: process_files_open_files{job="tallystick"} / process_files_max_files > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node of {{ $labels.member }} is near its limit on open files."
          runbook: docs/guides/operations.md#tallystickopenfilesrunningout

      # The limit of the node's own member is that of all apps together.
      - alert: TallystickConnectionsRunningOut
        expr: >
          max without (peer) (tallystick_shares_connections_used / tallystick_shares_connections_limit) > 0.8
          or sum without (peer) (tallystick_shares_connections_used) / max without (peer) (tallystick_shares_connections_limit) > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node of {{ $labels.member }} will soon turn apps away."
          runbook: docs/guides/operations.md#tallystickconnectionsrunningout

      - alert: TallystickDiskShareFillingUp
        expr: tallystick_shares_disk_used_bytes >= 0.8 * tallystick_shares_disk_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The apps of {{ $labels.peer }} have nearly filled its share of the disks."
          runbook: docs/guides/operations.md#tallystickdisksharefillingup

      - alert: TallystickRegistersFillingUp
        expr: tallystick_shares_registers_percent > 50
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The commits of {{ $labels.member }} have filled over half of their allowance."
          runbook: docs/guides/operations.md#tallystickregistersfillingup

      - alert: TallystickAppNearItsCap
        expr: tallystick_shares_app_bytes_fullest_percent > 80
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "An app of {{ $labels.member }} has nearly reached its cap."
          runbook: docs/guides/operations.md#tallystickappnearitscap

      - alert: TallystickGovernanceShareFillingUp
        expr: >
          tallystick_shares_governance_apps_used_bytes >= 0.8 * tallystick_shares_governance_apps_limit_bytes
          or tallystick_shares_governance_authority_used_bytes >= 0.8 * tallystick_shares_governance_authority_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The share of {{ $labels.peer }} in the governance log is nearly used up."
          runbook: docs/guides/operations.md#tallystickgovernancesharefillingup

      - alert: TallystickPublisherIdsRunningOut
        expr: >
          tallystick_shares_publisher_ids_stock_percent > 80
          or max without (peer) (tallystick_shares_publisher_ids_fullest_percent) > 95
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Publisher IDs are running out at the node of {{ $labels.member }}."
          runbook: docs/guides/operations.md#tallystickpublisheridsrunningout

      - alert: TallystickProposalAwaitsVote
        expr: tallystick_proposals_awaiting_vote > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A proposal awaits the vote of {{ $labels.member }}."
          runbook: docs/guides/operations.md#tallystickproposalawaitsvote

      - alert: TallystickClockWrong
        expr: abs(tallystick_clock_seconds - timestamp(tallystick_clock_seconds)) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.member }} differs from that of Prometheus."
          runbook: docs/guides/operations.md#tallystickclockwrong

      - alert: TallystickGatewayDown
        expr: up{job="tallystick-gateway"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The gateway at {{ $labels.instance }} does not answer."
          runbook: docs/guides/operations.md#tallystickgatewaydown

      - alert: TallystickGatewayServesNobody
        expr: max by (app) (tallystick_gateway_claim_held) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "No gateway holds the claim to {{ $labels.app }}."
          runbook: docs/guides/operations.md#tallystickgatewayservesnobody

      - alert: TallystickGatewayRefusesBatches
        expr: sum by (app) (rate(tallystick_gateway_batches_total{error!="NONE"}[5m])) > 0.05 * sum by (app) (rate(tallystick_gateway_batches_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of the batches of {{ $labels.app }} fail at the gateway."
          runbook: docs/guides/operations.md#tallystickgatewayrefusesbatches

      - alert: TallystickConsumerFallingBehind
        expr: min_over_time(tallystick_gateway_lag_records[10m]) > 1000 and delta(tallystick_gateway_lag_records[10m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The group {{ $labels.group }} of {{ $labels.app }} is falling behind."
          runbook: docs/guides/operations.md#tallystickconsumerfallingbehind
