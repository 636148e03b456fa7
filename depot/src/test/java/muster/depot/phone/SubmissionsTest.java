package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import muster.api.ApiJson;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.proof.log.RecordId;
import muster.proof.merge.Candidate;
import muster.proof.merge.FormLine;
import muster.proof.merge.Keys;
import muster.proof.merge.Page;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;
import muster.testkit.ByteSearch;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Cases that {@link PhoneStory} does not draw. */
class SubmissionsTest {
  private static final Instant NOW = Instant.parse("2027-01-06T12:00:00Z");

  @TempDir Path temp;
  private ModelGateway gateway;

  @BeforeEach
  void start() throws IOException {
    CurrentForms forms = Patrol.serve(temp.resolve("forms"));
    gateway = new ModelGateway(temp, 0, Patrol.roster(false), forms, () -> NOW);
    gateway.add("a");
  }

  @Test
  void aFormThatMeetsAFullDiskMakesRoomForItsRetry() throws IOException {
    Patrol form = Patrol.of("1", "road=R", "state=closed", "seen=2027-01-05", finished(0));
    gateway.unit.isFull = true;
    Assertions.assertThrows(IOException.class, () -> send(form));

    send(form);

    assertThat(heard("R")).containsExactly("closed");
  }

  @Test
  void reportsOfOneDateAreOrderedByWhenTheyWereFinished() throws IOException {
    for (String date : List.of("2027-01-04", "2027-01-06")) {
      send(Patrol.of("b" + date, "road=" + date, "state=closed", "seen=" + date, finished(-1)));
      send(Patrol.of("a" + date, "road=" + date, "state=open", "seen=" + date, finished(-2)));
      assertThat(heard(date)).containsExactly("closed", "open");

      send(Patrol.of("c" + date, "road=" + date, "state=mended", "seen=" + date, finished(0)));
      assertThat(heard(date)).containsExactly("mended");
    }
  }

  @Test
  void aDateStartsInThePhonesZoneAndAnEditFromAnotherZoneKeepsIt() throws IOException {
    Patrol form =
        Patrol.of("1", "road=R", "state=open", "seen=2027-01-05", "finished=2027-01-05T09:00+08");
    send(form);
    send(form.edit("2", "finished=2027-01-05T19:00:00.000+05:45"));
    assertThat(gateway.unit.log)
        .filteredOn(each -> each.plain().op() == Op.SET)
        .extracting(each -> Instant.ofEpochMilli(each.plain().timeMillis()))
        .containsExactly(Instant.parse("2027-01-04T16:00:00Z"));
  }

  @Test
  void aReportOfAnEarlierDateThatIsTypedLaterEndsNone() throws IOException {
    send(Patrol.of("1", "road=R", "state=closed", "seen=2027-01-05", finished(-2)));
    send(Patrol.of("2", "road=R", "state=open", "seen=2027-01-04", finished(-1)));
    assertThat(heard("R")).containsExactly("closed", "open");
  }

  @Test
  void aReportWithNoTimeEndsNoneAndIsEndedOnlyByALaterOne() throws IOException {
    send(Patrol.of("2", "road=R", "state=closed"));
    send(Patrol.of("1", "road=R", "state=open"));
    send(Patrol.of("0", "road=R", "state=open", finished(-1)));
    assertThat(heard("R")).contains("closed");

    send(Patrol.of("3", "road=R", "state=mended", "finished=" + NOW.plusSeconds(1)));
    assertThat(heard("R")).containsExactly("mended");
  }

  @Test
  void aReportFromAClockFarAheadKeepsItsDateAndAnAmountDoesNot() throws IOException {
    send(Patrol.of("1", "road=R", "state=open", "depot=d", "amount=1", finished(24)));
    assertThat(gateway.unit.log)
        .extracting(each -> Instant.ofEpochMilli(each.plain().timeMillis()))
        .containsExactly(NOW.plusSeconds(24 * 3600), NOW);
  }

