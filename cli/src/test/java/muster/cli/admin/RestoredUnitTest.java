package muster.cli.admin;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import muster.api.secret.Encrypter;
import muster.client.attach.AttachmentFolder;
import muster.client.input.RecordJson;
import muster.client.input.RefusedException;
import muster.client.outbox.IdInUseException;
import muster.client.outbox.Lineage;
import muster.client.unit.LogUnreadException;
import muster.client.unit.QuotaUse;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitStatus;
import muster.client.unit.WriteOutcome;
import muster.client.unit.WriteState;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.Details;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Retries;
import muster.proof.roster.RosterChange.ProtectKind;
import muster.proof.roster.WriteGrant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restored unit answers from its saved log, and calls nothing saved without evidence. */
class RestoredUnitTest extends OnAFreshCluster {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final String DELIVERY =
      "{'kind':'supply','key':'water','op':'add','value':%d,'id':'WB-1'}";
  private static final String CASUALTY =
      "{'kind':'casualty','key':'C-17','op':'set','value':3,'id':'form-1'}";

  @Test
  void anIdThatOnlyItsOtherCopyUsedIsTaken() throws IOException {
    site.copy("u0", "restored");
    site.start("h0", "h1");
    site.append("u0", "60s", DELIVERY.formatted(500)).exitedWith(0);
    muster("flush", site.dir("restored"), "--wait=60s").exitedWith(0);

    try (Unit unit = settled("restored")) {
      assertThatThrownBy(() -> unit.append(parse(DELIVERY.formatted(7))))
          .isInstanceOf(IdInUseException.class);
    }
    site.append("restored", "60s", DELIVERY.formatted(500)).exitedWith(0);
    assertThat(site.total("h0")).isEqualTo(500);
  }

  @Test
  void aLostRecordIsMissedThoughAnotherIsSavedInItsPlace() throws IOException {
    site.copy("u0", "first");
    site.copy("u0", "second");
    Entry lost;
    try (Unit unit = offline("u0")) {
      unit.append(parse(DELIVERY.formatted(500)));
      lost = unit.entry();
    }
    site.start("h0", "h1");
    site.add("first", "60s", 1, 2).exitedWith(0);

    try (Unit unit = settled("second")) {
      assertThat(unit.place(lost)).isEqualTo(Lineage.OFF_LOG);
    }
    try (Unit unit = offline("second")) {
      assertThatThrownBy(() -> unit.place(lost)).isInstanceOf(LogUnreadException.class);
    }
  }

  @Test
  void aHubShowsAProtectedRecordWithoutItsKey() throws IOException {
    protectCasualties();
    site.copy("u0", "restored");
    site.append("u0", "60s", CASUALTY).exitedWith(0);

    List<FieldRecord> read = new ArrayList<>();
    try (Unit unit = settled("restored")) {
      unit.readLog(0, 1, WAIT, (record, _) -> read.add(record));
    }
    assertThat(read).singleElement().matches(one -> one.isProtected() && one.recordKey() == null);
  }

  @Test
  void eachBranchCountsItsOwnBytesAgainstAQuota() throws IOException {
    site.copy("u0", "restored");
    Map<String, FieldRecord> written =
        Map.of("u0", parse(DELIVERY.formatted(1)), "restored", parse(CASUALTY));
    for (String copy : written.keySet()) {
      try (Unit unit = offline(copy)) {
        unit.append(written.get(copy));
      }
    }
    site.start("h0", "h1");
    written.keySet().forEach(copy -> muster("flush", site.dir(copy), "--wait=60s").exitedWith(0));
    site.total("h0");
    site.sign("set", "u0", "--quota=1MB", "--keep=0", "--hub", site.dir("h0")).exitedWith(0);
    site.submit("h0").exitedWith(0);

    for (String copy : written.keySet()) {
      try (Unit unit = settled(copy)) {
        QuotaUse use = QuotaUse.noted(unit.folder(), unit.roster().grants(unit.id()));
        assertThat(use.upTo(1, unit.folder()).exact().bytes())
            .isEqualTo(WriteGrant.bytesOf(written.get(copy)));
      }
    }
  }

  @Test
  void aHubThatMayHaveLostARevocationShowsNoRecord() throws IOException {
    site.copy("u0", "restored");
    site.start("h0", "h1").add("u0", "60s", 1).exitedWith(0);
    settled("restored").close();
    site.stop("h0", "h1");
    site.startRestored("h0");

    try (Unit unit = Unit.open(site.dir("restored"), UnitOptions.defaults().withHubs(List.of(0)))) {
      assertThatThrownBy(() -> unit.readLog(0, 1, Duration.ofSeconds(3), (_, _) -> {}))
          .isInstanceOf(LogUnreadException.class);
    }
  }

