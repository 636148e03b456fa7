package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares what a hub works out of each name with the obvious slow version. */
class StemsTest {
  private static final int[] CHARS =
      "000019..--wbWB \u00e9\u0663\u00df\u0131\ud83d\ude9a!\"#$%&'()*+,/:;<=>?@[\\]^_`{|}~"
          .codePoints()
          .toArray();

  @Test
  void stemsNumbersAndMarksAreThoseOfThePatterns() {
    SplittableRandom random = new SplittableRandom(4);
    for (int i = 0; i < 50_000; i++) {
      int[] chars =
          random
              .ints(random.nextInt(1 + random.nextInt(45)), 0, random.nextInt(1, CHARS.length + 1))
              .map(index -> CHARS[index])
              .toArray();
      String name = new String(chars, 0, chars.length);
      boolean made = name.matches("(?=.*[a-z])(?=.*[A-Z])[\\w-]{20}");
      String stem = stemOf(name);
      String number = !made && stem.matches("[^0-9]+-[0-9].*") ? stem.split("-", 2)[1] : "";

      assertThat(SerialNumbers.stemOf(name)).as(name).isEqualTo(stem);
      assertThat(SerialNumbers.numberOf(name)).as(name).isEqualTo(number);
      assertThat(Trucks.marksOf(name)).as(name).isEqualTo(marksOf(name, stem));
    }
  }

  private static String stemOf(String name) {
    String fold = Spelling.fold(name);
    return fold.codePoints().count() > 40
        ? ""
        : Pattern.compile("[0-9]+|[^0-9]+")
            .matcher(fold.replaceFirst("(?<=[0-9])\\.0+\\z", ""))
            .results()
            .map(run -> run.group().replaceAll("\\p{Punct}|\\A0+(?=[0-9])", ""))
            .filter(run -> !run.isEmpty())
            .collect(Collectors.joining("-"));
  }

  private static List<String> marksOf(String... refs) {
    return Stream.of(refs)
        .filter(ref -> !ref.isEmpty())
        .map(ref ->
            Pattern.compile("[a-z]+")
                .matcher(Spelling.fold(ref))
                .replaceAll(run -> run.group().toUpperCase(Locale.ROOT)))
        .distinct()
        .map(ref -> TakeIds.ofRef(ref).substring(0, TakeIds.PREFIX.length() + 16))
        .toList();
  }
}
