package muster.client.count;

import java.math.BigInteger;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import muster.client.input.RefusedException;
import muster.proof.codec.Bytes;
import muster.proof.file.Answers;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Keys;
import muster.proof.merge.Query;
import org.jspecify.annotations.Nullable;

/**
 * What someone found on the shelf.
 *
 * @param includes facts that the amount takes in although they were not on record when the counting
 *     began, each as its name, its request id or its record id
 */
public record Stocktake(String kind, String key, BigInteger amount, List<String> includes) {
  public Stocktake {
    includes = List.copyOf(includes);
  }

  public Stocktake(String kind, String key, BigInteger amount) {
    this(kind, key, amount, List.of());
  }

  /**
   * Takes a count as a user wrote it.
   *
   * @param seen gives the kind and the key where they are null, if it is a read of one key
   */
  public static Stocktake parse(
      @Nullable String kind,
      @Nullable String key,
      String amount,
      List<String> includes,
      @Nullable ProofFile seen) {
    if (!isWhole(amount)) {
      throw new RefusedException(
          "A sum needs a whole number as its value.", "Nothing was written. Write it like 200.");
    }
    Keys read = seen == null ? null : firstKeysIn(seen);
    if (read != null && (key != null || read.exact())) {
      kind = Objects.requireNonNullElse(kind, read.kind());
      key = Objects.requireNonNullElse(key, read.text());
    }
    if (kind == null || key == null || kind.isEmpty() || key.isEmpty()) {
      throw new RefusedException(
          "A count needs a kind and a key.", "Give both, or a proof of a read of that one key.");
    }
    Keys keys = Keys.one(kind, key);
    return new Stocktake(keys.kind(), keys.text(), new BigInteger(amount), includes);
  }

  private static @Nullable Keys firstKeysIn(ProofFile file) {
    List<Bytes> queries = Answers.of(file.reads()).queries();
    return queries.isEmpty() ? null : Query.decode(queries.getFirst().toArray()).keys();
  }

  static boolean isWhole(String json) {
    return json.matches("-?[0-9]{1," + FieldRecord.MAX_ADD_DIGITS + "}");
  }

  public Keys keys() {
    return Keys.one(kind, key);
  }

  Stocktake including(List<String> more) {
    return new Stocktake(
        kind, key, amount, Stream.concat(includes.stream(), more.stream()).distinct().toList());
  }

  Stocktake plus(BigInteger moved) {
    return new Stocktake(kind, key, amount.add(moved), includes);
  }
}
