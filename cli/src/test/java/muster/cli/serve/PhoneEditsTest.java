package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.api.secret.Encrypter;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.depot.phone.ChoiceList;
import muster.depot.phone.DeviceNumbers;
import muster.depot.phone.FormFolder;
import muster.depot.phone.SubmissionRecords;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Forms that a phone edits and sends again. */
class PhoneEditsTest extends OnGateways {
  @Test
  void aSubmissionCountsOnceAtAnyUnitAndAnEditReplacesIt() throws Exception {
    start(0);
    start(1);
    Phone phone = phone(0, "a");
    Phone elsewhere = phone(1, "a");
    String[] answers = {
      "depot=d",
      "item=water",
      "amount=40",
      "another",
      "item=water",
      "amount=40",
      "another",
      "item=rice",
      "amount=7"
    };
    String twice = fill(phone, "delivery", answers).xml();
    for (Phone each : List.of(phone, phone, elsewhere)) {
      each.send(twice).is(201, "Saved");
    }
    assertThat(written(0)).isEqualTo(4);
    assertThat(value("supply", "d/water").asInt()).isEqualTo(80);
    assertThat(value("delivery", "d")).hasSize(1);
    phone.send(twice.replace(">7<", ">8<")).is(409, "Another submission");

    String first = fill(phone, "delivery", answers).xml();
    String second = edit(first).replace(">rice<", ">fuel<");
    String third = edit(second).replace(">40<", ">1<");
    for (String xml : List.of(first, second, third, second, first)) {
      phone.send(xml).is(201, "Saved");
    }
    elsewhere.send(third).is(409, "the unit that took");
    assertThat(Stream.of("d/water", "d/rice", "d/fuel").map(key -> value("supply", key).asInt()))
        .containsExactly(82, 7, 7);
    assertThat(value("delivery", "d"))
        .filteredOn(entry -> !entry.path("superseded").asBoolean())
        .hasSize(2);
  }

  @Test
  void anEditAfterADeniedOneReplacesWhatStillCounts() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    String first = fill(phone, "delivery", "depot=d", "item=rice", "amount=100").xml();
    String moved = edit(first).replace(">d<", ">e<");
    phone.send(first).is(201, "Saved");
    phone.send(moved).is(201, "Saved");
    publish("set", "--writes=delivery:d,supply:d/", "--keep=2");
    eventually(() -> phone.send(moved).status(), status -> status == 403);

    phone.send(edit(moved).replace(">e<", ">d<")).is(201, "Saved");

