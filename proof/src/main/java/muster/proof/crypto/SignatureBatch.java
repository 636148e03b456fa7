package muster.proof.crypto;

import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks many signatures ahead of need, if the program has installed a faster way to do that. It
 * decides nothing. A signature that passes remembers it, and {@link VerifyingKey#verifies} asks the
 * library about any other.
 */
public final class SignatureBatch {
  /** Fewer are left to the library. */
  public static final int MIN_SIGNATURES = 4;

  /** One signature to check. Nobody may change the message afterwards. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Signed(VerifyingKey key, byte[] message, Signature signature) {}

  /** Checks signatures by the same rule as the libraries. Thread-safe. */
  public interface Verifier {
    /** The places of those that pass. Every key is valid. */
    BitSet passing(List<Signed> batch);
  }

  private static volatile @Nullable Verifier installed;

  private SignatureBatch() {}

  /** Affects the whole JVM. */
  public static void install(Verifier verifier) {
    installed = verifier;
  }

  /** With no verifier installed, the stream is not read. */
  public static void checkAhead(Stream<Signed> all) {
    Verifier verifier = installed;
    if (verifier == null || SignatureMemo.isInUse()) {
      return;
    }
    List<Signed> batch =
        all.filter(each -> each.signature.passed == null && each.key.verifiesAnything()).toList();
    if (batch.size() >= MIN_SIGNATURES) {
      verifier.passing(batch).stream()
          .mapToObj(batch::get)
          .forEach(each -> each.signature.passed = new Signature.Passed(each.key, each.message));
    }
  }
}
