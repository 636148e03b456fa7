package muster.cli.admin;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import muster.io.disk.Disk;
import muster.io.disk.DiskFile;

/** A real folder that refuses every change from some call on, as a full or broken disk does. */
final class FailingDisk {
  private static final Set<String> CHANGES =
      Set.of("write", "sync", "truncate", "rename", "delete", "syncFolder");

  private final Disk real;
  private final AtomicLong changesLeft = new AtomicLong(Long.MAX_VALUE);

  FailingDisk(Disk real) {
    this.real = real;
  }

  Disk disk() {
    return failing(Disk.class, real);
  }

  void failChangesAfter(long count) {
    changesLeft.set(count);
  }

  boolean hasFailed() {
    return changesLeft.get() < 0;
  }

  private <T> T failing(Class<T> type, T target) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, called, arguments) -> {
              if (CHANGES.contains(called.getName()) && changesLeft.decrementAndGet() < 0) {
                throw new IOException("No space left on device");
              }
              try {
                Object result = called.invoke(target, arguments);
                return result instanceof DiskFile file ? failing(DiskFile.class, file) : result;
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
