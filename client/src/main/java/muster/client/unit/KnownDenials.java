package muster.client.unit;

import java.io.IOException;
import java.nio.file.Files;
import muster.io.disk.NodeOwner;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.tree.Peaks;
import muster.protocol.grant.Denials;
import muster.protocol.unit.UnitLog;
import muster.protocol.wire.GrantMessage.AskDenials;
import muster.protocol.wire.GrantMessage.TellDenials;
import org.jspecify.annotations.Nullable;

/** What a hub last told a limited unit of its denied records. Thread-safe. */
final class KnownDenials {
  /** It is never synced, since a hub can be asked again. */
  private static final String FILE = "denials";

  private final UnitFolder folder;
  private volatile @Nullable TellDenials told;

  /** How many of the records that were judged are known to be this unit's own. */
  private long ownSize;

  private long leastAsked = Long.MAX_VALUE;

  KnownDenials(UnitFolder folder) {
    this.folder = folder;
  }

  /** What the unit was last told, in any run. */
  static Denials stored(UnitFolder folder) {
    try {
      return Decoder.whole(Files.readAllBytes(folder.path().resolve(FILE)), Denials::read);
    } catch (IOException | MalformedException _) {
      return Denials.ofEmptyLog(folder.self().id());
    }
  }

  static void forget(UnitFolder folder) throws IOException {
    Files.deleteIfExists(folder.path().resolve(FILE));
  }

  /** Whether a hub has judged so many records in this run, by a roster of at least that size. */
  synchronized boolean covers(long size, long rosterSize) {
    TellDenials last = told;
    return last != null && last.rosterSize() >= rosterSize && ownSize >= size;
  }

  synchronized AskDenials question(long rosterSize, Entry saved) {
    leastAsked = Math.min(leastAsked, saved.size());
    return new AskDenials(rosterSize, saved);
  }

  Denials latest() {
    TellDenials last = told;
    return last == null ? stored(folder) : last.denials();
  }

  /** A hub answers for a whole branch, which past what was asked may be another copy's. */
  synchronized void receive(TellDenials answer, UnitLog log) {
    Entry judged = answer.denials().log();
    Peaks own = log.peaksAt(judged.size());
    if (own != null && own.root().equals(judged.root())) {
      ownSize = judged.size();
    } else if (leastAsked <= judged.size()) {
      ownSize = leastAsked;
    } else {
      return;
    }
    leastAsked = Long.MAX_VALUE;
    told = answer;
    Encoder out = new Encoder();
    answer.denials().write(out);
    try {
      Files.write(NodeOwner.createFile(folder.path().resolve(FILE)), out.toByteArray());
    } catch (IOException _) {
      // Only the status of a unit that is closed needs it.
    }
  }
}
