package muster.hub;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;
import muster.hub.transfer.Exporter;
import muster.io.disk.FolderDisk;
import muster.io.folder.NodeFolder;
import muster.io.folder.RosterFile;
import muster.io.os.BackgroundJobs;
import muster.proof.log.Entry;
import muster.protocol.view.HubView;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the {@code roster} file beside {@code data/} up to date. A hub that loses {@code data/}
 * starts from that file, and if nobody can dial it, it finds only the hubs that the file names.
 */
final class RosterCopy implements AutoCloseable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(250);

  private final NodeFolder folder;
  private final Supplier<@Nullable HubView> views;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("roster-copy").daemon().factory());
  private Entry written;

  RosterCopy(NodeFolder folder, Supplier<@Nullable HubView> views) {
    this.folder = folder;
    this.views = views;
    this.written = folder.rosterRun().head().entry();
    BackgroundJobs.repeat(timer, "copy the roster", LOOK_EVERY, LOOK_EVERY, this::renew);
  }

  private void renew() {
    HubView view = views.get();
    if (view == null
        || view.roster().entry().equals(written)
        || !view.enrolled()
        || view.damaged()
        || view.holdings().rosterForked()) {
      return;
    }
    try {
      RosterFile.write(
          FolderDisk.at(folder.path()), Exporter.signed(view.holdings(), view.roster()).whole());
      written = view.roster().entry();
    } catch (IOException e) {
      Hub.LOG.log(Level.DEBUG, "Cannot renew the roster's file yet: " + e.getMessage());
    }
  }

  @Override
  public void close() {
    timer.close();
    renew();
  }
}
