package muster.cli.admin;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.proof.crypto.Hash;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An export is whole or says what it lacks, and one bad item keeps no other out. */
class ExportFaultsTest extends OnAFreshCluster {
  private Path shelf;

  @BeforeEach
  void startHubs() throws IOException {
    site.start("h0", "h1", "h2");
    List.of("h0", "h1", "h2").forEach(site::total);
    shelf = Files.createDirectory(root.resolve("shelf"));
  }

  @Test
  void whicheverStepFailsTheSameCommandOrTheNextExportCompletesTheChain() throws IOException {
    String early = save("u0", "early");
    Path monday = shelf.resolve("monday");
    export(monday).exitedWith(0);
    Files.delete(shelf.resolve("monday.attachments/" + early));
    List<String> steps =
        List.of(
            "tuesday.attachments/earlier",
            "tuesday",
            "tuesday.attachments/" + early,
            "tuesday.attachments/" + save("u0", "second"),
            "tuesday.attachments/" + save("u0", "third"),
            "tuesday.attachments/given-up");

    for (int step = 0; step < steps.size(); step++) {
      for (boolean killed : List.of(false, true)) {
        Path disk = Files.createTempDirectory(root, "disk");
        Path tuesday = disk.resolve("tuesday");
        Path written = disk.resolve(steps.get(step));
        Path obstacle = Files.createDirectories(written.resolve("in-the-way"));
        assertThat(export(tuesday, "--since", monday).exitCode()).as("%s", written).isNotZero();
        Files.delete(obstacle);
        Files.delete(written);
        for (String later : killed ? steps.subList(step, steps.size()) : List.<String>of()) {
          Files.deleteIfExists(disk.resolve(later));
        }

        assertThat(Files.exists(tuesday)).as("after %s", written).isEqualTo(step > 1);
        if (step > 1) {
          verify(monday, tuesday).exitedWith(step == steps.size() - 1 ? 0 : 3);
          export(disk.resolve("wednesday"), "--since", tuesday).exitedWith(0);
          verify(monday, disk).exitedWith(0);
        }
        export(tuesday, "--since", monday).exitedWith(0);
        verify(monday, tuesday).exitedWith(0);
      }
    }
  }

  @Test
  void aRepeatedExportClearsWhatAKillLeftAndKeepsEveryRecord() throws IOException {
    Path monday = shelf.resolve("monday");
    Path tuesday = shelf.resolve("tuesday");
    save("u0", "first");
    export(monday).exitedWith(0);
    String photo = save("u0", "second");
    export(tuesday, "--since", monday).exitedWith(0);
    Path part = Files.createFile(shelf.resolve("tuesday.12345678901234.part"));
    Path photoPart =
        Files.createFile(shelf.resolve("tuesday.attachments/" + photo + ".12345678901234.part"));
    save("u0", "third");

    export(tuesday, "--since", tuesday).exitedWith(2);
    export(tuesday, "--since", monday).exitedWith(0);

    assertThat(List.of(part, photoPart)).noneMatch(Files::exists);
    assertThat(verify(shelf).exitedWith(0).out()).contains("3 records");
    damage(tuesday, "third", 1);
    assertThat(export(shelf.resolve("next"), "--since", tuesday).exitedWith(2).err())
        .contains("Cannot go on from " + tuesday);
  }

  @Test
  void damageKeepsOutNoPhotoWhoseRecordTheHubHas() throws Exception {
    String photo = saveWithoutItsPhoto("rot-strikes-here");
    Path stick = root.resolve("stick");
    damage(stick, "rot-strikes-here", 40);

    muster("ingest", site.dir("h0"), stick).exitedWith(1);

    muster("fetch", site.dir("h0"), photo).exitedWith(0);
  }

  @Test
  void norDoesARefusedLog() throws IOException {
    Path monday = shelf.resolve("monday");
    Path tuesday = shelf.resolve("tuesday");
    site.total("h0");
    export(root.resolve("empty")).exitedWith(0);
    save("u0", "first");
    export(monday).exitedWith(0);
    save("u0", "second");
    String photo = save("u1", "other");
    export(tuesday, "--since", monday).exitedWith(0);
    replaceAllHubs(root.resolve("empty"));
    site.start("h3", "h4", "h5").total("h3");

    assertThat(muster("ingest", site.dir("h3"), tuesday).exitedWith(1).err())
        .contains("1 attachment saved", "1 attachment failed");

    muster("fetch", site.dir("h3"), photo).exitedWith(0);
    muster("ingest", site.dir("h3"), monday).exitedWith(0);
    muster("ingest", site.dir("h3"), tuesday).exitedWith(0);
  }

