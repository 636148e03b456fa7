package muster.depot.phone;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import muster.client.unit.Likeness;
import muster.depot.phone.FormRules.Fact;
import muster.depot.phone.FormRules.Target;
import muster.depot.phone.SubmissionNote.Step;
import muster.proof.log.Attachment;
import muster.proof.log.Op;
import org.jspecify.annotations.Nullable;

/**
 * How a version differs from what its submission has on record. Only that is written: an unchanged
 * fact would pass for news, and undo whatever has since corrected or settled it.
 */
final class Revision {
  /**
   * A fact of the version.
   *
   * @param turn counts the version's facts with that target, from 1
   * @param old the record that stands in its place
   */
  record Slot(Fact fact, int turn, @Nullable NotedRecord old) {}

  /** A {@code set} is known by its turn, and any other fact by its name. */
  private record Place(Target target, String name) {}

  private final SentVersion sent;
  private final PhoneLog log;
  private final Set<Long> lost;
  private final @Nullable Step earlier;
  private final int missingFiles;
  private final List<NotedRecord> standing;
  private final List<Slot> slots = new ArrayList<>();
  private final List<Slot> changed = new ArrayList<>();
  private final List<Fact> withNewFiles = new ArrayList<>();
  private final Set<NotedRecord> dropped = new LinkedHashSet<>();
  private final Set<NotedRecord> fileHolders = new HashSet<>();

  /** {@code lost} has the positions of records whose files will never be saved. */
  Revision(SentVersion sent, PhoneLog log, Set<Long> lost) throws IOException {
    this.sent = sent;
    this.log = log;
    this.lost = lost;
    earlier = sent.earlier();
    missingFiles = sent.missingFiles();
    standing = sent.note().standing(sent.number(), earlier == null ? log::isDenied : _ -> false);
    match();
    Set<Slot> differing = differing();
    if (wasReadAlike() && !(differing.isEmpty() && dropped.isEmpty())) {
      throw new PhoneRefusal(
          409, "Another submission has the id " + sent.form().id() + ". Fill in a new form.");
    }
    // A unit that was left only the later versions cannot tell what they changed.
    boolean mayChange = !sent.isPast() && (earlier == null || sent.note().hasVersion(0));
    if (!mayChange) {
      differing.clear();
      dropped.clear();
    }
    if (differing.isEmpty() && dropped.isEmpty() && bringsNoFile()) {
      standing.stream().filter(old -> old.files() > 0).forEach(fileHolders::add);
      return;
    }
    for (Slot slot : slots) {
      if (differing.contains(slot)) {
        changed.add(slot);
      } else if (!findHolder(slot)) {
        if (mayChange && slot.fact.op() == Op.LOG) {
          changed.add(slot);
        } else {
          withNewFiles.add(slot.fact);
        }
      }
    }
  }

  /** The name of an {@code add} or a {@code log} entry, which every version and unit gives it. */
  static String nameOf(Fact fact, int turn, String id) {
    // Two turns of a repeat on one key would count once if they had one name.
    return fact.name().isEmpty() ? id + (turn == 1 ? "" : "/" + turn) : fact.name();
  }

  /** The facts that are new or changed, and the {@code log} entries that have gained a file. */
  List<Slot> changed() {
    return changed;
  }

  /** The other facts whose files no record has. */
  List<Fact> withNewFiles() {
    return withNewFiles;
  }

  /** The records for which the version has no fact. */
  Set<NotedRecord> dropped() {
    return dropped;
  }

  boolean isDenied(NotedRecord old) {
    return log.isDenied(old.position());
  }

  /** The records that have the rest of the version's files already. */
  Set<NotedRecord> fileHolders() {
    return fileHolders;
  }

  /** How many of the version's files are on no record, once this is written. */
  int missingFiles() {
    return earlier != null && changed.isEmpty() && bringsNoFile()
        ? earlier.missingFiles()
        : missingFiles;
  }

  private void match() {
    Map<Place, NotedRecord> byPlace = new HashMap<>();
    Map<Target, Integer> turns = new HashMap<>();
    Set<Target> mayCarry =
        sent.form().facts().stream()
            .map(fact -> fact.target().ofCarrier())
            .collect(Collectors.toSet());
    for (NotedRecord old : standing) {
      if (old.statesFact()) {
        int turn = turns.merge(old.target(), 1, Integer::sum);
        byPlace.put(placeOf(old.target(), turn, old.name()), old);
        if (!old.addsNothing()) {
          dropped.add(old);
        }
      } else if (earlier == null
          && old.target().op() == Op.LOG
          && !old.isMark()
          && !mayCarry.contains(old.target())) {
        dropped.add(old);
      }
    }
    turns.clear();
    for (Fact fact : sent.form().facts()) {
      if (fact.value() == null) {
        slots.add(new Slot(fact, 0, null));
      } else {
        int turn = turns.merge(fact.target(), 1, Integer::sum);
        String name = nameOf(fact, turn, sent.note().original().id());
        NotedRecord old = byPlace.get(placeOf(fact.target(), turn, name));
        dropped.remove(old);
        slots.add(new Slot(fact, turn, old));
      }
    }
  }

