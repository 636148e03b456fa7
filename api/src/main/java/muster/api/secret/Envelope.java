package muster.api.secret;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import muster.proof.codec.Bytes;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.SealingKey;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import muster.proof.roster.Roster;
import muster.proof.roster.WrappedKey;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;

/** Bytes that any one of some nodes can open with its key. It does not show who sealed them. */
public record Envelope(List<WrappedKey> keys, SealingKey encapsulation, Bytes ciphertext) {
  private static final byte[] INFO = "muster/envelope/1".getBytes(UTF_8);

  /** It opens only with the same {@code label}, which stays in the clear. */
  public static Envelope seal(byte[] plain, byte[] label, List<VerifyingKey> nodes) {
    OpeningKey own = OpeningKey.generate();
    HPKEContextWithEncapsulation context = OpeningKey.sendingTo(own.sealingKey(), INFO);
    try {
      return new Envelope(
          nodes.stream().map(node -> own.wrappedFor(OpeningKey.sealingKeyOf(node))).toList(),
          SealingKey.of(context.getEncapsulation()),
          Bytes.of(context.seal(label, plain)));
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException(e);
    }
  }

  public static Envelope read(Decoder in) {
    return new Envelope(
        in.list(Roster.MAX_HUBS, WrappedKey::read),
        SealingKey.read(in),
        Bytes.read(in, in.remaining()));
  }

  public void write(Encoder out) {
    encapsulation.write(out.list(keys, WrappedKey::write));
    ciphertext.write(out);
  }

  /** Throws {@link MalformedException} if it is damaged, or is not sealed to that node. */
  public byte[] open(SigningKey node, byte[] label) {
    OpeningKey mine = OpeningKey.of(node);
    long id = mine.sealingKey().id();
    OpeningKey own =
        keys.stream()
            .filter(key -> key.recipientId() == id)
            .findFirst()
            .map(mine::unwrap)
            .orElseThrow(() ->
                new MalformedException(
                    "it was sealed before this node was enrolled, or to another"));
    try {
      return own.receiving(encapsulation, INFO).open(label, ciphertext.toArray());
    } catch (InvalidCipherTextException _) {
      throw new MalformedException("it is damaged");
    }
  }
}
