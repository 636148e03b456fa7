package muster.proof.merge;

import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.log.RecordId;

/** A branch's or a phone's last report on a {@code set} value, which nothing supersedes. */
public record Candidate(RecordId id, long timeMillis, Content content) {
  public Mention mention() {
    return new Mention(id, timeMillis);
  }

  void write(Encoder out) {
    id.write(out);
    content.write(out.i64(timeMillis));
  }

  static Candidate read(Decoder in) {
    return new Candidate(RecordId.read(in), in.i64(), Content.read(in));
  }
}
