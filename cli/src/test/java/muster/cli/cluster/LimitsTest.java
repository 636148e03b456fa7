package muster.cli.cluster;

import static muster.cli.read.RunningCluster.muster;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import muster.io.disk.FolderDisk;
import muster.io.folder.ClusterPlan;
import muster.io.folder.NodeFolder;
import muster.io.folder.RosterFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What commands do with files that are far too long, and what a large cluster's folder costs. */
class LimitsTest {
  @TempDir Path temp;

  @Test
  void aHugeOrEndlessFileIsRefusedAsBadInput() throws IOException {
    Path huge = temp.resolve("huge");
    try (var sparse = new RandomAccessFile(huge.toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }
    for (Path file : List.of(huge, Path.of("/dev/zero"))) {
      assertThat(muster("status", file).exitedWith(2).err()).contains("too long");
      assertThat(
              muster("init", temp.resolve("c"), "--hubs", 20, "--units", 1, "--hosts", file)
                  .exitedWith(2)
                  .err())
          .contains("too long");
    }
  }

  @Test
  void unitsShareCopiesOfTheRosterAndEachCanStillReplaceItsOwn() throws IOException {
    ClusterFolder cluster =
        ClusterFolder.create(
            temp.resolve("c"), ClusterPlan.of(ClusterPlan.loopback(1, 7400), 200, 0, 0));
    Set<Object> copies = new HashSet<>();
    for (int i = 0; i < 200; i++) {
      copies.add(Files.getAttribute(cluster.unit(i).resolve(RosterFile.NAME), "fileKey"));
    }
    assertThat(copies).hasSizeLessThanOrEqualTo(64);

    RosterFile.write(
        FolderDisk.at(cluster.unit(0)),
        ClusterPlan.of(ClusterPlan.loopback(1, 7400), 1, 0, 0).signedRoster());
    assertThat(NodeFolder.open(cluster.unit(1)).roster().units()).hasSize(200);
  }
}
