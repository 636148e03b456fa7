package muster.hub.api;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import muster.client.read.HubHealth;
import muster.client.read.HubStatus;
import muster.client.read.Reading;
import muster.hub.read.Reads;

/** A hub's status, and the health of all hubs, in Prometheus's text format. */
public final class Metrics {
  private Metrics() {}

  /** Both ask every hub how it is. */
  public static List<Route> routes(Reads reads, Function<HubStatus, List<HubHealth>> roll) {
    return List.of(
        Route.get(
                "/v1/hubs",
                Role.READ,
                Set.of(),
                _ -> Reply.json(new HubHealth.Roll(roll.apply(reads.status(false)))))
            .disclosing(Disclosure.NO_RECORDS),
        Route.get("/metrics", Role.READ, Set.of(), _ -> of(reads.status(false), roll))
            .disclosing(Disclosure.NO_RECORDS));
  }

  private static Reply of(HubStatus status, Function<HubStatus, List<HubHealth>> roll)
      throws IOException {
    List<MetricSnapshot> all = new ArrayList<>(ofEveryHub(roll.apply(status)));
    snapshots(status).forEach(all::add);
    var out = new ByteArrayOutputStream();
    PrometheusTextFormatWriter.create().write(out, new MetricSnapshots(all));
    return new Reply.Whole(200, PrometheusTextFormatWriter.CONTENT_TYPE, out.toByteArray());
  }

  private static MetricSnapshots snapshots(HubStatus hub) {
    HubStatus.Counters totals = hub.counters();
    HubStatus.LinkUse links = totals.links();
    double age = hub.ageMillis() == null ? Double.NaN : hub.ageMillis() / 1e3;
    HubStatus.Sampling coding = Objects.requireNonNullElse(hub.sampling(), HubStatus.Sampling.NONE);
    HubStatus.UnsavedRecords unsaved = Objects.requireNonNull(hub.unsaved());
    return MetricSnapshots.of(
        flag("muster_complete", "Reads are complete", hub.status().equals(Reading.COMPLETE)),
        flag("muster_lost", "The hub is recovering from a lost disk", hub.lost()),
        flag("muster_safe_to_stop", "The cluster can spare this hub", hub.safeToStop()),
        flag("muster_disk_writable", "The disk takes writes", hub.disk().writable()),
        flag(
            "muster_refusing", "Hubs refuse some reports for want of room", hub.refusals() != null),
        gauge("muster_proof_age_seconds", "Age of the shared proof; NaN if provisional", age),
        gauge("muster_records", "Records held", hub.records()),
        gauge("muster_behind_records", "Records that peers list beyond those", hub.behindRecords()),
        gauge(
            "muster_unindexed_records", "Records held and not yet indexed", hub.unindexedRecords()),
        perReason(
            "muster_unsaved_records", "Of its units, by what they wait for", unsaved.records()),
        gauge(
            "muster_unsaved_wait_seconds",
            "The longest that any of its units has gone without a save",
            unsaved.longest().isEmpty() ? 0 : unsaved.longest().getFirst().waitedMillis() / 1e3),
        gauge("muster_window_bytes", "What it may have under way to peers", unsaved.windowBytes()),
        gauge("muster_hubs", "Hubs on the roster", hub.budget().hubs()),
        gauge("muster_hubs_in_reach", "Hubs in reach, with this one", hub.hubsInReach()),
        gauge(
            "muster_hubs_saving",
            "Of those, hubs that can write and are not lost",
            hub.hubsSaving()),
        gauge("muster_hubs_to_save", "Receipts that save a record", hub.budget().receipts()),
        gauge("muster_hubs_to_prove", "Witnesses that a proof needs", hub.budget().witnesses()),
        gauge("muster_suspect_hubs", "Peers that sent bad data or none", hub.suspects().size()),
        gauge("muster_units", "Units on the roster", hub.budget().units()),
        gauge("muster_silent_units", "Units not heard lately", hub.silent().size()),
        gauge("muster_forked_units", "Logs with several branches", hub.forks().size()),
        gauge(
            "muster_records_in_the_clear",
            "Records of protected kinds that came unencrypted",
            hub.inTheClear() == null ? 0 : hub.inTheClear().records()),
        gauge(
            "muster_denied_records",
            "Records outside their units' grants",
            hub.denied() == null ? 0 : hub.denied().records()),
        gauge(
            "muster_invitations_used_twice",
            "Invitations with which a second device has come",
            hub.invitations() == null ? 0 : hub.invitations().usedTwice().size()),
        gauge("muster_damaged_logs", "Logs that await repair", hub.damaged().size()),
        gauge("muster_stripes", "Stripes in the hub's logs", coding.stripes()),
        gauge("muster_columns", "Stripes of which the hub keeps a column", coding.columns()),
        gauge(
            "muster_unavailable_stripes",
            "Stripes that it lacks and cannot rebuild",
            HubHealth.Report.of(hub).unavailableStripes()),
        gauge("muster_disk_used_bytes", "Size of the hub's data", hub.disk().usedBytes()),
        gauge("muster_disk_free_bytes", "Free space", hub.disk().freeBytes()),
        perPeer(
            "muster_peer_lag_records", "Records that it lacks", hub.peers(), p -> p.lagRecords()),
        perPeer("muster_peer_in_reach", "1 if in reach", hub.peers(), p -> p.inReach() ? 1 : 0),
        counter("muster_hub_messages_sent", "To other hubs", totals.hubMessagesSent()),
        counter("muster_hub_messages_received", "From other hubs", totals.hubMessagesReceived()),
        counter("muster_hub_sent_bytes", "To other hubs", totals.hubBytesSent()),
        counter("muster_hub_received_bytes", "From other hubs", totals.hubBytesReceived()),
        counter("muster_datagrams_sent", "To hubs and units", totals.datagrams().sent()),
        counter("muster_datagrams_lost", "Of those sent", totals.datagrams().lost()),
        counter("muster_datagrams_mended", "Worked out from parity", totals.datagrams().mended()),
        counter("muster_datagrams_held_up", "By a full socket", totals.datagrams().heldUp()),
        counter("muster_bundles_dropped", "For slow peers", totals.datagrams().bundlesDropped()),
        perClass("muster_message_sent_bytes", "Each message once, by class", links.sentBytes()),
        counter("muster_resent_bytes", "After a loss, or as parity", links.resentBytes()),
        counter(
            "muster_repeated_bytes", "Parts of messages that came twice", links.repeatedBytes()),
        counter(
            "muster_repeated_record_bytes",
            "Records that came though held",
            links.repeatedRecordBytes()),
        gauge("muster_uplink_bytes_per_second", "Its measured size", links.uplinkBytesPerSecond()),
        gauge(
            "muster_send_wait_seconds", "New records' wait to leave", links.sendWaitMillis() / 1e3),
        gauge(
            "muster_downlink_wait_seconds",
            "The queue on the way in",
            links.downlinkWaitMillis() / 1e3),
        gauge(
            "muster_lag_seconds", "How far the CPU or the disk is behind", links.lagMillis() / 1e3),
        flag("muster_takes_pushes", "New records are pushed to the hub", links.takesPushes()),
        counter("muster_reads", "Queries and proofs answered", totals.reads()),
        counter("muster_proofs_built", "Current proofs built", totals.proofsBuilt()),
        counter("process_cpu_seconds", "Processor time", totals.cpuMillis() / 1e3),
        gauge("process_resident_memory_bytes", "Resident memory", totals.rssBytes()));
  }

