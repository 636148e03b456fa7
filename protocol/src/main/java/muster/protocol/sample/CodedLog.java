package muster.protocol.sample;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Stripe;
import muster.protocol.view.Holdings;
import org.jspecify.annotations.Nullable;

/** Which stripes of one log this hub has a sound column of, and which branches they are on. */
final class CodedLog {
  private static final long RECOUNT_MILLIS = 30_000;
  private static final long SCRUB_MILLIS = 3_600_000;

  /**
   * A stripe of any epoch with a column here, whose records the replica lacks.
   *
   * @param owed false if a loss has been declared since it was coded
   */
  record Unheld(Stripe stripe, boolean owed) {}

  final long unit;

  private final ColumnStore columnStore;
  private final SampleContext sampleContext;
  private final Map<Integer, CodedBranch> branches = new TreeMap<>();

  /** The stripes of this epoch, by their starts. */
  private final Map<Long, List<Stripe>> kept = new HashMap<>();

  private final List<Unheld> unheld = new ArrayList<>();
  private final Deque<Stripe> unread = new ArrayDeque<>();
  private @Nullable Quorum epoch;
  private long heardTo;
  private long recountAtMillis;
  private long scrubAtMillis;
  private long size;

  CodedLog(long unit, ColumnStore columnStore, SampleContext sampleContext) {
    this.unit = unit;
    this.columnStore = columnStore;
    this.sampleContext = sampleContext;
  }

  /** Those that the hub lists. */
  Collection<CodedBranch> branches() {
    return branches.values();
  }

  List<Unheld> unheld() {
    return unheld;
  }

  /** How long the log has been, going by certificates. */
  long certifiedTo() {
    long most = heardTo;
    for (Unheld each : unheld) {
      most = each.owed() ? Math.max(most, each.stripe().to()) : most;
    }
    for (CodedBranch branch : branches()) {
      most = Math.max(most, branch.codedTo());
    }
    return most;
  }

  /** A certificate shows that the log has had this many records. */
  void heard(long records) {
    heardTo = Math.max(heardTo, records);
  }

  /** That of its longest branch here. */
  long size() {
    return size;
  }

  /** Takes in what the hub holds now of the log, which has that ordinal. */
  void observe(int ordinal) {
    Holdings held = sampleContext.held();
    size = held.sizeAt(ordinal);
    List<Branch> listed = held.listedAt(ordinal);
    boolean news = unheld.removeIf(each -> held.holds(each.stripe().entry()));
    for (Branch branch : listed) {
      news |= !branches.containsKey(branch.id());
      branches
          .computeIfAbsent(branch.id(), _ -> new CodedBranch(branch, sampleContext.millis()))
          .observe(branch, listed, sampleContext.millis());
    }
    if (branches.size() > listed.size()) {
      branches.keySet().retainAll(listed.stream().map(Branch::id).toList());
    }
    if (news) {
      branches().forEach(branch -> branch.advance(kept));
    }
  }

  /** The column store has a new column of this log, in place of another or of none. */
  void stored(Stripe stripe, @Nullable Stripe replaced) {
    keep(stripe, replaced);
    branches().forEach(branch -> branch.restUntilMillis = sampleContext.millis());
  }

  /** Reads the next column, if there is one that has not been checked. False when there is none. */
  boolean walk() {
    Quorum currentEpoch = sampleContext.roster().quorum();
    long nowMillis = sampleContext.millis();
    if (!currentEpoch.equals(epoch) || nowMillis >= scrubAtMillis || hasLostFiles(nowMillis)) {
      epoch = currentEpoch;
      scrubAtMillis = nowMillis + SCRUB_MILLIS;
      rewind();
    }
    Stripe next = unread.poll();
    Custody custody = next == null ? null : columnStore.read(next);
    if (custody != null && sampleContext.isAssigned(custody)) {
      keep(custody.stripe(), null);
    }
    if (custody != null && !sampleContext.held().holds(custody.stripe().entry())) {
      unheld.add(new Unheld(custody.stripe(), isOwed(custody.certificate())));
    }
    return next != null;
  }

  private boolean isOwed(Certificate certificate) {
    Roster roster = sampleContext.roster();
    return certificate.epoch() >= roster.lastForcedEpoch() && certificate.isCertified(roster);
  }

  private void keep(Stripe stripe, @Nullable Stripe replaced) {
    List<Stripe> sameStart = kept.computeIfAbsent(stripe.from(), _ -> new ArrayList<>(1));
    sameStart.removeIf(old -> old.equals(replaced) || old.equals(stripe));
    sameStart.add(stripe);
    branches().forEach(branch -> branch.advance(kept));
  }

  private boolean hasLostFiles(long nowMillis) {
    if (kept.isEmpty() || nowMillis < recountAtMillis) {
      return false;
    }
    recountAtMillis = nowMillis + RECOUNT_MILLIS;
    Set<Stripe> stored = new HashSet<>(columnStore.stripes(unit));
    return !kept.values().stream().allMatch(stored::containsAll);
  }

  private void rewind() {
    kept.clear();
    unheld.clear();
    unread.clear();
    columnStore.stripes(unit).stream()
        .sorted(Comparator.comparingLong(Stripe::from))
        .forEach(unread::add);
    branches().forEach(CodedBranch::rewind);
  }
}
