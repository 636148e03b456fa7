package muster.depot.phone;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JacksonException;
import java.io.IOException;
import java.nio.file.Path;
import muster.api.PrivateJson;
import muster.api.secret.Encrypter;
import muster.client.unit.UnitFolder;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;

/**
 * What a unit has been {@link Encrypter#handOver handed} to compare an edit with a hidden record
 * that was carried to it. It would otherwise take each edit of that form for a change.
 */
record CarriedKeys(UnitFolder unit) {
  /** Zero for a record that the unit wrote itself. */
  Hash of(String requestId) throws IOException {
    try {
      String stored = SubmissionNotes.read(fileOf(requestId), String.class);
      return stored == null ? Hash.ZERO : Hash.fromHex(stored);
    } catch (JacksonException | MalformedException damaged) {
      // The edit then repeats the report, which is better than refusing it.
      return Hash.ZERO;
    }
  }

  /** Takes over those of a submission's records that lie past the old unit's cut-off. */
  void inherit(UnitFolder old, SubmissionNote note) throws IOException {
    Entry cutOff = requireNonNull(requireNonNull(unit.roster().unit(old.self().id())).cutOff());
    Encrypter writer = new Encrypter(old.key());
    Encrypter successor = new Encrypter(unit.key());
    for (NotedRecord record : note.writtenBy(0, note.newest())) {
      if (record.valueSha256() == null && record.position() >= cutOff.size()) {
        String id = record.requestId();
        Hash key = writer.handOver(id, new CarriedKeys(old).of(id), successor);
        PrivateJson.replace(fileOf(id), key.hex());
      }
    }
  }

  private Path fileOf(String requestId) {
    return unit.path().resolve(Gateway.FOLDER, "carried", NotedRecord.hashOf(requestId) + ".json");
  }
}
