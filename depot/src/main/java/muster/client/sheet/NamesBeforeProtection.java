package muster.client.sheet;

import java.io.IOException;
import java.util.List;
import muster.api.secret.Encrypter;
import muster.client.outbox.GivenOut;
import muster.client.unit.RowHashes;
import muster.client.unit.RowNames;
import muster.client.unit.UnitFolder;
import muster.proof.log.Entry;
import muster.proof.log.Op;
import muster.proof.merge.Keys;
import org.jspecify.annotations.Nullable;

/**
 * The names of log entries that were first imported before their kind was protected, or by 0.4.0.
 * Each later version must keep them, since only a name tells hubs that an entry has been withdrawn
 * before.
 */
final class NamesBeforeProtection {
  private final RowNames atHub;
  private final RowNames givenOut;
  private final RowNames queued;
  private final Encrypter writer;

  /** For a new version after those of these rows. */
  NamesBeforeProtection(ImportJob job, EarlierRows earlier) throws IOException {
    UnitFolder folder = job.own.unit();
    long firstQueued = job.own.saved();
    Entry noted = GivenOut.noted(folder.disk());
    if (noted != null && noted.size() > firstQueued && !job.unit.place(noted).isLost()) {
      firstQueued = noted.size();
    }
    givenOut = RowNames.in(folder.disk(), 0, firstQueued);
    queued = RowNames.in(folder.disk(), firstQueued, Long.MAX_VALUE);
    writer = new Encrypter(folder.key());
    atHub =
        RowNames.of(take -> {
          List<KnownImport> logs =
              earlier.versions.all().stream().filter(one -> one.about().op() == Op.LOG).toList();
          // Only a plain import has hashes of single rows.
          boolean wasPlain = logs.stream().anyMatch(one -> !one.about().someRows().isEmpty());
          if (job.hub != null && !logs.isEmpty()) {
            job.hub.visitHistory(
                Keys.all(job.request.kind), report -> take.accept(report.toRecord()));
          } else if (!logs.isEmpty()
              && !earlier.hasWhole(logs.getLast())
              && (wasPlain || logs.getLast().end() > 0)) {
            throw new ImportRefusedException(
                "The unit no longer keeps the last version of this list, whose entries may have been named before the kind was protected, or by release 0.4.0. So an entry that was superseded could come back.",
                "Give --hub, so that it reads the entries' names there.");
          }
        });
  }

  /**
   * What hubs have or will get for an entry, or null if it is new.
   *
   * @param plain its name in a plain import
   * @param byShortTag its name in a protected import of 0.4.0
   */
  @Nullable String find(String kind, String key, String plain, String byShortTag) {
    if (isKnown(kind, key, byShortTag)) {
      return byShortTag;
    }
    if (givenOut.has(kind, key, plain) || atHub.has(kind, key, plain)) {
      return plain;
    }
    String keyed = RowHashes.keyedName(plain, writer);
    return queued.has(kind, key, plain) || isKnown(kind, key, keyed) ? keyed : null;
  }

  private boolean isKnown(String kind, String key, String name) {
    return queued.has(kind, key, name)
        || givenOut.has(kind, key, name)
        || atHub.has(kind, key, name);
  }
}
