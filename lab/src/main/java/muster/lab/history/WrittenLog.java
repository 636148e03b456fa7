package muster.lab.history;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.lab.history.Observation.Began;
import muster.lab.history.Observation.OfUnit;
import muster.lab.history.Observation.Opened;
import muster.lab.history.Observation.Reached;
import muster.lab.history.Violation.Kind;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import org.jspecify.annotations.Nullable;

/** Every branch that one unit wrote, rebuilt from the generator's records, with its roots. */
final class WrittenLog {
  private final int unit;
  private final RecordSource source;
  private final Violations violations;
  private final Facts facts;
  private final List<Stretch> stretches = new ArrayList<>();
  private final Map<Stretch, LogRoot> rootAtEnd = new HashMap<>();

  /** All of the log that the unit holds, as of the life being replayed. */
  private @Nullable Prefix current;

  private boolean mayFork;
  private boolean wroteInRun;

  WrittenLog(int unit, RecordSource source, Facts facts, Violations violations) {
    this.unit = unit;
    this.source = source;
    this.facts = facts;
    this.violations = violations;
  }

  /** If not, it never asks for a save, since an outbox is made with its preload marked as saved. */
  boolean wroteInRun() {
    return wroteInRun;
  }

  void replay(List<OfUnit> observations) {
    List<Life> lives = Life.split(observations, source.planned(unit));
    for (int i = 0; i < lives.size(); i++) {
      Life life = lives.get(i);
      if (life.opened() != null) {
        open(life.opened());
      }
      int keptSize = keptSize(life, i + 1 < lives.size() ? lives.get(i + 1).opened() : null);
      for (Life.Written written : life.written()) {
        int count = Math.clamp((long) keptSize - written.began().position(), 0, written.count());
        if (count > 0) {
          write(written.began(), count);
        }
      }
      life.reached().forEach(this::reach);
    }
  }

  /** A power cut takes the records that were not yet synced, and no hub may have seen those. */
  private int keptSize(Life life, @Nullable Opened next) {
    if (next == null || next.restored()) {
      return Integer.MAX_VALUE;
    }
    if (next.size() >= life.syncedSize()) {
      return next.size();
    }
    violate(
        Kind.UNIT_LOG,
        next,
        "kept its disk, yet came back with %d of the %d records that it had synced"
            .formatted(next.size(), life.syncedSize()));
    return Integer.MAX_VALUE;
  }

  private void open(Opened opened) {
    mayFork |= opened.restored();
    current = find(opened.size(), opened.mark());
    if (current == null && opened.size() > 0) {
      violate(
          Kind.INVENTED, opened, "started with a log of " + opened.size() + " that it never wrote");
    }
  }

  private void write(Began began, int count) {
    int start = began.position();
    Stretch parent = start == 0 ? null : parentOf(began);
    if (start > 0 && parent == null) {
      violate(Kind.INVENTED, began, "wrote at position " + start + " of a log that it never wrote");
      return;
    }
    if (!mayFork && start != (current == null ? 0 : current.size())) {
      violate(Kind.UNIT_LOG, began, "was never restored, yet went back to position " + start);
    }
    LogRoot log = logAt(parent, start);
    Hash[] roots = new Hash[count];
    Stretch stretch = new Stretch(unit, began.serial(), start, parent, roots);
    for (int i = 0; i < count; i++) {
      FieldRecord record = source.record(unit, (long) began.serial() + i);
      roots[i] = log.add(record.leafHash());
      facts.note(stretch, start + i, record);
    }
    stretches.add(stretch);
    wroteInRun |= began.atMillis() >= 0;
    rootAtEnd.put(stretch, log);
    current = new Prefix(stretch, stretch.end());
  }

  private @Nullable Stretch parentOf(Began began) {
    Hash leaf = source.record(unit, began.serial()).leafHash();
    for (Stretch stretch : stretches.reversed()) {
      if (stretch.has(began.position() - 1)
          && matches(began.mark(), logAt(stretch, began.position()).add(leaf))) {
        return stretch;
      }
    }
    return null;
  }

  private LogRoot logAt(@Nullable Stretch stretch, int size) {
    if (stretch == null) {
      return new LogRoot();
    }
    LogRoot known = rootAtEnd.get(stretch);
    if (known != null && size == stretch.end()) {
      return known.copy();
    }
    LogRoot log = logAt(stretch.parent(), stretch.start());
    for (int position = stretch.start(); position < size; position++) {
      log.add(source.record(unit, stretch.serialAt(position)).leafHash());
    }
    return log;
  }

  private void reach(Reached reached) {
    Prefix branch =
        reached.mark() == ShortHash.NONE ? current : find(reached.size(), reached.mark());
    if (branch != null) {
      int size = Math.min(reached.size(), branch.size());
      branch.last().reach(reached.stage(), size, (int) reached.atMillis());
    }
    if (reached.stage() == Stage.SAVED && (branch == null || branch.size() < reached.size())) {
      violate(Kind.INVENTED, reached, "counts " + reached.size() + " as saved that it never wrote");
    }
  }

  /** The prefix with this size and root, if the unit wrote one. */
  @Nullable Prefix find(int size, long mark) {
    for (Stretch stretch : stretches) {
      if (stretch.has(size - 1) && matches(mark, stretch.rootAfter(size - 1))) {
        return new Prefix(stretch, size);
      }
    }
    return null;
  }

  private static boolean matches(long mark, Hash root) {
    return mark == ShortHash.NONE || mark == ShortHash.of(root);
  }

  private void violate(Kind kind, OfUnit when, String what) {
    violations.add(kind, Math.max(0, when.atMillis()), "u" + unit + " " + what);
  }

  /** In the order in which they were written. */
  List<Stretch> stretches() {
    return stretches;
  }

  /** The log that the unit held at the end; null if that was empty. */
  @Nullable Prefix lastLog() {
    return current;
  }

  Facts facts() {
    return facts;
  }
}
