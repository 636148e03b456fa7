package muster.lab.load;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import muster.client.attach.Attachments;
import muster.lab.history.Observation.OfFile;
import muster.proof.log.Attachment;

/** Gives a whole unit the files that its records name, and notes when each is saved. */
final class UnitFiles {
  private final int index;
  private final Attachments attachments;
  private final Workload workload;
  private final ObservationSink recorder;
  private final Map<Integer, FutureTask<Attachment>> adding = new HashMap<>();
  private final AtomicInteger unsaved = new AtomicInteger();

  UnitFiles(int index, Attachments attachments, Workload workload, ObservationSink recorder) {
    this.index = index;
    this.attachments = attachments;
    this.workload = workload;
    this.recorder = recorder;
  }

  /** Adds the files of these serials. It begins on the next too, as a photo precedes its report. */
  void add(int from, int to) throws IOException {
    for (int serial : workload.attachments(index).subMap(from, to).keySet()) {
      try {
        Attachment _ = begin(serial).get();
      } catch (ExecutionException e) {
        throw new IOException(e.getCause());
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    Integer next = workload.attachments(index).ceilingKey(to);
    if (next != null) {
      var _ = begin(next);
    }
  }

  /** The records of these serials have been appended. */
  void watch(int from, int to) {
    workload
        .attachments(index)
        .subMap(from, to)
        .forEach((serial, file) -> {
          unsaved.incrementAndGet();
          recorder.add(new OfFile(recorder.nowMillis(), index, serial, OfFile.Step.ATTACHED));
          Thread.startVirtualThread(() -> awaitSaved(serial, file));
        });
  }

  boolean allSaved() {
    return unsaved.get() == 0;
  }

  private FutureTask<Attachment> begin(int serial) {
    return adding.computeIfAbsent(
        serial,
        _ -> {
          FutureTask<Attachment> task =
              new FutureTask<>(() ->
                  attachments.add(new ByteArrayInputStream(workload.file(index, serial)), null));
          Thread.ofPlatform().daemon().name("unit-file").start(task);
          return task;
        });
  }

  private void awaitSaved(int serial, Attachment file) {
    try {
      if (attachments.awaitSaved(List.of(file), ChronoUnit.FOREVER.getDuration())) {
        recorder.add(new OfFile(recorder.nowMillis(), index, serial, OfFile.Step.SAVED));
        unsaved.decrementAndGet();
      }
    } catch (IOException _) {
      // The run is over.
    }
  }
}
