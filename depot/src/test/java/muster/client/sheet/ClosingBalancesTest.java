package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Ledgers that state each key's balance among their loads. */
class ClosingBalancesTest extends OnAnImportSite {
  private static final String LOADS =
      "w,k,v~WB-11,water,504~WB-12,water,-41~WB-13,rice,71~WB-14,rice,-12";

  @ParameterizedTest
  @CsvSource({
    "Stock on hand,' --name-by w'",
    "Left in store,' --name-by w'",
    "Left in store,''",
    "'',''"
  })
  void aRowThatIsItsKeysSumIsListed(String words, String options) throws IOException {
    TableFile file = site.table(LOADS + "~%s,water,463~%1$s,rice,59".formatted(words));
    assertThat(u0.refusal(file, "add --sheet s" + options))
        .contains("Line 6 looks like a balance", "Line 7 looks like a balance");
  }

  @Test
  void soIsTheStockOnHandOfOneLoad() throws IOException {
    TableFile file = site.table(LOADS + "~WB-15,oil,30~Stock on hand,oil,30");
    assertThat(u0.refusal(file, "add --sheet s")).contains("Line 7 looks like a balance");
  }

  @Test
  void soAreSeveralKeysSumsInARowThatLackNothing() throws IOException {
    TableFile file = site.sheet("water,120~rice,37~tents,14~water,115~rice,46~water,235~rice,83");

    assertThat(u0.refusal(file, "add --sheet s"))
        .contains("Line 7 looks like a balance", "Line 8 looks like a balance");
  }

  @Test
  void aLoadThatEqualsTheSumByChanceIsNot() throws IOException {
    u0.load(site.table(LOADS), "add --sheet s --name-by w");
    u0.load(site.table(LOADS + "~WB-15,water,463"), "add --sheet s --name-by w");
    assertThat(site.sureValues()).isEqualTo("rice=59 water=926");
  }
}
