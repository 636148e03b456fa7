package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Imports that have a right answer, and do not get it yet. */
class OpenImportBugsTest extends OnAnImportSite {
  @Test
  @ExpectedToFail(
      value = "journal/bugs/column-of-ticks-doubts-one-ledger.md",
      withExceptions = AssertionError.class)
  void oneFileAtTwoUnitsCountsOnceThoughOneCopyHasAColumnOfRemarks() throws IOException {
    u0.load("water,100~rice,7", "add --sheet ledger");
    u1.load(site.table("v,k,remark~7,rice,damp~100,water,late"), "add --sheet ledger");

    assertThat(site.sureValues()).isEqualTo("rice=7 water=100");
  }
}
