package muster.client.unit;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import muster.client.outbox.Outbox;
import muster.io.disk.NodeOwner;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.roster.Grants;
import muster.proof.tree.Peaks;
import muster.protocol.grant.Denials;
import muster.protocol.wire.GrantMessage.AskDenials;
import muster.protocol.wire.GrantMessage.TellDenials;
import org.jspecify.annotations.Nullable;

/** What a hub last told a limited unit of its denied records. Thread-safe. */
final class KnownDenials {
  /** It is never synced, since a hub can be asked again. */
  private static final String FILE = "denials";

  private final UnitFolder folder;
  private final Outbox outbox;
  private volatile @Nullable TellDenials told;

  /** How many of the records that were judged are known to be this unit's own. */
  private long ownSize;

  private long leastAsked = Long.MAX_VALUE;
  private Duration patience = Duration.ofSeconds(4);
  private long awaitedLink = -1;
  private Deadline due = Deadline.after(patience);

  /** The records from here on are held against the next answer. */
  private long uncheckedFrom;

  KnownDenials(UnitFolder folder, Outbox outbox) {
    this.outbox = outbox;
    this.uncheckedFrom = outbox.saved();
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

  /** When the hub on that link must have answered, counted from the first unanswered question. */
  synchronized Deadline dueFrom(long link) {
    if (link != awaitedLink) {
      awaitedLink = link;
      due = Deadline.after(patience);
    }
    return due;
  }

  /** Whether that hub has had its time. Each miss doubles it, since the link may be at fault. */
  synchronized boolean givesUpOn(long link) {
    if (link != awaitedLink || !due.isOver()) {
      return false;
    }
    awaitedLink = -1;
    patience = patience.multipliedBy(2);
    return true;
  }

  Denials latest() {
    TellDenials last = told;
    return last == null ? stored(folder) : last.denials();
  }

  /**
   * Takes an answer, unless the unit can tell that it is wrong. A hub answers for a whole branch,
   * which past what was asked may be another copy's.
   */
  synchronized void receive(TellDenials answer, @Nullable Grants grants) {
    Entry judged = answer.denials().log();
    Peaks own = outbox.peaksAt(judged.size());
    long size = own != null && own.root().equals(judged.root()) ? judged.size() : leastAsked;
    if (size > judged.size() || (grants != null && isRefuted(answer.denials(), size, grants))) {
      return;
    }
    ownSize = size;
    awaitedLink = size >= leastAsked ? -1 : awaitedLink;
    uncheckedFrom = Math.max(uncheckedFrom, size);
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

  /**
   * Whether that word is surely wrong about one of the records {@code [from, to)}. If so, the last
   * answer is dropped, and the next is held against those records.
   */
  synchronized boolean rejects(UnitStatus.Limits said, long from, long to, Grants grants) {
    if (!refutes(said, from, Math.min(to, Math.min(ownSize, said.judged())), grants)) {
      return false;
    }
    told = null;
    uncheckedFrom = Math.min(uncheckedFrom, from);
    return true;
  }

  /** Of the records that an earlier answer had, it reads only a new last denial. */
  private boolean isRefuted(Denials answer, long size, Grants grants) {
    UnitStatus.Limits said = UnitStatus.Limits.of(answer);
    TellDenials earlier = told;
    long last = answer.last();
    return refutes(said, uncheckedFrom, size, grants)
        || ((earlier == null || earlier.denials().last() != last)
            && refutes(said, Math.max(0, last), Math.min(size, last + 1), grants));
  }

  private boolean refutes(UnitStatus.Limits said, long from, long to, Grants grants) {
    try {
      return from < to && new DenialCheck(folder, outbox, grants, from).refutes(said, from, to);
    } catch (IOException _) {
      return false;
    }
  }
}
