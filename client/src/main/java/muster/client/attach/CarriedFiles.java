package muster.client.attach;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import muster.api.pouch.ParcelReply;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.crypto.Hash;
import muster.proof.crypto.SigningKey;
import muster.proof.roster.Roster;
import muster.protocol.share.Attached;
import muster.protocol.share.ShareReceipts;

/** Ties the receipts that come back in a pouch to the very copy of a file that left in it. */
public record CarriedFiles(Path unitFolder, SigningKey key) {
  /**
   * The nonce of its receipts. Nobody else can foresee it, and a file that was lost and is attached
   * again has another, so that old receipts cannot delete its only copy.
   */
  public long nonceOf(Attached attached) throws IOException {
    Encoder out = Domain.POUCH_FILE.begin();
    attached.write(out);
    out.text(
        Files.getLastModifiedTime(new AttachmentFolder(unitFolder).pathOf(attached.file()))
            .toString());
    Encoder signed = new Encoder();
    key.sign(out.toByteArray()).write(signed);
    return Hash.of(signed).w0();
  }

  /** Lets go of each file of a saved record whose receipts count. */
  public void take(
      List<ParcelReply.FileSaved> brought,
      Attachments attachments,
      long savedRecords,
      Roster roster)
      throws IOException {
    Map<Long, ShareReceipts> byNonce = new HashMap<>();
    brought.forEach(file -> byNonce.put(file.nonce(), file.receipts()));
    for (Attached each : attachments.ready(savedRecords)) {
      try {
        long nonce = nonceOf(each);
        ShareReceipts receipts = byNonce.get(nonce);
        if (receipts != null && receipts.save(each, roster, nonce)) {
          attachments.saved(each, savedRecords, SavedMarks.lastLossIn(roster));
        }
      } catch (NoSuchFileException _) {
        // It has just been saved, for this record or another, or else it is lost.
      }
    }
  }
}