  @Test
  void anEditThatOnlyRemovesAReportTouchesNoOtherKey() throws IOException {
    Patrol form = Patrol.of("1", "road=R", "state=open", "remark=mud", finished(-1));
    send(form);
    send(form.edit("2", "remark=", finished(0)));
    assertThat(gateway.unit.log)
        .extracting(each -> each.plain().kind())
        .containsExactly("remark", "road", "phone-withdrawal");
    assertThat(gateway.unit.log.getLast().plain().supersedes())
        .containsExactly(gateway.unit.log.getFirst().id());
  }

  @Test
  void aClosureIsHeardThoughTheOnlyOtherReportIsWithdrawn() throws IOException {
    send(Patrol.of("2", "road=R", "state=closed", finished(-1)));
    send(Patrol.of("1", "road=R", "state=open", finished(-2)));
    ModelUnit office = new ModelUnit(9L << 32, gateway.unit.roster());
    List<RecordId> open = List.of(gateway.unit.log.getLast().id());
    office.append(FieldRecord.of("road", "S", Op.SET, 0, "", open, new byte[] {'1'}, new byte[0]));

    List<String> heard = heard("R", List.of(gateway.unit.log, office.log));

    assertThat(heard).contains("closed");
  }

  @Test
  void fixedContentBesideBlankAnswersIsHeardAndEndsNoReport() throws IOException {
    send(Patrol.of("1", "road=R", "state=restricted", finished(-2)));
    Path rules = temp.resolve("forms/patrol.json");
    Files.writeString(
        rules, Files.readString(rules).replace("{state}", "closed\", \"why\": \"{remark}"));

    send(Patrol.of("2", "road=R", finished(-1)));
    assertThat(heard("R")).containsExactly("restricted", "closed");

    send(Patrol.of("3", "road=R", "remark=flood", finished(0)));
    assertThat(heard("R")).containsExactly("closed");
  }

  @Test
  void aRetryUnderNewRulesWritesOnlyWhatTheyChange() throws IOException {
    Patrol form = Patrol.of("1", "road=R", "state=open", "depot=d", "amount=1", finished(0));
    send(form);
    Path rules = temp.resolve("forms/patrol.json");
    Files.writeString(rules, Files.readString(rules).replace("{state}", "{state}!"));
    send(form);
    send(form);
    assertThat(heard("R")).containsExactly("open!");
    assertThat(gateway.unit.log).hasSize(3);
  }

  @Test
  void aRevocationInTheLogEndsOnlyThePasswordThatItNames() throws IOException {
    Devices devices = new Devices(gateway.folder);
    devices.add("b", "an earlier password");
    gateway.unit.append(devices.revocationOf("b", 0));
    gateway.unit.append(devices.revocationOf("a", 0));
    gateway.add("b");
    String xml = Patrol.of("1", "road=R", "state=open").xml();
    assertThat(gateway.send("a", xml, Map.of())).isEqualTo(401);
    assertThat(gateway.send("b", xml, Map.of())).isEqualTo(201);
  }

  @Test
  void theNotesOfTheLastReleaseStillJoinEditsAndLoseTheirHashes() throws IOException {
    Patrol first = Patrol.of("1", "road=R", "state=open", finished(0));
    Patrol second = first.edit("2", "state=closed");
    String replaced = writeAsLastRelease(first, "id", "");
    writeAsLastRelease(second, "version1", replaced);
    gateway.restart();

    send(first);
    send(second);
    assertThat(gateway.unit.log).hasSize(2);
    send(first.edit("3", "state=mended"));
    assertThat(heard("R")).containsExactly("mended");
    assertThat(ByteSearch.filesWith("0ff1ce", gateway.folder)).isEmpty();
  }

  @Test
  void aSuccessorIsToldOfAFormThatOnlySuchNotesHave() throws IOException {
    writeAsLastRelease(Patrol.of("1", "road=R", "state=open", finished(0)), "id", "");
    Path note =
        gateway.folder.resolve("phones/submissions/6b/" + NotedRecord.hashOf("1") + ".id.json");
    Files.writeString(note, Files.readString(note).replace("SET", "LOG"));

    InheritedForms.pass(gateway.folder, temp.resolve("heir"), _ -> {}, Assertions::fail);

    assertThat(
            StrayRecords.beside(SubmissionNotes.folderOf(temp.resolve("heir")))
                .of(FormLine.keyOf("1")))
        .extracting(StrayRecords.Stray::id)
        .containsExactly(gateway.unit.log.getLast().id().text());
  }

