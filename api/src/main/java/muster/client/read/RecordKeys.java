package muster.client.read;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import muster.api.secret.KeyState;
import muster.api.secret.WantedKey;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.RecordKey;
import muster.proof.roster.Erasures;
import org.jspecify.annotations.Nullable;

/** The reply of {@code POST /v1/keys}, with one item for each id that was sent. */
public record RecordKeys(List<Said> keys) {
  public static final int MAX_IDS = 4_096;

  public static final String HELD = "held";
  public static final String ERASED = "erased";

  /** The record is not protected, and so cannot be erased. */
  public static final String PLAIN = "plain";

  /** What is said of one record. The key is in hexadecimal, if it is held. */
  public record Said(String id, String state, @Nullable String key) {
    /** For a record that has its key if it is protected and not erased. */
    public static Said of(RecordId id, FieldRecord record) {
      RecordKey key = record.recordKey();
      return key == null
          ? new Said(id.text(), record.isProtected() ? ERASED : PLAIN, null)
          : new Said(id.text(), HELD, HexFormat.of().formatHex(key.toArray()));
    }
  }

  /** Gives one item for each id. */
  public interface Keeper {
    List<Said> say(List<RecordId> ids) throws IOException;
  }

  /** Gives orders that have been checked against the authority's signature. */
  public interface Orders {
    Erasures get() throws IOException;
  }

  /** Believes nothing of the keeper. It asks for the orders only if a key does not come. */
  public static List<KeyState> checked(List<WantedKey> wanted, Keeper keeper, Orders orders)
      throws IOException {
    Iterator<Said> said = keeper.say(wanted.stream().map(WantedKey::id).toList()).iterator();
    Erasures erased = null;
    List<KeyState> states = new ArrayList<>();
    for (WantedKey each : wanted) {
      RecordKey key = keyWith(each.keyHash(), said.next());
      if (key != null) {
        states.add(new KeyState.Held(key));
        continue;
      }
      erased = erased == null ? orders.get() : erased;
      if (!erased.covers(each.kind(), each.key(), each.timeMillis())) {
        throw new IOException(
            "The key of record %s is withheld or false, and no order erases it. Ask another hub."
                .formatted(each.id()));
      }
      states.add(new KeyState.Erased());
    }
    return states;
  }

  private static @Nullable RecordKey keyWith(Hash hash, Said said) {
    if (said.key() == null || !said.key().matches("[0-9a-f]{32}")) {
      return null;
    }
    try {
      RecordKey key = Decoder.whole(HexFormat.of().parseHex(said.key()), RecordKey::read);
      return key.hash().equals(hash) ? key : null;
    } catch (MalformedException _) {
      return null;
    }
  }
}
