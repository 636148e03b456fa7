package muster.hub.api;

import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import muster.client.read.ApiException;
import muster.hub.read.Reads;
import muster.proof.check.RecordProof;
import muster.proof.codec.Encoder;
import muster.proof.log.Entry;
import muster.proof.log.FieldRecord;
import muster.proof.tree.Peaks;
import muster.protocol.replica.Branch;
import muster.protocol.replica.DamagedException;

/** Serves an auditor the records behind one entry of a frontier, straight from the disk. */
final class AuditRoutes {
  private static final int BATCH_BYTES = 256 << 10;

  /** Reads from the disk keep a thread busy, and must leave the others to queries. */
  private final Semaphore diskReads = new Semaphore(1, true);

  private final Reads reads;

  AuditRoutes(Reads reads) {
    this.reads = reads;
  }

  List<Route> routes() {
    return List.of(
        Route.get("/v1/audit/sample", Role.AUDIT, Set.of("entry", "position"), this::sample),
        Route.get("/v1/audit/records", Role.AUDIT, Set.of("entry", "from", "to"), this::records),
        Route.get("/v1/audit/peaks", Role.AUDIT, Set.of("entry", "size"), this::peaks));
  }

  private Reply sample(Request request) throws ApiException {
    Entry entry = entry(request);
    long position = request.requiredNumber("position", entry.size() - 1);
    Branch branch = reads.branchWith(entry);
    List<FieldRecord> found = read(branch, position, position + 1);
    if (found.isEmpty()) {
      throw new ApiException(404, "That record is damaged on this hub's disk.");
    }
    RecordProof proof = RecordProof.of(found.getFirst(), branch, position, entry.size());
    return Reply.binary(Encoder.bytesOf(proof::write));
  }

  private Reply records(Request request) throws ApiException {
    Entry entry = entry(request);
    long to = request.requiredNumber("to", entry.size());
    long from = request.requiredNumber("from", to);
    Branch branch = reads.branchWith(entry);
    return new Reply.Streamed(out -> stream(branch, from, to, out));
  }

  private Reply peaks(Request request) throws ApiException {
    Entry entry = entry(request);
    long size = request.requiredNumber("size", entry.size());
    return Reply.binary(Encoder.bytesOf(Peaks.of(reads.branchWith(entry), size)::write));
  }

  /** Each record follows its length in four bytes. The stream ends early at one that is damaged. */
  private void stream(Branch branch, long from, long to, OutputStream sink) throws IOException {
    DataOutputStream out = new DataOutputStream(sink);
    for (long next = from; next < to; ) {
      List<FieldRecord> batch = read(branch, next, to);
      if (batch.isEmpty()) {
        return;
      }
      for (FieldRecord record : batch) {
        out.writeInt(record.sizeWithKey());
        out.write(record.toArrayWithKey());
      }
      next += batch.size();
    }
  }

  private List<FieldRecord> read(Branch branch, long from, long to) {
    diskReads.acquireUninterruptibly();
    try {
      return branch.read(from, to, BATCH_BYTES);
    } catch (DamagedException e) {
      return List.of();
    } finally {
      diskReads.release();
    }
  }

  private static Entry entry(Request request) throws ApiException {
    String[] parts = String.valueOf(request.text("entry")).split("-", -1);
    if (parts.length != 3 || !parts[0].matches("[0-9a-f]{1,16}")) {
      throw ApiException.badRequest(
          "entry must be UNIT-SIZE-ROOT, with the unit id and root in hex.");
    }
    return new Entry(
        Long.parseUnsignedLong(parts[0], 16),
        Request.number("The entry's size", parts[1], Long.MAX_VALUE),
        Request.hash("The entry's root", parts[2]));
  }
}
