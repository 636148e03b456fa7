package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files that a spreadsheet has opened and saved again. */
class ResavedSheetsTest extends OnAnImportSite {
  @ParameterizedTest
  @ValueSource(strings = {"\uFEFFx,k,v~a,tea,1", "k,v~café,1"})
  void utf8IsNotReadInAnotherEncoding(String text) throws IOException {
    assertThat(u0.refusal(site.table(text), "add --encoding windows-1252"))
        .contains("is UTF-8 text", "Leave out --encoding");
  }

  @ParameterizedTest
  @CsvSource({"windows-1252, café", "windows-1252, tea", "UTF-16, café", "UTF-16LE, tea"})
  void textOfThatEncodingIs(String encoding, String key) throws IOException {
    TableFile file = site.sheet("");
    Files.writeString(file.content(), "k,v\n" + key + ",1", Charset.forName(encoding));
    u0.load(file, "add --encoding " + encoding);
    assertThat(site.sureValues()).isEqualTo(key + "=1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "5.01235E+12",
        "5,01E+12",
        "5.0123456789E+018",
        "#N/A",
        "#REF!",
        "#¿NOMBRE?",
        "#ДЕЛ/0!",
        "#NV",
        "Err:502",
        "#####"
      })
  void aLostCellIsNoPartOfAKey(String cell) throws IOException {
    assertThat(u0.refusal(site.table("k;j;v~depot;" + cell + ";1"), "add --key k&j"))
        .contains("line 2: the key (j) is \"" + cell);
  }

  @ParameterizedTest
  @CsvSource({
    "007, 7",
    "depot/007, depot/7",
    "+9771234, 9771234",
    "1.10, 1.1",
    "123456789012345678, 123456789012345000",
    "3-4, 4-Mar",
    "3/4, 03/04/27",
    "SEPT2, Sep-02",
    "café, cafÃ©",
    "вода, ????"
  })
  void aVersionWithAChangedKeyIsRefusedUnlessThatIsMeant(String key, String saved)
      throws IOException {
    for (String options : new String[] {"add --sheet stock", "set --sheet reports"}) {
      u0.load(key + ",100", options);
      assertThat(u0.refusal(saved + ",100~tents,5", options)).contains("A spreadsheet may have");
      assertThat(u0.load(saved + ",100~tents,5", options + " --new-version").changed()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"008,100", "007,100~7,5", "#7,100~NA,5~5E12,1"})
  void otherChangesOfKeysPass(String rows) throws IOException {
    u0.load("007,100", "add --sheet s");
    assertThat(u0.load(rows, "add --sheet s").changed()).isTrue();
  }
}
