package muster.proof.merge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.regex.Pattern;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.field.FieldName;
import org.jspecify.annotations.Nullable;

/**
 * A test of one field, as {@code decide} requires it and as a question filters by it. What is
 * absent or cannot be compared does not meet it.
 */
public record Comparison(String field, Operator operator, String expected) {
  /** The version of a decision's record whose rules questions have too. */
  public static final int RULES = 4;

  public static final String PLAIN_FIELD = "[^:=!<>]*";

  /** Quotes enclose only a name that cannot be written without them. */
  public static final String QUOTED_FIELD = "\"[^\":=!<>]*+[:=!<>][^\"]*+\"";

  private static final int MAX_EXPECTED_BYTES = 1024;
  private static final Pattern ASCII_NUMBER =
      Pattern.compile("[+-]?([0-9]++\\.?[0-9]*+|\\.[0-9]++)([eE][+-]?[0-9]{1,9})?");

  /** In the order of their codes, with each beside its opposite. */
  @SuppressWarnings("EnumOrdinal")
  public enum Operator {
    EQUAL("="),
    UNEQUAL("!="),
    LESS("<"),
    AT_LEAST(">="),
    GREATER(">"),
    AT_MOST("<=");

    private final String text;

    Operator(String text) {
      this.text = text;
    }

    public static Operator parse(String text) {
      return Arrays.stream(values())
          .filter(one -> one.text.equals(text))
          .findAny()
          .orElseThrow(() ->
              new MalformedException(
                  "there is no operator '" + text + "'; use =, !=, <, <=, > or >="));
    }

    public String text() {
      return text;
    }

    public boolean isOrdering() {
      return this != EQUAL && this != UNEQUAL;
    }

    Operator opposite() {
      return values()[ordinal() ^ 1];
    }

    private int code() {
      return ordinal();
    }
  }

  /** From the parts of its {@link #text}. */
  public static Comparison written(String field, String operator, String expected) {
    return new Comparison(
        field.matches(QUOTED_FIELD) ? field.replace("\"", "") : field,
        Operator.parse(operator),
        expected);
  }

  public String text() {
    String quoted = '"' + field + '"';
    return (quoted.matches(QUOTED_FIELD) ? quoted : field) + operator.text + expected;
  }

  /** By the rules of that version of a decision's record. */
  public FieldMatcher matcher(int rules) {
    return new FieldMatcher(this, rules);
  }

  /** Null if it expects other text. Which other scripts have digits depends on the JDK. */
  public @Nullable BigDecimal expectedNumber(int rules) {
    try {
      return rules < 4 || ASCII_NUMBER.matcher(expected).matches()
          ? new BigDecimal(expected)
          : null;
    } catch (NumberFormatException e) {
      return null;
    }
  }

  void requireFitForAQuestion() {
    FieldName.check(field);
    byte[] bytes = expected.getBytes(UTF_8);
    MalformedException.require(
        bytes.length <= MAX_EXPECTED_BYTES
            && new String(bytes, UTF_8).equals(expected)
            && expected.matches(".+"),
        "'%s' needs one line of 1 to %d bytes after %s"
            .formatted(field, MAX_EXPECTED_BYTES, operator.text));
    MalformedException.require(
        !operator.isOrdering() || expectedNumber(RULES) != null,
        "'%s' needs a number after %s".formatted(text(), operator.text));
  }

  void write(Encoder out) {
    out.text(field).u8(operator.code()).text(expected);
  }

  static Comparison read(Decoder in) {
    Operator[] all = Operator.values();
    return new Comparison(
        in.text(FieldName.MAX_BYTES), all[in.count(all.length - 1)], in.text(MAX_EXPECTED_BYTES));
  }
}
