package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.depot.phone.CurrentForms;
import muster.depot.phone.Devices;
import muster.depot.phone.FormFolder;
import muster.depot.phone.Submissions;
import muster.depot.phone.UnitPhoneLog;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import muster.testkit.FilledForm;
import muster.testkit.PostedParts;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Phones through restores, revocations, cut links, kills and bad requests. */
class PhoneFaultsTest extends OnGateways {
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
  void aFormThatIsOverTheQuotaLeavesNoFile() throws Exception {
    publish("set", "--quota=1MB");
    muster("flush", cluster.folder.unit(0), "--wait", "60s").exitedWith(0);
    start(0);
    Phone phone = phone(0, "a");
    String xml = fill(phone, "casualty", "site=w", "tag=1", "triage=minor", "photo=1.jpg").xml();

    phone
        .postPastOneHangUp(PostedParts.body(xml, Map.of("1.jpg", new byte[2_000_000])))
        .is(403, "quota");

    assertThat(cluster.folder.unit(0).resolve("attachments")).isEmptyDirectory();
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
}
