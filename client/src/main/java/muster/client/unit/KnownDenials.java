package muster.client.unit;

import java.io.IOException;
import java.nio.file.Files;
import muster.io.disk.NodeOwner;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.protocol.grant.Denials;
import muster.protocol.wire.GrantMessage.TellDenials;
import org.jspecify.annotations.Nullable;

/** What a hub last told a limited unit of its denied records. Thread-safe. */
final class KnownDenials {
  /** It is never synced, since a hub can be asked again. */
  private static final String FILE = "denials";

  private final UnitFolder folder;
  private volatile @Nullable TellDenials told;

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
  boolean covers(long size, long rosterSize) {
    TellDenials last = told;
    return last != null && last.rosterSize() >= rosterSize && last.denials().log().size() >= size;
  }

  Denials latest() {
    TellDenials last = told;
    return last == null ? stored(folder) : last.denials();
  }

  /** From one thread at a time. */
  void receive(TellDenials answer) {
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