  @Test
  void aRetiredHubExportsThePhotosOnItsOwnDisk() throws Exception {
    site.total("h0");
    site.stop("h2");
    String photo = save("u0", "bridge");
    export(shelf.resolve("seen")).exitedWith(0);
    replaceAllHubs(shelf.resolve("seen"));
    site.start("h0");
    muster("roster", "submit", site.dir("h0"), site.change, "--wait=0s");
    eventually(() -> site.view("h0").roster().quorum(), quorum -> !quorum.contains(0));

    export(shelf.resolve("found")).exitedWith(3);

    assertThat(shelf.resolve("found.attachments/" + photo)).hasContent("bridge");
  }

  @Test
  void aPhotoThatNeverArrivedIsGivenUpOnceItsUnitIsRevokedAndEnoughHubsSaySo() throws Exception {
    String saved = save("u0", "saved");
    String lost = saveWithoutItsPhoto("lost");
    Path last = shelf.resolve("last");
    export(last).exitedWith(3);
    eventually(
            () -> site.sign("revoke", "u0", "--keep", 2, "--hub", site.dir("h0")),
            ran -> ran.exitCode() == 0)
        .exitedWith(0);
    eventually(() -> site.submit("h0").json(), now -> now.path("handed_over").asBoolean());
    site.total("h0");

    assertThat(export(last).exitedWith(0).out()).contains("GIVEN UP", lost);
    assertThat(verify(shelf).exitedWith(0).out()).contains("GIVEN UP", lost);
    muster("ingest", site.dir("h0"), last).exitedWith(0);

    Files.delete(shelf.resolve("last.attachments/" + saved));
    assertThat(verify(shelf).exitedWith(3).out()).contains(saved);
    site.stop("h0", "h1", "h2");
    site.start("h0");
    assertThat(export(root.resolve("cut-off")).exitedWith(3).out()).doesNotContain("GIVEN UP");
  }

  @Test
  void soIsOneFromBeforeADeclaredLossButNoLaterOne() throws Exception {
    saveWithoutItsPhoto("lost");
    Path last = root.resolve("last");
    export(last).exitedWith(3);
    replaceAllHubs(last);
    site.start("h3", "h4", "h5");
    muster("ingest", site.dir("h3"), last).exitedWith(3);
    eventually(() -> site.submit("h3").json(), now -> now.path("handed_over").asBoolean());
    site.total("h3");

    assertThat(muster("export", site.dir("h3"), "-o", shelf.resolve("next")).exitedWith(0).out())
        .contains("1 attachment GIVEN UP");
    verify(shelf).exitedWith(0);

    append("u1", "0s", 3, "on its way");
    muster("export", site.dir("u1"), "-o", root.resolve("u1.export")).exitedWith(0);
    muster("ingest", site.dir("h3"), Files.move(root.resolve("u1.export"), root.resolve("bare")))
        .exitedWith(3);
    site.total("h3");
    assertThat(muster("export", site.dir("h3"), "-o", shelf.resolve("next")).exitedWith(3).out())
        .contains("1 attachment LEFT OUT");
  }

  @Test
  void anErasablePhotoNeverComesOutAsCiphertextAndLeavesARepeatedExport() throws IOException {
    protectRoads("--erasable");
    save("u0", "bridge");
    String stored =
        muster("query", site.dir("h0"), "--kind=road", "--fresh=60s", "--json")
            .json()
            .at("/results/0/attachments/0/sha256")
            .asText();
    Path nightly = shelf.resolve("nightly");
    Path out = root.resolve("out");
    export(nightly).exitedWith(0);
    muster("fetch", nightly, stored).exitedWith(0);
    damage(nightly, site.address(0).substring(0, 4), 1);

    muster("fetch", nightly, stored, "-o", out).exitedWith(1);
    assertThat(out).doesNotExist();

    muster("erase", site.authority, "--kind=road", "--key=bridge", "-o", site.change).exitedWith(0);
    site.submit("h0").exitedWith(0);
    site.total("h0");
    export(nightly).exitedWith(0);
    assertThat(shelf.resolve("nightly.attachments")).isEmptyDirectory();
  }

  @Test
  void exportAndVerifySayWhichKeysSealedKindsNeed() throws IOException {
    protectRoads("--seal=u1");
    save("u0", "bridge");

    assertThat(export(shelf.resolve("final")).exitedWith(0).out())
        .contains("SEALED kinds (road)")
        .doesNotContain("not encrypted");
    assertThat(verify(shelf).exitedWith(0).out()).contains("SEALED kinds (road)");
  }

