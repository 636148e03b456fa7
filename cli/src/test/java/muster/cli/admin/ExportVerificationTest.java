package muster.cli.admin;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import muster.cli.read.RunningCluster.Ran;
import muster.io.transfer.TransferReader;
import muster.io.transfer.TransferWriter;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.log.Seal;
import muster.proof.log.UnitId;
import org.junit.jupiter.api.Test;

class ExportVerificationTest extends OnAFreshCluster {
  @Test
  void aSoundExportIsValidAndNoAlteredOneIs() throws IOException {
    site.copy("u0", "clone");
    site.add("clone", "0s", 500).exitedWith(3);
    site.start("h0", "h1").add("u0", "60s", 1, 2).exitedWith(0);
    muster("flush", site.dir("clone"), "--wait", "60s").exitedWith(0);
    site.total("h0");
    Path export = export("h0", "export");

    assertThat(verify(export).exitedWith(0).out()).startsWith("Valid export: the roster and 3");
    assertThat(verify(site.change).exitedWith(0).out()).startsWith("Valid change");
    assertThat(verify(export("u0", "own")).exitedWith(0).out()).contains("2 records");

    byte[] bytes = Files.readAllBytes(export);
    Path cut = Files.write(root.resolve("cut"), Arrays.copyOf(bytes, bytes.length - 8));
    assertThat(verify(cut).exitedWith(1).out()).startsWith("INVALID: it is cut short");
    Path reordered =
        altered(
            export,
            run -> List.of(new Run(run.start(), null, run.records().reversed(), run.seal())));
    assertThat(verify(reordered).exitedWith(1).out()).contains("differ from those signed");
    assertThat(verify(altered(export, run -> List.of(redated(run)))).exitedWith(1).out())
        .contains("no unit on its roster signed");
    assertThat(verify(altered(export, _ -> List.of())).exitedWith(3).out())
        .contains("COULD NOT CHECK records of u0");
    bytes["MUSTER-X".length()]++;
    assertThat(verify(Files.write(cut, bytes)).exitedWith(2).err()).contains("format version 2");
    muster("verify", export, "--trust", "ab".repeat(32)).exitedWith(1);
    verify(export, "--max-age", "1h").exitedWith(2);
  }

  @Test
  void anExportThatFollowsAnotherIsValidOnlyBesideIt() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1, 2, 3).exitedWith(0);
    site.add("u1", "60s", 4).exitedWith(0);
    Path first = export("h0", "first");
    site.add("u0", "60s", 5).exitedWith(0);
    Path second = export("h0", "second", "--since=" + first);

    assertThat(verify(second, "--since", first).exitedWith(0).out()).contains("and 1 record,");
    assertThat(verify(second).exitedWith(3).out()).contains("records of u0, u1 that are not in");
    Path asReleasesBeforeWroteIt = altered(second, run -> List.of(run.withBefore(null)));
    assertThat(verify(asReleasesBeforeWroteIt, "--since", first).exitedWith(3).out())
        .contains("COULD NOT CHECK 1 record");
    assertThat(verify(asReleasesBeforeWroteIt, first).exitedWith(0).out())
        .contains("and 5 records");
  }

  @Test
  void overlappingExportsOfAForkedLogReadAsTheHubDoes() throws IOException {
    site.start("h0", "h1").add("u0", "60s", 1, 2, 3).exitedWith(0);
    site.copy("u0", "clone");
    Path first = export("h0", "first");
    site.add("u0", "60s", 4, 5).exitedWith(0);
    Path second = export("h0", "second", "--since=" + first);
    site.stop("h0", "h1");
    site.add("clone", "0s", 500).exitedWith(3);
    site.start("h0", "h1");
    muster("flush", site.dir("clone"), "--wait", "60s").exitedWith(0);
    JsonNode expected =
        muster("query", site.dir("h0"), "--unit=u0", "--fresh=60s", "--json").json();
    Path third = export("h0", "third", "--since=" + second);
    Path whole = export("h0", "whole");

    assertThat(expected.findValuesAsText("seq")).containsExactly("0", "1", "2", "3", "3", "4");
    for (List<Path> chain :
        List.of(List.of(whole), List.of(third, second, first), List.of(first, whole, second))) {
      JsonNode read =
          muster(joined(List.of("query", "--unit=u0", "--json"), chain.toArray()))
              .exitedWith(0)
              .json();
      assertThat(read.get("results")).isEqualTo(expected.get("results"));
      assertThat(read.get("root")).isEqualTo(expected.get("root"));
    }
    muster("query", export("u0", "own"), "--unit=u0").exitedWith(3);
  }

  private Path export(String node, String name, String... options) {
    Path file = root.resolve(name);
    muster(joined(List.of("export", site.dir(node), "-o", file), (Object[]) options)).exitedWith(0);
    return file;
  }

  private Ran verify(Path file, Object... options) {
    return muster(joined(List.of("verify", file, "--trust", site.trust), options));
  }

  private static Object[] joined(List<Object> words, Object... more) {
    return Stream.concat(words.stream(), Arrays.stream(more)).toArray();
  }

  /** A copy with other runs in place of the units', and with right checksums. */
  private Path altered(Path file, Function<Run, List<Run>> change) throws IOException {
    Path copy = root.resolve("altered");
    try (TransferReader reader = new TransferReader(Files.newInputStream(file));
        OutputStream out = Files.newOutputStream(copy)) {
      TransferWriter writer = new TransferWriter(out, reader.cluster(), reader.frontier());
      for (Run run = reader.next(); run != null; run = reader.next()) {
        for (Run each : run.unit() == UnitId.ROSTER ? List.of(run) : change.apply(run)) {
          writer.add(each);
        }
      }
      writer.finish();
    }
    return copy;
  }

  private static Run redated(Run run) {
    Head real = run.head();
    Head head = new Head(real.unit(), real.size(), real.root(), 0, real.signature());
    return new Run(run.start(), null, run.records(), new Seal(head, run.end(), run.seal().tail()));
  }
}
