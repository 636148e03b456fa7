package muster.io.ed25519;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static muster.proof.crypto.NaiveCurve.BASE;
import static muster.proof.crypto.NaiveCurve.IDENTITY;
import static muster.proof.crypto.NaiveCurve.ORDER;
import static muster.proof.crypto.NaiveCurve.P;
import static muster.proof.crypto.NaiveCurve.TORSION;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import muster.proof.crypto.NaiveCurve;
import muster.proof.crypto.NaiveCurve.Point;
import muster.proof.crypto.Signature;
import muster.proof.crypto.SignatureBatch;
import muster.proof.crypto.SignatureBatch.Signed;
import muster.proof.crypto.SigningKey;
import muster.proof.crypto.VerifyingKey;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The lanes must give the library's verdict. {@code -Dmuster.signatures=N} compares more. */
class LaneVerifierTest {
  private static final BigInteger SECRET = BigInteger.valueOf(123_456_789);
  private static final BigInteger NONCE = BigInteger.valueOf(987_654_321);
  private static final Point KEY = BASE.times(SECRET);
  private static final Point R = BASE.times(NONCE);

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<SigningKey> keys =
      Stream.generate(() -> SigningKey.generate(random)).limit(2_000).toList();
  private final LaneVerifier lanes = new LaneVerifier(keys.size());

  @BeforeAll
  static void loadVectors() {
    assertThat(FastSignatures.loadVectors()).isTrue();
  }

  @Test
  void soundAndAlteredSignaturesGetTheLibrarysVerdictInBatchesOfAnySize() {
    for (int left = Integer.getInteger("muster.signatures", 40_000); left > 0; ) {
      List<Signed> batch =
          Stream.generate(() -> altered(signedBy(keys.get(random.nextInt(keys.size())))))
              .limit(random.nextInt(random.nextBoolean() ? 20 : 600))
              .toList();
      BitSet passing = lanes.passing(batch);

      assertThat(passing).isEqualTo(verdicts(batch));
      left -= batch.size();
    }
  }

  @Test
  void noRPassesThatIsNotCanonicalAndOfPrimeOrder() {
    List<Signed> batch = new ArrayList<>(List.of(crafted(KEY, SECRET, R.encoded(), NONCE)));
    for (Point small = TORSION; !small.equals(IDENTITY); small = small.plus(TORSION)) {
      batch.add(crafted(KEY, SECRET, R.plus(small).encoded(), NONCE));
      batch.add(crafted(KEY, SECRET, small.encoded(), ZERO));
    }
    for (BigInteger y : List.of(ZERO, ONE, P, P.add(ONE))) {
      batch.add(crafted(KEY, SECRET, NaiveCurve.bytes(y), ZERO));
      batch.add(crafted(KEY, SECRET, NaiveCurve.bytes(y.setBit(255)), ZERO));
    }
    // The sum then differs from R only in the sign of x.
    batch.add(crafted(KEY, SECRET, R.encoded(), NONCE.negate()));

    assertThat(lanes.passing(batch).stream()).containsExactly(0);
  }

  @Test
  void noScalarPassesThatIsNotReduced() {
    Signed sound = signedBy(keys.getFirst());
    byte[] bytes = sound.signature().toArray();
    List<Signed> batch = new ArrayList<>();
    BigInteger s = NaiveCurve.number(Arrays.copyOfRange(bytes, 32, 64));
    for (; s.bitLength() <= 256; s = s.add(ORDER)) {
      System.arraycopy(NaiveCurve.bytes(s), 0, bytes, 32, 32);
      batch.add(new Signed(sound.key(), sound.message(), Signature.of(bytes)));
    }

    assertThat(lanes.passing(batch).stream()).containsExactly(0);
  }

  @Test
  void theDigitsOfAScalarAddUpToItHoweverShortItIs() {
    for (int bits = 0; bits <= ORDER.bitLength(); bits++) {
      for (BigInteger scalar : List.of(ORDER.shiftRight(bits), ONE.shiftLeft(bits).mod(ORDER))) {
        int[] columns = CombTable.columns(scalar);
        BigInteger sum = ZERO;
        for (int at = 0; at < CombTable.ROWS * columns.length; at++) {
          long bit = columns[at % columns.length] >> (at / columns.length) & 1;
          sum = sum.add(BigInteger.valueOf(2 * bit - 1).shiftLeft(at));
        }
        assertThat(sum.subtract(scalar).mod(ORDER)).isZero();
      }
    }
  }

  @Test
  void keysBeyondItsRoomAreLeftToTheLibrary() {
    List<Signed> batch = keys.stream().limit(20).map(this::signedBy).toList();

    assertThat(new LaneVerifier(3).passing(batch).stream()).containsExactly(0, 1, 2);
  }

  @Test
  void checkingAheadShowsTheLanesNoInvalidKeyAndChangesNoVerdict() {
    List<Signed> batch = new ArrayList<>();
    keys.subList(0, 50).forEach(key -> batch.add(altered(signedBy(key))));
    for (Point small = TORSION; !small.equals(IDENTITY); small = small.plus(TORSION)) {
      batch.add(crafted(KEY.plus(small), SECRET, R.encoded(), NONCE));
      batch.add(crafted(small, ZERO, R.encoded(), NONCE));
    }
    batch.add(crafted(IDENTITY, ZERO, R.encoded(), NONCE));
    List<Signed> shown = new ArrayList<>();
    SignatureBatch.install(some -> {
      shown.addAll(some);
      return lanes.passing(some);
    });

    SignatureBatch.checkAhead(batch.stream());

    assertThat(shown).isEqualTo(batch.subList(0, 50));
    assertThat(verdicts(batch)).isEqualTo(lanes.passing(shown));
    assertThat(batch).noneMatch(each -> each.key().verifies(new byte[0], each.signature()));
  }

  private static BitSet verdicts(List<Signed> batch) {
    BitSet verdicts = new BitSet();
    for (int at = 0; at < batch.size(); at++) {
      Signed each = batch.get(at);
      verdicts.set(at, each.key().verifies(each.message(), each.signature()));
    }
    return verdicts;
  }

  private Signed signedBy(SigningKey key) {
    byte[] message = new byte[random.nextInt(1, 200)];
    random.nextBytes(message);
    return new Signed(key.verifyingKey(), message, key.sign(message));
  }

  /** Half of them are left as they are. */
  private Signed altered(Signed sound) {
    VerifyingKey key = sound.key();
    byte[] signature = sound.signature().toArray();
    switch (random.nextInt(8)) {
      case 0, 1 -> signature[random.nextInt(Signature.BYTES)] ^= (byte) (1 << random.nextInt(8));
      case 2 -> sound.message()[random.nextInt(sound.message().length)]++;
      case 3 -> key = keys.get(random.nextInt(keys.size())).verifyingKey();
      default -> {}
    }
    return new Signed(key, sound.message(), Signature.of(signature));
  }

  private static Signed crafted(Point key, BigInteger a, byte[] pointR, BigInteger r) {
    byte[] message = {1, 2, 3};
    return new Signed(
        VerifyingKey.of(key.encoded()),
        message,
        Signature.of(NaiveCurve.sign(key.encoded(), a, pointR, r, message)));
  }
}
