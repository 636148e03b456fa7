package muster.proof.merge;

import static org.assertj.core.api.Assertions.assertThat;

import com.ibm.icu.lang.UCharacter;
import com.ibm.icu.lang.UScript;
import com.ibm.icu.text.SpoofChecker;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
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
        "ABEZHIKMNOPTYX|\u0391\u0392\u0395\u0396\u0397\u0399\u039a\u039c\u039d\u039f\u03a1\u03a4\u03a5\u03a7",
        "ABEKMHOPCTYX|\u0410\u0412\u0415\u041a\u041c\u041d\u041e\u0420\u0421\u0422\u0423\u0425",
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
    "\u03a3,\u039f",
    "\u0393,\u03a5",
    "\u0432,\u044c",
    "\u0e14,\u0e04",
    "\u571f,\u58eb",
    "\u00fe,p",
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
  void noTwoLettersOfOneScriptAreJoinedButThoseOfTwoKeyboards() {
    Map<String, List<String>> byFold =
        SpoofChecker.RECOMMENDED
            .codePointStream()
            .filter(Character::isLetter)
            .mapToObj(Character::toString)
            .filter(
                letter -> letter.equals(UCharacter.foldCase(letter.toUpperCase(Locale.ROOT), true)))
            .filter(letter -> Normalizer.isNormalized(letter, Normalizer.Form.NFD))
            .filter(letter -> UScript.getScript(letter.codePointAt(0)) != UScript.COMMON)
            .collect(
                Collectors.groupingBy(letter ->
                    UScript.getScript(letter.codePointAt(0)) + " " + Spelling.fold(letter)));

    assertThat(byFold.values().stream().filter(letters -> letters.size() > 1))
        .containsExactlyInAnyOrder(List.of("\u0643", "\u06a9"), List.of("\u064a", "\u06cc"));
  }

  @Test
  void asciiFoldsAlikeWhateverStandsBesideIt() {
    for (char c = 0; c < 0x80; c++) {
      assertThat(Spelling.fold(c + "\u200b")).isEqualTo(Spelling.fold(Character.toString(c)));
    }
  }
}
