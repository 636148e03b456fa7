package muster.lab.run;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import muster.cli.shell.Output;
import muster.client.outbox.Outbox;
import muster.hub.store.Store;
import muster.hub.store.StoreLimits;
import muster.io.disk.FolderDisk;
import muster.io.folder.ClusterPlan;
import muster.lab.load.Workload;
import muster.lab.rig.RunFolder;
import muster.lab.rig.RunPlan;
import muster.lab.scenario.Scenario;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import org.jspecify.annotations.Nullable;

/**
 * Writes a scenario's preloaded records straight into this machine's hubs, and starts its units'
 * logs after them. Logs grow side by side, in rounds, so a store is laid out as a live one would
 * be.
 */
final class Preloader {
  private static final long ROUND_BYTES = 32 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 100;
  private static final int PROGRESS_LINES = 10;

  private final RunPlan plan;
  private final RunFolder folder;
  private final Output output;
  private final Scenario scenario;
  private final Workload workload;
  private final Roster roster;
  private final List<SigningKey> keys;
  private final Peaks[] logs;

  private Preloader(RunPlan plan, RunFolder folder, Output output) {
    this.plan = plan;
    this.folder = folder;
    this.output = output;
    this.scenario = plan.scenario();
    this.workload = new Workload(scenario, plan.timeline());
    ClusterPlan cluster = plan.cluster();
    this.roster = cluster.roster();
    this.keys = IntStream.range(0, scenario.units()).mapToObj(i -> cluster.keyOf("u" + i)).toList();
    this.logs = new Peaks[scenario.units()];
    Arrays.fill(logs, Peaks.EMPTY);
  }

  static void write(RunPlan plan, RunFolder folder, Output output) throws IOException {
    if (!plan.scenario().preloads().isEmpty()) {
      new Preloader(plan, folder, output).write();
    }
  }

  private void write() throws IOException {
    long[][] held = workload.heldAfterPreload();
    Map<Integer, Store> stores = new HashMap<>();
    try {
      for (int hub : plan.localHubs()) {
        stores.put(hub, Store.open(FolderDisk.at(folder.hubData(hub)), StoreLimits.DEFAULT));
      }
      for (int step = 0; step < scenario.preloads().size(); step++) {
        writeStep(step, stores, held);
      }
    } finally {
      for (Store store : stores.values()) {
        store.close();
      }
    }
    for (int unit : plan.wholeUnits()) {
      if (logs[unit].size() > 0) {
        Outbox.startAt(
            FolderDisk.at(folder.cluster().unit(unit).resolve("data")), idOf(unit), logs[unit]);
      }
    }
  }

  private void writeStep(int step, Map<Integer, Store> stores, long[][] held) {
    Scenario.Preload preload = scenario.preloads().get(step);
    List<Integer> units = stores.isEmpty() ? plan.wholeUnits() : preload.units();
    double meanBytes =
        scenario.kinds().stream()
            .mapToDouble(kind -> kind.share() * (kind.minBytes() + kind.maxBytes()) / 2)
            .sum();
    long rounds =
        1 + (long) (preload.records() * (meanBytes + RECORD_OVERHEAD_BYTES) / ROUND_BYTES);
    for (long round = 1; round <= rounds; round++) {
      double part = (double) round / rounds;
      Run[] runs = new Run[scenario.units()];
      units.parallelStream().forEach(unit -> runs[unit] = grow(unit, step, part));
      stores.entrySet().parallelStream()
          .forEach(store -> append(store.getValue(), runs, held[store.getKey()]));
      if (round * PROGRESS_LINES / rounds > (round - 1) * PROGRESS_LINES / rounds) {
        output.progress("Preloading %,d records: %.0f%%.".formatted(preload.records(), 100 * part));
      }
    }
  }

  /** Takes a log to this part of the way through a step. Null if that adds nothing. */
  private @Nullable Run grow(int unit, int step, double part) {
    long before = workload.preloaded(step, unit);
    long from = logs[unit].size();
    long to = before + Math.round(part * (workload.preloaded(step + 1, unit) - before));
    if (to == from) {
      return null;
    }
    List<FieldRecord> records =
        LongStream.range(from, to).mapToObj(serial -> workload.record(unit, serial)).toList();
    logs[unit] = logs[unit].appendAll(FieldRecord.leafHashes(records));
    Entry entry = new Entry(idOf(unit), to, logs[unit].root());
    Head head = Head.sign(roster.cluster(), keys.get(unit), entry, System.currentTimeMillis());
    return new Run(from, null, records, Seal.of(head));
  }

  private static void append(Store store, @Nullable Run[] runs, long[] held) {
    for (int unit = 0; unit < runs.length; unit++) {
      Run run = runs[unit];
      if (run != null && run.end() <= held[unit]) {
        Branch base = run.start() == 0 ? null : store.branches(run.unit()).getFirst();
        store.append(base, run.start(), run.records(), run.seal(), run.head().root());
      }
    }
    while (store.commit()) {
      store.maintain();
    }
    if (store.status().syncedMark() < store.mark()) {
      throw new UncheckedIOException(
          new IOException("The preload could not be written. Give --data a disk with more room."));
    }
  }

  private long idOf(int unit) {
    return roster.units().get(unit).id();
  }
}
