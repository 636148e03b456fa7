package muster.client.sheet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import muster.proof.log.Count;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Files of what was found on the shelves. */
class CountSheetsTest extends OnAnImportSite {
  private static final String COUNT = "count --seen";

  @BeforeEach
  void deliver() throws IOException {
    u0.load("water,500~rice,70~oil,9", "add --sheet delivery");
    site.prove();
  }

  @Test
  void itStatesEachSumAndCountsOnceAtAnyUnit() throws IOException {
    TableFile found = site.sheet("water,430~rice,0~tents,4");
    u1.load(found, COUNT);
    u0.load("water,200", "add --sheet later");
    assertThat(u1.load(found, COUNT).changed()).isFalse();
    u0.load(found, COUNT);
    assertThat(site.sureValues()).isEqualTo("oil=9 rice=0 tents=4 water=630");
  }

  @Test
  void itIsCorrectedAndUndoneAsAnySheet() throws IOException {
    u1.load("water,43~rice,60", COUNT + " --sheet shelves");
    u1.agree("water,430", COUNT + " --sheet shelves");
    assertThat(site.sureValues()).isEqualTo("oil=9 rice=70 water=430");
    u1.undo("--sheet shelves");
    assertThat(site.sureValues()).isEqualTo("oil=9 rice=70 water=500");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --sheet shelves --new-version"})
  void theSameAmountsAfterAnotherProofAreAnotherCount(String options) throws IOException {
    TableFile found = site.sheet("water,430");
    u1.load(found, COUNT + options);
    u0.load("water,200", "add --sheet later");
    site.prove();
    assertThat(u1.refusal(found, COUNT + options))
        .contains("line 2", "before the proof", "--older keep");
    u1.load(site.resaved(found), COUNT + options);
    assertThat(site.sureValues()).endsWith("water=430");
  }

  @Test
  void aDeliveryDuringTheCountingIsInDoubt() throws IOException {
    u0.load("water,200", "add --sheet later");
    u1.load("water,430~rice,60", COUNT);
    assertThat(site.doubts()).containsExactly("water");
  }

  @Test
  void soIsOneOnTheDayOfACountThatHasOnlyADate() throws IOException {
    u0.load("water,200", "add --sheet later");
    u1.load(site.table("k,v,t~water,430,2027-02-01"), COUNT + " --time t --older keep");
    assertThat(site.doubts()).containsExactly("water");
  }

  @ParameterizedTest
  @ValueSource(strings = {"2027-02-02", "2027-02-02 00:00"})
  void aCountOfADayAfterItsProofMayHaveEndedAtAnyTimeOfThatDay(String date) throws IOException {
    site.pass(Duration.ofHours(33));
    u0.load("water,200", "add --sheet morning");
    site.pass(Duration.ofDays(1));
    u0.load("rice,5", "add --sheet next-day");
    u1.load(site.table("k,v,t~water,430,%1$s~rice,60,%1$s".formatted(date)), COUNT + " --time t");
    assertThat(site.doubts()).containsExactly("water");
  }

  @Test
  void butNotAfterItsFileWasSaved() throws IOException {
    site.pass(Duration.ofHours(33));
    TableFile found = site.table("k,v,t~water,430,2027-02-02");
    u0.load("water,200", "add --sheet later");
    u1.load(found, COUNT + " --time t");
    assertThat(site.sureValues()).endsWith("water=630");
    assertThat(u1.load(site.resaved(found), COUNT + " --time t").changed()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " --time t"})
  void aHubDatesTheCountsOfADeskWhoseClockIsSlow(String options) throws IOException {
    site.pass(Duration.ofHours(33));
    u0.load("water,200", "add --sheet during");
    u1.slowMillis = Duration.ofMinutes(5).toMillis();
    TableFile found = site.table("k,v,t~water,700,2027-02-02~rice,60,2027-02-02");
    site.pass(Duration.ofHours(1));
    u0.load("rice,5", "add --sheet after");
    u1.load(savedAt(found, found.savedMillis() - u1.slowMillis), COUNT + " --hub" + options);
    assertThat(site.doubts()).containsExactly("water");
    assertThat(site.values()).contains("rice=65");
  }

  @ParameterizedTest
  @ValueSource(strings = {" --sheet shelves", " --sheet shelves --time t"})
  void mendingOneFigureLeavesTheOtherCountsAsOldAsTheyWere(String options) throws IOException {
    site.pass(Duration.ofHours(33));
    String rows =
        "k,v,t~water,430,2027-02-02~oil,8,2027-02-02~tents,4,2027-02-02~rice,%d,2027-02-02";
    u1.load(site.table(rows.formatted(6)), COUNT + options);
    Count seen = site.proved;
    long seenMillis = site.provedMillis;
    u0.load("water,-30", "add --sheet issued");
    u0.count("oil", 7);
    u1.count("tents", 3);
    site.proved = seen;
    site.provedMillis = seenMillis;
    u1.load(site.table(rows.formatted(60)), COUNT + options);
    assertThat(site.sureValues()).isEqualTo("oil=7 rice=60 tents=3 water=400");
  }

  @Test
  void aMendedFileWithNoNameMustSayWhatItReplaces() throws IOException {
    String replaces =
        "--replaces " + u1.load(site.table("s.csv", "k,v~water,430~rice,6"), COUNT).id();
    TableFile mended = site.table("s.csv", "k,v~water,430~rice,60");
    assertThat(u1.refusal(mended, COUNT)).contains(replaces);
    u1.load(mended, COUNT + " " + replaces);
    assertThat(site.sureValues()).isEqualTo("oil=9 rice=60 water=430");
  }

  @Test
  void countsThatOnlyAHubStillHasKeepTheirTimesToo() throws IOException {
    u1.load("water,430~rice,6", COUNT + " --sheet shelves");
    u0.load("water,-30", "add --sheet issued");
    u1.trim();
    u1.load("water,430~rice,60", COUNT + " --sheet shelves --hub");
    assertThat(site.sureValues()).isEqualTo("oil=9 rice=60 water=400");
  }

  @Test
  void theNextStocktakeTakesBackNoCountOfTheLast() throws IOException {
    u1.load("water,430~rice,40", COUNT + " --sheet shelves");
    site.prove();
    assertThat(u1.refusal("water,400", COUNT + " --sheet shelves")).contains("a name of its own");
  }

  @Test
  void anEarlierStocktakeHidesNoLaterOne() throws IOException {
    TableFile earlier = site.sheet("water,430~rice,60");
    u1.load("water,400", COUNT);
    assertThat(u1.refusal(earlier, COUNT)).contains("would hide a later report");
    u1.load(earlier, COUNT + " --older skip");
    assertThat(site.sureValues()).isEqualTo("oil=9 rice=60 water=400");
  }

  @Test
  void itNeedsAProofAndOneRowForEachKey() throws IOException {
    assertThat(u1.refusal("water,1", "count")).contains("--seen");
    assertThat(u1.refusal("water,1", "add --seen")).contains("--seen does nothing");
    assertThat(u1.refusal("water,1~water,2", COUNT)).contains("line 3", "repeated");
    assertThat(u1.refusal("water,1~rice,2~Total,3", COUNT)).contains("looks like a total");
  }
}
