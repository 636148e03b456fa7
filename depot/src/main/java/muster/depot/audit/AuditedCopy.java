package muster.depot.audit;

import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import muster.proof.audit.Audit;
import muster.proof.audit.AuditSource;
import muster.proof.check.Verdict;
import muster.proof.file.Label;
import muster.proof.log.FieldRecord;
import muster.proof.log.Frontier;
import muster.proof.merge.HeldLog;
import muster.proof.merge.HeldRecords;
import muster.proof.merge.Query;
import muster.proof.roster.Roster;
import muster.proof.scratch.Scratch;
import org.jspecify.annotations.Nullable;

/**
 * The records that an audit is about, at a hub or in exports.
 *
 * @param rosters the branch that governs the frontier, and then all that are known
 * @param asOfMillis a checked proof shows that the frontier has all that was saved before this
 *     time; null if nothing shows that
 */
public record AuditedCopy(
    Frontier frontier, List<Roster> rosters, @Nullable Long asOfMillis, AuditSource source) {

  /** The frontier of a checked proof. */
  public static AuditedCopy at(Verdict.Valid proof, AuditSource source) {
    Long asOfMillis = proof.label() == Label.COMPLETE ? proof.currency().asOfMillis() : null;
    return new AuditedCopy(proof.frontier(), proof.rosters(), asOfMillis, source);
  }

  public Roster roster() {
    return rosters.getFirst();
  }

  /** Reads every record, and checks that they hash to the frontier. */
  HeldRecords read(
      Collection<Query> queries,
      Scratch scratch,
      LongConsumer progress,
      BiConsumer<HeldLog, FieldRecord> each)
      throws IOException {
    HeldRecords held = new HeldRecords(queries, scratch);
    long[] count = {0};
    Audit.fill(
        held, frontier, roster(), source, each.andThen((_, _) -> progress.accept(++count[0])));
    return held;
  }
}
