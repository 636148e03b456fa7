package muster.client.read;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import muster.api.TokenGrant;
import muster.api.secret.KeyState;
import muster.api.secret.RecordOpener;
import muster.api.secret.WantedKey;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.file.ProofFile;
import org.jspecify.annotations.Nullable;

/** What a unit asks of a hub in order to decide, count or carry. {@link HubClient} is one. */
public interface HubReads {
  /** One page of an answer. Pass its cursor to {@link Question#withCursor} for the next. */
  Reading query(Question question, ReadOptions options) throws IOException;

  /** An answer with no results, whose evidence includes the proof. */
  Reading prove(ReadOptions options) throws IOException;

  /** See {@link HubClient#confirm}. */
  ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest) throws IOException;

  /** See {@link HubClient#proveShort}. */
  default @Nullable ShortReply proveShort(ShortRequest request, ReadOptions options, Duration wait)
      throws IOException {
    return null;
  }

  /** The first few of these records, unchecked, from the hub that made the proof. */
  List<ShownRecord> records(Hash proof, List<ShownRecord.Sought> asked) throws IOException;

  /** The kinds that the token may read. */
  List<String> allKinds(ReadOptions options) throws IOException;

  /** With the records that reached the hub in this time before now, or up to a second earlier. */
  RecentIntake intake(Duration within) throws IOException;

  /** What the token allows, by the authority's word; null if only its hub knows. */
  default @Nullable TokenGrant grant() {
    return null;
  }

  /** Opens protected records with their keys from this hub. Sealed ones need a reader. */
  default RecordOpener opener(@Nullable SigningKey reader) {
    return RecordOpener.NONE;
  }

  /** See {@link HubClient#recordKeys}. */
  default List<KeyState> recordKeys(Hash cluster, List<WantedKey> wanted) throws IOException {
    throw new IOException("This hub gives no record keys.");
  }

  /** The hub's name if it says that it is {@linkplain Reading#cutOff cut off}, or else null. */
  default @Nullable String nameIfCutOff() throws IOException {
    return null;
  }

  /** Throws if the hub gives no reply. */
  void ping() throws IOException;
}
