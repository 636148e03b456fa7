package muster.cli.admin;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import muster.api.Words;
import muster.proof.check.Checker;
import muster.proof.check.Verdict;
import muster.proof.file.ProofFile;
import muster.proof.log.Entry;
import muster.proof.roster.Quorum;
import muster.proof.roster.Roster;

/**
 * How many of a proof's witnesses hold a cut-off. One that few hubs hold may be lost with them, and
 * the frontier then cannot tell the unit's records from a thief's.
 *
 * @param holders of a forked log, those that hold every branch that far
 */
record CutOffCopies(int holders, Quorum quorum) {
  private static final Duration FRESH = Duration.ofSeconds(10);

  /** The best count that the sources show. A hub is asked now, after it has listed the cut-off. */
  static CutOffCopies of(Entry cutOff, Sources sources, Roster roster) throws IOException {
    Checker checker = new Checker(roster.cluster());
    int holders = 0;
    for (ProofFile file : sources.proofsWithLive(roster.cluster(), FRESH)) {
      if (checker.check(file) instanceof Verdict.Valid valid) {
        holders = Math.max(holders, holders(cutOff, file, valid));
      }
    }
    return new CutOffCopies(holders, roster.quorum());
  }

  private static int holders(Entry cutOff, ProofFile file, Verdict.Valid valid) {
    long branches = reaching(cutOff, valid.frontier().entriesOf(cutOff.unit()).stream());
    return (int)
        file.proof().parse().testimonies().stream()
            .filter(one -> valid.currency().witnesses().contains(one.witness().inventory().hub()))
            .map(one ->
                one.witness().frontier().entriesOf(cutOff.unit()).stream()
                    .filter(entry -> !one.beyond().contains(entry)))
            .filter(prefixes -> branches > 0 && reaching(cutOff, prefixes) == branches)
            .count();
  }

  private static long reaching(Entry cutOff, Stream<Entry> entries) {
    return entries.filter(entry -> entry.size() >= cutOff.size()).count();
  }

  /** A proof carries only {@code R} witnesses, and the liars among them may deny anything. */
  boolean areTooFew() {
    return holders < Math.min(quorum.receipts(), quorum.witnesses() - quorum.liars());
  }

  boolean showItSaved() {
    return holders >= quorum.receipts();
  }

  String text() {
    return "The cut-off is not shown to be saved: the proof shows it at %s, and %d save a record."
        .formatted(Words.count(holders, "hub"), quorum.receipts());
  }
}
