package muster.client.decision;

import java.io.IOException;
import java.util.stream.Stream;
import muster.client.outbox.Outbox;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import muster.client.unit.UnitFolder;
import muster.proof.check.Trust;
import muster.proof.check.Verdict;
import muster.proof.log.Entry;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/**
 * What the dispatcher's unit knew before it asked, and so what a complete proof must have: its
 * roster, and the first {@code size} records of its log.
 */
public record OwnKnowledge(UnitFolder folder, Outbox.Sizes log, long size) {
  public static OwnKnowledge of(UnitFolder folder) throws IOException {
    return of(folder, false);
  }

  /** Stock that this unit has taken must count against the next take, saved or not. */
  static OwnKnowledge of(UnitFolder folder, boolean taking) throws IOException {
    Outbox.Sizes log = Outbox.peek(folder.disk(), folder.self().id());
    return new OwnKnowledge(folder, log, taking ? log.queued() : log.saved());
  }

  /** Has the hub wait for the records that a complete read need not hold. */
  ReadOptions narrow(ReadOptions options) {
    return size > log.saved() ? options.covering(folder.self().name(), size) : options;
  }

  /** What the proof lacks; null if nothing. */
  public @Nullable String objection(Verdict.Valid proof) {
    String stale = new Trust(folder.roster().cluster(), folder.roster().entry()).objection(proof);
    if (stale != null
        || proof.frontier().entriesOf(folder.self().id()).stream().anyMatch(this::isFarEnough)) {
      return stale;
    }
    return "it lacks record %d of %s, which that unit has %s"
        .formatted(size - 1, folder.self().name(), size > log.saved() ? "written" : "seen saved");
  }

  /** The unit's own records that are still on their way, and that the read has left out. */
  Stream<Reading.Range> beyond(Frontier frontier) {
    long read =
        frontier.entriesOf(folder.self().id()).stream().mapToLong(Entry::size).max().orElse(0);
    return read < log.queued()
        ? Stream.of(new Reading.Range(folder.self().name(), read, log.queued()))
        : Stream.empty();
  }

  private boolean isFarEnough(Entry entry) {
    return (entry.size() == size && size == log.queued())
        ? entry.root().equals(log.root())
        : entry.size() >= size;
  }
}