  @Test
  void anEditAlsoReplacesTheRecordOfWhichTheLastReleaseNotedOnlyARepeat() throws IOException {
    Patrol form = Patrol.of("1", "road=R", "state=open", finished(0));
    writeAsLastRelease(form, "id", "");
    writeAsLastRelease(form, "id", "");
    List<RecordId> both = gateway.unit.log.stream().map(ModelUnit.Logged::id).toList();
    gateway.restart();

    send(form.edit("2", "road=S"));

    assertThat(gateway.unit.log.getLast().plain().supersedes()).hasSameElementsAs(both);
    assertThat(heard("R")).isEmpty();
  }

  @Test
  void noPhoneIsAdmittedUntilAnotherBranchHasBeenReadOnce() throws IOException {
    gateway.add("b");
    ModelUnit copy = new ModelUnit(gateway.unit.id(), gateway.unit.roster());
    copy.append(new Devices(gateway.folder).revocationOf("a", 0));
    gateway.unit.otherBranch.addAll(copy.log);
    String xml = Patrol.of("1", "road=R", "state=open").xml();

    gateway.unit.link = ModelUnit.Link.DOWN;
    assertThatIOException().isThrownBy(() -> gateway.send("a", xml, Map.of()));
    gateway.unit.link = ModelUnit.Link.UP;
    assertThat(gateway.send("a", xml, Map.of())).isEqualTo(401);
    assertThat(gateway.unit.log).isEmpty();

    gateway.unit.link = ModelUnit.Link.DOWN;
    gateway.restart();
    assertThat(gateway.send("b", xml, Map.of())).isEqualTo(503);
    assertThat(gateway.unit.log).hasSize(1);
  }

  @Test
  void deliveriesWithAPlaceholderForAWaybillAllCount() throws IOException {
    for (String waybill :
        List.of("n/a", "-", "0", "N.A.", "N/A.", "n / a", "000", "00-00", "(none)", "T.B.C.")) {
      for (String id : List.of("a" + gateway.unit.log.size(), "b" + gateway.unit.log.size())) {
        send(Patrol.of(id, "depot=d", "amount=1", "waybill=" + waybill));
      }
    }

    Query sums = new Query.Values(Keys.all("supply"), Page.FIRST);
    Result sum =
        PhoneStory.merge(sums, gateway.unit.roster(), List.of(gateway.unit.log)).getFirst();
    assertThat(((Result.Sum) sum).total()).isEqualTo(20);
  }

  @ParameterizedTest
  @CsvSource({
    "Warehouse, 000, 2, false",
    "000, 0000, 2, false",
    "WH-2, n/a, 2, false",
    "WB-3, 01, 1, false",
    "WB-3, 00, 1, true",
    "Warehouse 2, 000, 1, true",
    "2027-01-06, 000, 1, true",
    "000, 12, 1, true",
    "000, 100234, 1, true",
    "004711, 00, 1, true",
    "WH-2, pending, 1, true"
  })
  void twoFormsWhoseAnswersMayOrMayNotBeOneWaybillAreInDoubt(
      String first, String second, int sum, boolean doubted) throws IOException {
    Path rules = temp.resolve("forms/patrol.json");
    Files.writeString(rules, Files.readString(rules).replace("{waybill}", "{waybill}/{remark}"));
    for (String id : List.of("a", "b")) {
      send(Patrol.of(id, "road=R", "depot=d", "amount=1", "waybill=" + first, "remark=" + second));
    }

    Query sums = new Query.Values(Keys.all("supply"), Page.FIRST);
    assertThat(PhoneStory.merge(sums, gateway.unit.roster(), List.of(gateway.unit.log)))
        .extracting(row -> ((Result.Sum) row).total().intValueExact())
        .containsExactly(sum);
    Query doubts = new Query.Doubts(Keys.all("supply"), Page.FIRST);
    assertThat(PhoneStory.merge(doubts, gateway.unit.roster(), List.of(gateway.unit.log)))
        .hasSize(doubted ? 2 : 0);
  }

