package muster.cli.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.InflaterInputStream;
import javax.imageio.ImageIO;
import muster.api.ApiJson;
import muster.cli.read.RunningCluster;
import muster.depot.phone.ChoiceList;
import muster.depot.phone.FormFolder;
import muster.depot.phone.PhoneConnections;
import muster.proof.crypto.Hash;
import muster.testkit.ByteSearch;
import muster.testkit.FilledForm;
import muster.testkit.PostedParts;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;

/** Setting phones up, and their forms, photos and seals. */
class PhonesTest extends OnGateways {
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
}
