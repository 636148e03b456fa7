package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.zxing.BinaryBitmap;
import com.google.zxing.DecodeHintType;
import com.google.zxing.client.j2se.BufferedImageLuminanceSource;
import com.google.zxing.common.HybridBinarizer;
import com.google.zxing.qrcode.QRCodeReader;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.InflaterInputStream;
import javax.imageio.ImageIO;
import muster.api.ApiJson;
import muster.api.secret.Encrypter;
import muster.cli.Main;
import muster.cli.cluster.FreePorts;
import muster.cli.read.RunningCluster;
import muster.client.read.HubClient;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.depot.phone.ChoiceList;
import muster.depot.phone.CurrentForms;
import muster.depot.phone.DeviceNumbers;
import muster.depot.phone.Devices;
import muster.depot.phone.FormFolder;
import muster.depot.phone.PhoneConnections;
import muster.depot.phone.SubmissionRecords;
import muster.depot.phone.Submissions;
import muster.depot.phone.UnitPhoneLog;
import muster.depot.phone.Xml;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.Device;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.testkit.ByteSearch;
import muster.testkit.FilledForm;
import muster.testkit.PostedParts;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Phones against real hubs, through {@code muster unit} in a process of its own with a small heap.
 */
class PhonesTest {
  @TempDir Path temp;
  private RunningCluster cluster;
  private final Map<Integer, Process> gateways = new HashMap<>();
  private final List<Phone> phones = new ArrayList<>();
  private int firstPort;

  @BeforeEach
  void startHubs() throws IOException {
    cluster = new RunningCluster(temp, 4, List.of("casualty"));
    firstPort = FreePorts.consecutive(2);
  }

  @AfterEach
  void stop() {
    phones.forEach(Phone::close);
    gateways.keySet().forEach(this::kill);
    cluster.close();
  }

  @Test
  void aPhoneIsSetUpByItsCodeReportsWithAPhotoAndIsRevoked() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Files.write(
        Files.createDirectory(temp.resolve("forms/casualty-media")).resolve("tag 1+.jpg"),
        photo(0, 99_000));
    start(0);
    Path code = temp.resolve("code.png");
    muster("device", "add", cluster.folder.unit(0), "--name", "team-4", "--qr", code).exitedWith(0);
    var image = new BufferedImageLuminanceSource(ImageIO.read(code.toFile()));
    String text =
        new QRCodeReader()
            .decode(
                new BinaryBitmap(new HybridBinarizer(image)),
                Map.of(DecodeHintType.PURE_BARCODE, true))
            .getText();
    JsonNode settings =
        ApiJson.MAPPER.readTree(
            new InflaterInputStream(new ByteArrayInputStream(Base64.getDecoder().decode(text))));
    assertThat(settings.has("admin")).isTrue();
    Phone phone =
        Phone.of(
            cluster.folder.unit(0),
            settings.at("/general/server_url").asText(),
            settings.at("/general/username").asText(),
            settings.at("/general/password").asText());
    phones.add(phone);

    String xml =
        fill(
                phone,
                "casualty",
                "site=वडा-4 ",
                "tag=0017",
                "triage=minor",
                "age=31",
                "geometry=27.7 85.3 1400 5",
                "photo=फोटो.jpg")
            .xml();
    phone.send(xml, Map.of("फोटो.jpg", photo(1, 3_000_000))).is(201, "Saved");

