package muster.client.decision;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import muster.proof.codec.Bytes;
import muster.proof.codec.Encoder;
import muster.proof.crypto.Hash;
import muster.proof.file.ProofFile;
import muster.proof.log.FieldRecord;
import muster.proof.merge.Report;

/** A proof file too large for its decision's record, as further records under the same key. */
public final class ProofParts {
  private static final int PART_BYTES = 1_000_000;
  static final int MAX_PARTS = Math.ceilDiv(ProofFile.MAX_BYTES, PART_BYTES);

  private static final Pattern VALUE =
      Pattern.compile("\\{\"proof_part\":[0-9]+,\"proof_sha256\":\"[0-9a-f]{64}\"\\}");

  /**
   * A decision can be saved before its parts, or read without them. That says nothing against it.
   */
  public static final class MissingPartException extends Exception {
    MissingPartException(String lack) {
      super(lack);
    }
  }

  private record PartName(long unit, String value) {}

  private final Map<PartName, Bytes> blobs = new HashMap<>();

  /** Keeps the parts among these records. */
  public ProofParts(List<Report> records) {
    for (Report record : records) {
      Bytes blob = record.content().blob();
      if (blob != null && isOne(record)) {
        blobs.putIfAbsent(new PartName(record.id().unit(), record.content().valueText()), blob);
      }
    }
  }

  public static boolean isOne(Report record) {
    return VALUE.matcher(record.content().valueText()).matches();
  }

  /** Whether {@code next} may be a part of the same decision as the record before it in a list. */
  public static boolean mayFollow(Report last, Report next) {
    return isOne(next)
        && next.series().equals(last.series())
        && next.id().unit() == last.id().unit()
        && next.timeMillis() == last.timeMillis();
  }

  static List<FieldRecord> split(byte[] file, String ref, long timeMillis) {
    Hash hash = Hash.of(file);
    List<FieldRecord> parts = new ArrayList<>();
    for (int from = 0; from < file.length; from += PART_BYTES) {
      byte[] value = valueOf(parts.size(), hash).getBytes(StandardCharsets.UTF_8);
      byte[] blob = Arrays.copyOfRange(file, from, Math.min(file.length, from + PART_BYTES));
      parts.add(DecisionRecord.record(ref, "", timeMillis, value, blob));
    }
    return parts;
  }

  byte[] join(long unit, Hash file, int count) throws MissingPartException {
    Encoder whole = new Encoder();
    for (int index = 0; index < count; index++) {
      Bytes blob = blobs.get(new PartName(unit, valueOf(index, file)));
      if (blob == null) {
        throw new MissingPartException("part " + index + " of its proof is not in this file");
      }
      whole.raw(blob.toArray());
    }
    return whole.toByteArray();
  }

  private static String valueOf(int index, Hash file) {
    return "{\"proof_part\":" + index + ",\"proof_sha256\":\"" + file.hex() + "\"}";
  }
}
