package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports that have a right answer, and do not get it yet. */
class OpenImportBugsTest extends OnAnImportSite {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/hidden-row-is-imported.md",
      withExceptions = AssertionError.class)
  void aHiddenRowIsNotAddedUnasked() throws IOException {
    String hidden = "</row><row r='3' hidden='1'><c t='inlineStr'><is><t>water</t></is></c>,#50";
    TableFile file =
        new WorkbookWriter().write(site.table("stock.xlsx", ""), "k,v~water,#100," + hidden);

    assertThat(u0.refusal(file, "add --sheet ledger")).containsIgnoringCase("hidden");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/column-of-ticks-doubts-one-ledger.md",
      withExceptions = AssertionError.class)
  void oneFileAtTwoUnitsCountsOnceThoughOneCopyHasAColumnOfTicks() throws IOException {
    u0.load("water,100~rice,7", "add --sheet ledger");
    u1.load(site.table("v,k,checked~7,rice,yes~100,water,yes"), "add --sheet ledger");

    assertThat(site.sureValues()).isEqualTo("rice=7 water=100");
  }
}
