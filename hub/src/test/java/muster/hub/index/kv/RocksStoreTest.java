package muster.hub.index.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BuiltinComparator;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

class RocksStoreTest {
  @TempDir Path folder;

  @Test
  void aStoreThatWasMadeWithOtherOptionsIsRefusedAndNotTakenForCorrupt() throws Exception {
    RocksDB.loadLibrary();
    try (Options options = new Options()) {
      options.setCreateIfMissing(true).setComparator(BuiltinComparator.REVERSE_BYTEWISE_COMPARATOR);
      RocksDB.open(options, folder.toString()).close();
    }
    assertThatThrownBy(new RocksHome(folder)::open)
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.corrupt()).isFalse())
        .hasMessageContaining("delete");
  }

  @Test
  void aFailedReadIsCorruptionOnlyIfItFailsAgain() throws Exception {
    Path table = Files.write(folder.resolve("000007.sst"), new byte[100]);
    String message = "While pread offset 0 len 53: " + table + ": Eingabe-/Ausgabefehler";
    var error = new RocksDBException(message, new Status(Status.Code.IOError, null, message));
    assertThat(RocksStore.failure(error).corrupt()).isFalse();

    Files.delete(table);
    Files.createDirectory(table);
    assertThat(RocksStore.failure(error).corrupt()).isTrue();
  }

  @Test
  void aLostFileIsCorruptionInAnyLanguage() throws Exception {
    Path manifest = Files.createFile(folder.resolve("MANIFEST-000005"));
    String message = "While opening a file for sequentially reading: " + manifest + ": Erreur";
    var error = new RocksDBException(message, new Status(Status.Code.IOError, null, message));
    assertThat(RocksStore.failure(error).corrupt()).isFalse();

    Files.delete(manifest);
    assertThat(RocksStore.failure(error).corrupt()).isTrue();
  }
}
