package muster.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DisksTest {
  @TempDir Path folder;

  @Test
  void withoutFaultsTheLabsDisksBehaveLikeTheRealOne() throws IOException {
    List<String> real = transcript(FolderDisk.at(folder.resolve("new/real")));

    assertThat(transcript(new MemoryDisk(1))).isEqualTo(real);
    assertThat(transcript(new PowerCutDisk(new MemoryDisk(1)))).isEqualTo(real);
    assertThat(real).contains("too short");
  }

  private static List<String> transcript(Disk disk) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> seen = new ArrayList<>();
    for (int step = 0; step < 600; step++) {
      String name = "file-" + random.nextInt(3);
      byte[] bytes = new byte[random.nextInt(1, 40)];
      random.nextBytes(bytes);
      int kind = random.nextInt(20);
      try (DiskFile file = disk.open(name)) {
        switch (kind) {
          case 0 -> file.sync();
          case 1, 2 -> file.truncate(random.nextInt(200));
          case 3, 4, 5 -> file.append(bytes);
          case 6, 7, 8 -> file.write(random.nextInt(200), bytes);
          default -> seen.add(Arrays.toString(file.read(random.nextInt(200), bytes.length)));
        }
      } catch (EOFException tooShort) {
        seen.add("too short");
      }
      if (kind == 18) {
        disk.rename(name, "file-" + (name.equals("file-0") ? 1 : 0));
      } else if (kind == 19 && random.nextBoolean()) {
        disk.delete(name);
      }
      seen.add(disk.list().toString());
    }
    return seen;
  }

  @Test
  void onlySyncedWritesOutliveAPowerCutDisk() throws IOException {
    try (DiskFile file = new PowerCutDisk(FolderDisk.at(folder)).open("file")) {
      file.append("synced".getBytes(UTF_8));
      file.sync();
      file.write(3, "overwritten".getBytes(UTF_8));
    }

    assertThat(folder.resolve("file")).hasContent("synced");
  }

  @Test
  void aFullDiskTakesOnlyWhatFitsInSpaceThatWasFreed() throws IOException {
    PowerCutDisk disk = new PowerCutDisk(new MemoryDisk(1));
    try (DiskFile file = disk.open("file")) {
      file.append(new byte[100]);
      disk.setFull(true);

      file.write(0, new byte[100]);
      assertThatIOException().isThrownBy(() -> file.append(new byte[1]));
      file.truncate(60);
      assertThat(disk.freeBytes()).isEqualTo(40);
    }
  }

  @Test
  void aPowerCutLosesKeepsOrTearsUnsyncedWrites() throws IOException {
    MemoryDisk disk = new MemoryDisk(1);
    disk.replace("file", ones(512));
    disk.open("file").append(ones(1024));
    disk.open("unsynced name").sync();

    Set<String> outcomes = new HashSet<>();
    for (int cut = 0; cut < 200; cut++) {
      MemoryDisk after = disk.afterPowerCut();
      byte[] bytes = Arrays.copyOf(after.readAll("file"), 1536);
      outcomes.add("" + bytes[0] + bytes[512] + bytes[1024]);
      outcomes.add(after.list().size() + " files");
    }

    assertThat(outcomes).containsOnly("100", "101", "110", "111", "1 files", "2 files");
  }

  @Test
  void aSecondSyncDoesNotSaveWhatAFailedOneLost() throws IOException {
    MemoryDisk disk = new MemoryDisk(2);
    disk.replace("file", new byte[0]);
    DiskFile file = disk.open("file");
    for (int write = 0; write < 8; write++) {
      file.append(ones(4096));
      disk.failCall(disk.calls());
      assertThatIOException().isThrownBy(file::sync);
    }

    file.sync();

    assertThat(disk.readAll("file")).isEqualTo(ones(8 * 4096));
    assertThat(disk.afterPowerCut().readAll("file")).isNotEqualTo(ones(8 * 4096));
  }

  @Test
  void aReplacedFileIsOldOrNewWhereverThePowerGoes() throws IOException {
    Set<Integer> lengths = new HashSet<>();
    for (int seed = 0; seed < 120; seed++) {
      MemoryDisk disk = new MemoryDisk(seed);
      disk.replace("file", ones(1000));
      disk.dieAtCall(disk.calls() + seed % 6);
      assertThatIOException().isThrownBy(() -> disk.replace("file", ones(3000)));

      byte[] found = disk.afterPowerCut().readAll("file");
      assertThat(found).containsOnly(1);
      lengths.add(found.length);
    }
    assertThat(lengths).containsOnly(1000, 3000);
  }

  @Test
  void anInterruptedReaderDoesNotCloseARealFileForOthers() throws IOException {
    try (DiskFile file = FolderDisk.at(folder).open("file")) {
      file.append(ones(600_000));

      Thread.currentThread().interrupt();
      assertThat(file.read(0, 1)).isEqualTo(ones(1));
      file.sync();
      assertThat(Thread.interrupted()).isTrue();

      assertThat(file.read(0, 600_000)).isEqualTo(ones(600_000));
    }
  }

  private static byte[] ones(int length) {
    byte[] bytes = new byte[length];
    Arrays.fill(bytes, (byte) 1);
    return bytes;
  }
}
