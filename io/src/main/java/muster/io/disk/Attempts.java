package muster.io.disk;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Runs jobs of which none may stop the others. Closing it throws the first failure, once. */
public final class Attempts implements Closeable {
  private @Nullable IOException first;

  /** A job that may fail. */
  public interface Job {
    void run() throws IOException;
  }

  public void run(Job job) {
    try {
      job.run();
    } catch (IOException failure) {
      first = first == null ? failure : first;
    }
  }

  @Override
  public void close() throws IOException {
    IOException failure = first;
    first = null;
    if (failure != null) {
      throw failure;
    }
  }
}
