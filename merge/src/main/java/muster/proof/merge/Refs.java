package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.proof.log.FieldRecord;

/**
 * Says when two texts are one truck's ref, and when they only may be. A take does not show its ref,
 * so records meet by marks, which are hashes.
 */
public final class Refs {
  private static final Pattern MARK = Pattern.compile(TakeIds.PREFIX + "[0-9a-f]{16}");
  private static final Pattern BLOB = Pattern.compile("%1$s(\n%1$s\n%1$s)?".formatted(MARK));

  /**
   * The marks by which a text meets those that may be one with it. {@code WB-7} and {@code T-7}
   * each meet {@code 7} and not each other, so a number has two marks. Both go with the amount,
   * since every book of vouchers has the same numbers.
   *
   * @param all none if the text has no stem, one if it has no number, and else those of its stem,
   *     of its number as it has that, and of its number as another text would
   */
  public record Marks(List<String> all) {
    /** Of a ref or a name that goes with this amount, of either sign. */
    public static Marks of(String text, BigInteger amount) {
      String stem = SerialNumbers.stemOf(text);
      if (stem.isEmpty()) {
        return new Marks(List.of());
      }
      boolean bare = Spelling.isDigit(stem.charAt(0));
      String number = bare ? stem : SerialNumbers.numberOf(text);
      if (number.isEmpty()) {
        return new Marks(List.of(markOf(stem)));
      }
      String load = number + " " + amount.abs();
      String alone = markOfHash("bare " + load);
      String coded = markOfHash("coded " + load);
      return new Marks(List.of(markOf(stem), bare ? alone : coded, bare ? coded : alone));
    }

    /** A take of release 0.5.0 has none, and a protected one shows none. */
    static Marks ofTake(FieldRecord take) {
      String text = take.isProtected() ? "" : new String(take.blob(), UTF_8);
      return new Marks(BLOB.matcher(text).matches() ? text.lines().toList() : List.of());
    }

    /** That of a take. */
    public byte[] blob() {
      return String.join("\n", all).getBytes(UTF_8);
    }

    /** Others find it by these. */
    public Stream<String> borne() {
      return all.stream().limit(2);
    }

    /** It finds others by these. */
    public Stream<String> sought() {
      return Stream.concat(all.stream().limit(1), all.stream().skip(2));
    }
  }

  private Refs() {}

  /** Whether they differ only in such things as case and spacing. */
  public static boolean areOne(String ref, String other) {
    return Spelling.fold(ref).equals(Spelling.fold(other));
  }

  /** Whether they are one ref, or could be one as two people write it. */
  public static boolean mayBeOne(String ref, BigInteger amount, String other, BigInteger its) {
    List<String> borne = Marks.of(ref, amount).borne().toList();
    return areOne(ref, other) || Marks.of(other, its).sought().anyMatch(borne::contains);
  }

  /** The same for all texts that {@link #areOne}. */
  static String markOf(String ref) {
    return markOfHash(TakeIds.inCapitals(ref));
  }

  private static String markOfHash(String text) {
    return TakeIds.PREFIX + TakeIds.shortHex(text);
  }

  /** The mark with which a take's name or request id starts, if one does. */
  static Stream<String> markIn(String label) {
    var start = MARK.matcher(label.toLowerCase(Locale.ROOT));
    return start.lookingAt() ? Stream.of(start.group()) : Stream.empty();
  }
}
