package muster.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Stream;
import muster.io.folder.ClusterPlan;
import muster.lab.scenario.Skew;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.wire.PeerMessage.Bundle;

/**
 * The bundles that all hubs but hub 0 would send under the load of {@code peak.json}, with true
 * trees and signatures. The same arguments give the same bundles.
 */
final class MadeUpBundles {
  private static final class Writer {
    final long unit;
    final SigningKey key;
    Peaks peaks = Peaks.EMPTY;

    Writer(long unit, SigningKey key) {
      this.unit = unit;
      this.key = key;
    }
  }

  private final SplittableRandom random = new SplittableRandom(13);
  private final Roster roster;
  private final List<Writer> writers;
  private final Skew skew;
  private final int recordsPerSecond;
  private final int flightMillis;

  /** For each origin, by writer, the records that wait for its next bundle. */
  private final List<Map<Integer, List<FieldRecord>>> waiting;

  private long millis;
  private long records;

  MadeUpBundles(ClusterPlan plan, int recordsPerSecond, int flightMillis) {
    this.recordsPerSecond = recordsPerSecond;
    this.flightMillis = flightMillis;
    roster = Roster.of(plan.signedRoster().records());
    writers =
        roster.units().stream().map(it -> new Writer(it.id(), plan.keyOf(it.name()))).toList();
    skew = new Skew(writers.size(), 0.8);
    waiting =
        Stream.<Map<Integer, List<FieldRecord>>>generate(TreeMap::new)
            .limit(roster.hubs().size() - 1L)
            .toList();
  }

  /** Those that leave in the next millisecond. */
  List<Bundle> next() {
    for (millis++; records * 1_000 < millis * recordsPerSecond; records++) {
      int writer = skew.itemAt(random.nextDouble());
      waiting
          .get(writer % waiting.size())
          .computeIfAbsent(writer, _ -> new ArrayList<>())
          .add(record());
    }
    List<Bundle> bundles = new ArrayList<>();
    for (int index = (int) (millis % flightMillis); index < waiting.size(); index += flightMillis) {
      List<Run> runs = new ArrayList<>();
      waiting.get(index).forEach((writer, fresh) -> runs.add(run(writers.get(writer), fresh)));
      waiting.get(index).clear();
      if (!runs.isEmpty()) {
        bundles.add(new Bundle(index + 1, millis, runs, List.of(), List.of()));
      }
    }
    return bundles;
  }

  private Run run(Writer writer, List<FieldRecord> fresh) {
    long start = writer.peaks.size();
    writer.peaks = writer.peaks.appendAll(FieldRecord.leafHashes(fresh));
    Head head =
        Head.sign(roster.cluster(), writer.key, Entry.of(writer.unit, writer.peaks), millis);
    return new Run(start, null, fresh, Seal.of(head));
  }

  private FieldRecord record() {
    MadeUpLogs.Kind kind = MadeUpLogs.kindAt(random.nextDouble());
    String key = "k" + kind.keys().itemAt(random.nextDouble());
    byte[] value = Integer.toString(random.nextInt(-500, 500)).getBytes(UTF_8);
    byte[] blob = new byte[random.nextInt(250, 1_170)];
    random.nextBytes(blob);
    return FieldRecord.of(kind.name(), key, kind.op(), millis, "", List.of(), value, blob);
  }
}