    assertThat(query("supply", "d/rice").at("/results/0/value").asInt()).isEqualTo(100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"road", "casualty"})
  void onlyAnEditThatChangesAnOlderReportContestsANewerOne(String kind) throws Exception {
    FormFolder.create(temp.resolve("forms"));
    String rules =
        "{'records': [{'kind': '%s', 'key': '{tag}', 'op': 'set', 'value': '{triage}', 'attach': ['photo']}]}"
            .formatted(kind);
    Files.writeString(temp.resolve("forms/casualty.json"), rules.replace('\'', '"'));
    start(0);
    Phone phone = phone(0, "a");
    Map<String, byte[]> files = Map.of("1.jpg", photo(1, 9000));
    String older =
        dated(
            2020, fill(phone, "casualty", "site=w", "tag=1", "triage=minor", "photo=1.jpg").xml());
    String newer = dated(2021, fill(phone, "casualty", "site=w", "tag=1", "triage=delayed").xml());
    phone.send(older, files).is(201, "Saved");
    phone.send(newer).is(201, "Saved");

    String unchanged = dated(2022, edit(older));
    phone.send(unchanged, files).is(201, "Saved");
    phone.send(unchanged, files).is(201, "Saved");
    assertThat(value(kind, "1").asText()).isEqualTo("delayed");
    assertThat(value(SubmissionRecords.UNCHANGED, "a")).hasSize(1);
    assertThat(written(0)).isEqualTo(3);

    phone.send(edit(unchanged).replace(">minor<", ">immediate<"), files).is(201, "Saved");
    assertThat(query(kind, "1").at("/results/0/candidates").findValuesAsText("value"))
        .containsExactly("delayed", "immediate");
  }

  @Test
  void anEditThatChangesNothingContestsNothingAfterACarry() throws Exception {
    startWithTriageAsASet();
    Phone phone = phone(0, "a");
    String older = dated(2020, fill(phone, "casualty", "site=w", "tag=1", "triage=minor").xml());
    String newer = dated(2021, fill(phone, "casualty", "site=w", "tag=1", "triage=delayed").xml());
    phone.send(older).is(201, "Saved");
    String mended = edit(older).replace(">minor<", ">immediate<");
    phone.send(mended).is(201, "Saved");
    phone.send(newer).is(201, "Saved");
    kill(0);
    moveToNewKey();
    start(0);

    String unchanged = dated(2022, edit(mended));
    phone(0, "a").send(unchanged).is(201, "Saved");
    assertThat(value("casualty", "w/1").asText()).isEqualTo("delayed");

    phone(0, "a").send(edit(unchanged).replace(">immediate<", ">minor<")).is(201, "Saved");
    assertThat(query("casualty", "w/1").at("/results/0/candidates").findValuesAsText("value"))
        .containsExactly("delayed", "minor");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editsReplaceAFormThatWasEncryptedLateAndAlsoAfterACarry(boolean keepsAll) throws Exception {
    Path change = temp.resolve("change");
    muster("roster", "kind", cluster.folder.authority(), "delivery", "--erasable", "-o", change)
        .exitedWith(0);
    IntStream.range(0, 3).forEach(hub -> cluster.hub(hub).close());
    start(0, "0s");
    Phone phone = phone(0, "a");
    List<String> versions = new ArrayList<>();
    versions.add(fill(phone, "delivery", "depot=d0", "item=water", "amount=40").xml());
    for (int next = 1; next < 5; next++) {
      versions.add(edit(versions.getLast()).replace(">d" + (next - 1) + "<", ">d" + next + "<"));
    }
    phone.send(versions.get(0)).is(503, "Not saved yet");
    phone.send(versions.get(1)).is(503, "Not saved yet");
    kill(0);
    for (int hub = 0; hub < 3; hub++) {
      cluster.start(hub, UnaryOperator.identity());
    }
    muster("roster", "submit", cluster.folder.hub(0), change, "--wait=60s").exitedWith(0);
    for (int hub = 0; hub < 3; hub++) {
      cluster.awaitCurrent(hub);
    }
    start(0);
    for (String xml : versions.subList(1, 4)) {
      phone.send(xml).is(201, "Saved");
    }
    assertDeliveredOnlyTo(3);

    kill(0);
    moveToNewKey(keepsAll ? written(0) : 0);
    start(0);
    phone = phone(0, "a");
    for (String xml : versions) {
      phone.send(xml).is(201, "Saved");
    }
    assertDeliveredOnlyTo(4);
  }

  private void assertDeliveredOnlyTo(int last) {
    for (int depot = 0; depot <= last; depot++) {
      assertThat(value("supply", "d" + depot + "/water").asInt()).isEqualTo(depot == last ? 40 : 0);
      assertThat(value("delivery", "d" + depot))
          .filteredOn(entry -> !entry.path("superseded").asBoolean())
          .hasSize(depot == last ? 1 : 0)
          .allMatch(entry -> entry.has("protection"));
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/edit-repeats-report-that-040-encrypted.md",
      withExceptions = AssertionError.class)
  void norDoesOneOfAReportThat040Encrypted() throws Exception {
    startWithTriageAsASet();
    Phone phone = phone(0, "a");
    String older = dated(2020, fill(phone, "casualty", "site=w", "tag=1", "triage=minor").xml());
    String newer = dated(2021, fill(phone, "casualty", "site=w", "tag=1", "triage=delayed").xml());
    kill(0);
    long millis = Instant.parse("2020-01-05T08:00:00Z").toEpochMilli();
    var device =
        new Device(new DeviceNumbers(temp.resolve("numbers")).of("a", false), millis, null);
    String id = "phone/a/" + idOf(older) + "/1";
    byte[] value = "\"minor\"".getBytes(UTF_8);
    FieldRecord plain =
        FieldRecord.of("casualty", "w/1", Op.SET, millis, id, List.of(), value, new byte[0])
            .with(Details.NONE.withName(idOf(older)).withDevice(device));
    try (Unit unit = Unit.open(cluster.folder.unit(0), UnitOptions.defaults())) {
      var encrypter = new Encrypter(unit.folder().key());
      var rule = Objects.requireNonNull(unit.roster().protection("casualty"));
      FieldRecord stored =
          encrypter.encrypt(plain, rule, List.of(), List.of(), encrypter.shortDigest(plain));
      unit.appendCarried(unit.end(), List.of(stored).iterator());
    }
    start(0);
    phone(0, "a").send(newer).is(201, "Saved");
    kill(0);
    moveToNewKey();
    start(0);

    phone(0, "a").send(dated(2022, edit(older))).is(201, "Saved");

    assertThat(value("casualty", "w/1").asText()).isEqualTo("delayed");
  }

  @Test
  void aClosureOutlastsOlderReportsTheirEditsAndTheirLatePhotos() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    String open =
        dated(2020, fill(phone, "road", "unlisted=R1", "state=open", "photo=1.jpg").xml());
    String closed = dated(2021, fill(phone, "road", "unlisted=R1", "state=closed").xml());
    Map<String, byte[]> files = Map.of("1.jpg", photo(1, 9000));
    phone(0, "b").send(closed).is(201, "Saved");

    phone.send(open).is(422, "without 1 file");
    assertContested("R1", "closed");
    for (String xml : List.of(open, dated(2022, edit(open)))) {
      phone.send(xml, files).is(201, "Saved");
      assertContested("R1", "closed");
    }
    phone.send(edit(open).replace(">R1<", ">R2<"), files).is(201, "Saved");
    assertThat(value("road", "R1").path("state").asText()).isEqualTo("closed");
    phone.send(edit(closed).replace(">R1<", ">R3<")).is(201, "Saved");
    assertThat(value("road", "R1").isMissingNode()).isTrue();

    phone
        .send(dated(2999, fill(phone, "road", "unlisted=R3", "state=open").xml()))
        .is(201, "Saved");
    assertContested("R3", "open");
  }

  @Test
  void anEditOrASlowClockThatDisagreesContestsAKeyUntilItIsResolved() throws Exception {
    start(0);
    Phone a = phone(0, "a");
    Phone b = phone(0, "b");
    String older = dated(2020, fill(a, "road", "unlisted=R1", "state=open").xml());
    String newer = dated(2021, fill(b, "road", "unlisted=R1", "state=open").xml());
    String later = dated(2022, fill(b, "road", "unlisted=R1", "state=open").xml());
    String slow = dated(2019, fill(a, "road", "unlisted=R1", "state=closed").xml());
    String closure = edit(older).replace(">open<", ">closed<");
    b.send(newer).is(201, "Saved");
    a.send(older).is(201, "Saved");
    assertThat(value("road", "R1").path("state").asText()).isEqualTo("open");

    a.send(closure).is(201, "Saved");
    assertContested("R1", "open");
    b.send(edit(newer)).is(201, "Saved");
    assertContested("R1", "open");

    phone(0, "c").send(later).is(201, "Saved");
    assertContested("R1", "open");
    Path hub = cluster.folder.hub(1);
    var list = new ByteArrayOutputStream();
    ChoiceList.write(HubClient.open(hub), "road", InputStream.nullInputStream(), list);
    assertThat(list.toString(UTF_8)).contains("closed", "(contested)");
    Path dispatcher = cluster.folder.unit(2);
    assertThat(
            muster(
                    "decide",
                    dispatcher,
                    "--hub",
                    hub,
                    "--ref",
                    "T",
                    "--require",
                    "road:R1:state=open",
                    "--json")
                .json()
                .toString())
        .contains("it is contested");
    muster(
            "resolve",
            dispatcher,
            "--hub",
            hub,
            "--kind",
            "road",
            "--key",
            "R1",
            "--value",
            "{\"state\":\"open\"}",
            "--fresh",
            "60s")
        .exitedWith(0);
    a.send(edit(closure)).is(201, "Saved");
    assertThat(value("road", "R1").path("state").asText()).isEqualTo("open");

    a.send(slow).is(201, "Saved");
    assertContested("R1", "open");
  }

  @Test
  void anEditReplacesEarlierEditsAndKeepsItsPlaceBeforeACount() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    String first = dated(2020, fill(phone, "delivery", "depot=d", "item=rice", "amount=100").xml());
    phone.send(first).is(201, "Saved");
    muster(
            "count",
            cluster.folder.unit(2),
            "--hub",
            cluster.folder.hub(0),
            "--kind",
            "supply",
            "--key",
            "d/water",
            "--value",
            100)
        .exitedWith(0);

    phone.send(edit(first).replace(">rice<", ">fuel<")).is(201, "Saved");
    phone.send(dated(2999, edit(first)).replace(">rice<", ">water<")).is(201, "Saved");

    assertThat(value("supply", "d/fuel").asInt(-1)).isZero();
    assertThat(query("supply", "d/water").path("doubts").toString()).contains("crossed_count");
  }

  private void moveToNewKey() throws IOException {
    moveToNewKey(0);
  }

  private void moveToNewKey(int kept) throws IOException {
    Path unit = cluster.folder.unit(0);
    Path old = Files.move(unit, temp.resolve("old"));
    Path request = temp.resolve("request");
    Path change = temp.resolve("change");
    muster("keygen", unit, "-o", request).exitedWith(0);
    publish("revoke", "--keep=" + kept);
    muster(
            "roster",
            "add",
            cluster.folder.authority(),
            "--name=u0",
            "--request",
            request,
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", cluster.folder.hub(0), change, "--wait=60s").exitedWith(0);
    muster("join", unit, "--trust", cluster.folder.trust(), "--roster", change).exitedWith(0);
    muster("carry", old, unit, "--wait=60s").exitedWith(0);
  }
}
