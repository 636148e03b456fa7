package muster.cli.write;

import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import muster.api.Words;
import muster.api.pouch.Homecoming;
import muster.cli.shell.CommandFailure;
import muster.client.attach.AttachmentFolder;
import muster.client.attach.FileState;
import muster.client.outbox.DiskRefusedException;
import muster.client.outbox.Lineage;
import muster.client.outbox.LogMovedException;
import muster.client.outbox.Outbox.Span;
import muster.client.unit.Unit;
import muster.client.unit.UnitBusyException;
import muster.client.unit.UnitFolder;
import muster.client.unit.UnitOptions;
import muster.client.unit.UnitStatus;
import muster.client.unit.WriteState;
import muster.io.os.RunningClock;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.HubInfo;
import org.jspecify.annotations.Nullable;

/**
 * Gets one command's records queued and saved, whoever has the unit open. A command that is only
 * waiting for receipts gives the unit up to one that knocks, so none waits out another's timeout.
 */
public final class Submitter implements Closeable {
  private static final String KNOCK = "knock";
  private static final Duration POLL = Duration.ofMillis(50);
  static final Duration TURN = Duration.ofMillis(500);
  private static final Duration MAX_BUSY = Duration.ofMinutes(2);
  private static final Duration PROGRESS_EVERY = Duration.ofSeconds(2);

  private final UnitFolder folder;
  private final UnitOptions options;
  private final @Nullable String via;
  private final Duration roomWait;
  private final Consumer<String> progress;
  private volatile @Nullable UnitHandle handle;
  private boolean hasAppended;

  /** Checks the folder and the hub's name, and opens nothing yet. */
  public Submitter(Path path, @Nullable String via, Consumer<String> progress) throws IOException {
    this(path, UnitOptions.defaults(), via, Duration.ZERO, progress);
  }

  /** On a full disk, a write waits up to {@code roomWait} for earlier records to be saved. */
  public Submitter(
      Path path,
      UnitOptions defaults,
      @Nullable String via,
      Duration roomWait,
      Consumer<String> progress)
      throws IOException {
    this.folder = UnitFolder.read(path, defaults);
    this.options = via == null ? defaults : defaults.withHubs(List.of(hubNamed(via).id()));
    this.via = via;
    this.roomWait = roomWait;
    this.progress = progress;
  }

  /** A unit that is not running is opened with no hubs. */
  public static Submitter offline(Path path, Consumer<String> progress) throws IOException {
    return new Submitter(
        path, UnitOptions.defaults().withHubs(List.of()), null, Duration.ZERO, progress);
  }

  /** The unit checks these whole branches, and takes what is new to it. */
  public void takeRoster(List<Run> branches) throws IOException {
    handle().take(new Homecoming(branches, List.of()));
  }

  public UnitFolder folder() {
    return folder;
  }

  /** A spool for which the outbox gives way. */
  public Spool newSpool() throws IOException {
    return new Spool(folder.path(), this::makeRoom);
  }

  /** Queues all of the records or none. */
  public Span append(Spool records) throws IOException {
    return append(null, records);
  }

  /**
   * The same, but only if the log still ends at {@code after}, where that is given.
   *
   * @throws LogMovedException if it has another {@link #end}
   */
  public Span append(@Nullable Entry after, Spool records) throws IOException {
    Span span;
    try {
      span = handle().append(after, records);
    } catch (DiskRefusedException _) {
      makeRoom();
      span = handle().append(after, records);
    }
    hasAppended = true;
    return span;
  }

  /**
   * The same for records that can be read only once, so the caller must make room and try again.
   */
  Span append(Iterator<FieldRecord> records) throws IOException {
    if (handle() instanceof UnitHandle.Local) {
      return appendAtOwnUnit(unit -> unit.append(null, records, null));
    }
    try (Spool spool = newSpool()) {
      spool.addAll(() -> records.hasNext() ? records.next() : null, _ -> {});
      return append(spool);
    }
  }

  /** Appends something that needs the unit itself. */
  interface OwnAppend {
    Span to(Unit unit) throws IOException;
  }

  /** The unit must not be left to a running {@code muster unit}. */
  Span appendAtOwnUnit(OwnAppend append) throws IOException {
    if (!(handle() instanceof UnitHandle.Local(Unit unit))) {
      throw new UnitBusyException(folder.path());
    }
    Span span = append.to(unit);
    hasAppended = true;
    return span;
  }

