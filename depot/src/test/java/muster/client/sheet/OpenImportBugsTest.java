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

  @Test
  @ExpectedToFail(
      value = "journal/bugs/two-ledgers-that-cite-one-waybill-count-twice.md",
      withExceptions = AssertionError.class)
  void aLoadThatTwoLedgersOnlyCiteIsInDoubt() throws IOException {
    u0.load(
        site.table("k,v,waybill,line~oil,100,WB-8001,1~salt,4,WB-8002,1"),
        "add --sheet gate --name-by waybill,line");
    u1.load(
        site.table("k,v,waybill~oil,100,WB-8001~tea,3,WB-8003~tea,2,WB-8004~tea,7,WB-8005"),
        "add --sheet office");

    assertThat(site.doubts()).contains("oil");
  }
}
