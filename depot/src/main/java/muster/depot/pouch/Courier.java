package muster.depot.pouch;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import muster.api.pouch.Parcel;
import muster.api.pouch.ParcelReply;
import muster.api.pouch.ParcelReply.Declined;
import muster.api.pouch.ParcelReply.FileBegun;
import muster.api.pouch.ParcelReply.FileSaved;
import muster.api.pouch.ParcelReply.NewEdition;
import muster.api.pouch.ParcelReply.RecordsSaved;
import muster.client.read.ApiException;
import muster.client.read.HubClient;
import muster.client.read.Names;
import muster.io.transfer.SignedRoster;
import muster.proof.codec.MalformedException;
import muster.proof.log.Head;
import muster.proof.log.Run;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareName;
import muster.protocol.unit.CarriedReceipts;
import muster.protocol.unit.SharedChecks;
import muster.protocol.wire.HubMessage.Refused;
import org.jspecify.annotations.Nullable;

/**
 * Gives a pouch's parcels to hubs. It wipes one only once it has checked the receipts itself, since
 * the unit may be days away, or gone.
 */
public final class Courier {
  /** After so many units in a row for which no hub answered, the rest would fare no better. */
  private static final int MAX_SILENCES = 3;

  /** A busy hub gets about a minute, in pauses that grow by this much. */
  private static final Duration PAUSE = Duration.ofMillis(100);

  private static final int MAX_TRIES = 35;

  /** As {@link HubClient#deliver}. */
  public interface Post {
    ParcelReply deliver(Parcel parcel, Predicate<ParcelReply> good) throws IOException;
  }

  /** As {@link HubClient#roster}. */
  public interface Rosters {
    List<SignedRoster> fetch() throws IOException;
  }

  /**
   * What became of one unit's parcels.
   *
   * @param savedRecords how many first records of its log are shown to be saved; 0 if none came
   * @param left a sentence for each parcel that is still in the pouch
   * @param damaged whether any of those cannot be read, or is not what the unit signed
   */
  public record Delivered(
      String unit,
      long savedRecords,
      int savedFiles,
      int erasedFiles,
      boolean mirror,
      List<String> left,
      boolean damaged) {}

  private final Pouch pouch;
  private final Post post;
  private final Rosters rosters;
  private final SharedChecks checks = new SharedChecks();
  private List<Roster> branches = List.of();

  /** On a full stick the roster waits for the room of the parcels. */
  private List<SignedRoster> unwritten = List.of();

  private int silences;

  public Courier(Pouch pouch, Post post, Rosters rosters) {
    this.pouch = pouch;
    this.post = post;
    this.rosters = rosters;
  }

  /** Tells of each unit as it is done. */
  public void deliver(Consumer<Delivered> report) throws IOException {
    fetchRoster();
    Map<Long, Map<String, List<String>>> byUnit =
        pouch.parcels().stream()
            .collect(
                Collectors.groupingBy(
                    Pouch::unitOf,
                    TreeMap::new,
                    Collectors.groupingBy(Pouch::wholeOf, TreeMap::new, Collectors.toList())));
    for (Map.Entry<Long, Map<String, List<String>>> unit : byUnit.entrySet()) {
      report.accept(new Round().deliver(unit.getKey(), unit.getValue()));
    }
    if (!unwritten.isEmpty()) {
      try {
        pouch.putRoster(unwritten);
      } catch (IOException e) {
        throw new IOException(
            "The stick did not take the roster (%s). Unlock it or free some room, and deliver again."
                .formatted(e.getMessage()),
            e);
      }
    }
  }

  private void fetchRoster() throws IOException {
    List<SignedRoster> signed = rosters.fetch();
    branches = signed.stream().map(SignedRoster::roster).toList();
    unwritten = hasThatRoster() || writes(0, () -> pouch.putRoster(signed)) ? List.of() : signed;
  }

  /** This hub may be behind an earlier one, whose roster may protect more. */
  private boolean hasThatRoster() throws IOException {
    try {
      List<Run> runs = pouch.roster();
      List<SignedRoster> kept =
          runs.isEmpty() ? List.of() : SignedRoster.of(branches.getFirst().cluster(), runs);
      return branches.stream()
          .allMatch(one -> kept.stream().anyMatch(old -> old.roster().hasPrefix(one.entry())));
    } catch (MalformedException _) {
      return false;
    }
  }

