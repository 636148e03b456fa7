package muster.lab.history;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Series;
import org.jspecify.annotations.Nullable;

/** The merge rules, applied afresh to what was written. No answer is made from an earlier one. */
final class NaiveMerge {
  private record Share(BigInteger sum, long count) {
    static final Share NONE = new Share(BigInteger.ZERO, 0);

    Share plus(Share other) {
      return new Share(sum.add(other.sum), count + other.count);
    }
  }

  private final ClusterFacts cluster;
  private final WrittenLogs truth;
  private final RecordSource source;
  private final Comparator<Fact> byId;

  /** The records of each key that was asked for: a list for each stretch, in order of unit. */
  private final Map<Series, List<List<Fact>>> runs = new HashMap<>();

  private final Map<Read.Key, List<Additions>> additions = new ConcurrentHashMap<>();
  private final Map<RecordId, List<Fact>> superseders = new HashMap<>();
  private final Map<RecordId, Map.Entry<Fact, RecordId>> restatements = new HashMap<>();

  NaiveMerge(ClusterFacts cluster, WrittenLogs truth, RecordSource source) {
    this.cluster = cluster;
    this.truth = truth;
    this.source = source;
    this.byId = Comparator.comparing(fact -> fact.id(cluster));
    for (int unit = 0; unit < truth.units(); unit++) {
      Facts facts = truth.unit(unit).facts();
      facts.bySeries().forEach((series, own) -> addAll(runs, series, own));
      facts.bySuperseded().forEach((id, own) -> addAll(superseders, id, own));
      facts.originals().entrySet().forEach(one -> restatements.put(one.getKey().id(cluster), one));
    }
  }

  private static <K, V> void addAll(Map<K, List<V>> lists, K key, List<V> values) {
    lists.computeIfAbsent(key, _ -> new ArrayList<>()).addAll(values);
  }

  /** The digest of the key's values. */
  long valueOf(Read.Key key, Cut cut) {
    AnswerDigest digest = new AnswerDigest();
    set(runsOf(key, Op.SET), cut, digest);
    add(additionsTo(key), cut, digest);
    Stream<Fact> logged = runsOf(key, Op.LOG).stream().flatMap(List::stream);
    list(logged.filter(fact -> cut.holds(fact) && !isRepeat(fact, cut)).toList(), cut, digest);
    return digest.finish();
  }

  /** The digest of a unit's records from a position on. */
  long recordsOf(Read.Log log, Cut cut) {
    List<Fact> held = new ArrayList<>();
    for (Stretch stretch : truth.stretches(log.unit())) {
      int end = cut.endIn(stretch);
      for (int position = Math.max(log.from(), stretch.start()); position < end; position++) {
        held.add(Fact.of(stretch, position, source.record(log.unit(), stretch.serialAt(position))));
      }
    }
    AnswerDigest digest = new AnswerDigest();
    list(held, cut, digest);
    return digest.finish();
  }

  private List<List<Fact>> runsOf(Read.Key key, Op op) {
    return runs.getOrDefault(new Series(key.kind(), key.key(), op), List.of());
  }

  private List<Additions> additionsTo(Read.Key key) {
    return additions.computeIfAbsent(
        key, _ -> runsOf(key, Op.ADD).stream().map(Additions::new).toList());
  }

  private void add(List<Additions> all, Cut cut, AnswerDigest digest) {
    Share total = Share.NONE;
    for (int next = 0; next < all.size(); ) {
      int unit = all.get(next).stretch().unit();
      Share own = Share.NONE;
      while (next < all.size() && all.get(next).stretch().unit() == unit) {
        own = own.plus(shareOf(all.get(next++), cut));
      }
      if (own.count() > 0) {
        digest.part(cluster.unitIds().get(unit), own.sum(), own.count());
        total = total.plus(own);
      }
    }
    if (total.count() > 0) {
      digest.total(total.sum());
    }
  }

  private Share shareOf(Additions added, Cut cut) {
    int count = added.plainBefore(cut.endIn(added.stretch()));
    long sum = added.sumOfPlain(count);
    for (Fact fact : added.withRequestId()) {
      if (cut.holds(fact) && !isRepeat(fact, cut)) {
        sum = Math.addExact(sum, fact.amount());
        count++;
      }
    }
    return new Share(BigInteger.valueOf(sum), count);
  }

  private void set(List<List<Fact>> all, Cut cut, AnswerDigest digest) {
    Map<Prefix, Fact> latest = new HashMap<>();
    for (List<Fact> run : all) {
      Stretch stretch = run.getFirst().stretch();
      for (Prefix branch : cut.branches(stretch.unit())) {
        // The stretches of one branch come in the order of their positions, so the last wins.
        below(run, branch.endIn(stretch)).reversed().stream()
            .filter(fact -> !isRepeat(fact, cut))
            .findFirst()
            .ifPresent(fact -> latest.put(branch, fact));
      }
    }
    List<Fact> candidates =
        latest.values().stream()
            .distinct()
            .filter(fact -> !isSuperseded(fact, cut))
            .sorted(byId)
            .toList();
    if (candidates.isEmpty()) {
      return;
    }
    candidates.forEach(
        fact -> digest.candidate(fact.id(cluster), fact.timeMillis(), fact.content()));
    Fact winner =
        Collections.max(candidates, Comparator.comparingLong(Fact::timeMillis).thenComparing(byId));
    boolean contested = candidates.stream().anyMatch(fact -> fact.content() != winner.content());
    digest.winner(winner.id(cluster), contested);
  }

  /** Those of one stretch's records that lie before a position. */
  private static List<Fact> below(List<Fact> run, int end) {
    Fact probe = new Fact(run.getFirst().stretch(), end, 0, 0, 0, "");
    int found = Collections.binarySearch(run, probe, Comparator.comparingInt(Fact::position));
    return run.subList(0, found >= 0 ? found : -found - 1);
  }

  private void list(List<Fact> facts, Cut cut, AnswerDigest digest) {
    for (Fact fact : facts.stream().sorted(byId).toList()) {
      digest.listed(
          fact.id(cluster),
          fact.timeMillis(),
          fact.content(),
          !isRepeat(fact, cut),
          isSuperseded(fact, cut));
    }
  }

  private boolean isRepeat(Fact fact, Cut cut) {
    return !fact.requestId().isEmpty()
        && truth.unit(fact.stretch().unit()).facts().withRequestId(fact.requestId()).stream()
            .anyMatch(other -> cut.holds(other) && byId.compare(other, fact) < 0);
  }

  private boolean isSuperseded(Fact fact, Cut cut) {
    return !superseders.isEmpty()
        && Stream.iterate(fact.id(cluster), Objects::nonNull, id -> originalOf(id, cut))
            .flatMap(id -> superseders.getOrDefault(id, List.of()).stream())
            .anyMatch(other -> cut.holds(other) && !isRepeat(other, cut));
  }

  private @Nullable RecordId originalOf(RecordId id, Cut cut) {
    Map.Entry<Fact, RecordId> link = restatements.get(id);
    return link != null && cut.holds(link.getKey()) ? link.getValue() : null;
  }
}
