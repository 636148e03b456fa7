package muster.client.read;

import java.util.HashSet;
import java.util.Set;
import muster.proof.codec.Decoder;
import muster.proof.codec.MalformedException;
import muster.proof.file.Attestation;
import muster.proof.log.Entry;
import muster.proof.log.RecordId;
import muster.proof.log.UnitProof;
import muster.proof.merge.Query;
import muster.proof.merge.Report;
import muster.proof.merge.Result;

/**
 * Checks that the pages of one unit's records reach the end of every branch under their state root.
 * That takes the unit's namespace proof alone, which is a few hundred bytes. The root is the hub's
 * word until its proof is checked. Each method throws {@link MalformedException} with the reason.
 */
public final class UnitListing {
  private final Set<RecordId> unlistedEnds = new HashSet<>();

  /** Begins with the evidence of the first page, which must be added too. */
  public UnitListing(Evidence first) {
    Attestation signed = first.attested().attestation();
    if (first.unitProof() == null
        || !(Query.decode(signed.query().toArray()) instanceof Query.Unit asked)) {
      throw new MalformedException("it has no proof of the unit's branches");
    }
    UnitProof proof = Decoder.whole(first.unitProof(), UnitProof::read);
    MalformedException.require(
        proof.verifies(signed.stateRoot(), asked.unit()),
        "the unit's branches are not those under the state root");
    for (Entry entry : proof.entries()) {
      if (entry.size() > asked.from()) {
        unlistedEnds.add(new RecordId(entry.unit(), entry.size() - 1, entry.root()));
      }
    }
  }

  public void add(Evidence page) {
    for (Result result : page.decoded().results()) {
      if (result instanceof Report report) {
        unlistedEnds.remove(report.id());
      }
    }
  }

  /** Call it after the last page. */
  public void requireWhole() {
    if (!unlistedEnds.isEmpty()) {
      long position = unlistedEnds.iterator().next().position();
      throw new MalformedException(
          "it leaves out record " + position + ", which its root includes");
    }
  }
}
