package muster.protocol.share;

import java.util.List;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Domain;
import muster.proof.roster.Roster;
import muster.protocol.stripe.Certificate.Endorsement;

/** Hubs' signed word that each has synced its own share of a certified coding. */
public record ShareReceipts(ShareName name, List<Endorsement> signatures) {
  /** What a keeper signs. It holds for the roster's last epoch and for one asker's nonce. */
  public static byte[] message(ShareName name, Roster roster, long nonce) {
    Encoder out = Domain.SHARE.begin(roster.cluster());
    name.write(out);
    return out.i64(ShareName.lineageOf(roster, roster.quorum().epoch())).i64(nonce).toByteArray();
  }

  public static ShareReceipts read(Decoder in) {
    return new ShareReceipts(ShareName.read(in), in.list(Roster.MAX_HUBS, Endorsement::read));
  }

  public void write(Encoder out) {
    name.write(out);
    out.list(signatures, Endorsement::write);
  }

  /**
   * Whether enough shares would be left after {@code f} of the signers are lost and {@code b} lie.
   */
  public boolean save(Attached attached, Roster roster, long nonce) {
    return save(attached.name(0, 0), roster, nonce);
  }

  /** The same for one who knows only the name of some coding of the file. */
  public boolean save(ShareName file, Roster roster, long nonce) {
    int epoch = roster.quorum().epoch();
    return name.isOn(roster)
        && name.hasFileOf(file)
        && Endorsement.signers(signatures, message(name, roster, nonce), roster, epoch).size()
            >= Keepers.of(roster, name.epoch()).receipts();
  }
}
