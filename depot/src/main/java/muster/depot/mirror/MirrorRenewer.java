package muster.depot.mirror;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.client.read.KeptClient;
import muster.client.unit.UnitFolder;
import muster.io.os.BackgroundJobs;
import muster.proof.codec.MalformedException;
import org.jspecify.annotations.Nullable;

/** Keeps a running unit's mirror up to date, and finds one that is made or changed meanwhile. */
public final class MirrorRenewer implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("mirror").daemon().factory());
  private final KeptClient client = new KeptClient();
  private final Mirror mirror;
  private final Supplier<UnitFolder> unit;
  private final Consumer<String> log;
  private @Nullable Long triedNanos;
  private @Nullable String failure;

  public MirrorRenewer(Mirror mirror, Supplier<UnitFolder> unit, Consumer<String> log) {
    this.mirror = mirror;
    this.unit = unit;
    this.log = log;
    BackgroundJobs.repeat(timer, "renew the mirror", Duration.ZERO, LOOK_EVERY, this::renewIfDue);
  }

  /** The reason of a {@link MalformedException} from a renewal, as a sentence. */
  public static String refusalOf(MalformedException reason) {
    return "The hub's edition will not do: " + reason.getMessage() + ".";
  }

  private void renewIfDue() {
    try {
      MirrorSettings settings = mirror.settings();
      long nowNanos = System.nanoTime();
      if (settings != null
          && (triedNanos == null
              || (nowNanos - triedNanos) / 1_000_000 >= settings.everyMillis())) {
        triedNanos = nowNanos;
        renew(settings);
        note(null);
      }
    } catch (IOException e) {
      note(String.valueOf(e.getMessage()));
    } catch (MalformedException e) {
      note(refusalOf(e));
    }
  }

  private void renew(MirrorSettings old) throws IOException {
    Path hub = Path.of(old.hub());
    MirrorSettings now =
        MirrorSettings.of(hub, old.parsedScope(), Duration.ofMillis(old.everyMillis()));
    if (!now.equals(old)) {
      mirror.noteToken(old, now);
    }
    UnitFolder folder = unit.get();
    mirror.install(
        mirror.fetch(now.parsedScope(), folder, client.of(hub, folder.siteHub())::mirror));
  }

  /** A cut may last for days, so only its start and its end are logged. */
  private void note(@Nullable String latest) {
    if (!timer.isShutdown() && (latest == null) != (failure == null)) {
      log.accept(
          latest == null
              ? "The mirror is renewed again."
              : "The mirror was not renewed. " + latest);
    }
    failure = latest;
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
