# Example Prometheus alerts. docs/reference/http-api.md has the scrape job, and docs/guide/8-operating.md the runbooks.
# Each scraped hub speaks for all the others, so two or three are enough.
groups:
  - name: muster
    rules:
      - alert: MusterUnwatched
        expr: absent(up{job="muster"} == 1)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: 'None of the scraped hubs answers, so no other alert can fire. One that is lost refuses a cluster token: see `muster status`.'

      - alert: MusterHubDown
        expr: max by (hub) (muster_hub_up) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.hub }} is out of reach. Start it, or mend its link; if its disk is gone, see "A destroyed hub".'

      - alert: MusterCannotSave
        expr: max by (hub) (muster_hub_hubs_saving) < scalar(max(muster_hubs_to_save))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.hub }} reaches too few hubs that can write, so nothing is saved. Mend its links, start other hubs, or make room on their disks.'

      - alert: MusterProvisional
        expr: max by (hub) (muster_hub_complete) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.hub }} answers provisional, so nothing is a go there. `muster status` says why.'

      - alert: MusterLittleMargin
        expr: muster_hubs_saving < muster_hubs and (muster_hubs_saving <= muster_hubs_to_save or muster_hubs_saving <= muster_hubs_to_prove)
        for: 5m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} would stop saving or proving if one more hub went. Stop no hub; start, mend or replace those that are down or full.'

      - alert: MusterHubLost
        expr: max by (hub) (muster_hub_lost) == 1
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.hub }} has not recovered from a lost disk. It needs enough sound hubs in reach.'

      - alert: MusterFallingBehind
        expr: max by (hub) (muster_hub_behind_records > 100000 and deriv(muster_hub_behind_records[10m]) >= 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.hub }} is far behind and not gaining. Check its link, or use export and ingest.'

      - alert: MusterDiskRefusesWrites
        expr: min by (hub) (muster_hub_disk_writable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.hub }} cannot write. Make room, or mend the disk; it resumes by itself.'

      - alert: MusterDiskFilling
        expr: min by (hub) (predict_linear(muster_hub_disk_free_bytes[1h], 86400)) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.hub }} will fill its disk within a day.'

      - alert: MusterRefusing
        expr: muster_refusing == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: 'Hubs are refusing reports for want of room. `muster status` at {{ $labels.instance }} says whose.'

      - alert: MusterDamage
        expr: max by (hub) (muster_hub_damaged_logs) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.hub }} has damaged records that no peer has mended. Ingest a backup, and check the disk.'

      - alert: MusterDataUnavailable
        expr: max by (hub) (muster_hub_unavailable_stripes) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.hub }} lacks records that cannot be rebuilt from the hubs in reach. Bring hubs back, or ingest a backup.'

      - alert: MusterSuspectHub
        expr: max by (hub) (muster_hub_suspect_hubs) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.hub }} has caught a peer sending bad data or none. `muster status` names it.'

      - alert: MusterNewFork
        expr: delta(muster_forked_units[1h]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} has seen a log fork. Find out whether the device was restored or cloned.'

      - alert: MusterInvitationUsedTwice
        expr: muster_invitations_used_twice > min_over_time(muster_invitations_used_twice[1h])
        labels: {severity: page}
        annotations:
          summary: 'A second device has come with an invitation. `muster status` at {{ $labels.instance }} names the unit. Find out which device is yours.'

      - alert: MusterManySilentUnits
        expr: muster_silent_units > muster_units / 4
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: '{{ $labels.instance }} has not heard from a quarter of the units. They may have news.'

      - alert: MusterRecordsDenied
        expr: muster_denied_records > min_over_time(muster_denied_records[1h])
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} has new records that their units may not write, so they do not count. `muster status` names the units. Widen their grants, or revoke them.'

      - alert: MusterRecordsInTheClear
        expr: delta(muster_records_in_the_clear[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: '{{ $labels.instance }} has new records of a protected kind that are not encrypted. `muster status` names their units. Upgrade or revoke those.'
