package muster.lab.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import muster.io.folder.ClusterPlan;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Observation.Tip;
import muster.lab.history.Read.Label;
import muster.lab.history.Read.Purpose;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.merge.Keys;
import muster.proof.merge.Merge;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;

/** Tells a history by hand. Roots and answers come from the product, so they test the checker's. */
public final class HistoryBuilder {
  /** A unit's log, or what a hub takes for it. */
  public record Log(int unit, List<Integer> serials) {
    public static Log of(int unit, int... serials) {
      return new Log(unit, IntStream.of(serials).boxed().toList());
    }

    public static Log upTo(int unit, int size) {
      return of(unit, IntStream.range(0, size).toArray());
    }

    int size() {
      return serials.size();
    }

    Log first(int size) {
      return new Log(unit, serials.subList(0, size));
    }
  }

  /** A frontier that the history has. */
  public record View(int id, Frontier frontier, Map<Entry, Log> logs) {}

  public final List<Observation> observations = new ArrayList<>();
  private final Roster roster;
  private final ClusterFacts cluster;
  private final RecordSource source;
  private int proofs;

  /** The roster has W = 3. */
  public HistoryBuilder(int hubs, int units, RecordSource source) {
    ClusterPlan plan = ClusterPlan.of(ClusterPlan.loopback(hubs, 1), units, 2, 0);
    this.roster = Roster.of(plan.withSecret(Hash.ZERO, 0).signedRoster().records());
    this.cluster = ClusterFacts.of(roster);
    this.source = source;
  }

  Entry entry(Log log) {
    Peaks peaks = Peaks.EMPTY.appendAll(FieldRecord.leafHashes(records(log)));
    return Entry.of(cluster.unitIds().get(log.unit()), peaks);
  }

  private List<FieldRecord> records(Log log) {
    return log.serials().stream().map(serial -> source.record(log.unit(), serial)).toList();
  }

  private long mark(Log log) {
    return ShortHash.of(entry(log).root());
  }

  public void opened(long at, Log log, boolean restored) {
    observations.add(new Observation.Opened(at, log.unit(), log.size(), mark(log), restored));
  }

  /** The unit wrote this log from a position on, with consecutive serials. */
  public void wrote(long at, Log log, int from) {
    long mark = mark(log.first(from + 1));
    observations.add(new Observation.Began(at, log.unit(), log.serials().get(from), from, mark));
    observations.add(new Observation.Ended(at, log.unit(), log.serials().getLast() + 1));
  }

  public void reached(long at, Stage stage, Log log) {
    long mark = stage == Stage.SAVED ? mark(log) : ShortHash.NONE;
    observations.add(new Observation.Reached(at, log.unit(), stage, log.size(), mark));
  }

  /** Units that it is not given are empty. Those that have left the plain order are named. */
  public View proved(Log... given) {
    Map<Entry, Log> logs = new HashMap<>();
    int[] sizes = new int[cluster.unitIds().size()];
    List<Tip> named = new ArrayList<>();
    for (int unit = 0; unit < sizes.length; unit++) {
      int wanted = unit;
      List<Log> own = List.of(given).stream().filter(log -> log.unit() == wanted).toList();
      for (Log log : own.isEmpty() ? List.of(Log.of(unit)) : own) {
        logs.put(entry(log), log);
        if (own.size() <= 1 && log.equals(Log.upTo(unit, log.size()))) {
          sizes[unit] = log.size();
        } else {
          named.add(new Tip(unit, log.size(), mark(log)));
        }
      }
    }
    List<Entry> entries = new ArrayList<>(logs.keySet());
    entries.add(roster.entry());
    Frontier frontier = Frontier.of(entries);
    long root = ShortHash.of(frontier.root());
    observations.add(
        new Proved(0, proofs, List.of(roster.entry()), sizes, named, root, 9_000, 700));
    return new View(proofs++, frontier, logs);
  }

  /** The digest of the product's own answer. */
  public long answer(Read.Subject subject, View view) {
    Query query =
        switch (subject) {
          case Read.Key(String kind, String key) ->
              new Query.Values(Keys.one(kind, key), Page.FIRST);
          case Read.Log(int unit, int from) ->
              new Query.Unit(cluster.unitIds().get(unit), from, Page.FIRST);
          case Read.Nothing _, Read.Covering _ -> null;
        };
    if (query == null) {
      return 0;
    }
    Merge merge = new Merge(query, view.frontier(), roster);
    for (Entry entry : view.frontier().entries()) {
      Log log = view.logs().get(entry);
      (log == null ? roster.records() : records(log)).forEach(record -> merge.add(entry, record));
    }
    return AnswerDigest.of(merge.finish().results());
  }

  /** A read with the right answer, current as of when it was asked if it is complete. */
  public void read(
      long at, Purpose purpose, int hub, Read.Subject subject, Label label, View view) {
    read(
        at,
        5,
        purpose,
        hub,
        subject,
        new Read.Answered(label, view.id(), 0, at, answer(subject, view)));
  }

  public void read(
      long at, long tookMillis, Purpose purpose, int hub, Read.Subject subject, Read.Reply reply) {
    observations.add(new Read(purpose, hub, subject, at, at, tookMillis * 1_000, reply));
  }

  /** Each of the first hubs ends complete at this frontier, and passes its audit. */
  public void end(long at, int hubs, View view) {
    for (int hub = 0; hub < hubs; hub++) {
      read(at, Purpose.FINAL, hub, new Read.Nothing(), Label.COMPLETE, view);
      observations.add(new Observation.Audited(at, hub, true, ""));
    }
    observations.add(new Observation.Alive(at, true));
  }

  public History history() {
    return history(0, 1, observations);
  }

  public History history(int machine, int machines, List<Observation> part) {
    return new History(
        new History.Origin(cluster, 0, machine, machines, 0, "perfect", List.of(), List.of()),
        part);
  }

  Conditions healthy() {
    return new Conditions(
        Collections.nCopies(cluster.unitIds().size(), Conditions.Unit.HEALTHY),
        Collections.nCopies(roster.hubs().size(), Conditions.Hub.HEALTHY),
        Spans.NEVER,
        true);
  }
}
