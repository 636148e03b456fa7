package muster.cli.read;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A slip of {@code -o} loses no key, roster or backup. */
class OutputFilesTest {
  @TempDir Path temp;

  @Test
  void eachCommandReplacesOnlyItsOwnSortOfFile() throws IOException {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      cluster.save(0, "{'kind':'road','key':'R1','op':'set','value':'closed'}");
      Path hub = cluster.folder.hub(0);
      Path authority = cluster.folder.authority();
      Path unit = cluster.folder.unit(0);
      muster("roster", "kind", authority, "person", "--erasable", "-o", temp.resolve("change"));
      muster("roster", "submit", hub, temp.resolve("change")).exitedWith(0);
      cluster.save(0, "{'kind':'person','key':'P1','op':'set','value':'safe'}");
      Path export = temp.resolve("export");
      muster("export", hub, "-o", export);

      for (Path file :
          List.of(
              authority.resolve("key"),
              authority.resolve("roster"),
              hub.resolve("api.json"),
              export)) {
        byte[] before = Files.readAllBytes(file);
        muster("query", hub, "--kind=road", "-o", file).exitedWith(2);
        muster("prove", hub, "-o", file).exitedWith(2);
        muster("fetch", hub, "0".repeat(64), "-o", file).exitedWith(2);
        muster("token", "add", hub, "--name=lost", "-o", file).exitedWith(2);
        muster("token", "add", authority, "--name=lost", "-o", file).exitedWith(2);
        muster("erase", hub, "--kind=person", "--key=P1", "-o", file).exitedWith(2);
        muster("device", "add", unit, "--name=lost", "--url=https://a", "--qr", file).exitedWith(2);
        assertThat(file).hasBinaryContent(before);
      }

      for (String name : List.of("first", "second")) {
        muster("prove", hub, "--fresh=60s", "-o", temp.resolve("proof")).exitedWith(0);
        muster("erase", hub, "--kind=person", "--key=P1", "-o", temp.resolve("request"))
            .exitedWith(0);
        muster("device", "add", unit, "--name", name, "--url=https://a", "--qr", temp.resolve("qr"))
            .exitedWith(0);
        muster("token", "add", authority, "--name", name, "-o", temp.resolve("token"))
            .exitedWith(0);
      }
    }
  }
}
