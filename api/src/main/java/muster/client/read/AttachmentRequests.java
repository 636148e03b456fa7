package muster.client.read;

import static muster.client.read.HubReplies.json;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import muster.api.secret.HiddenFile;
import muster.api.secret.RecordOpener;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.Hash;
import muster.proof.crypto.RunningHash;
import muster.proof.log.Attachment;
import org.jspecify.annotations.Nullable;

/** Asks hubs about attachments, and fetches them, for a {@link HubClient}. */
record AttachmentRequests(ReadConnection connection) {
  /** How a file is asked for, and what it means if other bytes come. */
  private enum Form {
    AS_STORED("The hub sent bytes that do not have that hash. Ask another hub."),

    /** Only a plain file has the same hash once the hub has opened it. */
    OPENED("The hub has only just found that attachment. Try again.");

    final String onOtherHash;

    Form(String onOtherHash) {
      this.onOtherHash = onOtherHash;
    }

    Map<String, @Nullable Object> parameters() {
      return Map.of("open", this == OPENED);
    }
  }

  AttachmentStatus status(Hash hash, @Nullable String kind) throws IOException {
    return status(hash, kind == null ? Map.of() : Map.of("kind", kind), AttachmentStatus::saved);
  }

  private AttachmentStatus status(
      Hash hash, Map<String, @Nullable Object> parameters, Predicate<AttachmentStatus> good)
      throws IOException {
    String path = "/v1/attachments/status/" + hash.hex();
    return connection.atBest(
        good, hub -> json(hub.open(path, parameters, null, Duration.ZERO), AttachmentStatus.class));
  }

  long fetch(Hash hash, @Nullable ListedIn listed, RecordOpener opener, OutputStream out)
      throws IOException {
    AttachmentStatus status = statusWhereReadable(hash, listed);
    if (Boolean.TRUE.equals(status.ambiguous())) {
      throw ListedIn.isNeeded();
    }
    JsonNode record = status.record();
    Hash stored = storedAs(status, hash);
    HiddenFile hidden =
        record == null || record.isNull()
            ? null
            : ProtectedJson.fileIn(record, stored, listed, opener);
    if (hidden == null) {
      // A status that found no share says nothing of encryption.
      return copy(hash, status.shares() == 0 ? Form.OPENED : Form.AS_STORED, out);
    }
    hidden.requireAnswers(hash, stored);
    hidden.decrypt(ciphertext -> copy(stored, Form.AS_STORED, ciphertext), out);
    return hidden.plain().size();
  }

  private static Hash storedAs(AttachmentStatus status, Hash asked) throws IOException {
    try {
      return status.storedAs() == null ? asked : Hash.fromHex(status.storedAs());
    } catch (MalformedException e) {
      throw new IOException("The hub sent a status that does not parse. Ask another hub.", e);
    }
  }

  long fetchAsStored(Hash hash, OutputStream out) throws IOException {
    if (connection instanceof ClusterConnection) {
      statusWhereReadable(hash, null);
    }
    return copy(hash, Form.AS_STORED, out);
  }

  /** It leaves a hub that is cut off from the shares. */
  private AttachmentStatus statusWhereReadable(Hash hash, @Nullable ListedIn listed)
      throws IOException {
    return status(
        hash,
        listed == null ? Map.of() : Map.of("record", listed.text()),
        status -> status.shares() >= Math.max(1, status.neededToRead()));
  }

  private long copy(Hash hash, Form form, OutputStream out) throws IOException {
    RunningHash seen = new RunningHash();
    String path = "/v1/attachments/" + hash.hex();
    long size;
    try (InputStream in =
        connection.openAlike(
            hub -> hub.open(path, form.parameters(), null, AttachmentStatus.LONGEST_WAIT, true))) {
      size = seen.copy(in, out, Attachment.MAX_BYTES);
    }
    if (!seen.finish().equals(hash)) {
      throw new IOException(form.onOtherHash);
    }
    return size;
  }
}
