package muster.hub.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.SplittableRandom;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.proof.crypto.Hash;
import muster.protocol.attach.ShareDisk.Listing;
import muster.protocol.share.ShareName;
import muster.testkit.MemoryDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An error never passes for an absent share, a deleted one or a synced one. */
class ShareFilesTest {
  private static final ShareName NAME = new ShareName(Hash.ZERO, 1, 0, 0);

  @TempDir Path root;
  private boolean syncsFail;

  @Test
  void aLostFolderIsToldFromANewOne(@TempDir Path data) throws IOException {
    Path shares = data.resolve("shares");
    assertThat(new ShareFiles(shares).readNote()).isNull();
    assertThat(new ShareFiles(shares).writeNote(new byte[] {1})).isTrue();

    Files.move(shares, data.resolve("gone"));

    assertThat(new ShareFiles(shares).readNote()).isEmpty();
  }

  @Test
  void aFailedListingIsNotWholeAndIsNotRemembered() throws IOException {
    assertThat(commit(new ShareFiles(root))).isTrue();
    Files.move(root.resolve("00"), root.resolve("aside"));
    Files.createFile(root.resolve("00"));
    ShareFiles files = new ShareFiles(root);
    assertThat(files.shares(ShareName.LEAST, 9).whole()).isFalse();

    Files.delete(root.resolve("00"));
    Files.move(root.resolve("aside"), root.resolve("00"));
    assertThat(files.shares(ShareName.LEAST, 9)).isEqualTo(new Listing(List.of(NAME), true));
  }

  @Test
  void aShareThatAnotherProgramDeletesIsNoLongerListed() throws IOException {
    ShareFiles files = new ShareFiles(root);
    assertThat(commit(files) && files.delete(NAME)).isTrue();
    assertThat(files.shares(ShareName.LEAST, 9).names()).isEmpty();
    assertThat(commit(files)).isTrue();
    Files.setLastModifiedTime(root.resolve("00"), FileTime.fromMillis(0));
    assertThat(files.shares(ShareName.LEAST, 9).names()).containsExactly(NAME);
    assertThat(files.pollVanished()).isFalse();

    Files.delete(root.resolve("00").resolve(NAME.text()));

    assertThat(files.shares(ShareName.LEAST, 9).names()).isEmpty();
    assertThat(files.pollVanished()).isTrue();
    assertThat(files.pollVanished()).isFalse();
    assertThat(new ShareFiles(root).pollVanished()).isFalse();
  }

  @Test
  void aShareThatIsDeletedWhileTheHubIsStoppedIsMissedOnceAllCanBeListed() throws IOException {
    ShareFiles before = new ShareFiles(root);
    assertThat(commit(before)).isTrue();
    assertThat(before.pollVanished()).isFalse();
    assertThat(new ShareFiles(root).pollVanished()).isFalse();
    Files.delete(root.resolve("00").resolve(NAME.text()));
    Files.createFile(root.resolve("7f"));

    ShareFiles files = new ShareFiles(root);
    assertThat(files.pollVanished()).isFalse();
    assertThat(commit(files)).isTrue();
    Files.delete(root.resolve("7f"));

    assertThat(files.pollVanished()).isTrue();
    assertThat(files.pollVanished()).isFalse();
    assertThat(new ShareFiles(root).pollVanished()).isFalse();
  }

  @Test
  void aKillAfterTheHubsOwnChangesIsNoLoss() {
    for (long seed = 0; seed < 20; seed++) {
      Path shares = root.resolve("hub" + seed);
      SplittableRandom random = new SplittableRandom(seed);
      ShareFiles files = new ShareFiles(shares);
      for (int step = 0; step < 20; step++) {
        ShareName name = new ShareName(Hash.ZERO, random.nextInt(2), 0, 0);
        switch (random.nextInt(4)) {
          case 0 -> assertThat(files.append("d", new byte[1]) && files.commit("d", name)).isTrue();
          case 1 -> files.delete(name);
          case 2 -> files = new ShareFiles(shares);
          default -> assertThat(files.pollVanished()).as("seed %d", seed).isFalse();
        }
      }
    }
  }

  @Test
  void failedReadsAndDeletionsAreReported() throws IOException {
    ShareFiles files = new ShareFiles(root);
    assertThat(files.read(NAME, 0, 1)).isNull();
    Files.createDirectories(root.resolve("00").resolve(NAME.text()).resolve("obstacle"));
    assertThatIOException().isThrownBy(() -> files.read(NAME, 0, 1));
    assertThat(files.delete(NAME)).isFalse();
  }

  @Test
  void aFailedCommitLeavesTheShareThatItWouldHaveReplaced() throws IOException {
    ShareFiles files = new ShareFiles(root);
    assertThat(commit(files)).isTrue();
    assertThat(files.commit("absent", NAME)).isFalse();
    assertThat(files.read(NAME, 0, 1)).containsExactly(7);
  }

  @Test
  void aShareWhoseFolderWasNotSyncedIsNotVouchedForUntilItIsWrittenAgain() throws IOException {
    ShareFiles files = new ShareFiles(root, this::open);
    assertThat(files.append("draft", new byte[] {7})).isTrue();
    syncsFail = true;
    assertThat(files.commit("draft", NAME)).isFalse();
    assertThatIOException().isThrownBy(() -> files.read(NAME, 0, 1));

    syncsFail = false;
    assertThat(commit(files)).isTrue();
    assertThat(files.read(NAME, 0, 1)).containsExactly(7);
  }

  private static boolean commit(ShareFiles files) {
    return files.append("draft", new byte[] {7}) && files.commit("draft", NAME);
  }

  private Disk open(Path folder) throws IOException {
    Disk real = FolderDisk.at(folder);
    MemoryDisk failing = new MemoryDisk(1);
    failing.setSyncsFail(true);
    return syncsFail ? failing : real;
  }
}
