package muster.client.unit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import muster.api.secret.Exposure;
import muster.client.attach.Attachments;
import muster.client.attach.NotedRecords;
import muster.client.input.RefusedException;
import muster.client.outbox.GivenOut;
import muster.client.outbox.KeptRecords;
import muster.client.outbox.Outbox;
import muster.proof.codec.MalformedException;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.log.Run;
import muster.proof.roster.Roster;
import muster.proof.tree.Peaks;
import muster.protocol.unit.OtherBranch;
import org.jspecify.annotations.Nullable;

/**
 * Keeps records that were queued before the unit heard that their kind is protected from leaving as
 * they are. It holds back the batch that has the first of them, and then replaces each record from
 * there on with a copy at the same position, encrypted as the roster now asks. Not thread-safe.
 */
public final class LateProtection {
  private static final long NONE = -1;

  /** What the outbox had up to {@code end}, by that roster. */
  private record QueuedImports(long end, Entry roster, RowHashes hashes) {}

  private final UnitFolder folder;
  private final Outbox outbox;
  private final Attachments attachments;
  private final GivenOut givenOut;

  /** Resets every link that has been given the record at a position. */
  private final LongConsumer resetLinks;

  /** The last link that was given a batch, and how much of the log has been signed on it. */
  private long link = NONE;

  private long signedOnLink;
  private boolean linkIsHeld;
  private long firstExposed = NONE;

  /** Records before this are as protected as the roster of that entry can have them. */
  private long protectedUpTo;

  private Entry protectedUnder;
  private @Nullable QueuedImports imports;
  private String trouble = "";

  LateProtection(
      UnitFolder folder,
      Outbox outbox,
      Attachments attachments,
      GivenOut givenOut,
      LongConsumer resetLinks) {
    this.folder = folder;
    this.outbox = outbox;
    this.attachments = attachments;
    this.givenOut = givenOut;
    this.resetLinks = resetLinks;
    this.protectedUnder = folder.roster().entry();
  }

  /**
   * Protects all that has yet to leave a unit that is not running, by the rosters in its folder.
   *
   * @throws RefusedException if it cannot, so that the log must not be given out
   */
  public static void protectQueue(
      UnitFolder folder, Outbox outbox, Attachments attachments, GivenOut givenOut)
      throws IOException {
    List<Roster> others = new ArrayList<>(OtherBranch.binding(folder.roster(), folder.others()));
    others.addAll(OtherBranches.unsigned(folder.disk(), folder.roster()));
    new LateProtection(folder, outbox, attachments, givenOut, _ -> {})
        .protectRest(0, folder.roster(), others);
  }

  /**
   * Protects all that is queued and has yet to leave, and says whether the log has changed. No
   * append may be under way. It throws as {@link #protectQueue} does.
   */
  boolean protectRest(long accepted, Roster roster, List<Roster> otherBranches) throws IOException {
    long from = Math.max(givenOut.size(), accepted);
    findExposed(from, outbox.queued().size(), roster, otherBranches);
    boolean exposed = firstExposed != NONE;
    if (exposed && !protect(from, roster, otherBranches)) {
      throw new RefusedException(
          "The record at " + trouble + ".", "Nothing has left the unit. Mend that, and try again.");
    }
    return exposed;
  }

  private void findExposed(long from, long to, Roster roster, List<Roster> otherBranches)
      throws IOException {
    firstExposed = NONE;
    KeptRecords.visit(
        folder.disk(),
        from,
        to,
        (record, position) -> {
          if (firstExposed == NONE && isExposed(record, position, roster, otherBranches)) {
            firstExposed = position;
          }
        });
  }

  /** See {@link OfflineAccess#giveOut}. */
  void giveOut(Entry end, long accepted, Roster roster, List<Roster> otherBranches)
      throws IOException {
    long held = firstExposed;
    findExposed(Math.max(givenOut.size(), accepted), end.size(), roster, otherBranches);
    boolean exposed = firstExposed != NONE;
    firstExposed = held;
    Peaks log = outbox.peaksAt(end.size());
    if (exposed || (log != null && !Entry.of(folder.self().id(), log).equals(end))) {
      throw new IOException("A kind has been protected meanwhile. Run the command again.");
    }
    givenOut.require(end.size());
  }