  @Test
  void aFolderHidesNoDamagedExportWhateverItsName() throws IOException {
    save("u0", "bridge");
    export(shelf.resolve("day1.bak")).exitedWith(0);
    Path last = shelf.resolve("day2.bak");

    for (int zeros : List.of(0, 4_096)) {
      Files.write(last, new byte[zeros]);
      assertThat(verify(shelf).exitedWith(1).out()).contains(last.toString());
    }
    Files.writeString(last, "anything");
    assertThat(verify(shelf).exitedWith(0).err()).contains("Passed over " + last);
    Files.createDirectory(shelf.resolve("day2.bak.attachments"));
    muster("query", shelf, "--kind=road").exitedWith(1);
    Files.delete(last);
    assertThat(verify(shelf).exitedWith(0).err()).contains("whose export is not here");
  }

  @Test
  void aChangeThatWasNeverSubmittedAltersNoAnswer() throws IOException {
    site.add("u0", "60s", 250).exitedWith(0);
    site.total("h0");
    export(shelf.resolve("monday")).exitedWith(0);
    site.sign("revoke", "u0", "--keep", 0, "--hub", site.dir("h0")).exitedWith(0);
    Files.copy(site.change, shelf.resolve("change"));

    Ran read = muster("query", shelf, "--kind=supply", "--json").exitedWith(0);

    assertThat(read.json().at("/results/0/value").asInt()).isEqualTo(250);
    muster("query", shelf.resolve("monday"), site.change, "--kind=supply").exitedWith(2);
  }

  @Test
  void anExportThroughALinkLandsBehindItWithItsPhotos() throws IOException {
    Path backup = shelf.resolve("backup");
    Path link = Files.createSymbolicLink(root.resolve("latest"), backup);
    site.total("h0");
    export(link).exitedWith(2);
    export(backup).exitedWith(0);
    save("u0", "bridge");

    export(link).exitedWith(0);

    assertThat(link).isSymbolicLink();
    assertThat(verify(backup).exitedWith(0).out()).contains("1 record");
    verify(link).exitedWith(0);
  }

  @Test
  void aSyncByProofBringsThePhotoThatTheLastOneLeftOut() throws Exception {
    String late = saveWithoutItsPhoto("late");
    export(shelf.resolve("first")).exitedWith(3);
    Path proof = root.resolve("site.proof");
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof).exitedWith(0);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    export(shelf.resolve("second"), "--since", proof).exitedWith(0);

