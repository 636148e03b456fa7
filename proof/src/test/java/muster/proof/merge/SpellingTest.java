package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "izmir|\u0130ZM\u0130R",
        "ge\u00e7ilmez|GE\u00c7\u0130LMEZ",
        "\u0131rmak|IRMAK",
        "R-12|R\u221212",
        "N'Djamena|N\u00b4Djamena",
        "N'Djamena|N`Djamena",
        "Hawai'i|Hawai\u02bbi",
        "Gate 4|Gate 4\ufe0f",
        "Hauptstra\u00dfe|HAUPTSTRA\u1e9eE",
        "M03|\u041c03",
        "M03|\u043c03",
        "H-11|\u041d-11",
        "I5|\u04065",
        "E75|\u039575",
        "A1|\u03b11",
        "R12|R\u0661\u0662",
        "\u0639\u0644\u064a|\u0639\u0644\u06cc"
      })
  void theseLookAlike(String one, String other) {
    assertThat(Spelling.fold(one)).isEqualTo(Spelling.fold(other));
  }

  @ParameterizedTest
  @CsvSource({
    "B1,BL",
    "R10,R1O",
    "corn,com",
    "\u00e91,\u00e9l",
    "L\u00e9og\u00e2ne,Leogane",
    "12\u0431,126",
    "\u0438,\u0439",
    "\u05d1\u05d5,\u05d1\u05df",
    "\uc545\uac00,\uc544\uae4c"
  })
  void theseDoNot(String one, String other) {
    assertThat(Spelling.fold(one)).isNotEqualTo(Spelling.fold(other));
  }

  @Test
  void noChangeOfCaseAndNothingThatTheFirstFoldIgnoredMakesADifference() {
    assertThat(
            IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(
                    c -> Character.isDefined(c) && Character.getType(c) != Character.PRIVATE_USE)
                .mapToObj(Character::toString)
                .filter(text -> {
                  String fold = Spelling.fold(text);
                  return !fold.equals(Spelling.fold(text.toUpperCase(Locale.ROOT)))
                      || !fold.equals(Spelling.fold(text.toLowerCase(Locale.ROOT)))
                      || !fold.equals(Spelling.fold(DoubtRules.FIRST.fold(text)));
                })
                .map(text -> "U+%04X".formatted(text.codePointAt(0))))
        .as("only the spacing accents, which are now apostrophes")
        .containsExactly("U+00B4", "U+0384", "U+1FBD", "U+1FBF", "U+1FFD", "U+1FFE");
  }

  @Test
  void asciiFoldsAlikeWhateverStandsBesideIt() {
    for (char c = 0; c < 0x80; c++) {
      assertThat(Spelling.fold(c + "\u200b")).isEqualTo(Spelling.fold(Character.toString(c)));
    }
  }
}
