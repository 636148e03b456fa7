package muster.lab.load;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import muster.io.disk.Disk;
import muster.io.disk.FolderDisk;
import muster.lab.scenario.NodeState;
import muster.lab.scenario.StartDisk;
import muster.testkit.DiskCopies;

/** A unit's data folder, with its backups and a note of each start beside it. */
record UnitData(int index, Path folder, WholeUnits all) implements UnitDevice {
  @Override
  public RunningUnit start(NodeState state) throws IOException {
    return new LiveUnit(this, state, all.script(), all.notebook());
  }

  Disk disk() throws IOException {
    return FolderDisk.at(data());
  }

  @Override
  public boolean wasStarted() {
    return Files.exists(startNote(0));
  }

  /** Puts the disk in place, once for each start. Returns whether it replaced the unit's own. */
  boolean prepare(NodeState state) throws IOException {
    if (Files.exists(startNote(state.starts()))) {
      return false;
    }
    switch (state.startDisk()) {
      case StartDisk.Kept _ -> Files.createDirectories(data());
      case StartDisk.Empty _ -> DiskCopies.empty(data());
      case StartDisk.Copy(long fromMillis) -> {
        backUp(fromMillis);
        DiskCopies.copy(backup(fromMillis), data());
      }
    }
    Files.createFile(startNote(state.starts()));
    FolderDisk.at(folder).syncFolder();
    return !state.startDisk().equals(StartDisk.KEPT);
  }

  /** Copies until nothing changed meanwhile, which comes soon if the unit is given no records. */
  @Override
  public void backUp(long atMillis) throws IOException {
    Path draft = folder.resolve("backup-draft");
    while (!Files.exists(backup(atMillis))) {
      try {
        List<Object> before = listing();
        DiskCopies.copy(data(), draft);
        if (listing().equals(before)) {
          Files.move(draft, backup(atMillis));
        }
      } catch (NoSuchFileException e) {
        if (!Files.exists(data())) {
          throw e;
        }
      }
    }
  }

  private List<Object> listing() throws IOException {
    List<Object> listing = new ArrayList<>();
    for (String name : disk().list()) {
      Path file = data().resolve(name);
      listing.add(List.of(name, Files.size(file), Files.getLastModifiedTime(file)));
    }
    return listing;
  }

  private Path data() {
    return folder.resolve("data");
  }

  private Path backup(long atMillis) {
    return folder.resolve("backup-at-" + atMillis + "ms");
  }

  private Path startNote(int start) {
    return folder.resolve("start-" + start);
  }
}
