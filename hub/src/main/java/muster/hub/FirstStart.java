package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.util.List;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.protocol.node.Event;

/**
 * The marker that tells a new hub's empty disk from a lost one. It goes with the first commit. It
 * lies beside {@code data/}, where no mount can hide it, and no failed mount can bring it back.
 */
public final class FirstStart {
  public static final String NAME = "first-start";

  /** Keeps a new {@code data/} from being left out of a copy, as empty folders can be. */
  private static final String PLACEHOLDER = ".new";

  /** Releases before 0.4 put it under {@code data/}. */
  private final List<Disk> places;

  private volatile boolean marked;

  /** Looks for the marker of the hub whose {@code data/} is that disk. */
  public FirstStart(NodeFolder hub, Disk data) throws IOException {
    places = List.of(FolderDisk.at(hub.path()), data);
    marked = places.getFirst().list().contains(NAME) || data.list().contains(NAME);
  }

  /** Says that this hub has never run. Only the making of its folder may say so. */
  public static void mark(NodeFolder hub) throws IOException {
    FolderDisk.at(hub.data()).replace(PLACEHOLDER, new byte[0]);
    FolderDisk.at(hub.path()).replace(NAME, new byte[0]);
  }

  /** Opens a hub's {@code data/}. If that has been deleted, the hub no longer passes for new. */
  public static Disk openData(NodeFolder hub) throws IOException {
    if (!Files.exists(hub.data(), LinkOption.NOFOLLOW_LINKS)) {
      Disk folder = FolderDisk.at(hub.path());
      folder.delete(NAME);
      folder.syncFolder();
    }
    return FolderDisk.at(hub.data());
  }

  /** Whether a hub has ever stored anything there. */
  public static boolean isUsed(Disk data) throws IOException {
    return !List.of(NAME, PLACEHOLDER).containsAll(data.list());
  }

  public boolean isMarked() {
    return marked;
  }

  /** Durably removes the marker. */
  public void remove() throws IOException {
    for (Disk place : places) {
      place.delete(NAME);
      place.delete(PLACEHOLDER);
      place.syncFolder();
    }
    marked = false;
  }

  /** Sees each of the store's events before the node does, and so before it signs for a write. */
  void observe(Event event) {
    if (marked && event instanceof Event.Synced) {
      try {
        remove();
      } catch (IOException e) {
        Hub.LOG.log(Level.WARNING, "Cannot remove the first-start marker yet: " + e.getMessage());
      }
    }
  }
}
