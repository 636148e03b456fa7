package muster.hub.read;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import muster.proof.crypto.Hash;
import muster.proof.log.Attachment;
import muster.proof.log.FieldRecord;
import muster.proof.log.MaskedOrigin;
import muster.proof.log.RecordId;
import muster.protocol.replica.Branch;
import muster.protocol.share.Attached;
import muster.protocol.view.Holdings;

/**
 * Finds the ciphertext that a unit sent in place of a plain file. A unit that encrypts a queued
 * record may not know that a hub has the original, which then counts and lists the plain hash.
 */
public final class EncryptedCopies {
  private EncryptedCopies() {}

  /** It reads only forked logs, from each fork for as long as one branch copies the other. */
  public static List<Attached> of(Hash plain, Holdings held) {
    List<Attached> found = new ArrayList<>();
    for (int ordinal : held.forked()) {
      List<Branch> branches = held.listedAt(ordinal);
      for (Branch originals : branches) {
        for (Branch copies : branches) {
          collect(plain, originals, copies, found);
        }
      }
    }
    return found;
  }

  private static void collect(Hash plain, Branch originals, Branch copies, List<Attached> found) {
    long end = Math.min(originals.size(), copies.size());
    for (long position = originals.sharedSize(copies, end); position < end; position++) {
      FieldRecord copy = copies.read(position, position + 1, 1).getFirst();
      RecordId origin = copy.details().origin();
      if (origin == null) {
        return;
      }
      if (copy.isProtected() && !copy.details().attachments().isEmpty()) {
        FieldRecord original = originals.read(position, position + 1, 1).getFirst();
        RecordId id = new RecordId(originals.unit(), position, originals.rootAt(position + 1));
        int index =
            filesOnlyIn(original, copy).stream().map(Attachment::hash).toList().indexOf(plain);
        List<Attachment> encrypted = filesOnlyIn(copy, original);
        if (index >= 0
            && index < encrypted.size()
            && !original.isProtected()
            && (origin.isMasked()
                ? MaskedOrigin.fits(origin, original)
                : Objects.requireNonNullElse(original.details().origin(), id).equals(origin))) {
          found.add(Attached.of(copies.unit(), position, copy, encrypted.get(index)));
        }
      }
    }
  }

  /** A copy keeps its files' order, apart from those that it lists as they were. */
  private static List<Attachment> filesOnlyIn(FieldRecord one, FieldRecord other) {
    return one.details().attachments().stream()
        .filter(file -> file.size() > 0 && !other.details().attachments().contains(file))
        .toList();
  }
}
