package muster.cli.read;

import static muster.cli.read.RunningCluster.eventually;
import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import muster.hub.HubFolder;
import muster.hub.sample.ColumnFiles;
import muster.io.disk.FolderDisk;
import muster.protocol.replica.Branch;
import muster.protocol.stripe.Certificate;
import muster.protocol.stripe.Column;
import muster.protocol.stripe.Custody;
import muster.protocol.stripe.Grid;
import muster.protocol.stripe.Stripe;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleTest {
  @TempDir static Path work;
  private static RunningCluster cluster;
  private static Path hub;

  @BeforeAll
  static void start() throws Exception {
    cluster = new RunningCluster(work);
    hub = cluster.folder.hub(0);
    cluster.save(0, "{'kind':'road','key':'R12','op':'set','value':'closed'}");
    for (int index = 0; index < 3; index++) {
      cluster.awaitCurrent(index);
    }
    onceAnswered("sample", hub, "--unit=u0");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void theVerdictComesWithItsBoundAndSaysWhatItIsNot() throws Exception {
    JsonNode found = onceAnswered("sample", hub, "--unit=u0", "--json").json();
    assertThat(found.path("verdict").asText()).isEqualTo("available");
    assertThat(found.path("error_bound").asDouble()).isEqualTo(0x1p-20);
    assertThat(found.path("sampled_share").asDouble()).isEqualTo(1);
    assertThat(found.at("/stripes/0/unit").asText()).isEqualTo("u0");
    assertThat(onceAnswered("sample", hub).out())
        .contains("available: ", "not a completeness check");
  }

  @Test
  void aUnitThatHasWrittenNothingHasNothingToSample() throws Exception {
    assertThat(onceAnswered("sample", hub, "--unit=u1").out()).contains("Nothing to sample");
  }

  @Test
  void badArgumentsAreRefused() {
    assertThat(muster("sample", hub, "--unit=u99").exitedWith(2).err()).contains("u99");
    assertThat(muster("sample", hub, "--stripes=0").exitedWith(2).err()).contains("stripes");
    assertThat(muster("sample", hub, "--stripes=65").exitedWith(2).err()).contains("64");
  }

  @Test
  void aColumnFileWithAnyByteWrongOrCutShortIsThrownAway(@TempDir Path copy) throws Exception {
    long unit = cluster.hub(0).view().roster().unitNamed("u0").id();
    ColumnFiles real = shelf(HubFolder.open(hub).columns());
    Custody custody =
        eventually(
            () -> real.stripes(unit).stream().findAny().map(real::read).orElse(null),
            found -> found != null);
    Stripe stripe = custody.stripe();
    ColumnFiles shelf = shelf(copy);
    assertThat(shelf.put(custody, null)).isTrue();
    assertThat(shelf.read(stripe).column().root()).isEqualTo(custody.column().root());
    assertThat(shelf.certificate(stripe)).isEqualTo(custody.certificate());
    Path file;
    try (Stream<Path> files = Files.walk(copy)) {
      file = files.filter(Files::isRegularFile).findAny().orElseThrow();
    }
    byte[] good = Files.readAllBytes(file);
    // A link to a folder opens, gives no bytes, and could be deleted.
    Files.delete(file);
    Files.createSymbolicLink(file, copy);
    assertThat(shelf.read(stripe)).isNull();
    assertThat(shelf(copy).stripes(unit)).isEmpty();
    assertThat(file).as("a file that only cannot be read").isSymbolicLink();
    Files.delete(file);
    for (int at : List.of(0, 40, good.length / 2, good.length - 1)) {
      byte[] flipped = good.clone();
      flipped[at] ^= 1;
      for (byte[] bad : List.of(flipped, Arrays.copyOf(good, at))) {
        Files.write(file, bad);
        assertThat(shelf.read(stripe)).isNull();
        assertThat(shelf.stripes(unit)).allMatch(named -> shelf.read(named) == null);
        assertThat(shelf.stripes(unit)).isEmpty();
        assertThat(shelf.certificate(stripe)).isNull();
      }
    }
  }

  @Test
  void columnsWithOneStartAreKeptSideBySideUntilOneIsReplaced(@TempDir Path copy) throws Exception {
    long unit = cluster.hub(0).view().roster().unitNamed("u0").id();
    Branch branch = cluster.hub(0).view().holdings().branches(unit).getFirst();
    List<Custody> three = new ArrayList<>();
    for (int needed = 1; needed <= 3; needed++) {
      Grid grid = Grid.cut(branch, 0, 1, needed);
      three.add(
          new Custody(
              new Certificate(grid.stripe(), 0, grid.columnRoots(needed), List.of()),
              branch.seal().at(branch, 1),
              Column.of(branch, grid.stripe(), 0)));
    }
    ColumnFiles shelf = shelf(copy);

    shelf.put(three.get(0), null);
    shelf.put(three.get(1), null);
    shelf.put(three.get(2), three.get(0).stripe());

    for (ColumnFiles files : List.of(shelf, shelf(copy))) {
      assertThat(files.stripes(unit))
          .map(files::certificate)
          .containsExactlyInAnyOrder(three.get(1).certificate(), three.get(2).certificate());
    }
  }

  /** A sample is at risk until the columns are made, and whenever a peer is late. */
  private static RunningCluster.Ran onceAnswered(Object... command) throws Exception {
    return eventually(() -> muster(command), ran -> ran.exitCode() != 3).exitedWith(0);
  }

  private static ColumnFiles shelf(Path folder) throws IOException {
    return new ColumnFiles(folder, FolderDisk.at(work));
  }
}