  /** Whether a batch or a head may be sent. After one that may not, none may on that link. */
  boolean lets(long onLink, Run run, long accepted, Roster roster, List<Roster> otherBranches) {
    if (onLink != link) {
      link = onLink;
      signedOnLink = 0;
      linkIsHeld = false;
    }
    if (linkIsHeld) {
      return false;
    }
    long first = Math.max(Math.max(run.start(), signedOnLink), Math.max(givenOut.size(), accepted));
    if (otherBranches.isEmpty() && protectedUpTo > first && roster.entry().equals(protectedUnder)) {
      first = protectedUpTo;
    }
    firstExposed = NONE;
    for (long position = first; position < run.end(); position++) {
      FieldRecord record = run.records().get((int) (position - run.start()));
      if (isExposed(record, position, roster, otherBranches)) {
        firstExposed = position;
        linkIsHeld = true;
        return false;
      }
    }
    signedOnLink = Math.max(signedOnLink, run.end());
    trouble = first < run.end() ? "" : trouble;
    return true;
  }

  private boolean isExposed(
      FieldRecord record, long position, Roster roster, List<Roster> otherBranches) {
    return Protector.isExposed(record, folder.key(), roster, otherBranches)
        || showsHashOfCells(record, position, roster);
  }

  private boolean showsHashOfCells(FieldRecord record, long position, Roster roster) {
    if (!Exposure.mayShowHashOfCells(roster, record)) {
      return false;
    }
    try {
      if (imports == null || position >= imports.end || !imports.roster.equals(roster.entry())) {
        imports =
            new QueuedImports(
                outbox.queued().size(),
                roster.entry(),
                new RowHashes(folder.disk(), givenOut.size(), folder.key(), roster));
      }
      return imports.hashes.areIn(record);
    } catch (IOException _) {
      // Replacing the row reads the outbox again, and reports a failure.
      return true;
    }
  }

  /** Why records are held back, or nothing. */
  String trouble() {
    return trouble;
  }

  /**
   * Protects what is held back, and says whether the log has changed. No append may be under way.
   * After a failure, the next link is held in turn, which brings another try.
   */
  boolean protect(long accepted, Roster roster, List<Roster> otherBranches) {
    if (firstExposed == NONE) {
      return false;
    }
    try {
      long from = Math.max(firstExposed, Math.max(givenOut.size(), accepted));
      resetLinks.accept(from);
      replaceFrom(from, roster, otherBranches);
    } catch (RefusedException | MalformedException | IOException | UncheckedIOException e) {
      trouble =
          "seq %d is of a kind that is now protected, and waits until it can be encrypted (%s)"
              .formatted(firstExposed, e.getMessage());
      return false;
    }
    protectedUpTo = outbox.queued().size();
    protectedUnder = roster.entry();
    imports = null;
    firstExposed = NONE;
    trouble = "";
    return true;
  }

  private void replaceFrom(long from, Roster roster, List<Roster> otherBranches)
      throws IOException {
    ProtectedCopier copier =
        new ProtectedCopier(folder.disk(), from, from, folder.key(), folder.logKey(), roster);
    CoveredEnds ends = new CoveredEnds(folder.disk(), Objects.requireNonNull(outbox.peaksAt(from)));
    Protector protector =
        new Protector(
            folder.key(),
            from,
            outbox,
            attachments.staged(),
            attachments::isLost,
            () -> otherBranches);
    List<NotedRecords> noted = new ArrayList<>();
    QuotaUse.forgetBeyond(from, folder);
    try {
      outbox.replaceFrom(
          from,
          (record, id) ->
              noteFiles(
                  ends.applyTo(protector.protectCopy(copier.copy(record, id), roster), id),
                  id,
                  noted),
          copier.replaced());
    } catch (IOException | RuntimeException e) {
      if (outbox.failure() == null) {
        for (NotedRecords each : noted) {
          each.undo();
        }
        protector.undo();
        outbox.makeRoom();
      }
      throw e;
    }
    attachments.forgetReplaced(outbox);
  }

  private FieldRecord noteFiles(FieldRecord copy, RecordId id, List<NotedRecords> noted) {
    if (copy.details().attachments().isEmpty()) {
      return copy;
    }
    Entry before = new Entry(id.unit(), id.position(), id.root());
    noted.add(new NotedRecords(List.of(copy).iterator(), attachments, () -> before, true));
    return noted.getLast().next();
  }
}
