package muster.protocol.unit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import muster.proof.claim.Copies;
import muster.proof.claim.Manifest;
import muster.proof.claim.Standing;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.log.Head;
import muster.proof.roster.Roster;
import muster.proof.roster.UnitInfo;
import muster.protocol.wire.HubMessage.Receipts;
import muster.protocol.wire.Wire;

/**
 * Receipts for one head, with all that it takes to check them away from the link that they came by.
 * None of it has been checked.
 */
public record CarriedReceipts(Head head, List<Standing> standings, List<Receipts> receipts) {
  public static CarriedReceipts read(Decoder in) {
    return new CarriedReceipts(
        Head.read(in),
        in.list(Wire.MAX_ITEMS, Standing::read),
        in.list(Wire.MAX_ITEMS, Receipts::read));
  }

  public void write(Encoder out) {
    head.write(out);
    out.list(standings, Standing::write).list(receipts, Receipts::write);
  }

  /**
   * What they come to by themselves.
   *
   * @param doubt told each hub whose receipt has a bad signature
   */
  public Copies count(Roster roster, SharedChecks checks, IntConsumer doubt) {
    ReceiptBook book = new ReceiptBook(checks);
    addTo(book, roster, doubt);
    return book.copies(head.size(), roster);
  }

  /** A hub may sign for a head that it has not checked, so none counts for a spoilt one. */
  void addTo(ReceiptBook book, Roster roster, IntConsumer doubt) {
    UnitInfo author = roster.unit(head.unit());
    if (author == null || !head.verifies(roster.cluster(), author.key())) {
      return;
    }
    Map<Hash, Standing> byHash = new HashMap<>();
    standings.forEach(standing -> byHash.put(standing.hash(), standing));
    for (Receipts some : receipts) {
      if (canCheck(some)) {
        Hash leaf =
            some.headTimeMillis() == null ? Manifest.leaf(head.entry()) : Manifest.leaf(head);
        book.add(some, head.entry(), leaf, byHash, roster, doubt);
      }
    }
  }

  /** Only the unit could check those for a head that it signed at another time. */
  public boolean canCheck(Receipts some) {
    Long timeMillis = some.headTimeMillis();
    return some.size() == head.size() && (timeMillis == null || timeMillis == head.timeMillis());
  }
}