  /** Each is a metric above, with "hub" in its name and a label that says which. */
  private static List<MetricSnapshot> ofEveryHub(List<HubHealth> hubs) {
    Map<String, ToDoubleFunction<HubHealth.Report>> measures =
        Map.of(
            "complete",
            hub -> hub.complete() ? 1 : 0,
            "lost",
            hub -> hub.lost() ? 1 : 0,
            "safe_to_stop",
            hub -> hub.safeToStop() ? 1 : 0,
            "disk_writable",
            hub -> hub.disk().writable() ? 1 : 0,
            "disk_free_bytes",
            hub -> hub.disk().freeBytes(),
            "behind_records",
            HubHealth.Report::behindRecords,
            "hubs_saving",
            HubHealth.Report::hubsSaving,
            "damaged_logs",
            HubHealth.Report::damagedLogs,
            "unavailable_stripes",
            HubHealth.Report::unavailableStripes,
            "suspect_hubs",
            HubHealth.Report::suspectHubs);
    List<HubHealth> heard = hubs.stream().filter(hub -> hub.report() != null).toList();
    List<MetricSnapshot> all = new ArrayList<>();
    all.add(
        labelled(
            "muster_hub_up",
            "1 if true: That hub is in reach",
            "hub",
            hubs,
            HubHealth::name,
            hub -> hub.reach().equals("none") ? 0 : 1));
    measures.forEach((name, measure) ->
        all.add(
            labelled(
                "muster_hub_" + name,
                "That hub's own muster_" + name,
                "hub",
                heard,
                HubHealth::name,
                hub -> measure.applyAsDouble(Objects.requireNonNull(hub.report())))));
    return all;
  }

  private static MetricSnapshot flag(String name, String meaning, boolean value) {
    return gauge(name, "1 if true: " + meaning, value ? 1 : 0);
  }

  private static MetricSnapshot gauge(String name, String help, Number value) {
    var point = GaugeDataPointSnapshot.builder().value(value.doubleValue()).build();
    return GaugeSnapshot.builder().name(name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot counter(String name, String help, Number value) {
    var point = CounterDataPointSnapshot.builder().value(value.doubleValue()).build();
    return CounterSnapshot.builder().name(name).help(help).dataPoint(point).build();
  }

  private static MetricSnapshot perClass(String name, String help, Map<String, Long> totals) {
    CounterSnapshot.Builder counter = CounterSnapshot.builder().name(name).help(help);
    totals.forEach((label, total) ->
        counter.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of("class", label))
                .value(total.doubleValue())
                .build()));
    return counter.build();
  }

  private static MetricSnapshot perReason(String name, String help, Map<String, Long> levels) {
    return labelled(
        name, help, "reason", levels.entrySet(), Map.Entry::getKey, Map.Entry::getValue);
  }

  private static MetricSnapshot perPeer(
      String name,
      String help,
      List<HubStatus.Peer> peers,
      ToDoubleFunction<HubStatus.Peer> measure) {
    return labelled(name, help, "peer", peers, HubStatus.Peer::name, measure);
  }

  private static <T> MetricSnapshot labelled(
      String name,
      String help,
      String label,
      Collection<T> items,
      Function<T, String> naming,
      ToDoubleFunction<T> measure) {
    GaugeSnapshot.Builder gauge = GaugeSnapshot.builder().name(name).help(help);
    for (T item : items) {
      gauge.dataPoint(
          GaugeDataPointSnapshot.builder()
              .labels(Labels.of(label, naming.apply(item)))
              .value(measure.applyAsDouble(item))
              .build());
    }
    return gauge.build();
  }
}
