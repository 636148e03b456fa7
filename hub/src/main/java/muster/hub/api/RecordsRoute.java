package muster.hub.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import muster.client.read.ApiException;
import muster.client.read.ShownRecord;
import muster.client.read.ShownRecord.Sought;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.log.RecordId;
import muster.proof.merge.Spelling;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;
import muster.protocol.view.Holdings;

/** Shows the records that some ids name, so that a unit need not take an answer's word for it. */
public record RecordsRoute(Supplier<Holdings> holdings) {
  /** A reply ends with the record that passes this. */
  private static final int REPLY_BYTES = 256 << 10;

  public Route route() {
    return Route.post("/v1/records", Role.READ, Set.of(), this::records)
        .disclosing(Disclosure.GRANTED_KINDS);
  }

  private Reply records(Request request) throws ApiException {
    List<Sought> asked =
        request.body(
            "a list of record ids with their entries",
            in -> in.list(ShownRecord.MAX_ASKED, Sought::read));
    List<ShownRecord> shown = new ArrayList<>();
    for (int bytes = 0; shown.size() < asked.size() && bytes < REPLY_BYTES; ) {
      Sought sought = asked.get(shown.size());
      ShownRecord next = find(sought);
      if (!mayRead(request.kinds(), next.record().kind())) {
        throw new ApiException(
            403, "Record " + sought.id() + " is of a kind that this token does not read.");
      }
      shown.add(next);
      bytes += next.record().encodedSize();
    }
    return Reply.binary(new Encoder().list(shown, ShownRecord::write).toByteArray());
  }

  private ShownRecord find(Sought sought) throws ApiException {
    RecordId id = sought.id();
    try {
      for (Entry entry : sought.entries()) {
        Branch branch =
            entry.unit() == id.unit() && id.position() < entry.size()
                ? holdings.get().branchWith(entry)
                : null;
        if (branch != null && branch.holds(id.position() + 1, id.root())) {
          FieldRecord record = branch.read(id.position(), id.position() + 1, 1).getFirst();
          return ShownRecord.of(record, branch, id.position(), entry.size());
        }
      }
      throw new ApiException(409, "This hub does not hold record " + id + ". Ask another hub.");
    } catch (DamagedException _) {
      throw new ApiException(503, "Record " + id + " is damaged at this hub. Ask another hub.");
    }
  }

  /** The doubts on a key quote the records of look-alike kinds too. */
  private static boolean mayRead(Kinds kinds, String kind) {
    return !(kinds instanceof Kinds.Only(List<String> names))
        || (Kinds.standsAlone(kind)
            && names.stream().map(Spelling::fold).anyMatch(Spelling.fold(kind)::equals));
  }
}
