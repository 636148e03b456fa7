package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.ibm.icu.lang.UCharacter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The shipped tables give the folds that 0.3 had from ICU 79.1, and 0.2 from Java 25. */
class FoldTablesTest {
  private static final Path SHIPPED = Path.of("src/main/resources/muster/proof/merge/folds.txt");
  private static final String HEADING =
      """
      # Which keys look alike: see "Folds" in spec/doubts.md. Signed answers depend on these tables.
      # FoldTablesTest derives them from the Unicode Character Database, (c) Unicode, Inc., under the Unicode License v3.
      # A line is a code point and what it maps to, which may be nothing. All numbers are hexadecimal.
      # In A-B, each of the range maps to the same. In A+B, each maps to one more than the one before.
      # A character that a table does not list stays as it is. The last two serve only audits of 0.2.
      """;

  @Test
  void theTablesAreThoseOfTheirSources() throws IOException {
    assumeTrue(Runtime.version().feature() == 25, "another JDK has another Unicode");
    String tables =
        HEADING
            + table(
                "letters",
                c -> c >= 0xac00 && c <= 0xd7a3 ? null : changed(c, IcuFolds.letters(text(c))))
            + table(
                "classes",
                c ->
                    UCharacter.getCombiningClass(c) == 0
                        ? null
                        : List.of(UCharacter.getCombiningClass(c)))
            + table("common", c -> isLetter(c) ? changed(c, text(IcuFolds.common(c))) : null)
            + table("plain-in-0.2", c -> changed(c, plainOfJava(text(c))))
            + table("unknown-in-0.2", c -> Character.isDefined(c) ? null : List.of());
    Path made = Files.writeString(Path.of("target/folds.txt"), tables);
    assertThat(Files.mismatch(SHIPPED, made)).as("where it differs from %s", made).isNegative();
  }

  @Test
  void theyFoldEveryCharacterAndManyTextsAsIcuDoes() {
    assertThat(texts().filter(text -> !Spelling.fold(text).equals(IcuFolds.fold(text))).limit(5))
        .isEmpty();
  }

  @Test
  void theyFoldThemAsJava25DidForTheFirstRules() {
    assumeTrue(Runtime.version().feature() == 25, "another JDK has another Unicode");
    assertThat(texts().filter(text -> !FirstSpelling.fold(text).equals(foldOfJava(text))).limit(5))
        .isEmpty();
  }

  /** Each character, its decomposition, and mixtures of those that folds change or move. */
  private static Stream<String> texts() {
    List<String> all = characters().mapToObj(FoldTablesTest::text).toList();
    int[] marks = characters().filter(c -> UCharacter.getCombiningClass(c) != 0).toArray();
    int[] changing = characters().filter(c -> c < 0x3400 && !isLetter(c)).toArray();
    int[] common =
        "aIi \u00ad\u0307\u0301\u0345\u03a3\u03b1\u0378\u1100\u1161\u11a8\uac00".chars().toArray();
    List<int[]> pools = List.of(marks, changing, common);
    Random random = new Random(1);
    Stream<String> mixtures =
        Stream.generate(() ->
            random
                .ints(2 + random.nextInt(5), 0, pools.size())
                .mapToObj(pool -> text(pools.get(pool)[random.nextInt(pools.get(pool).length)]))
                .collect(Collectors.joining()));
    Stream<String> decomposed =
        all.stream()
            .filter(one -> !Normalizer.isNormalized(one, Normalizer.Form.NFD))
            .map(one -> Normalizer.normalize(one, Normalizer.Form.NFD));
    return Stream.of(all.stream(), decomposed, mixtures.limit(300_000)).flatMap(some -> some);
  }

  /** {@code target} gives null for a character that is not listed. */
  private static String table(String name, IntFunction<@Nullable List<Integer>> target) {
    StringBuilder out = new StringBuilder("[" + name + "]\n");
    for (int first = 0, last; first <= Character.MAX_CODE_POINT; first = last + 1) {
      List<Integer> to = target.apply(first);
      last = first;
      if (to == null) {
        continue;
      }
      boolean rising = to.size() == 1 && List.of(to.getFirst() + 1).equals(target.apply(first + 1));
      while (last < Character.MAX_CODE_POINT
          && (rising ? List.of(to.getFirst() + last + 1 - first) : to)
              .equals(target.apply(last + 1))) {
        last++;
      }
      out.append(Integer.toHexString(first));
      out.append(last == first ? "" : (rising ? "+" : "-") + Integer.toHexString(last));
      to.forEach(c -> out.append(' ').append(Integer.toHexString(c)));
      out.append('\n');
    }
    return out.toString();
  }

  private static boolean isLetter(int c) {
    return IcuFolds.letters(text(c)).equals(text(c));
  }

  private static @Nullable List<Integer> changed(int c, String to) {
    return to.equals(text(c)) ? null : to.codePoints().boxed().toList();
  }

  private static String foldOfJava(String text) {
    String normal = Normalizer.normalize(plainOfJava(text), Normalizer.Form.NFKC);
    String lower = normal.toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
    return plainOfJava(Normalizer.normalize(lower, Normalizer.Form.NFKC));
  }

  private static String plainOfJava(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cf}\\p{Z}]", "")
        .replaceAll("\\p{Pd}", "-")
        .replaceAll("[\u2018\u2019\u02bc]", "'");
  }

  private static IntStream characters() {
    return IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
        .filter(c -> c < Character.MIN_SURROGATE || c > Character.MAX_SURROGATE);
  }

  private static String text(int c) {
    return Character.toString(c);
  }
}
