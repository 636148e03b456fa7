package muster.lab.run;

import java.util.TreeSet;
import java.util.stream.Collectors;
import muster.lab.history.History;
import muster.lab.history.Observation.Proved;
import muster.lab.history.Read;
import muster.lab.report.RunReport.Quantiles;
import muster.lab.report.Samples;

/**
 * What the readers of one hub saw.
 *
 * @param nextQueryMillis of the queries that came just after a fresh read had its proof
 */
record OneHubReads(
    Quantiles freshMillis,
    Quantiles queryMillis,
    Quantiles nextQueryMillis,
    Quantiles proofKilobytes,
    Quantiles checkMillis) {
  private static final long JUST_AFTER_MILLIS = 50;

  static OneHubReads between(History history, long fromMillis, long toMillis) {
    Samples fresh = new Samples();
    Samples queries = new Samples();
    Samples next = new Samples();
    TreeSet<Long> provedAtMillis =
        history.all(Read.class).stream()
            .filter(read -> read.purpose() == Read.Purpose.COVER)
            .map(Read::atMillis)
            .collect(Collectors.toCollection(TreeSet::new));
    for (Read read : history.all(Read.class)) {
      if (read.dueMillis() >= fromMillis && !(read.reply() instanceof Read.Skipped)) {
        switch (read.purpose()) {
          case COVER -> fresh.add(read.tookMicros() / 1e3);
          case QUERY -> {
            queries.add(read.tookMicros() / 1e3);
            if (!provedAtMillis
                .subSet(read.dueMillis() - JUST_AFTER_MILLIS, read.dueMillis())
                .isEmpty()) {
              next.add(read.tookMicros() / 1e3);
            }
          }
          default -> {}
        }
      }
    }
    Samples sizes = new Samples();
    Samples checks = new Samples();
    for (Proved proof : history.all(Proved.class)) {
      if (proof.atMillis() >= fromMillis && proof.atMillis() < toMillis) {
        sizes.add(proof.proofBytes() / 1e3);
        checks.add(proof.checkMicros() / 1e3);
      }
    }
    return new OneHubReads(
        fresh.quantiles(),
        queries.quantiles(),
        next.quantiles(),
        sizes.quantiles(),
        checks.quantiles());
  }

  String text() {
    return "p50/p99: fresh reads %s ms, queries %s ms (%s just after one); %d proofs of %s kB, checked in %s ms."
        .formatted(
            freshMillis.pair(),
            queryMillis.pair(),
            nextQueryMillis.pair(),
            checkMillis.count(),
            proofKilobytes.pair(),
            checkMillis.pair());
  }
}