  @Test
  void aUnitThatWasLeftOnlyTheEndOfASubmissionTakesNoEditUntilItHasTheRest() throws IOException {
    Patrol first =
        Patrol.of("1", "road=R", "remark=mud", "photo=p", "depot=d", "amount=100", "waybill=W1");
    Patrol second = first.edit("2", "remark=dry");
    Patrol third = second.edit("3", "waybill=W7");
    assertThat(gateway.send("a", first.xml(), Map.of())).isEqualTo(422);
    send(first);
    send(second);
    List<ModelUnit.Logged> old = gateway.unit.log;

    for (int cutOff = 1; cutOff < old.size(); cutOff++) {
      gateway =
          new ModelGateway(
              temp, cutOff, Patrol.roster(false), Patrol.serve(temp.resolve("forms")), () -> NOW);
      gateway.add("a");
      old.subList(cutOff, old.size())
          .forEach(each ->
              gateway.unit.append(each.plain().with(each.plain().details().withOrigin(each.id()))));

      assertThat(gateway.send("a", third.xml(), third.files())).isEqualTo(409);
      send(first);
      assertThat(gateway.send("a", third.xml(), third.files())).isEqualTo(409);
      send(second);
      send(third);

      assertThat(gateway.unit.log)
          .filteredOn(each -> each.plain().op() == Op.ADD)
          .extracting(each -> each.plain().details().name() + "=" + each.plain().valueText())
          .containsExactly("W1=100", "W7=100", "W1=0");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void anEditReplacesWhatEachEarlierKeyOfItsUnitWrote(int seed) throws IOException {
    Random random = new Random(seed);
    List<List<ModelUnit.Logged>> logs = new ArrayList<>(List.of(gateway.unit.log));
    List<Patrol> versions = new ArrayList<>();
    Patrol form = Patrol.of("", "road=R");
    for (int step = 1; step <= 24; step++) {
      if (step % 6 == 0) {
        Path old = gateway.folder;
        gateway =
            new ModelGateway(
                temp, step, Patrol.roster(false), Patrol.serve(temp.resolve("forms")), () -> NOW);
        gateway.add("a");
        InheritedForms.pass(old, gateway.folder, _ -> {}, Assertions::fail);
        logs.add(gateway.unit.log);
        for (Patrol earlier : versions) {
          send(earlier);
        }
      }
      int amount = 1 + random.nextInt(2);
      form =
          form.edit(
              "id" + step,
              "depot=d" + random.nextInt(2),
              "waybill=W" + random.nextInt(2),
              "amount=" + amount,
              "remark=" + random.nextInt(2));
      versions.add(form);
      send(form);

      Query sums = new Query.Values(Keys.all("supply"), Page.FIRST);
      assertThat(
              PhoneStory.merge(sums, gateway.unit.roster(), logs).stream()
                  .mapToInt(sum -> ((Result.Sum) sum).total().intValueExact())
                  .sum())
          .isEqualTo(amount);
      for (String kind : List.of("supply", "remark")) {
        Query doubts = new Query.Doubts(Keys.all(kind), Page.FIRST);
        assertThat(PhoneStory.merge(doubts, gateway.unit.roster(), logs)).isEmpty();
      }
    }
  }

  @Test
  void aCarriedDeliveryMayComeBackUnderAnotherNumber() throws IOException {
    Patrol first = Patrol.of("1", "depot=d1", "waybill=W1", "amount=1");
    Patrol mistyped = first.edit("1b", "waybill=W0");
    Patrol moved = mistyped.edit("2", "depot=d2");
    send(first);
    send(mistyped);
    send(moved);
    List<ModelUnit.Logged> old = gateway.unit.log;
    gateway =
        new ModelGateway(
            temp, 1, Patrol.roster(false), Patrol.serve(temp.resolve("forms")), () -> NOW);
    gateway.add("a");
    old.forEach(each -> gateway.unit.append(each.plain().copyOf(each.id())));

    send(moved.edit("3", "depot=d1", "waybill=W1"));

    Query doubts = new Query.Doubts(Keys.all("supply"), Page.FIRST);
    assertThat(PhoneStory.merge(doubts, gateway.unit.roster(), List.of(old, gateway.unit.log)))
        .isEmpty();
  }

  @Test
  void aRestoredUnitKnowsAFastClockByAnEditIfTheOriginalHadNoReport() throws IOException {
    gateway.backUp();
    Patrol form = Patrol.of("1", "road=R", "remark=mud", finished(24));
    send(form);
    gateway.restore(false);

    send(form.edit("2", "state=closed", finished(25)));
    send(Patrol.of("3", "road=R", "state=open", finished(26)));

    assertThat(heard("R")).containsExactly("open");
  }

  @Test
  void aReportOnAListedKeyThatIsTidiedPutsThatKeyInDoubt() throws IOException {
    for (String key : List.of("A\u00a0B", "e\u0301")) {
      gateway.unit.append(
          FieldRecord.of("road", key, Op.SET, 0, "", List.of(), new byte[] {'1'}, new byte[0]));
      send(Patrol.of("id" + key.length(), "road=" + key, "state=closed", finished(0)));

      Query doubts = new Query.Doubts(Keys.one("road", key), Page.FIRST);
      assertThat(PhoneStory.merge(doubts, gateway.unit.roster(), List.of(gateway.unit.log)))
          .isNotEmpty();
    }
  }

  private String writeAsLastRelease(Patrol form, String index, String replaced) throws IOException {
    long millis = NOW.toEpochMilli();
    String requestId = "phone/a/" + form.id() + "/1";
    byte[] value = ("{\"state\":\"" + form.get("state") + "\"}").getBytes(UTF_8);
    List<RecordId> earlier =
        replaced.isEmpty()
            ? List.of()
            : gateway.unit.log.stream().map(ModelUnit.Logged::id).toList();
    gateway.unit.append(
        FieldRecord.of("road", "R", Op.SET, millis, requestId, earlier, value, new byte[0])
            .with(Details.NONE.withName(form.id()).withDevice(new Device(1, millis, null))));
    String written =
        """
        {"kind": "road", "key": "R", "op": "SET", "name": "%s", "time_millis": %d, "value": "?",
         "request_id": "%s", "id": "%s"}
        """
            .formatted(form.id(), millis, requestId, gateway.unit.log.getLast().id().text());
    Path folder = Files.createDirectories(gateway.folder.resolve("phones/submissions/6b"));
    Files.writeString(
        folder.resolve(NotedRecord.hashOf("1") + "." + index + ".json"),
        """
        {"id": "%s", "original": {"id": "1", "time_millis": %d, "clock_millis": %d},
         "xml_hash": "0ff1ce", "files": {"1.jpg": "0ff1ce"}, "replaced": [%s], "kept": [], "records": [%s]}
        """
            .formatted(form.id(), millis, millis, replaced, written));
    return written;
  }

  private void send(Patrol form) throws IOException {
    assertThat(gateway.send("a", form.xml(), form.files())).isEqualTo(201);
  }

  /** The states of a road's candidates, and of the reports that put it in doubt. */
  private List<String> heard(String road) {
    return heard(road, List.of(gateway.unit.log));
  }

  private List<String> heard(String road, List<List<ModelUnit.Logged>> logs) {
    Keys key = new Keys("road", road, true);
    return Stream.of(new Query.Values(key, Page.FIRST), new Query.Doubts(key, Page.FIRST))
        .flatMap(query -> PhoneStory.merge(query, gateway.unit.roster(), logs).stream())
        .flatMap(row ->
            row instanceof Result.Doubt doubt
                ? Stream.of(((Report) doubt.subject()).content())
                : ((Result.Latest) row).candidates().stream().map(Candidate::content))
        .map(content -> ApiJson.valueOf(content.valueText()).path("state").asText())
        .toList();
  }

  private static String finished(int hours) {
    return "finished=" + NOW.plusSeconds(hours * 3600L);
  }
}
