package muster.io.folder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.util.List;
import java.util.stream.Stream;
import muster.io.disk.FolderDisk;
import muster.io.disk.FolderLock;
import muster.proof.crypto.SigningKey;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeFolderAccessTest {
  @TempDir private Path temp;
  private Path node;

  @BeforeEach
  void makeAKey() throws IOException {
    node = temp.resolve("node");
    NodeFolder.writeKey(node, SigningKey.fromSeed(new byte[SigningKey.SEED_BYTES]));
  }

  @Test
  void allThatRootMakesInANodesFolderIsItsOwners() throws IOException {
    UserPrincipal owner = giveAway(node, node.resolve("key"));

    FolderDisk.at(node.resolve("data/deeper")).replace("file", new byte[1]);
    try (FolderLock _ = FolderLock.tryTake(node);
        Stream<Path> paths = Files.walk(node)) {
      List<Path> all = paths.toList();
      assertThat(all).hasSize(6);
      assertThat(all).allSatisfy(path -> assertThat(Files.getOwner(path)).isEqualTo(owner));
    }
  }

  @Test
  void nothingIsHandedOverThroughALinkToAnothersFolderOrOutsideANode() throws IOException {
    Path plain = Files.createDirectory(temp.resolve("plain"));
    UserPrincipal owner = giveAway(node, node.resolve("key"), plain);
    Path roots = Files.createDirectory(temp.resolve("roots"));
    Files.createSymbolicLink(node.resolve("data"), roots);

    FolderDisk.at(node.resolve("data")).replace("file", new byte[1]);
    FolderDisk.at(plain).replace("file", new byte[1]);

    assertThat(Files.getOwner(roots.resolve("file"))).isNotEqualTo(owner);
    assertThat(Files.getOwner(plain.resolve("file"))).isNotEqualTo(owner);
  }

  @Test
  void aKeyThatACopyOpenedToAllIsClosedAgain() throws IOException {
    Path key = node.resolve("key");
    Files.setPosixFilePermissions(key, PosixFilePermissions.fromString("rw-r--r--"));

    NodeFolder.readKey(node);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(key)))
        .isEqualTo("rw-------");
  }

  private UserPrincipal giveAway(Path... paths) throws IOException {
    assumeTrue("root".equals(System.getProperty("user.name")), "Only root can give files away");
    UserPrincipal owner =
        temp.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("1234");
    for (Path path : paths) {
      Files.setOwner(path, owner);
    }
    return owner;
  }
}
