package muster.lab.standin;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import muster.io.folder.ClusterPlan;
import muster.lab.load.Script;
import muster.lab.load.Workload;
import muster.proof.crypto.SigningKey;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.roster.Roster;
import muster.proof.tree.HashTree;
import muster.proof.tree.Peaks;
import muster.proof.tree.TreeNodes;
import muster.protocol.wire.PeerMessage;
import muster.protocol.wire.PeerMessage.Bundle;
import muster.protocol.wire.Want;

/** Every bundle that the stand-ins will send, signed in advance. */
final class BundlePlan {
  private static final int MAX_BUNDLE_BYTES = 24 << 10;

  record Due(long atMillis, Bundle bundle) {}

  private final Script script;
  private final ClusterPlan cluster;
  private final Roster roster;
  private final int everyMillis;

  /** By unit id, and then by where each run ends. */
  private final Map<Long, NavigableMap<Long, Run>> logs = new ConcurrentHashMap<>();

  private final Map<Long, HashTree> trees = new ConcurrentHashMap<>();
  private final List<Due> bundles;

  BundlePlan(Script script, ClusterPlan cluster, Roster roster, int realHub, int everyMillis) {
    this.script = script;
    this.cluster = cluster;
    this.roster = roster;
    this.everyMillis = everyMillis;
    List<Integer> homes = script.scenario().firstHomes();
    this.bundles =
        IntStream.range(0, homes.size())
            .boxed()
            .filter(unit -> homes.get(unit) != realHub)
            .collect(Collectors.groupingBy(homes::get))
            .entrySet()
            .parallelStream()
            .flatMap(home -> bundlesOf(home.getKey(), home.getValue()).stream())
            .sorted(Comparator.comparingLong(Due::atMillis))
            .toList();
  }

  /** In the order of their times. */
  List<Due> bundles() {
    return bundles;
  }

  /** Safe on any thread. */
  PeerMessage.Pulled answer(PeerMessage.Pull pull) {
    List<Run> runs = new ArrayList<>();
    long bytes = 0;
    for (Want want : pull.wants()) {
      NavigableMap<Long, Run> log = logs.getOrDefault(want.unit(), Collections.emptyNavigableMap());
      List<FieldRecord> records = new ArrayList<>();
      long end = want.from();
      for (; end < want.size() && bytes < pull.maxBytes() && log.higherKey(end) != null; end++) {
        Run run = log.higherEntry(end).getValue();
        records.add(run.records().get((int) (end - run.start())));
        bytes += records.getLast().encodedSize();
      }
      if (!records.isEmpty()) {
        TreeNodes nodes =
            (level, index) ->
                trees.computeIfAbsent(want.unit(), _ -> treeOf(log)).node(level, index);
        runs.add(
            new Run(
                want.from(),
                null,
                records,
                log.ceilingEntry(end).getValue().seal().at(nodes, end)));
      }
    }
    return new PeerMessage.Pulled(pull.id(), runs);
  }

  private static HashTree treeOf(Map<Long, Run> log) {
    return HashTree.of(
        log.values().stream()
            .flatMap(run -> FieldRecord.leafHashes(run.records()).stream())
            .toList());
  }

  private List<Due> bundlesOf(int origin, List<Integer> units) {
    int phaseMillis = everyMillis * origin / script.scenario().hubs();
    NavigableMap<Long, Queue<Run>> byTime = new TreeMap<>();
    units.forEach(unit -> addRuns(unit, phaseMillis, byTime));
    List<Due> made = new ArrayList<>();
    byTime.forEach((atMillis, waiting) -> {
      while (!waiting.isEmpty()) {
        List<Run> runs = new ArrayList<>();
        for (int bytes = 0; bytes < MAX_BUNDLE_BYTES && !waiting.isEmpty(); ) {
          runs.add(waiting.remove());
          bytes += runs.getLast().byteSize();
        }
        made.add(
            new Due(atMillis, new Bundle(origin, made.size() + 1L, runs, List.of(), List.of())));
      }
    });
    return made;
  }

  private void addRuns(int unit, int phaseMillis, Map<Long, Queue<Run>> byTime) {
    Workload workload = script.workload();
    long id = roster.units().get(unit).id();
    SigningKey key = cluster.keyOf("u" + unit);
    NavigableMap<Long, Run> log = new TreeMap<>();
    for (Peaks peaks = Peaks.EMPTY; peaks.size() < workload.planned(unit); ) {
      int from = (int) peaks.size();
      long atMillis =
          phaseMillis
              + everyMillis
                  * Math.ceilDiv(workload.dueMillis(unit, from) - phaseMillis, everyMillis);
      List<FieldRecord> records =
          IntStream.range(from, workload.firstDueFrom(unit, atMillis + 1))
              .mapToObj(serial -> workload.record(unit, serial))
              .toList();
      peaks = peaks.appendAll(FieldRecord.leafHashes(records));
      Head head = Head.sign(roster.cluster(), key, Entry.of(id, peaks), System.currentTimeMillis());
      Run run = new Run(from, null, records, Seal.of(head));
      log.put(run.end(), run);
      byTime.computeIfAbsent(atMillis, _ -> new ArrayDeque<>()).add(run);
    }
    logs.put(id, log);
  }
}