  private static Place placeOf(Target target, int turn, String name) {
    return new Place(target, target.op() == Op.SET ? Integer.toString(turn) : name);
  }

  /** Of one form's reports on a key the last counts, so they change together. */
  private Set<Slot> differing() throws IOException {
    Set<Slot> differing = new HashSet<>();
    Set<Target> touched = new HashSet<>();
    dropped.forEach(old -> touched.add(old.target()));
    for (Slot slot : slots) {
      String value = slot.fact.value();
      if (value != null && (slot.old == null || !says(slot.old, slot.fact, value))) {
        differing.add(slot);
        touched.add(slot.fact.target());
      }
    }
    slots.stream()
        .filter(slot -> slot.fact.op() == Op.SET && slot.fact.value() != null)
        .filter(slot -> touched.contains(slot.fact.target()))
        .forEach(differing::add);
    return differing;
  }

  /** Whether a record states a fact, perhaps with fewer of its files. */
  private boolean says(NotedRecord old, Fact fact, String value) throws IOException {
    SubmissionNote.Original original = sent.note().original();
    if (earlier == null
        && fact.time() != null
        && !fact.time().mayStartAt(old.timeMillis())
        && old.timeMillis() != original.recordMillis(fact, Op.SET)
        && old.timeMillis() != original.recordMillis(fact, Op.LOG)) {
      return false;
    }
    List<Attachment> files = sent.filesOf(fact);
    if (old.valueSha256() != null) {
      boolean hasStaleFile =
          fact.op() == Op.LOG
              && old.filesSha256() != null
              && sent.files().keySet().containsAll(fact.files())
              && !NotedRecord.hashesOf(files).containsAll(old.filesSha256());
      return old.valueSha256().equals(NotedRecord.hashOf(value))
          && !(hasStaleFile && earlier == null);
    }
    Likeness bare = log.likeness(old.having(value, List.of()));
    if (isSame(bare) || (!files.isEmpty() && holds(old, value, files))) {
      return true;
    }
    // A hidden value is compared only together with its files, so a mismatch may prove nothing.
    boolean differs =
        bare == Likeness.DIFFERENT
            && (wasReadAlike() || old.isComparable())
            && hasFilesOf(old, fact);
    return earlier != null && !differs;
  }

  /** Whether a true retry would now have brought just the files that this record has. */
  private boolean hasFilesOf(NotedRecord old, Fact fact) {
    PhoneRequestId request = PhoneRequestId.parse(old.requestId());
    boolean lacksNone =
        old.files() >= sent.filesOf(fact).size()
            || (request != null
                && request.version().equals(sent.form().id())
                && request.missingFiles() == 0);
    return old.files() == 0 || (lacksNone && sent.files().keySet().containsAll(fact.files()));
  }

  /** A short digest is enough for a retry, but would now and then swallow an edit. */
  private boolean isSame(Likeness likeness) {
    return likeness == Likeness.SAME || (likeness == Likeness.LIKELY_SAME && earlier != null);
  }

  /**
   * Whether it came before and was read by the same rules, so that its facts must be the same.
   * Those of a version that an earlier key has replaced were never written here.
   */
  private boolean wasReadAlike() {
    return earlier != null
        && sent.number() >= sent.keptNumber()
        && sent.form().rules().equals(earlier.rules());
  }

  private boolean bringsNoFile() {
    if (earlier == null || missingFiles < earlier.missingFiles() || !lost.isEmpty()) {
      return false;
    }
    Set<String> held = new HashSet<>();
    for (NotedRecord old : standing) {
      if (old.filesSha256() != null) {
        held.addAll(old.filesSha256());
      } else if (old.files() > 0) {
        return true;
      }
    }
    return held.containsAll(NotedRecord.hashesOf(List.copyOf(sent.files().values())));
  }

  /** Notes the record that has a fact's files. It is false if they need one. */
  private boolean findHolder(Slot slot) throws IOException {
    if (sent.filesOf(slot.fact).isEmpty()) {
      return true;
    }
    NotedRecord holder = holderOf(slot.fact, slot.old);
    if (holder != null) {
      fileHolders.add(holder);
    }
    return holder != null;
  }

  /** The fact's own record, or a carrier on its key, if that has all its files that have come. */
  private @Nullable NotedRecord holderOf(Fact fact, @Nullable NotedRecord own) throws IOException {
    List<Attachment> files = sent.filesOf(fact);
    Target carrier = fact.target().ofCarrier();
    for (NotedRecord old : standing.reversed()) {
      String value =
          old.equals(own)
              ? fact.value()
              : !old.statesFact() && old.target().equals(carrier) ? carrier.nothing() : null;
      if (value != null && !lost.contains(old.position()) && holds(old, value, files)) {
        return old;
      }
    }
    return null;
  }

  private boolean holds(NotedRecord old, String value, List<Attachment> files) throws IOException {
    return old.filesSha256() != null
        ? old.filesSha256().containsAll(NotedRecord.hashesOf(files))
        : isSame(log.likeness(old.having(value, files)));
  }
}
