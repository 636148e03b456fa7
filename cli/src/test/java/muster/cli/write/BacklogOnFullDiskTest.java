package muster.cli.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import muster.cli.read.RunningCluster;
import muster.client.sheet.Importer;
import muster.client.sheet.TableFile;
import muster.client.unit.Unit;
import muster.client.unit.UnitOptions;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;
import muster.io.disk.FolderDisk;
import muster.proof.log.FieldRecord;
import muster.proof.log.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BacklogOnFullDiskTest {
  private static final FieldRecord PHOTO =
      FieldRecord.of("photo", "p", Op.LOG, 0, "", List.of(), new byte[] {'1'}, new byte[900_000]);

  private volatile boolean full = true;

  @Test
  void anAppendSendsTheBacklogAndTakesItsRoom(@TempDir Path temp) throws IOException {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      Path folder = cluster.folder.unit(0);
      try (Unit offline = Unit.open(folder, UnitOptions.defaults().withHubs(List.of()))) {
        offline.append(Collections.nCopies(8, PHOTO));
      }
      Disk disk = filled(Disk.class, FolderDisk.at(folder.resolve("data")));
      UnitOptions options = UnitOptions.defaults().withDisk(disk);

      try (Submitter submitter =
              new Submitter(folder, options, null, RunningCluster.PATIENCE, _ -> {});
          Spool spool = submitter.newSpool()) {
        spool.add(PHOTO);
        assertThat(submitter.append(spool).to()).isEqualTo(9);
      }
    }
  }

  @Test
  void andSoDoesAnImport(@TempDir Path temp) throws IOException {
    try (RunningCluster cluster = new RunningCluster(temp)) {
      Path folder = cluster.folder.unit(0);
      try (Unit offline = Unit.open(folder, UnitOptions.defaults().withHubs(List.of()))) {
        offline.append(Collections.nCopies(8, PHOTO));
      }
      UnitOptions options =
          UnitOptions.defaults()
              .withDisk(filled(Disk.class, FolderDisk.at(folder.resolve("data"))));
      Path file = Files.writeString(temp.resolve("notes.csv"), "k,v\na," + "x".repeat(200_000));
      ImportFlags flags =
          CommandLine.populateCommand(new ImportFlags(), "--kind=n", "--op=LOG", "--key=k");

      try (Submitter submitter =
          new Submitter(folder, options, null, RunningCluster.PATIENCE, _ -> {})) {
        Importer importer = new Importer(ImportCommand.unitOf(submitter), null);
        assertThat(ImportCommand.runMakingRoom(flags, importer, submitter, TableFile.of(file)).to())
            .isEqualTo(10);
        assertThat(full).isFalse();
      }
    }
  }

  /** A disk, or a file of one, that has no room for a photo until a segment is deleted. */
  private <T> T filled(Class<T> type, T real) {
    InvocationHandler calls =
        (_, method, arguments) -> {
          String name = method.getName();
          if (full && name.equals("freeBytes")) {
            return 0L;
          }
          if (full
              && name.equals("write")
              && arguments[1] instanceof byte[] bytes
              && bytes.length > 100_000) {
            throw new IOException("No space left on device");
          }
          if (name.equals("delete") && arguments[0].toString().startsWith("outbox-")) {
            full = false;
          }
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof DiskFile file ? filled(DiskFile.class, file) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, calls));
  }
}