  @Test
  void aFileOfItsOtherCopyIsSavedOnlyIfHubsSignForIt() throws IOException {
    site.copy("u0", "restored");
    site.copy("u0", "later");
    site.start("h0", "h1");
    saveWithoutItsPhoto();

    try (Unit unit = settled("restored")) {
      assertThat(unit.awaitOutcome(List.of(0L), WAIT))
          .isEqualTo(new WriteOutcome(WriteState.FILES_LOST, List.of(0L)));
      assertThat(unit.attachAgain(0, new ByteArrayInputStream(new byte[1]))).isFalse();
      assertThat(unit.attachAgain(0, photo())).isTrue();
      assertThat(unit.awaitOutcome(List.of(0L), WAIT).state()).isEqualTo(WriteState.SAVED);
    }
    try (Unit unit = settled("later")) {
      assertThat(unit.awaitOutcome(List.of(0L), WAIT).state()).isEqualTo(WriteState.SAVED);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRetryBringsBackAProtectedFileThatIsLost(boolean hasLink) throws IOException {
    protectCasualties();
    site.copy("u0", "restored");
    saveWithoutItsPhoto();
    try (Unit unit = settled("restored")) {
      assertThat(unit.awaitOutcome(List.of(0L), WAIT).state()).isEqualTo(WriteState.FILES_LOST);
    }

    try (Unit unit = hasLink ? settled("restored") : offline("restored")) {
      report(unit);
    }
    muster("flush", site.dir("restored"), "--wait=60s").exitedWith(0);

    String listed =
        muster("query", site.dir("h0"), "--kind=casualty", "--fresh=60s", "--json")
            .json()
            .at("/results/0/attachments/0/sha256")
            .asText();
    muster("fetch", site.dir("h0"), listed, "-o", root.resolve("photo")).exitedWith(0);
    assertThat(root.resolve("photo")).hasBinaryContent(photo().readAllBytes());
  }

  @Test
  void aRetryOfWhatRelease040EncryptedCountsOnceButCannotStandInForALostFile() throws IOException {
    protectCasualties();
    try (Unit unit = settled("u0")) {
      FieldRecord bare = parse(CASUALTY.replace("form-1", "form-0"));
      writeAs040(unit, bare, List.of());
      unit.append(bare);
      List<Long> digests = new ArrayList<>();
      unit.readLog(0, 2, WAIT, (record, _) -> digests.add(Retries.digest(record)));
      assertThat(digests.getLast()).isEqualTo(digests.getFirst());

      Attachment photo = AttachmentFolder.describe("", photo());
      Attachment lost = new Attachment(Hash.ZERO, photo.size(), Attachment.UNKNOWN_TYPE);
      writeAs040(
          unit, parse(CASUALTY).with(Details.NONE.withAttachments(List.of(photo))), List.of(lost));
      assertThatThrownBy(() -> report(unit))
          .isInstanceOf(RefusedException.class)
          .hasMessageContaining("was lost");
    }
  }

  @Test
  void aProtectedFileIsNotCalledSavedForBeingUnknown() throws IOException {
    protectCasualties();
    Attachment photo;
    try (Unit unit = offline("u0")) {
      photo = report(unit);
    }
    try (Unit unit = offline("u0")) {
      assertThat(unit.attachments().isSaved(photo)).isFalse();
    }
    try (Unit unit = settled("u0")) {
      assertThat(unit.awaitOutcome(List.of(0L), WAIT).state()).isEqualTo(WriteState.SAVED);
      assertThat(unit.attachments().awaitSaved(List.of(report(unit)), WAIT)).isTrue();
    }
  }

  @Test
  void aSavedRecordPastTheCutOffIsNotCalledSaved() throws Exception {
    site.start("h0", "h1", "h2");
    site.add("u0", "60s", 1, 2).exitedWith(0);
    site.total("h0");
    try (Unit unit = settled("u0")) {
      site.sign("revoke", "u0", "--keep", 1, "--hub", site.dir("h0")).exitedWith(0);
      site.submit("h0").exitedWith(0);
      eventually(unit::status, UnitStatus::revoked);

      assertThat(unit.awaitOutcome(List.of(0L), WAIT).state()).isEqualTo(WriteState.SAVED);
      assertThat(unit.awaitOutcome(List.of(0L, 1L), WAIT).state()).isEqualTo(WriteState.REVOKED);
    }
  }

  private void protectCasualties() throws IOException {
    site.start("h0", "h1");
    site.sign("kind", "casualty", "--erasable").exitedWith(0);
    site.submit("h0").exitedWith(0);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
  }

  private static void writeAs040(Unit unit, FieldRecord plain, List<Attachment> stored)
      throws IOException {
    Encrypter encrypter = new Encrypter(unit.folder().key());
    ProtectKind rule = Objects.requireNonNull(unit.roster().protection(plain.kind()));
    FieldRecord record =
        encrypter.encrypt(plain, rule, stored, List.of(), encrypter.shortDigest(plain));
    unit.appendCarried(unit.end(), List.of(record).iterator());
    assertThat(unit.settle(WAIT)).isNull();
  }

  private void saveWithoutItsPhoto() throws IOException {
    try (Unit unit = offline("u0")) {
      report(unit);
    }
    Files.move(site.dir("u0").resolve(AttachmentFolder.NAME), root.resolve("lost"));
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
  }

  private static Attachment report(Unit unit) throws IOException {
    Attachment photo = unit.attachments().add(photo(), null, "casualty");
    unit.append(parse(CASUALTY).with(Details.NONE.withAttachments(List.of(photo))));
    return photo;
  }

  private Unit settled(String name) throws IOException {
    Unit unit = Unit.open(site.dir(name));
    assertThat(unit.settle(WAIT)).isNull();
    return unit;
  }

  private Unit offline(String name) throws IOException {
    return Unit.open(site.dir(name), UnitOptions.defaults().withHubs(List.of()));
  }

  private static InputStream photo() {
    return new ByteArrayInputStream(new byte[1_000]);
  }

  private static FieldRecord parse(String line) {
    return RecordJson.parse(line.replace('\'', '"'));
  }
}