  UnitOptions options() {
    return options;
  }

  /**
   * Has the unit that this command has open try that hub before the others, unless {@code --via}
   * names one. Any thread may call it.
   */
  void turnTo(String name) {
    HubInfo near = folder.roster().hubNamed(name);
    if (via == null && near != null && handle instanceof UnitHandle.Local(Unit unit)) {
      Stream<Integer> others = folder.roster().quorum().hubs().stream();
      unit.useHubs(Stream.concat(Stream.of(near.id()), others).distinct().toList());
    }
  }

  /** See {@link Unit#end}. */
  public Entry end() throws IOException {
    return handle().end();
  }

  /** See {@link Unit#place}. */
  public Lineage place(Entry entry) throws IOException {
    return handle().place(entry);
  }

  /** Waits until the records {@code [from, to)} are saved, or the time is up. */
  public Sent await(long from, long to, Duration wait) throws IOException {
    long startNanos = RunningClock.PROCESS.nanos();
    Duration nextProgress = PROGRESS_EVERY;
    long savedBefore = from;
    while (true) {
      Duration left = wait.minus(since(startNanos));
      boolean last = left.compareTo(TURN) <= 0;
      UnitStatus status;
      try {
        status = awaitTurn(to, last ? left : TURN);
      } catch (IOException e) {
        if (!hasAppended) {
          throw e;
        }
        // The records are queued, and an error would invite the user to send them again.
        return new Sent(folder.path(), from, to, UnitStatus.failed(folder, to, e));
      }
      if (WriteState.of(status, from, to, FileState.SAVED) == WriteState.UNJUDGED && !last) {
        answerKnock();
        sleep(POLL);
      } else if (status.saved() >= to || status.revoked() || last) {
        return new Sent(folder.path(), from, to, status);
      }
      if (since(startNanos).compareTo(nextProgress) >= 0 && status.saved() > savedBefore) {
        progress.accept("%,d records left to save".formatted(to - status.saved()));
        nextProgress = since(startNanos).plus(PROGRESS_EVERY);
        savedBefore = status.saved();
      }
    }
  }

  /** The same, and then for the attachments of the records from {@code attachedFrom} on. */
  Sent awaitWithAttachments(long from, long to, long attachedFrom, Duration wait)
      throws IOException {
    long startNanos = RunningClock.PROCESS.nanos();
    UnitStatus status = await(from, to, wait).status();
    boolean recordsSaved = status.saved() >= to;
    Duration nextProgress = PROGRESS_EVERY;
    while (true) {
      long left =
          new AttachmentFolder(folder.path())
              .notes().stream()
                  .filter(each -> each.isOf(folder.self().id(), attachedFrom, to))
                  .count();
      if (left == 0
          || !recordsSaved
          || status.revoked()
          || since(startNanos).compareTo(wait) >= 0) {
        return new Sent(folder.path(), from, to, status, left);
      }
      if (since(startNanos).compareTo(nextProgress) >= 0) {
        progress.accept(
            "The records are saved; " + Words.count(left, "attachment") + " left to save");
        nextProgress = since(startNanos).multipliedBy(2);
      }
      sleep(POLL.plusMillis(left));
      answerKnock();
      status = awaitTurn(to, Duration.ZERO);
    }
  }

  /** Waits until the unit is {@linkplain Unit#settle settled} or revoked, or the time is up. */
  public UnitHandle.Settled settle(Duration wait) throws IOException {
    long startNanos = RunningClock.PROCESS.nanos();
    while (true) {
      Duration left = wait.minus(since(startNanos));
      UnitHandle.Settled settled = settleTurn(left.isNegative() ? Duration.ZERO : left);
      if (settled.obstacle() == null
          || settled.status().revoked()
          || since(startNanos).compareTo(wait) >= 0) {
        return settled;
      }
    }
  }

  /** The unit, once it is free or is served by {@code muster unit}. */
  public UnitHandle handle() throws IOException {
    long startNanos = RunningClock.PROCESS.nanos();
    boolean told = false;
    while (true) {
      try {
        return requireVia(open());
      } catch (UnitBusyException busy) {
        requireNoOtherRelease();
        if (since(startNanos).compareTo(MAX_BUSY) > 0) {
          throw busy;
        }
        if (!told && since(startNanos).compareTo(PROGRESS_EVERY) > 0) {
          progress.accept("Waiting for another program that has " + folder + " open");
          told = true;
        }
        Files.write(folder.path().resolve(KNOCK), new byte[0]);
        sleep(POLL);
      }
    }
  }

