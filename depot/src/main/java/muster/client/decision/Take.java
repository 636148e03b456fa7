package muster.client.decision;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.client.unit.UnitFolder;
import muster.proof.field.Scalars;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Answer;
import muster.proof.merge.Candidate;
import muster.proof.merge.Keys;
import muster.proof.merge.Refs;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.proof.merge.Spelling;
import muster.proof.merge.TakeIds;
import org.jspecify.annotations.Nullable;

/** Stock that a go or an override takes from an {@code add} value, written {@code KIND:KEY=N}. */
public record Take(Item item, BigInteger amount) {

  private static final Pattern FORM = Pattern.compile("([^:]+:.*[^:<>!])=([1-9][0-9]{0,17})");

  /** Throws {@link IllegalArgumentException} with advice. */
  public static Take parse(String text) {
    return parse(text, true);
  }

  /** From its parts. Throws {@link IllegalArgumentException} if its text would read as another. */
  public static Take of(Item item, String amount) {
    Take read = parse(item.text() + "=" + amount);
    if (!read.item.equals(item)) {
      throw new IllegalArgumentException(
          "'%s' cannot be taken, since it would read as another key".formatted(read.text()));
    }
    return read;
  }

  /** See {@link Item#parse(String, boolean)}. */
  static Take parse(String text, boolean quoting) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is not KIND:KEY=N with a whole N above 0, such as supply:depot-3/water=100");
    }
    return new Take(Item.parse(form.group(1), quoting), new BigInteger(form.group(2)));
  }

  /** What a subtraction took. */
  static Take of(Report subtraction) {
    Keys keys = Keys.one(subtraction.series().kind(), subtraction.series().key());
    return new Take(new Item(keys), new BigInteger(subtraction.content().valueText()).negate());
  }

  public String text() {
    return item.text() + "=" + amount;
  }

  /** Why the stock cannot be taken; null if it can. */
  @Nullable String objection(Answer answer) {
    if (answer.results().isEmpty()) {
      return "nobody has reported it";
    }
    if (answer.results().size() > 1 || !(answer.results().getFirst() instanceof Result.Sum sum)) {
      return "it is not a total of `add` records alone, so nothing can be taken from it";
    }
    return sum.total().compareTo(amount) >= 0 ? null : "there are only " + sum.total();
  }

  /** Whether a {@code set} report is a number or a written one, and less than this takes. */
  boolean exceeds(Candidate report) {
    BigDecimal stock = Scalars.amount(ApiJson.valueOf(report.content().valueText()));
    return stock != null && stock.compareTo(new BigDecimal(amount)) < 0;
  }

  /** The request id of the decision that takes stock under a ref, however that is spelt. */
  static String idOf(String ref) {
    return TakeIds.ofRef(Spelling.fold(ref));
  }

  /** With the one that release 0.4.0 and earlier gave it. */
  static List<String> everyIdOf(String ref) {
    return Stream.of(idOf(ref), TakeIds.ofRef(ref)).distinct().toList();
  }

  /** What the request ids of its subtractions start with, as it is spelt and in capitals. */
  static List<String> everyStartOf(String ref) {
    return Stream.of(ref, TakeIds.inCapitals(ref))
        .distinct()
        .map(one -> TakeIds.ofRef(one) + ":")
        .toList();
  }

  /** A test of whether a request id or name is that of one of the ref's subtractions. */
  public static Predicate<String> subtractsFor(String ref) {
    List<String> starts = everyStartOf(ref);
    return label -> starts.stream().anyMatch(label.toLowerCase(Locale.ROOT)::startsWith);
  }

  /** Whether this is such a decision, or one of its subtractions. */
  static boolean isPartOfOne(FieldRecord record) {
    return record.details().role() == RecordRole.TAKE
        || (record.hasSpelledId() && record.requestId().startsWith(TakeIds.PREFIX));
  }

  String requestId(String ref) {
    return TakeIds.ofSubtraction(ref, item.keys().kind(), item.keys().text());
  }

  /**
   * Lets hubs pair it with a take under another spelling: the request id that it would have in
   * capitals. The case of its letters follows the unit's id, since equal names count once with no
   * doubt, and two units may have sent two trucks.
   */
  private String name(String ref, long unit) {
    String capitals = TakeIds.inCapitals(ref);
    if (capitals.equals(ref)) {
      return "";
    }
    char[] name = requestId(capitals).toCharArray();
    long bits = unit;
    for (int i = TakeIds.PREFIX.length(); i < name.length; i++) {
      if (Character.isLetter(name[i])) {
        name[i] = (bits & 1) == 0 ? name[i] : Character.toUpperCase(name[i]);
        bits >>>= 1;
      }
    }
    return new String(name);
  }

  FieldRecord record(Ruling ruling, UnitFolder unit) {
    String ref = ruling.decision().ref();
    String name = name(ref, unit.self().id());
    byte[] value = amount.negate().toString().getBytes(StandardCharsets.UTF_8);
    return FieldRecord.of(
        item.keys().kind(),
        item.keys().text(),
        Op.ADD,
        ruling.timeMillis(),
        requestId(ref),
        List.of(),
        value,
        Refs.Marks.of(TakeIds.inCapitals(ref), amount).blob(),
        Details.NONE.withRole(RecordRole.TAKE).withName(name));
  }
}
