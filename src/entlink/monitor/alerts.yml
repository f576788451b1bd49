# Alerts for an entlink network, on the metrics of `entlink dashboard`. Scrape those with its token.
# Each alert needs a person. Drains, stops, restarts, moves and upgrades fire none.
groups:
  - name: entlink
    rules:
      # Each target is judged by itself, since one Prometheus may watch several networks.
      - alert: EntlinkUnwatched
        expr: |
          (up{job=~"entlink.*"} or up and last_over_time(entlink_healthy[1w])) unless entlink_healthy
            or changes(entlink_snapshot_timestamp_seconds[5m]) == 0
            or on () absent(entlink_healthy)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: The dashboard gives no new figures, so no other alert can fire.
          action: See whether `entlink dashboard` runs, and whether Prometheus reaches it.

      - alert: EntlinkTokenMissing
        expr: entlink_healthy unless ignoring (state) entlink_links
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Prometheus scrapes without the right token, so some alerts cannot fire.
          action: Give it a copy of `dashboard.token`.

      - alert: EntlinkNodeDown
        expr: entlink_node_up == 0 unless entlink_node_maintenance == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} does not answer."
          action: Run `entlink status {{ $labels.node }}`, and read the node's log.

      - alert: EntlinkNodeKeepsRestarting
        expr: increase(entlink_node_unplanned_restarts_total[30m]) > 3.5
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} keeps restarting by itself."
          action: Read the node's log, and see whether its machine is short of memory.

      - alert: EntlinkDiskTrouble
        expr: entlink_node_disk_trouble == 1 or avg_over_time(entlink_node_disk_trouble[2m]) > 0.5
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The disk of {{ $labels.node }} is full, failing or too slow.
          action: Make room on it, or move the node.

      # The mean also catches a link that keeps coming and going.
      - alert: EntlinkLinkDown
        expr: avg_over_time(entlink_link_broken[5m]) > 0.4 unless entlink_link_maintenance == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.link }} is down, although its nodes answer."
          action: "`entlink status` says which of its parts is at fault."

      - alert: EntlinkLinkWaits
        expr: entlink_link_awaits_operator == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.link }} waits, as neither end is sure to have its history."
          action: Bring its lost hosts back. Failing that, `entlink vouch {{ $labels.link }}` gives up their orders.

      - alert: EntlinkLinkDark
        expr: entlink_link_state{state="dark"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The station of {{ $labels.link }} sees no photons.
          action: Check the fibre. Run `entlink drain {{ $labels.link }}` while you mend it.

      - alert: EntlinkLinkNoisy
        expr: entlink_link_state{state="noisy"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The pairs of {{ $labels.link }} are poorer than its calibration, or untested.
          action: Mend the hardware or the calibration, and warn the link's applications.

      # A group's missed rounds are bad luck, unless the link fulfils nothing at all.
      - alert: EntlinkOrdersFailing
        expr: |
          sum without (node) (increase(entlink_promises_broken_total[5m]))
            + sum without (node) (increase(entlink_rounds_missed_total[5m]))
              * (sum without (node) (increase(entlink_orders_fulfilled_total[5m])) == bool 0)
            > clamp_min(0.2 * sum without (node) (increase(entlink_orders_acknowledged_total[5m])), 10)
          unless min_over_time(entlink_link_up[5m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} serves, but over a fifth of its admitted orders fail."
          action: "`entlink refusals {{ $labels.link }} failed` shows whose they are, and why."

      - alert: EntlinkReceiverNotReading
        expr: |
          min_over_time(entlink_unread_orders[5m]) > 0 and ignoring (node) sum without (node, reason) (
            increase(entlink_orders_refused_total{reason="over_receiver_limit"}[15m])
          ) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A receiver at {{ $labels.node }} does not read its pairs, so {{ $labels.link }} refuses its orders.
          action: "`entlink refusals {{ $labels.link }} over_receiver_limit` names the senders. Restart their receiver."

      - alert: EntlinkShortOfCpu
        expr: |
          sum without (application, link, node, reason, cause) (
            rate(entlink_application_orders_refused_total{cause="cpu"}[5m])
          ) > 0.1 * sum without (link, node) (rate(entlink_orders_acknowledged_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Many orders are refused for want of CPU.
          action: "`entlink refusals cpu` names the nodes. Give them more cores, or move some."

      # The next two catch any cause. They leave out a link whose cause already has an alert.
      - alert: EntlinkLinkUnsteady
        expr: |
          max without (node) (
            label_replace(
              label_replace(
                avg_over_time(entlink_link_up[5m]) + avg_over_time(entlink_link_maintenance[5m]) < 0.8,
                "node", "$1", "link", "(.*):.*"
              ) unless on (job, instance, node)
                ALERTS{alertstate="firing", alertname=~"Entlink(NodeDown|DiskTrouble)"},
              "node", "$1", "link", ".*:(.*)"
            ) unless on (job, instance, node)
              ALERTS{alertstate="firing", alertname=~"Entlink(NodeDown|DiskTrouble)"}
          )
          unless on (job, instance, link)
            ALERTS{alertstate="firing", alertname=~"EntlinkLink(Down|Waits|Dark|Noisy)"}
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.link }} is out of service for over a fifth of the time."
          action: The dashboard's events show which part comes and goes, and why.

      # Refusals that an order's own terms or its receiver explain do not count.
      - alert: EntlinkLinkServesNobody
        expr: |
          sum without (application, node, reason, cause) (increase(entlink_application_orders_refused_total{
            reason!~"hopeless|fidelity_unreachable|too_few_qubits|not_accepting|over_receiver_limit|id_in_use|draining|window_closed",
            cause!~"qubits|reserve|max_share|max_duration"
          }[15m])) > clamp_min(sum without (node) (increase(entlink_orders_acknowledged_total[15m])), 5)
          and sum without (node) (increase(entlink_pairs_total[5m])) == 0
          and avg_over_time(entlink_link_up[5m]) > 0.5
          unless on (job, instance) ALERTS{alertstate="firing", alertname="EntlinkShortOfCpu"}
        for: 20m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.link }} is up, but it refuses orders and delivers no pairs."
          action: "`entlink refusals {{ $labels.link }}` says why."

      - alert: EntlinkHostLost
        expr: entlink_host_state{state="lost"} == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} is lost, so some parts have no standby."
          action: Bring it back or replace it, and then move its parts back.

      - alert: EntlinkHostNeedsSecrets
        expr: entlink_host_needs_secrets == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} lacks secrets that its parts or its wards need."
          action: Run `entlink export {{ $labels.host }} OUT`, and copy the files to it.

      - alert: EntlinkStandbyUnfit
        expr: entlink_host_unfit == 1 unless ignoring (state) entlink_host_state{state=~"lost|stopped"}
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.host }} could not take over the parts that it stands by for."
          action: "`entlink status` says why. Start it, export to it, or make room on its disk."

      - alert: EntlinkNoTakeOver
        expr: entlink_etcd_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: etcd is down, is full or has lost data, so no host can be taken over.
          action: "`entlink status` says which it is."

      - alert: EntlinkRecorderDown
        expr: entlink_recorder_trouble{trouble="down"} == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.recorder }} does not answer, or its store takes no records."
          action: "`entlink status` says why. Orders go on, and the nodes keep their records for a while."

      - alert: EntlinkRecorderDamaged
        expr: entlink_recorder_trouble{trouble="damaged"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.recorder }} is damaged, or was until it was replaced."
          action: "Check its disk. `entlink status` says whether to restore a backup, or only to delete the old file."

      - alert: EntlinkRecorderBehind
        expr: entlink_recorder_trouble{trouble="behind"} == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.recorder }} does not get the orders of some working nodes, or gets them late."
          action: "`entlink status` says why. Mend its connections, or give it a faster disk or CPU."

      - alert: EntlinkRecorderWithoutTwin
        expr: entlink_recorder_trouble{trouble="no_twin"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The loss of the host of {{ $labels.recorder }} would lose bills."
          action: "`entlink status` says whether to add a recorder, move one, or mend their connection."

      - alert: EntlinkRecorderPruning
        expr: entlink_recorder_trouble{trouble="pruning"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.recorder }} is at its bound, and prunes rows before their 35 days are over."
          action: "Give it more room, or export the rows with `entlink orders`. The bills are kept."
