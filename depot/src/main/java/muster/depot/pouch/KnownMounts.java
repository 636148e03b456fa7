package muster.depot.pouch;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.client.input.RefusedException;
import muster.io.disk.Disk;

/** Where a unit's sticks have been mounted. A pouch beside one that is not would never leave. */
public final class KnownMounts {
  private static final String FILE_NAME = "pouch-mounts";
  private static final int MAX_KEPT = 64;

  private KnownMounts() {}

  /**
   * Refuses a folder where a stick was mounted and none is now. Otherwise it notes the folder's
   * mount, and says whether the folder is on the same disk as the unit.
   */
  public static boolean check(Disk notes, Path unit, Path stick) throws IOException {
    Path there = stick.toAbsolutePath().normalize();
    Path found = there;
    while (!Files.exists(found)) {
      found = found.resolve("..").normalize();
    }
    Path real = found.toRealPath().resolve(found.relativize(there));
    Path mount = mountOf(found);
    List<String> known =
        notes.list().contains(FILE_NAME)
            ? new String(notes.readAll(FILE_NAME), UTF_8).lines().toList()
            : List.of();
    for (String earlier : known) {
      if (real.startsWith(earlier) && !mount.startsWith(earlier)) {
        throw new RefusedException(
            "A stick was mounted at " + earlier + ", and none is now.",
            "Nothing was put in. Mount it, or name another folder.");
      }
    }
    if (!known.contains(mount.toString())) {
      Stream<String> all = Stream.concat(Stream.of(mount.toString()), known.stream());
      try {
        notes.replace(
            FILE_NAME, all.limit(MAX_KEPT).collect(Collectors.joining("\n")).getBytes(UTF_8));
      } catch (IOException _) {
        // A unit with a full disk needs its pouch most.
      }
    }
    return mount.equals(mountOf(unit));
  }

  private static Path mountOf(Path existing) throws IOException {
    Path top = existing.toRealPath();
    Object device = Files.getAttribute(top, "unix:dev");
    for (Path up = top.getParent();
        up != null && Files.getAttribute(up, "unix:dev").equals(device);
        up = up.getParent()) {
      top = up;
    }
    return top;
  }
}
