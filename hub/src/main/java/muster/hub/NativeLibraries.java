package muster.hub;

import com.github.luben.zstd.util.Native;
import muster.io.disk.BadFolderException;
import org.rocksdb.RocksDB;

/** The native code without which no hub runs. A build has it for one platform only. */
public final class NativeLibraries {
  private NativeLibraries() {}

  /** Loads it, so that a build for another platform stops before it touches a hub's files. */
  public static void load() throws BadFolderException {
    try {
      RocksDB.loadLibrary();
      loadZstd();
    } catch (LinkageError | RuntimeException failure) {
      throw new BadFolderException(
          "This build of Muster cannot run a hub on %s %s: %s"
              .formatted(
                  System.getProperty("os.name"),
                  System.getProperty("os.arch"),
                  failure.getMessage()),
          "A hub needs Linux on x86-64 or arm64, and a build that `./package` made on the same"
              + " kind of machine. Units and checkers run from any build.");
    }
  }

  /** A build has it in lib/, so that a hub starts on a full disk. Tests unpack it from its jar. */
  @SuppressWarnings("restricted") // The launcher enables native access.
  private static void loadZstd() {
    try {
      System.loadLibrary("zstd-jni");
      Native.assumeLoaded();
    } catch (UnsatisfiedLinkError _) {
      Native.load();
    }
  }
}
