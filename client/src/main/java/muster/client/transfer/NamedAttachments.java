package muster.client.transfer;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import muster.io.transfer.TransferReader;
import muster.proof.crypto.Hash;
import muster.proof.log.FieldRecord;
import muster.proof.log.Run;
import muster.proof.roster.Erasures;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;

/** The attachments that an export's records and its list name, in the order in which they came. */
public final class NamedAttachments {
  /** What a file has in common with its ciphertext in a copy that took its record's place. */
  private record Place(long unit, long position, String kind, long bytes) {
    static Place of(Attached attached) {
      return new Place(
          attached.unit(), attached.position(), attached.kind(), attached.file().size());
    }
  }

  private final Set<Attached> all = new LinkedHashSet<>();
  private final Set<Place> inEncryptedCopies = new HashSet<>();

  public static List<Attached> in(Run run) {
    List<Attached> found = new ArrayList<>();
    long position = run.start();
    for (FieldRecord record : run.records()) {
      found.addAll(Attached.allOf(run.unit(), position++, record));
    }
    return found;
  }

  public void see(Run run) {
    for (Attached each : in(run)) {
      all.add(each);
      FieldRecord record = run.records().get((int) (each.position() - run.start()));
      if (record.isProtected() && record.details().origin() != null) {
        inEncryptedCopies.add(Place.of(each));
      }
    }
  }

  /** Whether it is a plain file that its unit may have sent only encrypted, as another of these. */
  public boolean hasEncryptedCopyOf(Attached attached) {
    return attached.erasable() == null && inEncryptedCopies.contains(Place.of(attached));
  }

  public void seeAll(TransferReader export) throws IOException {
    for (Run run = export.next(); run != null; run = export.next()) {
      see(run);
    }
  }

  public void addAll(Collection<Attached> more) {
    all.addAll(more);
  }

  public boolean isEmpty() {
    return all.isEmpty();
  }

  /** Those that no order on any of these branches erases. */
  public List<Attached> kept(List<Roster> branches) {
    Erasures orders = Erasures.onAny(branches);
    return all.stream().filter(attached -> !attached.isErasedBy(orders)).toList();
  }

  /** Those whose files only erased records name. */
  public List<Attached> erased(List<Roster> branches) {
    Set<Hash> kept =
        kept(branches).stream().map(each -> each.file().hash()).collect(Collectors.toSet());
    return all.stream().filter(each -> !kept.contains(each.file().hash())).toList();
  }
}
