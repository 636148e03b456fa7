package muster.client.sheet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import muster.proof.log.Details;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordRole;
import muster.proof.merge.Citations;
import muster.proof.merge.Refs;
import muster.proof.merge.TakeIds;
import muster.proof.roster.RosterChange.ProtectKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads that are in a ledger, and on record in some other way too. */
class CitedLoadsTest extends OnAnImportSite {
  private static final String LEDGER = "add --sheet s";

  @ParameterizedTest
  @CsvSource({
    "Waybill No,100234,true,''",
    "note,WB-101,false,''",
    "waybill,wb-101,true,' --time t'"
  })
  void aWaybillThatAFormHasTooIsInDoubt(
      String column, String waybill, boolean formIsFirst, String options) throws IOException {
    TableFile file =
        site.table(
            "k,v,t,%s~water,100,2027-01-05,%s~rice,7,2027-01-05,%2$s".formatted(column, waybill));
    if (!formIsFirst) {
      u0.load(file, LEDGER + options);
    }
    u1.deliver("water", 100, waybill.toUpperCase(Locale.ROOT));
    u0.load(file, LEDGER + options);
    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @CsvSource({"WB 8821,water", "WB8821,water", "WB-08821,water", "WB 8822,''", "GRN 8821,''"})
  void soIsOneWithOtherPunctuationOrZerosAndNoOther(String cell, String doubted)
      throws IOException {
    u1.deliver("water", 50, "WB-8821");

    u0.load(site.table("k,v,waybill~water,50," + cell), LEDGER);

    assertThat(String.join("", site.doubts())).isEqualTo(doubted);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --name-by waybill", " --time t"})
  void twoClerksEqualLoadsAreNotTakenForOne(String options) throws IOException {
    String rows = "k,v,t,waybill~rice,7,2027-01-05,WB-100~water,100,2027-01-05,";
    u0.load(site.table(rows + "WB-107"), LEDGER + options);
    TableFile other = site.table(rows + "WB-108");
    assertThat(u1.refusal(other, LEDGER + options + " --hub")).contains("\"water\" 100", "(by u0");
    u1.load(other, LEDGER + options);
    assertThat(site.doubts()).containsExactly("water");
    u1.agree(site.table(rows + "WB-108~water,100,2027-01-05,WB-107"), LEDGER + options + " --hub");
    assertThat(site.sureValues()).isEqualTo("rice=7 water=200");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noOtherCellIsStoredAndNoneOfAProtectedKind(boolean isProtected) throws IOException {
    TableFile file =
        site.table(
            "k,v,Beneficiary ref,Truck driver phone,note,waybill~water,100,AB-7731,9841234567,truck driver 555,55012");
    if (isProtected) {
      site.change(ProtectKind.erasable(ImportSite.KIND, List.of()));
      assertThat(u0.refusal(file, LEDGER)).contains("\"waybill\" seems to number the loads");
    }
    u0.agree(file, LEDGER);

    String blob = new String(u0.log.getFirst().blob(), UTF_8);
    assertThat(blob.lines().skip(1))
        .isEqualTo(isProtected ? List.of() : List.of("#" + Citations.digestOf("55012")));
  }

  @ParameterizedTest
  @CsvSource({"u1,' --hub',false", "u0,'',false", "u1,' --hub',true"})
  void aNumberInAnyColumnIsComparedWithTheLoadsOnRecord(
      String driver, String options, boolean isProtected) throws IOException {
    if (isProtected) {
      site.change(ProtectKind.erasable(ImportSite.KIND, List.of()));
    }
    String rows = "k,v,Note no.~rice,7,DN-55012~water,30,DN-55011";
    site.unit(driver).deliver("water", 100, "DN-55012");
    u0.load(site.table(rows), LEDGER + options);

    TableFile grown = site.table(rows + "~water,100,dn-55012");
    assertThat(u0.refusal(grown, LEDGER + options))
        .containsOnlyOnce("on record already")
        .contains("Line 4 has a number in \"Note no.\"", "--name-by");
  }

  @ParameterizedTest
  @CsvSource({"true,''", "false,''", "true,' --time t'", "false,' --time t'"})
  void aNamedIssueWithTheRefOfATakeInAnotherCellIsInDoubt(boolean takeIsFirst, String options)
      throws IOException {
    String naming = LEDGER + " --name-by waybill" + options;
    String rows =
        "k,v,t,waybill,truck~water,100,2027-01-05,WB-11,~rice,9,2027-01-05,WB-12,TRUCK-17"
            + "~rice,-2,2027-01-06,WB-13,TRUCK-17~water,-30,2027-01-06,WB-14,TRUCK-17";
    if (!takeIsFirst) {
      u0.load(site.table(rows), naming);
      assertThat(site.sureValues()).isEqualTo("rice=7 water=70");
    }
    String id = TakeIds.ofSubtraction("TRUCK-17", ImportSite.KIND, "water");
    u1.write(
        FieldRecord.of(
            ImportSite.KIND,
            "water",
            Op.ADD,
            site.tick(),
            id,
            List.of(),
            "-30".getBytes(UTF_8),
            new byte[0],
            Details.NONE.withRole(RecordRole.TAKE)));
    u0.load(site.table(rows), naming);
    assertThat(site.doubts()).containsExactly("water");
    u0.load(site.table(rows + "~oil,1,2027-01-07,WB-15,"), naming);
    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @CsvSource({"Truck 17,'',true", "truck-017,' --name-by waybill',true", "TRUCK-18,'',false"})
  void soIsAnIssueWithThatRefInAnotherSpelling(String cell, String options, boolean isDoubted)
      throws IOException {
    takeUnderTruck17();

    u0.load(site.table("k,v,waybill,truck~water,-30,WB-14," + cell), LEDGER + options);

    assertThat(site.doubts()).containsExactlyElementsOf(isDoubted ? List.of("water") : List.of());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/issue-with-ref-in-other-spelling-counts-twice.md",
      withExceptions = AssertionError.class)
  void orWithJustItsNumberAndItsAmount() throws IOException {
    takeUnderTruck17();

    u0.load(site.table("k,v,truck~water,-30,17"), LEDGER);

    assertThat(site.doubts()).containsExactly("water");
  }

  private void takeUnderTruck17() throws IOException {
    u1.deliver("water", 100, "WB-11");
    u1.write(
        FieldRecord.of(
            ImportSite.KIND,
            "water",
            Op.ADD,
            site.tick(),
            TakeIds.ofSubtraction("TRUCK-17", ImportSite.KIND, "water"),
            List.of(),
            "-30".getBytes(UTF_8),
            Refs.Marks.of("TRUCK-17", BigInteger.valueOf(30)).blob(),
            Details.NONE.withRole(RecordRole.TAKE)));
  }

  @Test
  void aNamedIssueOfAProtectedKindCitesNothing() throws IOException {
    site.change(ProtectKind.erasable(ImportSite.KIND, List.of()));
    u0.load(
        site.table("k,v,waybill,truck~water,-30,WB-14,TRUCK-17"), LEDGER + " --name-by waybill");
    assertThat(u0.log.getFirst().blob()).isEmpty();
  }

  @Test
  void twoIssuersMayHaveOneNumber() throws IOException {
    u0.load(
        site.table("k,v,from,waybill~water,100,WFP,1001~water,30,UNICEF,1001"),
        LEDGER + " --name-by from,waybill");
    assertThat(site.sureValues()).isEqualTo("water=130");
  }

  @Test
  void aWaybillWithLettersMayHaveALineOfZeros() throws IOException {
    u0.load(site.table("k,v,w,line~water,100,WB-3,00"), "add --name-by w,line");
    assertThat(u0.log.getFirst().details().name()).isEqualTo("WB-3/00");
  }

  @Test
  void anEqualLoadUnderAnotherWaybillIsNotTakenForAnEditedRow() throws IOException {
    u0.load(site.table("k,v,waybill~water,50,WB-101"), LEDGER);
    u0.count("water", 50);
    u0.agree(site.table("k,v,waybill~rice,50,WB-101~water,50,WB-102"), LEDGER);
    assertThat(site.values()).isEqualTo("rice=50 water=100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"waybill", "waybill --time t", "waybill,truck"})
  void aRenamedRowIsInDoubtWhileAFormHasItsOldName(String naming) throws IOException {
    String rows = "k,v,t,truck,waybill~rice,5,2027-01-05,K1,WB-700~water,60,2027-01-05,K1,";
    u1.deliver("water", 60, "WB-806");
    u0.load(site.table(rows + "WB-806"), LEDGER + " --name-by " + naming.replace(",truck", ""));
    assertThat(site.sureValues()).isEqualTo("rice=5 water=60");
    String renamed = rows + (naming.contains("truck") ? "WB-806" : "WB-860");
    u0.agree(site.table(renamed), LEDGER + " --name-by " + naming);
    assertThat(site.doubts()).containsExactly("water");
    u0.trim();
    u0.load(
        site.table(renamed + "~oil,1,2027-01-05,K1,WB-900"), LEDGER + " --hub --name-by " + naming);
    assertThat(site.doubts()).containsExactly("water");
  }
}
