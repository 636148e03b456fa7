package muster.depot.phone;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import muster.client.input.NewFile;
import muster.client.read.KeptClient;
import muster.io.os.BackgroundJobs;
import muster.proof.crypto.Hash;
import org.jspecify.annotations.Nullable;

/**
 * The latest answer on each kind that a form carries. It is kept on disk, for when no hub answers.
 */
final class CarriedLists implements Closeable {
  private static final Duration UNASKED_GAP = Duration.ofMinutes(15);
  private static final Duration ASKED_GAP = Duration.ofMinutes(1);
  private static final Duration PHONE_WAIT = Duration.ofSeconds(10);

  private final Path folder;
  private final CurrentForms forms;
  private final @Nullable Path hub;
  private final @Nullable String home;
  private final KeptClient client = new KeptClient();
  private final Consumer<String> log;
  private final ScheduledExecutorService reader =
      Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().name("phone-lists").factory());
  private @Nullable Future<?> asked;
  private volatile long askedNanos;
  private Set<String> askedKinds = Set.of();

  CarriedLists(
      Path folder,
      CurrentForms forms,
      @Nullable Path hub,
      @Nullable String home,
      Consumer<String> log)
      throws IOException {
    this.folder = Files.createDirectories(folder);
    this.forms = forms;
    this.hub = hub;
    this.home = home;
    this.log = log;
    Set<String> kinds = kinds();
    if (hub == null && !kinds.isEmpty()) {
      log.accept(
          "warning: With no --hub, phones get no new list of " + String.join(" or ", kinds) + ".");
    }
    BackgroundJobs.repeat(
        reader, "read the lists for phones", Duration.ZERO, UNASKED_GAP, this::read);
  }

  /** Asks the hub first, unless another phone has just had that done. */
  ServedFile latest(String kind) throws IOException {
    try {
      Future<?> read = recentRead(kind);
      // The wait runs from the start of the read, so a form's many lists share one.
      read.get(askedNanos + PHONE_WAIT.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // The last list says how old it is.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return ServedFile.of(() -> open(kind));
  }

  private InputStream open(String kind) throws IOException {
    Path file = fileOf(kind);
    return Files.notExists(file)
        ? new ByteArrayInputStream(ChoiceList.EMPTY.getBytes(UTF_8))
        : Files.newInputStream(file);
  }

  @Override
  public void close() {
    reader.shutdownNow();
  }

  private synchronized Future<?> recentRead(String kind) {
    if (asked == null
        || !askedKinds.contains(kind)
        || (asked.isDone() && System.nanoTime() - askedNanos > ASKED_GAP.toNanos())) {
      askedNanos = System.nanoTime();
      askedKinds = kinds();
      asked = reader.submit(this::read);
    }
    return asked;
  }

  private Set<String> kinds() {
    return forms.get().offered().stream()
        .flatMap(form -> form.rules().kindsByFile().values().stream())
        .collect(Collectors.toSet());
  }

  private void read() {
    if (hub == null) {
      return;
    }
    for (String kind : kinds()) {
      try (NewFile file = new NewFile(fileOf(kind));
          InputStream earlier = open(kind)) {
        ChoiceList.write(client.of(hub, home), kind, earlier, file.out());
        file.commit();
      } catch (IOException | RuntimeException e) {
        log.accept("warning: Phones keep the last list of " + kind + ". " + e.getMessage());
      }
    }
  }

  private Path fileOf(String kind) {
    return folder.resolve(Hash.of(kind.getBytes(UTF_8)).hex() + ".csv");
  }
}