  /** A stick can be locked, or have free bytes and no room for another name. */
  private boolean writes(long bytes, Pouch.Step write) {
    try {
      pouch.requireRoomFor(bytes);
      write.run();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** The parcels of one unit. */
  private final class Round {
    private final List<String> left = new ArrayList<>();
    private long savedRecords;
    private int savedFiles;
    private int erasedFiles;
    private boolean mirror;
    private boolean damaged;
    private @Nullable String silence;

    Delivered deliver(long unit, Map<String, List<String>> wholes) throws IOException {
      Roster roster =
          branches.stream().filter(one -> one.unit(unit) != null).findFirst().orElse(null);
      if (roster == null || silences >= MAX_SILENCES) {
        silence =
            roster == null
                ? "The unit is not on the hub's roster."
                : "No hub has answered for the units before.";
      }
      for (Map.Entry<String, List<String>> whole : wholes.entrySet()) {
        if (roster != null && silence == null) {
          deliver(whole.getKey(), whole.getValue(), roster);
        }
      }
      if (silence != null) {
        left.add("The rest was not delivered. " + silence);
      }
      String name = new Names(Objects.requireNonNullElse(roster, branches.getFirst())).unit(unit);
      return new Delivered(name, savedRecords, savedFiles, erasedFiles, mirror, left, damaged);
    }

    private void deliver(String whole, List<String> parts, Roster roster) throws IOException {
      String name = parts.getFirst();
      if (pouch.isHalfWiped(name)) {
        wipe(parts, () -> {});
        return;
      }
      // A file begins again at each hub that takes over.
      for (int steps = 3 * parts.size() + 3; steps > 0; steps--) {
        Parcel parcel;
        try {
          parcel = pouch.parcel(name);
          var _ = parcel.sender(roster);
        } catch (MalformedException e) {
          damaged = true;
          left.add(
              "%s is DAMAGED: %s. The unit can put it again."
                  .formatted(Pouch.fileOf(name), e.getMessage()));
          return;
        }
        ParcelReply reply = ask(parcel);
        if (reply instanceof FileBegun(long bytes)
            && parcel.label() instanceof Parcel.FilePart part) {
          name = Pouch.nameOfPart(parcel.unit(), part.nonce(), bytes);
        } else {
          if (reply != null) {
            conclude(whole, parts, parcel, reply);
          }
          return;
        }
      }
      left.add(Pouch.fileOf(name) + " was not delivered: the hub does not go on with the file.");
    }

    private @Nullable ParcelReply ask(Parcel parcel) throws IOException {
      try {
        for (int tries = 1; ; tries++) {
          ParcelReply reply = post.deliver(parcel, one -> isGood(parcel, one));
          silences = 0;
          if (!(reply instanceof Declined(String reason) && Refused.passesSoon(reason))) {
            return reply;
          } else if (tries == MAX_TRIES) {
            throw new IOException("The hub stays busy: " + reason + ".");
          }
          LockSupport.parkNanos(PAUSE.toNanos() * tries);
        }
      } catch (IOException | MalformedException e) {
        if (e instanceof ApiException refusal) {
          if (refusal.httpStatus() < HttpURLConnection.HTTP_INTERNAL_ERROR) {
            throw refusal;
          }
          // A hub that is cut off keeps what it is given, though it can save none of it.
          silences = 0;
          return new Declined(String.valueOf(e.getMessage()).replaceFirst("\\.$", ""));
        }
        silences++;
        silence = String.valueOf(e.getMessage());
        return null;
      }
    }

    private void conclude(String whole, List<String> parts, Parcel parcel, ParcelReply reply)
        throws IOException {
      if (!(reply instanceof Declined) && !isGood(parcel, reply)) {
        // The hubs may have changed since the delivery began.
        fetchRoster();
      }
      if (!isGood(parcel, reply)) {
        String why =
            reply instanceof Declined(String reason) ? reason : "the hub's receipts do not count";
        left.add("%s stays in the pouch: %s.".formatted(Pouch.fileOf(parts.getFirst()), why));
        return;
      }
      if (reply instanceof ParcelReply.FileErased) {
        // The roster tells the unit.
        erasedFiles += wipe(parts, () -> {}) ? 1 : 0;
        return;
      }
      boolean fits = writes(reply.toBytes().length, () -> pouch.putReply(whole, reply));
      if (reply instanceof NewEdition) {
        // The order stays, so that a later delivery brings a newer edition.
        mirror = fits;
        left.addAll(fits ? List.of() : List.of("The stick has no room for its mirror."));
        return;
      }
      if (parcel.label() instanceof Parcel.Records(Head head)) {
        savedRecords = Math.max(savedRecords, head.size());
      } else {
        savedFiles++;
      }
      wipe(parts, fits ? () -> {} : () -> pouch.putReply(whole, reply));
    }

    /** A stick that cannot be written still delivers the rest. */
    private boolean wipe(List<String> parts, Pouch.Step then) {
      try {
        for (String part : parts.reversed()) {
          pouch.wipe(part);
        }
        then.run();
        return true;
      } catch (IOException e) {
        left.add(
            "The hubs are done with %s, but the stick cannot be written (%s)."
                .formatted(Pouch.fileOf(parts.getFirst()), e.getMessage()));
        return false;
      }
    }
  }

  private boolean isGood(Parcel parcel, ParcelReply reply) {
    return switch (parcel.label()) {
      case Parcel.Records(Head head) ->
          reply instanceof RecordsSaved(CarriedReceipts receipts)
              && receipts.head().equals(head)
              && branches.stream()
                  .anyMatch(roster -> receipts.count(roster, checks, _ -> {}).saved());
      case Parcel.FilePart part when reply instanceof ParcelReply.FileErased(Attached attached) ->
          part.isOf(attached) && attached.isErasedBy(Erasures.onAny(branches));
      case Parcel.FilePart(ShareName file, _, long nonce, long offset) ->
          reply instanceof FileSaved saved
              ? saved.nonce() == nonce
                  && branches.stream()
                      .anyMatch(roster -> saved.receipts().save(file, roster, nonce))
              : reply instanceof FileBegun(long bytes)
                  && (bytes < offset || bytes >= offset + Parcel.CONTENT_BYTES);
      case Parcel.ForMirror() -> reply instanceof NewEdition;
    };
  }
}