    assertThat(temp.resolve("tag 1+.jpg")).hasBinaryContent(photo(0, 99_000));
    JsonNode entry = value("casualty", "वडा-4/0017").get(0);
    assertThat(entry.toString())
        .contains(
            "phone/team-4/",
            "\"name\":\"" + idOf(xml),
            "\"tag\":\"0017\"",
            "\"age\":31",
            "[85.3,27.7,1400]",
            "image/jpeg");
    assertThat(opened(entry)).containsExactly(Hash.of(photo(1, 3_000_000)));
    muster("device", "revoke", cluster.folder.unit(0), "--name", "team-4").exitedWith(0);
    phone.postPastOneHangUp(PostedParts.body(xml, Map.of())).is(401, "revoked");
  }

  @Test
  void aPhoneHasFewConnectionsAndLosesThemWithItsOpenRequestsWhenRevoked() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    byte[] body =
        PostedParts.body(fill(phone, "road", "unlisted=R1", "state=open").xml(), Map.of());
    List<Socket> links = new ArrayList<>();
    AtomicInteger ended = new AtomicInteger();
    for (int i = 0; i < PhoneConnections.MAX_OF_A_PHONE + 5; i++) {
      Socket link = phone.begin(body, 100);
      links.add(link);
      Thread.startVirtualThread(() -> {
        try {
          link.getInputStream().readAllBytes();
        } catch (IOException _) {
          // A reset ends it too.
        }
        ended.incrementAndGet();
      });
    }
    eventually(ended::get, count -> count >= 5);

    muster("device", "revoke", cluster.folder.unit(0), "--name", "a").exitedWith(0);
    try {
      links.getLast().getOutputStream().write(body, 100, body.length - 100);
    } catch (IOException _) {
      // The unit has hung up already.
    }

    eventually(ended::get, count -> count == links.size());
    assertThat(value("road", "R1").isMissingNode()).isTrue();
    links.forEach(IOUtils::closeQuietly);
  }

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
  void twoFormsForOneWaybillCountOnceOrAreInDoubt() throws Exception {
    start(0);
    start(1);
    Phone driver = phone(0, "driver");
    Phone keeper = phone(1, "keeper");
    String whole =
        fill(driver, "delivery", "depot=d", "waybill=WB-7", "item=water", "amount=80").xml();
    String split =
        fill(
                keeper,
                "delivery",
                "depot=d",
                "waybill=WB-7 ",
                "item=water",
                "amount=50",
                "another",
                "item=water",
                "amount=30")
            .xml();
    driver.send(whole).is(201, "Saved");
    keeper.send(split).is(201, "Saved");
    assertThat(value("supply", "d/water").asInt()).isEqualTo(80);

    driver.send(edit(whole).replace(">80<", ">70<")).is(201, "Saved");
    assertThat(query("supply", "d/water").path("doubts").toString()).contains("name_conflict");
    keeper.send(edit(split).replace(">30<", ">20<")).is(201, "Saved");
    assertThat(value("supply", "d/water").asInt()).isEqualTo(70);

    driver
        .send(fill(driver, "delivery", "depot=d", "waybill=wb-7", "item=water", "amount=70").xml())
        .is(201, "Saved");
    assertThat(query("supply", "d/water").path("doubts").toString()).contains("entered_twice");
  }

  @Test
  void aFormThatIsAddedIsServedWithItsListAndNoRestart() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    phone.download("road", temp);
    phone.send(fill(phone, "delivery", "depot=d", "item=rice", "amount=7").xml()).is(201, "Saved");
    cluster.awaitCurrent(0);
    Path forms = temp.resolve("forms");
    Files.writeString(
        forms.resolve("new.xml"),
        Files.readString(forms.resolve("road.xml")).replace("id=\"road\"", "id=\"new\""));
    phone.send(fill(phone, "road", "unlisted=R1", "state=open").xml()).is(201, "Saved");
    Files.writeString(
        forms.resolve("new.json"),
        Files.readString(forms.resolve("road.json")).replace("csv\": \"road", "csv\": \"supply"));

    FilledForm added = fill(phone, "new", "listed=d/rice", "state=closed");
    assertThat(added.shown()).contains("d/rice: 7");
    phone.send(added.xml()).is(201, "Saved");
  }

  @Test
  void noPartOfASealedSubmissionIsOnTheUnitsDiskInTheClear() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path rules = temp.resolve("forms/casualty.json");
    Files.writeString(rules, Files.readString(rules).replace("log", "set"));
    start(0);
    Phone phone = phone(0, "a");
    String xml =
        fill(phone, "casualty", "site=w", "tag=1", "triage=minor", "photo=1.jpg", "remark=MARKED")
            .xml();
    byte[] photo = "MARKED".repeat(999).getBytes(UTF_8);

    phone
        .send(xml, Map.of("1.jpg", photo, "*isIncomplete*", "yes".getBytes(UTF_8)))
        .is(202, "remaining");
    assertThat(ByteSearch.filesWith("MARKED", cluster.folder.unit(0))).isEmpty();
    phone.send(xml, Map.of()).is(201, "Saved");
    phone.send(xml, Map.of("1.jpg", photo)).is(201, "Saved");
    kill(0);

    List<byte[]> secrets = List.of("MARKED".getBytes(UTF_8), xml.getBytes(UTF_8), photo);
    assertThat(ByteSearch.filesWithTraceOf(secrets, cluster.folder.unit(0))).isEmpty();
    assertThat(value("casualty", "w/1").path("remark").asText()).isEqualTo("MARKED");
    assertThat(written(0)).isEqualTo(1);
  }

  @Test
  void aPhoneIsToldThatHubsDenyItsForm() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    start(0);
    Phone phone = phone(0, "a");
    String xml = fill(phone, "casualty", "site=w", "tag=1", "triage=minor").xml();
    phone.send(xml, Map.of()).is(201, "Saved");
    Path change = temp.resolve("change");
    muster(
            "roster",
            "set",
            cluster.folder.authority(),
            "u0",
            "--writes=note",
            "--keep=0",
            "-o",
            change)
        .exitedWith(0);
    muster("roster", "submit", cluster.folder.hub(0), change).exitedWith(0);

    RunningCluster.eventually(
        () -> muster("status", cluster.folder.unit(0)).out(), out -> out.contains("DENIED"));

    phone.send(xml, Map.of()).is(403, "does not count");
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

  @Test
  void aRetryIsRefusedOnceARevocationHasCutItsRecordsOff() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    String kept = fill(phone, "road", "unlisted=R1", "state=open").xml();
    String cut = fill(phone, "road", "unlisted=R1", "state=closed").xml();
    phone.send(kept).is(201, "Saved");
    phone.send(cut).is(201, "Saved");

    publish("revoke", "--keep=2");

    eventually(() -> phone.send(cut).status(), status -> status == 403);
    phone.send(kept).is(201, "Saved");
  }

  @Test
  void aRestoredUnitKnowsTheFormsAndRevocationsSinceItsBackup() throws Exception {
    start(0);
    Path unit = cluster.folder.unit(0);
    Phone phone = phone(0, "a");
    Phone stolen = phone(0, "b");
    muster("backup", unit, "-o", temp.resolve("copy")).exitedWith(0);
    String xml = fill(phone, "delivery", "depot=d", "item=rice", "amount=100").xml();
    phone.send(xml).is(201, "Saved");
    muster("device", "revoke", unit, "--name", "b", "--wait", "60s").exitedWith(0);
    kill(0);
    PathUtils.deleteDirectory(unit);
    Files.move(temp.resolve("copy"), unit);
    muster("flush", unit, "--wait", "60s").exitedWith(0);
    start(0);

    stolen
        .postPastOneHangUp(PostedParts.body(xml.replace(idOf(xml), "uuid:stolen"), Map.of()))
        .is(401, "revoked");
    phone.send(edit(xml).replace(">100<", ">10<")).is(201, "Saved");
    assertThat(value("supply", "d/rice").asInt()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoredUnitWhoseLogForksAdmitsNoRevokedPhoneAndItsEditsCount(boolean byBackup)
      throws Exception {
    start(0);
    Path unit = cluster.folder.unit(0);
    Path copy = temp.resolve("copy");
    Phone phone = phone(0, "a");
    Phone stolen = phone(0, "b");
    phone.send(fill(phone, "road", "unlisted=R1", "state=open").xml()).is(201, "Saved");
    if (byBackup) {
      muster("backup", unit, "-o", copy).exitedWith(0);
    } else {
      assertThat(new ProcessBuilder("cp", "-a", unit.toString(), copy.toString()).start().waitFor())
          .isZero();
    }
    String xml = fill(phone, "delivery", "depot=d", "item=rice", "amount=100").xml();
    phone.send(xml).is(201, "Saved");
    muster("device", "revoke", unit, "--name", "b", "--wait", "60s").exitedWith(0);
    kill(0);
    PathUtils.deleteDirectory(unit);
    Files.move(copy, unit);

    try (Unit away = Unit.open(unit, UnitOptions.defaults().withHubs(List.of()))) {
      var forms = new CurrentForms(temp.resolve("forms"), _ -> {});
      var submissions =
          new Submissions(new UnitPhoneLog(away), forms, unit, InstantSource.system());
      assertThatIOException()
          .isThrownBy(() -> submissions.admit(new Devices.Login("b", "")))
          .withMessageContaining("restored from a backup");
      away.append(
          FieldRecord.of("note", "n", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[0]));
    }
    start(0);
    muster("flush", unit, "--wait", "60s").exitedWith(0);

    stolen.postPastOneHangUp(PostedParts.body(xml, Map.of())).is(401, "revoked");
    Phone again = phone(0, "a");
    again.send(xml).is(201, "Saved");
    again.send(edit(xml).replace(">100<", ">10<")).is(201, "Saved");
    assertThat(value("supply", "d/rice").asInt()).isEqualTo(10);
  }

  @Test
  void aLatePhotoOfAReportIsNoChoiceAndStopsNoGo() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path rules = temp.resolve("forms/road.json");
    Files.writeString(
        rules, Files.readString(rules).replace("\"set\",", "\"set\", \"attach\": [\"photo\"],"));
    start(0);
    Phone phone = phone(0, "a");
    String xml = fill(phone, "road", "unlisted=R1", "state=open", "photo=1.jpg").xml();
    phone.send(xml).is(422, "without 1 file");
    phone.send(xml, Map.of("1.jpg", photo(1, 9000))).is(201, "Saved");

    assertThat(query("road", "R1").toString()).contains(Hash.of(photo(1, 9000)).hex());
    var list = new ByteArrayOutputStream();
    ChoiceList.write(cluster.client(1), "road", InputStream.nullInputStream(), list);
    assertThat(list.toString(UTF_8).lines().skip(1))
        .singleElement()
        .asString()
        .contains("R1: open");
    muster(
            "decide",
            cluster.folder.unit(2),
            "--hub",
            cluster.folder.hub(1),
            "--ref=T",
            "--require=road:R1:state=open")
        .exitedWith(0);
  }

  @Test
  void aSealedEntryThatWentToTwoUnitsListsThePhotoOfEach() throws Exception {
    start(0);
    start(1);
    Phone phone = phone(0, "a");
    String xml = fill(phone, "casualty", "site=w", "tag=1", "triage=minor", "photo=1.jpg").xml();
    List<Phone> atBoth = List.of(phone, phone(1, "a"));
    for (String version : List.of(xml, edit(xml).replace(">minor<", ">immediate<"))) {
      for (Phone each : atBoth) {
        each.send(version, Map.of("1.jpg", photo(1, 9000))).is(201, "Saved");
      }
      assertThat(
              value("casualty", "w/1")
                  .valueStream()
                  .filter(entry -> !entry.path("superseded").asBoolean())
                  .flatMap(entry -> opened(entry).stream()))
          .hasSize(2)
          .containsOnly(Hash.of(photo(1, 9000)));
    }
  }

  @Test
  void aLatePhotoLeavesASealedValueOfItsFormAsItIs() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path rules = temp.resolve("forms/casualty.json");
    String state =
        "{'kind': 'casualty', 'key': '{tag}', 'op': 'set', 'value': '{triage}'},"
            .replace('\'', '"');
    Files.writeString(rules, Files.readString(rules).replace("{\"kind", state + "{\"kind"));
    start(0);
    Phone phone = phone(0, "a");
    String xml = fill(phone, "casualty", "site=w", "tag=1", "triage=minor", "photo=1.jpg").xml();

    phone.send(xml, Map.of()).is(422, "without 1 file");
    phone.send(xml, Map.of("1.jpg", photo(1, 9000))).is(201, "Saved");

    assertThat(value("casualty", "1").asText()).isEqualTo("minor");
    assertThat(written(0)).isEqualTo(3);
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
  void aFormThatAsksForASealIsRefusedWithoutOne() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path rules = temp.resolve("forms/casualty.json");
    Files.writeString(rules, Files.readString(rules).replace("casualty", "patient"));
    start(0);
    Phone phone = phone(0, "a");

    phone
        .send(fill(phone, "casualty", "site=w", "tag=1", "triage=minor").xml(), Map.of())
        .is(503, "patient --seal");

    assertThat(written(0)).isZero();
  }

  @Test
  void aSplitSubmissionIsNotSentUntilEveryFileIsSaved() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path form = temp.resolve("forms/casualty.xml");
    Files.writeString(
        form, Files.readString(form).replace("remark\" type=\"string", "remark\" type=\"binary"));
    Path rules = temp.resolve("forms/casualty.json");
    Files.writeString(rules, Files.readString(rules).replace("\"photo\"", "\"photo\", \"remark\""));
    start(0);
    Phone phone = phone(0, "a");
    String xml =
        fill(phone, "casualty", "site=w", "tag=1", "triage=minor", "photo=1.jpg", "remark=../2.jpg")
            .xml();
    Map<String, byte[]> first =
        Map.of("1.jpg", photo(1, 9000), "*isIncomplete*", "yes".getBytes(UTF_8));
    Map<String, byte[]> last = Map.of("../2.jpg", photo(2, 9000));

    phone.send(xml, first).is(202, "remaining");
    kill(0);
    assertThat(value("casualty", "w/1"))
        .singleElement()
        .matches(entry -> opened(entry).equals(List.of(Hash.of(photo(1, 9000)))));
    start(0);
    phone.send(xml, last).is(422, "without 1 file");
    assertThat(value("casualty", "w/1")).hasSize(1);
    phone.send(xml, first).is(202, "remaining");
    phone.send(xml, last).is(201, "Saved");

    assertThat(value("casualty", "w/1"))
        .filteredOn(entry -> !entry.path("superseded").asBoolean())
        .singleElement()
        .matches(entry ->
            opened(entry).equals(List.of(Hash.of(photo(1, 9000)), Hash.of(photo(2, 9000)))));
    assertThat(incomingBytes()).isZero();
  }

  @Test
  void withNoHubsAPhoneHasTheRoadsAndIsToldToTryAgain() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    phone.send(fill(phone, "road", "unlisted=R12", "state=open").xml()).is(201, "Saved");
    cluster.awaitCurrent(0);
    kill(0);
    start(0);
    phone.download("road", temp);
    kill(0);
    IntStream.range(0, 3).forEach(hub -> cluster.hub(hub).close());
    start(0, "1s");

    FilledForm closed = fill(phone, "road", "listed=R12", "state=closed", "photo=1.jpg");
    assertThat(closed.shown())
        .contains("R12: open")
        .anyMatch(text -> text.matches(".*This list was complete, \\d minutes ago."));
    Map<String, byte[]> files = Map.of("1.jpg", photo(1, 50_000));
    phone.send(closed.xml(), files).is(503, "Not saved yet");
    kill(0);
    for (int hub = 0; hub < 3; hub++) {
      cluster.start(hub, UnaryOperator.identity());
    }
    start(0);
    eventually(() -> fetched(photo(1, 50_000)), found -> found);
    phone.send(closed.xml(), files).is(201, "Saved");
    assertThat(value("road", "R12")).hasToString("{\"state\":\"closed\"}");
    assertThat(written(0)).isEqualTo(4);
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

  @Test
  void badRequestsAreRefusedAndWriteNothing() throws Exception {
    start(0);
    Phone phone = phone(0, "a");
    String xml = fill(phone, "delivery", "depot=d", "item=water", "amount=40", "photo=1.jpg").xml();
    Map<String, byte[]> files = Map.of("1.jpg", photo(1, 9000));
    URI secret = Files.writeString(temp.resolve("secret"), "secret").toUri();
    String bare = xml.substring(xml.indexOf("<data")).replace(">d<", ">&b;<");

    phone.send("<!DOCTYPE data [<!ENTITY b SYSTEM '" + secret + "'>]>" + bare).is(400, "DOCTYPE");
    phone.send("<!DOCTYPE data [<!ENTITY a 'a'><!ENTITY b '&a;&a;'>]>" + bare).is(400, "DOCTYPE");
    phone.send("<a>".repeat(100_000)).is(400, "depth");
    phone.send(xml.replace("</data>", ""), files).is(400, "bad XML on line 1");
    phone.send(xml.replace("\"delivery\"", "\"../other\""), files).is(404, "no form");
    phone.send(xml.replace(">40<", ">1e999999999<"), files).is(400, "not a number");
    phone.send(xml.replace(">40<", "><"), files).is(400, "\"goods/amount\" is blank");
    phone.send(xml.replace(">40<", ">1.5<"), files).is(400, "Nothing was written");
    phone.send(xml.replace(">d<", "> <"), files).is(400, "\"depot\" is blank");
    phone.send(xml.replace("<depot>", "<new>1</new><depot>"), files).is(400, "no question /new");
    phone.send(xml.replace(idOf(xml), ""), files).is(400, "instanceID");
    phone.send(xml.replace("<depot>", "<goods/>".repeat(5000) + "<depot>")).is(400, "1,000");
    phone.send(xml + " ".repeat(1 << 20), files).is(413, "1 MiB");
    phone.send(xml, Map.of("1.jpg", new byte[Attachment.MAX_BYTES + 1])).is(413, "100 MiB");
    phone.post(Arrays.copyOf(PostedParts.body(xml, files), 5000)).is(400, "multipart");
    phone.post(new byte[0]).is(400, "xml_submission_file");
    assertThat(phone.ask("GET", "/media?formID=road&name=../road.json", new byte[0]).statusCode())
        .isEqualTo(404);
    new Phone(phone.http(), phone.url(), "../devices/a", phone.password())
        .post(PostedParts.body(xml, files))
        .is(401, "password");
    var challenge =
        new Phone(phone.http(), phone.url(), "a", "wrong").ask("HEAD", "/submission", new byte[0]);
    assertThat(challenge.headers().firstValue("WWW-Authenticate"))
        .contains("Basic realm=\"Muster\"");

    assertThat(written(0)).isZero();
    assertThat(incomingBytes()).isZero();
    assertThat(cluster.folder.unit(0).resolve("attachments")).doesNotExist();
    phone.send(xml, files).is(201, "Saved");
  }

  @Test
  void fiveHundredPhonesCountOnceThoughLinksAreCutAndTheUnitIsKilled() throws Exception {
    int count = 500;
    start(0);
    byte[] blank = phone(0, "first").download("delivery", temp);
    CountDownLatch midUpload = new CountDownLatch(count);
    CountDownLatch someSent = new CountDownLatch(count / 10);
    List<Callable<Boolean>> reports = new ArrayList<>();
    for (int i = 1; i <= count; i++) {
      Phone phone = phone(0, "p" + i);
      String xml =
          FilledForm.of(blank, temp, "depot=d", "item=water", "amount=" + i, "photo=1.jpg").xml();
      byte[] body = PostedParts.body(xml, Map.of("1.jpg", photo(i, 100_000)));
      int cutAt = new Random(i).nextInt(body.length);
      reports.add(() -> {
        try (Socket _ = phone.begin(body, cutAt)) {
          midUpload.countDown();
          midUpload.await();
        }
        while (!isSent(phone, body)) {
          Thread.sleep(1000);
        }
        someSent.countDown();
        return true;
      });
    }
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Boolean>> all = reports.stream().map(threads::submit).toList();
      someSent.await();
      kill(0);
      start(0);
      for (Future<Boolean> each : all) {
        each.get();
      }
    }
    assertThat(written(0)).isEqualTo(2 * count);
    // Every phone was told "sent", so the hubs must do without the unit.
    kill(0);
    assertThat(value("supply", "d/water").asInt()).isEqualTo(count * (count + 1) / 2);
    assertThat(IntStream.rangeClosed(1, count)).allMatch(i -> fetched(photo(i, 100_000)));
  }

  private static boolean isSent(Phone phone, byte[] body) throws Exception {
    try {
      Phone.Told told = phone.post(body);
      assertThat(told.status()).as(told.message()).isIn(201, 503);
      return told.status() == 201;
    } catch (IOException unitIsDown) {
      return false;
    }
  }

  private void publish(String command, String... options) {
    Path change = temp.resolve("change");
    Stream<Object> words =
        Stream.of(
            "roster",
            command,
            cluster.folder.authority(),
            "u0",
            "--hub",
            cluster.folder.hub(0),
            "-o",
            change);
    muster(Stream.concat(words, Stream.of(options)).toArray()).exitedWith(0);
    muster("roster", "submit", cluster.folder.hub(0), change).exitedWith(0);
  }

  private void startWithTriageAsASet() throws Exception {
    FormFolder.create(temp.resolve("forms"));
    Path rules = temp.resolve("forms/casualty.json");
    Files.writeString(
        rules, Files.readString(rules).replace("\"log\"", "\"set\", \"value\": \"{triage}\""));
    start(0);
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

  private void start(int unit) throws Exception {
    start(unit, "60s");
  }

  private void start(int unit, String wait) throws Exception {
    Path log = Files.createTempFile(temp, "unit", ".log");
    List<String> command =
        Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "unit",
                cluster.folder.unit(unit),
                "--listen",
                "127.0.0.1:" + (firstPort + unit),
                "--forms",
                temp.resolve("forms"),
                "--hub",
                cluster.folder.hub(0),
                "--wait",
                wait)
            .map(Object::toString)
            .toList();
    Process process =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log.toFile()).start();
    gateways.put(unit, process);
    assertThat(
            eventually(
                () -> Files.readString(log),
                said -> said.contains("serves phones") || !process.isAlive()))
        .contains("serves phones");
  }

  private void kill(int unit) {
    Objects.requireNonNull(gateways.get(unit)).destroyForcibly().onExit().join();
  }

  private Phone phone(int unit, String name) throws Exception {
    String password = Devices.newPassword();
    new Devices(cluster.folder.unit(unit)).add(name, password);
    phones.add(
        Phone.of(
            cluster.folder.unit(unit), "https://127.0.0.1:" + (firstPort + unit), name, password));
    return phones.getLast();
  }

  private FilledForm fill(Phone phone, String form, String... answers) throws Exception {
    return FilledForm.of(phone.download(form, temp), temp, answers);
  }

  private JsonNode query(String kind, String key) {
    return muster(
            "query",
            cluster.folder.hub(1),
            "--kind",
            kind,
            "--key",
            key,
            "--reader",
            cluster.folder.reader(),
            "--fresh",
            "60s",
            "--json")
        .json();
  }

  private JsonNode value(String kind, String key) {
    JsonNode answer = query(kind, key);
    assertThat(answer.path("doubts")).isEmpty();
    assertThat(answer.at("/results/0/contested").asBoolean()).isFalse();
    return answer.at("/results/0/value");
  }

  private void assertContested(String road, String state) {
    JsonNode answer = query("road", road);
    assertThat(answer.at("/results/0/value/state").asText()).isEqualTo(state);
    assertThat(answer.at("/results/0/contested").asBoolean()).isTrue();
  }

  private int written(int unit) {
    return muster("status", cluster.folder.unit(unit), "--json").json().required("queued").asInt();
  }

  private long incomingBytes() throws IOException {
    return PathUtils.sizeOfDirectory(cluster.folder.unit(0).resolve("phones/.incoming"));
  }

  private List<Hash> opened(JsonNode entry) {
    Path file = temp.resolve("opened");
    return entry.path("attachments").findValuesAsText("sha256").stream()
        .map(hash -> {
          muster(
                  "fetch",
                  cluster.folder.hub(2),
                  hash,
                  "-o",
                  file,
                  "--reader",
                  cluster.folder.reader())
              .exitedWith(0);
          try {
            return Hash.of(Files.readAllBytes(file));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        })
        .toList();
  }

  private boolean fetched(byte[] photo) {
    Path file = temp.resolve(Hash.of(photo).hex());
    muster("fetch", cluster.folder.hub(2), Hash.of(photo).hex(), "-o", file);
    return file.toFile().length() == photo.length && file.toFile().delete();
  }

  private static byte[] photo(int seed, int bytes) {
    byte[] photo = new byte[bytes];
    new Random(seed).nextBytes(photo);
    return photo;
  }

  private static String idOf(String xml) {
    return Xml.text(Xml.at(Xml.parse(xml.getBytes(UTF_8)), "meta/instanceID"));
  }

  private static String dated(int year, String xml) {
    return xml.replaceFirst("<finished>[^<]*", "<finished>" + year + "-01-05T08:00:00.000Z");
  }

  private static String edit(String xml) {
    return xml.replaceFirst(
        "<meta>.*</meta>",
        "<meta><instanceID>uuid:%s</instanceID><deprecatedID>%s</deprecatedID></meta>"
            .formatted(UUID.randomUUID(), idOf(xml)));
  }
}
