package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row that was hidden by hand is asked about once, unless it counts already. */
class HiddenLinesTest extends OnAnImportSite {
  private static final String LEDGER = "add --sheet s";
  private static final String ONLY_WATER =
      "<autoFilter ref='A1:B4'><filterColumn colId='0'><filters><filter val='Water'/></filters>"
          + "</filterColumn></autoFilter>";

  private final WorkbookWriter book = new WorkbookWriter();

  private TableFile workbook(String rows) throws IOException {
    return book.write(site.table("stock.xlsx", ""), rows);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LEDGER,
        LEDGER + " --time t",
        LEDGER + " --name-by w",
        "add --name-by w",
        "set --sheet s",
        "set",
        "set --time t",
        "log --sheet s"
      })
  void onlyANewOneIsListedAndOnlyOnce(String options) throws IOException {
    u0.load(workbook("k,v,t,w~a,#100,2027-01-02,WB-11"), options);
    String rows = "k,v,t,w~^a,#100,2027-01-02,WB-11~b,#7,2027-01-03,WB-12";
    u0.load(workbook(rows), options);

    rows += "~^c,#50,2027-01-04,WB-13";
    TableFile file = workbook(rows);
    assertThat(u0.refusal(file, options)).contains("Line 4 is hidden").doesNotContain("Line 2");
    u0.agree(file, options);
    assertThat(u0.load(workbook(rows + "~d,#9,2027-01-05,WB-14"), options).changed()).isTrue();
  }

  @Test
  void soIsOneInAFirstImport() throws IOException {
    assertThat(u0.refusal(workbook("k,v~water,#100~^water,#50~^rice,#0"), LEDGER))
        .contains("Line 3 is hidden")
        .doesNotContain("Line 4");
  }

  @Test
  void aCopyOfAnOldRowIsNew() throws IOException {
    u0.load(workbook("k,v~water,#100"), LEDGER);

    assertThat(u0.refusal(workbook("k,v~water,#100~^water,#100"), LEDGER))
        .contains("Line 3 is hidden");
    u0.load(workbook("k,v~^water,#100~water,#100"), LEDGER);
    assertThat(site.sureValues()).isEqualTo("water=200");
  }

  @Test
  void anOldRowIsKnownThoughTheOutboxHasDroppedIt() throws IOException {
    u0.load(workbook("k,v~water,#100"), LEDGER);
    u0.trim();

    u0.load(workbook("k,v~^water,#100~water,#30"), LEDGER);
    assertThat(site.sureValues()).isEqualTo("water=130");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilterIsOnlyAView(boolean isOfATable) throws IOException {
    book.table = ONLY_WATER;
    book.after = isOfATable ? "<tableParts><tablePart id='table'/></tableParts>" : ONLY_WATER;

    assertThat(u0.refusal(workbook("k,v~water,#100~^rice,#7~^water,#50~^rice,#2"), LEDGER))
        .contains("Line 4 is hidden", "Line 5 is hidden")
        .doesNotContain("Line 3");
    u0.load(workbook("k,v~water,#100~^rice,#7"), LEDGER);
    assertThat(site.sureValues()).isEqualTo("rice=7 water=100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<autoFilter ref='A1:B4'/>",
        "<customSheetViews><customSheetView>" + ONLY_WATER + "</customSheetView></customSheetViews>"
      })
  void oneThatIsNotInUseHidesNothing(String filter) throws IOException {
    book.after = filter;

    assertThat(u0.refusal(workbook("k,v~water,#100~^rice,#7"), LEDGER))
        .contains("Line 3 is hidden");
  }
}
