package muster.proof.file;

import java.util.Arrays;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;

/**
 * A proof as the changes from another, for a reader who holds that one. It is only a way to send
 * the bytes, and has no part in any check.
 */
public final class ProofPatch {
  /** No proof has this version. */
  private static final int MARK = 0;

  private final Encoder steps = new Encoder();
  private final Encoder added = new Encoder();
  private int keptBytes;
  private int droppedBytes;

  private ProofPatch() {}

  /** What turns the first of two proofs into the second. */
  public static byte[] between(ProofLayout base, ProofLayout wanted) {
    ProofPatch patch = new ProofPatch();
    patch.steps.u8(MARK);
    for (int section = 0; section < base.sections().size(); section++) {
      byte[][] before = base.sections().get(section);
      byte[][] after = wanted.sections().get(section);
      for (int i = 0; i < Math.max(before.length, after.length); i++) {
        patch.replace(
            i < before.length ? before[i] : new byte[0], i < after.length ? after[i] : new byte[0]);
      }
    }
    patch.endStep();
    return patch.steps.toByteArray();
  }

  /** Whether these bytes are a patch, and not a proof. */
  public static boolean isPatch(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == MARK;
  }

  /**
   * The proof that a patch makes of its base. The caller must compare its hash with the one wanted.
   *
   * @throws MalformedException if the patch does not fit
   */
  public static byte[] apply(byte[] patch, byte[] base) {
    Decoder in = new Decoder(patch);
    MalformedException.require(in.u8() == MARK, "this is not a patch of a proof");
    Encoder out = new Encoder(base.length + patch.length);
    int at = 0;
    while (in.remaining() > 0) {
      int kept = in.count(base.length - at);
      out.raw(base, at, kept);
      at += kept + in.count(base.length - at - kept);
      out.raw(in.bytes(Proof.MAX_BYTES));
    }
    MalformedException.require(at == base.length, "the patch is of another proof");
    return out.toByteArray();
  }

  private void replace(byte[] before, byte[] after) {
    if (!Arrays.equals(before, after)) {
      droppedBytes += before.length;
      added.raw(after);
    } else if (before.length > 0) {
      if (droppedBytes > 0 || added.size() > 0) {
        endStep();
      }
      keptBytes += before.length;
    }
  }

  private void endStep() {
    steps.varint(keptBytes).varint(droppedBytes).bytes(added.take());
    keptBytes = 0;
    droppedBytes = 0;
  }
}