  /** Every append has been synced by now, so a failure changes nothing that was reported. */
  @Override
  public void close() {
    UnitHandle open = handle;
    handle = null;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException e) {
      progress.accept("warning: " + folder + " did not close cleanly: " + e.getMessage());
    }
  }

  /** Only saved records give way, so the backlog is sent first. */
  public void makeRoom() throws IOException {
    boolean wasOpen = handle != null;
    UnitStatus backlog = UnitStatus.stored(folder);
    await(backlog.saved(), backlog.queued(), roomWait);
    handle().makeRoom();
    if (!wasOpen) {
      close();
    }
  }

  private UnitStatus awaitTurn(long size, Duration turn) throws IOException {
    Duration wait = turn.isNegative() ? Duration.ZERO : turn;
    try {
      UnitStatus status = open().awaitSaved(size, wait);
      if (status.saved() < size) {
        answerKnock();
      }
      return status;
    } catch (IOException e) {
      if (handle instanceof UnitHandle.Local) {
        throw e;
      }
      // Another command has the unit and is sending these records, or `muster unit` has stopped.
      handle = null;
      sleep(wait);
      return UnitStatus.stored(folder);
    }
  }

  private UnitHandle.Settled settleTurn(Duration wait) throws IOException {
    try {
      UnitHandle.Settled settled =
          open().settle(wait, () -> Files.exists(folder.path().resolve(KNOCK)));
      if (settled.obstacle() != null) {
        answerKnock();
      }
      return settled;
    } catch (UnitBusyException e) {
      sleep(POLL);
      return new UnitHandle.Settled("another program has it open", UnitStatus.stored(folder));
    } catch (IOException e) {
      if (!(handle instanceof RemoteUnit)) {
        throw e;
      }
      handle = null;
      sleep(POLL);
      return new UnitHandle.Settled("`muster unit` has stopped", UnitStatus.stored(folder));
    }
  }

  /** Gives the unit up if another command has asked for it. The next use opens it again. */
  void answerKnock() throws IOException {
    if (handle instanceof UnitHandle.Local && Files.deleteIfExists(folder.path().resolve(KNOCK))) {
      close();
      sleep(POLL.multipliedBy(4));
    }
  }

  private UnitHandle open() throws IOException {
    if (handle != null) {
      return handle;
    }
    try {
      handle = new UnitHandle.Local(Unit.open(folder.path(), options));
      Files.deleteIfExists(folder.path().resolve(KNOCK));
      Files.deleteIfExists(folder.path().resolve(UnitAccess.FILE_NAME));
    } catch (UnitBusyException busy) {
      RemoteUnit running = RemoteUnit.find(folder.path());
      if (running == null || !running.access().servesThisRelease()) {
        throw busy;
      }
      handle = running;
    }
    return handle;
  }

  private void requireNoOtherRelease() {
    RemoteUnit running = RemoteUnit.find(folder.path());
    if (running != null && !running.access().servesThisRelease()) {
      throw CommandFailure.failed(
          "The `muster unit` that is running on " + folder + " is of another release.",
          "Nothing was written. Restart it with this one.");
    }
  }

  /** Only before anything is written: any hub will do to wait for what is queued. */
  private UnitHandle requireVia(UnitHandle unit) {
    if (unit instanceof RemoteUnit(UnitAccess running)
        && via != null
        && !via.equals(running.via())) {
      throw CommandFailure.badInput(
          "`muster unit` is running on " + folder + ", and it chooses the hubs.",
          "Leave out --via, or stop it first.");
    }
    return unit;
  }

  private HubInfo hubNamed(String name) {
    HubInfo hub = folder.roster().hubNamed(name);
    if (hub == null) {
      throw CommandFailure.badInput(
          "No hub on this unit's roster is named " + name + ".",
          folder.roster().hubs().stream()
              .map(HubInfo::name)
              .collect(Collectors.joining(", ", "The hubs are ", ".")));
    }
    return hub;
  }

  private static Duration since(long startNanos) {
    return RunningClock.PROCESS.since(startNanos);
  }

  private static void sleep(Duration time) throws InterruptedIOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("Interrupted while waiting for the unit.");
    }
  }
}