    assertThat(shelf.resolve("second.attachments/" + late)).exists();
  }

  @Test
  void aSyncLeavesOutOnlyThePhotosThatTheSiteSaysItHas() throws Exception {
    String held = save("u0", "held");
    String late = saveWithoutItsPhoto("late");
    Path proof = root.resolve("site.proof");
    eventually(() -> muster("fetch", site.dir("h0"), held).exitCode(), exit -> exit == 0);
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof, "--attachments").exitedWith(0);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);

    export(shelf.resolve("few"), "--since", proof).exitedWith(0);
    assertThat(shelf.resolve("few.attachments/" + late)).exists();
    assertThat(shelf.resolve("few.attachments/" + held)).doesNotExist();

    String unlisted = save("u0", "after the list");
    muster("prove", site.dir("h0"), "--fresh=60s", "-o", proof).exitedWith(0);
    export(shelf.resolve("all"), "--since", proof).exitedWith(0);
    assertThat(shelf.resolve("all.attachments/" + unlisted)).exists();
    muster("ingest", site.dir("h1"), shelf.resolve("all")).exitedWith(0);
  }

  @Test
  void aUnitsExportThatIsCutShortIsWrittenAgain() throws IOException {
    site.stop("h0", "h1", "h2");
    String photo = append("u0", "0s", 3, "bridge");
    Path stick = shelf.resolve("stick");
    muster("export", site.dir("u0"), "-o", stick).exitedWith(0);

    Files.delete(shelf.resolve("stick.attachments/" + photo));
    for (int lostBytes : List.of(1, 100, 0)) {
      byte[] whole = Files.readAllBytes(stick);
      Files.write(stick, Arrays.copyOf(whole, whole.length - lostBytes));
      muster("export", site.dir("u0"), "-o", stick).exitedWith(0);
      verify(stick).exitedWith(0);
    }
  }

  @Test
  void aPhotoThatCannotBeReadIsNamedAndKeepsNoOtherOutOfABackup() throws IOException {
    site.stop("h0", "h1", "h2");
    String lost = append("u0", "0s", 3, "lost");
    String sound = append("u0", "0s", 3, "sound");
    Path loop = site.dir("u0").resolve("attachments/" + lost);
    Files.delete(loop);
    Files.createSymbolicLink(loop, loop);

    assertThat(muster("backup", site.dir("u0"), "-o", root.resolve("copy")).exitedWith(1).err())
        .contains("has every record", lost);
    assertThat(root.resolve("copy/attachments/" + sound)).hasContent("sound");
  }

  @Test
  void aDamagedNoteCostsNeitherABackupNorAnExportTheirPhoto() throws IOException {
    site.stop("h0", "h1", "h2");
    String photo = append("u0", "0s", 3, "bridge");
    try (var notes = Files.newDirectoryStream(site.dir("u0").resolve("attachments"), "*.note")) {
      Files.write(notes.iterator().next(), new byte[60]);
    }
    Path killed = Files.createDirectories(root.resolve("copy.part12345678901234/data"));

    muster("backup", site.dir("u0"), "-o", root.resolve("copy")).exitedWith(0);
    muster("export", site.dir("u0"), "-o", shelf.resolve("stick")).exitedWith(0);

    assertThat(killed.getParent()).doesNotExist();
    assertThat(shelf.resolve("stick.attachments/" + photo)).hasContent("bridge");
    site.start("h0", "h1", "h2");
    muster("flush", root.resolve("copy"), "--wait=60s").exitedWith(0);
    muster("fetch", site.dir("h0"), photo, "-o", root.resolve("fetched")).exitedWith(0);
  }

  private String saveWithoutItsPhoto(String key) throws Exception {
    site.stop("h0", "h1", "h2");
    String photo = append("u0", "0s", 3, key);
    Path stick = root.resolve("stick");
    muster("export", site.dir("u0"), "-o", stick).exitedWith(0);
    site.start("h0", "h1", "h2").total("h0");
    // A hub's status shows new links late, and an export gives nothing up without them.
    eventually(
        () -> muster("status", site.dir("h0"), "--json").json().path("peers"),
        peers ->
            peers
                    .valueStream()
                    .allMatch(peer ->
                        peer.path("reach").asText().equals("direct")
                            && !peer.path("uncounted").asBoolean())
                && peers.size() == 2);
    muster("ingest", site.dir("h0"), Files.copy(stick, root.resolve("alone"))).exitedWith(3);
    site.total("h0");
    return photo;
  }

  private void replaceAllHubs(Path seen) throws IOException {
    site.stop("h0", "h1");
    if (site.runningHubs() > 0) {
      site.stop("h2");
    }
    List<String> hubs = List.of("h3", "h4", "h5");
    site.sign("add", site.csv(hubs), "--retire=h0,h1,h2", "--force", "--seen", seen).exitedWith(0);
    for (String hub : hubs) {
      muster("join", site.dir(hub), "--trust", site.trust, "--roster", site.change).exitedWith(0);
    }
  }

  private void protectRoads(String how) {
    site.sign("kind", "road", how).exitedWith(0);
    site.submit("h0").exitedWith(0);
    List.of("h1", "h2").forEach(site::total);
    muster("flush", site.dir("u0"), "--wait=60s").exitedWith(0);
  }

  /** Saves a report whose photo has its key for content, and returns the photo's hash. */
  private String save(String unit, String key) throws IOException {
    String photo = append(unit, "60s", 0, key);
    site.total("h0");
    return photo;
  }

  private String append(String unit, String wait, int exit, String key) throws IOException {
    Path photo = Files.writeString(root.resolve("photo.jpg"), key);
    site.append(
            unit,
            wait,
            "{'kind':'road','key':'%s','op':'set','value':1,'attach':['%s']}".formatted(key, photo))
        .exitedWith(exit);
    return Hash.of(Files.readAllBytes(photo)).hex();
  }

  private Ran export(Path file, Object... options) {
    return muster(
        Stream.concat(Stream.of("export", site.dir("h0"), "-o", file), Stream.of(options))
            .toArray());
  }

  private Ran verify(Path... files) {
    return muster(
        Stream.concat(Stream.of("verify", "--trust", site.trust), Stream.of(files)).toArray());
  }

  private static void damage(Path file, String from, int count) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int start = new String(bytes, ISO_8859_1).indexOf(from);
    for (int at = start; at < start + count; at++) {
      bytes[at] = (byte) ~bytes[at];
    }
    Files.write(file, bytes);
  }
}
