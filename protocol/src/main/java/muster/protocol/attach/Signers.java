package muster.protocol.attach;

import muster.protocol.share.Keepers;
import muster.protocol.share.ShareReceipts;

/** The hubs that have just signed for a share of one coding. */
public record Signers(ShareReceipts receipts, Keepers keepers) {
  public int count() {
    return receipts.signatures().size();
  }

  public boolean save() {
    return count() >= keepers.receipts();
  }
}
